"""A lab with real libvirt that can begin on 87a1b11d and be upgraded, or be restored."""
import sys; sys.dont_write_bytecode = True; sys.path.insert(0, "checks/lib")
import re
import virt
from virt import *
OLD, NEW = os.path.abspath("bin/previous"), os.path.abspath("bin")


class UpLab(RealLab):
    def __init__(self, hosts, *flags, release=OLD):
        self.programs = tempfile.mkdtemp()
        self.install(release)
        super().__init__(hosts, "--bin", self.programs, *flags)
        virt.PERCH = f"{self.programs}/perch"  # the hosts' 'perch libvirt'

    def __exit__(self, *how):
        super().__exit__(*how)
        shutil.rmtree(self.programs)

    def install(self, release):
        for name in "perch", "perch-host":
            shutil.copy(f"{release}/{name}", f"{self.programs}/new")
            os.rename(f"{self.programs}/new", f"{self.programs}/{name}")

    def upgrade_nodes(self, *roles):
        for role in roles or ("control", "reflector", "edge", "host"):
            for name in self.named(role):
                self.fault("restart", name)
                self.do("status", "--wait", "1m")

    def restore(self, backup, name="control-4", *flags):
        home = f"{self.dir}/{name}"
        places = ["--node-dir", f"{home}/node", "--data-dir", f"{home}/data"]
        said = self.sh("control-1", f"PERCH_CONFIG={home}.json {self.programs}/perch restore {backup} --name {name} --address {self.nodes['control-1']['ip']} {' '.join(places)} {' '.join(flags)} 2>&1")
        server = self.daemon("control-1", name, f"{self.programs}/perch", "control", *places)
        need(until(30, lambda: self.call("GET", "/v1/tenants")[0] == 200), "the restored server did not start: " + said)
        return server


def restart_service(h):
    seen = h.comparisons()
    h.stop_service()
    h.start_service()
    need(until(30, lambda: h.comparisons() > seen), "no comparison")
    time.sleep(1)


def renew(lab, h, domain, *vms, flags=("--live", "--config")):
    text = lab.sh(None, f"bin/perch libvirt xml --lab {lab.dir} {' '.join(vms)} | sed -n 's/ xmlns[^>]*//; s/perch://p'")
    need("ticket=" in text, "no ticket was printed")
    h.virsh("metadata", domain, "https://github.com/kestrel-mobile/perch", "--key", "perch", *flags, "--set", text)


def last(h, n=1):
    return "\n".join(line[:520] for line in h.log().splitlines()[-n:])
