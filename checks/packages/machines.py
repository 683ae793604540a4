"""The machines of the operator's guide: systemd-nspawn containers of Debian 12, on a bridge that leads nowhere else."""
import contextlib, json, os, pathlib, re, shutil, signal, subprocess, sys, tempfile, time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from outside import need, within

DESK = "desk"
IMAGE = pathlib.Path(os.environ.get("DEBIAN_ROOT", pathlib.Path.home() / ".cache/perch/debian-root"))
RELEASE = os.path.abspath(os.environ.get("RELEASE", "bin/release"))


def sh(command):
    return subprocess.run(command, shell=True, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def isolate():
    """Fetches Debian if need be, and then runs the script again with mounts and a network of its own."""
    if os.environ.get("ISOLATED"):
        return
    need(shutil.which("debootstrap") and shutil.which("systemd-nspawn"), "first: apt-get install debootstrap systemd-container")
    if not IMAGE.exists():
        IMAGE.parent.mkdir(parents=True, exist_ok=True)
        partial = tempfile.mkdtemp(dir=IMAGE.parent)
        sh(f"debootstrap --variant=minbase --include=systemd,systemd-sysv,dbus,iproute2,sudo bookworm {partial}")
        os.rename(partial, IMAGE)
    os.execvpe("unshare", ["unshare", "--mount", "--net", sys.executable, "-uB", *sys.argv], {**os.environ, "ISOLATED": "1"})


class Machine:
    def __init__(self, site, name):
        role, _, number = name.partition("-")
        self.site, self.name, self.role, self.unit = site, name, role, f"perch-{role}"
        self.ip = f"10.0.{['control', 'reflector', 'host', DESK].index(role)}.{number or 1}"
        self.dir = f"{site.dir}/{name}"
        sh(f"""set -e; mkdir {self.dir}; cd {self.dir}; mkdir upper work root bpf
            mount -t overlay overlay -o lowerdir={IMAGE},upperdir=upper,workdir=work root
            echo {name} >root/etc/hostname
            ip netns add {name}
            ip link add {name} master fabric up type veth peer name eth0 netns {name}
            ip -n {name} address add {self.ip}/16 dev eth0; ip -n {name} link set eth0 up""")
        self.boot()

    def boot(self):
        # A real machine's systemd mounts /sys/fs/bpf for root alone. In a container it mounts none.
        self.nspawn = subprocess.Popen(f"""set -e; mount -t bpf -o mode=700 bpf {self.dir}/bpf
            mkdir {self.site.cgroup}/$$; echo $$ >{self.site.cgroup}/$$/cgroup.procs
            export SYSTEMD_NSPAWN_API_VFS_WRITABLE=network SYSTEMD_NSPAWN_UNIFIED_HIERARCHY=1
            exec nsenter --net=/run/netns/{self.name} systemd-nspawn --quiet --boot --directory={self.dir}/root --machine={self.name} \
                --register=no --keep-unit --console=passive --resolv-conf=off --link-journal=no \
                --capability=CAP_NET_ADMIN,CAP_BPF,CAP_PERFMON --system-call-filter=bpf --bind={self.dir}/bpf:/sys/fs/bpf \
                --bind-ro={RELEASE}:/release --bind-ro={self.site.shared}:/shared >{self.dir}/console 2>&1""", shell=True, stdin=subprocess.DEVNULL, start_new_session=True)
        within(60, self.has_booted, f"{self.name} boots")

    def has_booted(self):
        if self.nspawn.poll() is not None:
            need(False, f"could not run: {self.name} does not boot: {open(f'{self.dir}/console').read()[-500:]}")
        return self.attempt("systemctl is-system-running").stdout.strip() in ("running", "degraded")

    def halt(self):
        self.nspawn.terminate()
        self.nspawn.wait()
        sh(f"umount {self.dir}/bpf")

    def reboot(self):
        if self.role == "host":  # A real boot empties the kernel, but a container's network namespace outlasts it.
            self.run("systemctl stop perch-host perch-filter; perch-host --remove")
        self.halt()
        self.boot()

    def attempt(self, command, directory="/root", input=""):
        init = sh(f"pgrep --parent {self.nspawn.pid} --exact systemd || true")
        if not init.isdigit():
            return subprocess.CompletedProcess(command, 1, "the machine is not running")
        env = {"HOME": "/root", "PATH": "/usr/local/bin:/usr/sbin:/usr/bin", "NAME": self.name, "IP": self.ip, **self.site.variables}
        return subprocess.run([shutil.which("nsenter"), "--target", init, "-m", "-u", "-i", "-n", "-p", "-r", "-w", "bash", "-ec", f"cd {directory}; {command}"],
                              env=env, input=input, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=150)

    def run(self, command, directory="/root", input=""):
        done = self.attempt(command, directory, input)
        need(done.returncode == 0, f"{self.name}$ {command}\n{done.stdout}BUG: that failed")
        return done.stdout.strip()

    def show(self, name, unit=None):
        """Returns a property of the machine's unit."""
        return self.run(f"systemctl show --value --property {name} {unit or self.unit}")


class Site:
    """Boots each machine when it is first named, and has prepare(machine) set it up."""

    def __init__(self):
        self.machines, self.variables, self.flows, self.prepare = {}, {}, [], lambda machine: None

    def __enter__(self):
        self.dir = tempfile.mkdtemp()
        self.shared = f"{self.dir}/shared"  # which every machine has as /shared
        own = re.search(r"^0::(.*)$", open("/proc/self/cgroup").read(), re.M)[1]
        self.cgroup = f"/sys/fs/cgroup{own}/perch-check-{os.getpid()}"
        sh(f"""set -e; mount -t cgroup2 none /sys/fs/cgroup; mount -t tmpfs none /run; mkdir {self.cgroup} {self.shared}
            ip link add fabric up type bridge""")
        signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
        return self

    def __exit__(self, failure, *_):
        try:
            if failure:
                self.keep_journals()
        finally:
            self.destroy()

    def keep_journals(self):
        kept = tempfile.mkdtemp(prefix="perch-journals-")
        for node in self.nodes():
            pathlib.Path(kept, node.name).write_text(node.attempt("journalctl --unit 'perch-*' --output cat").stdout)
        print(f"the machines' journals are in {kept}")

    def destroy(self):
        for process in [flow.ping for flow in self.flows] + [machine.nspawn for machine in self.machines.values()]:
            process.kill()
        pathlib.Path(self.cgroup, "cgroup.kill").write_text("1")
        within(60, lambda: "populated 0" in open(f"{self.cgroup}/cgroup.events").read(), "the machines end")
        sh(f"find {self.cgroup} -depth -type d -delete; umount --recursive --lazy --quiet {self.dir}/*/root {self.dir}/*/bpf; rm -rf --one-file-system {self.dir}")

    def __getitem__(self, name):
        if name not in self.machines:
            self.machines[name] = Machine(self, name)
            self.prepare(self.machines[name])
        return self.machines[name]

    def nodes(self, role=""):
        return [machine for name, machine in sorted(self.machines.items()) if name != DESK and name.startswith(role)]

    def copy(self, source, target, path):
        self[target].run(f"mkdir -p $(dirname {path}); cat >{path}", input=self[source].run(f"cat {path}"))

    def start_vm(self, name, host, *flags):
        """Starts a VM of the tenant blue, which is a network namespace."""
        vm = json.loads(self[DESK].run(f"perch vm start blue/{name} {host} {' '.join(flags)} --json"))
        sh(f"ip netns add {name}")
        self.plug(vm)
        return vm

    def plug(self, vm):
        sh("""set -e; ip -n {host} link add {port} mtu 1464 up type veth peer name eth0 address {mac} mtu 1464 netns {name}
            ip -n {name} link set eth0 up; ip -n {name} address add {address}/32 dev eth0
            ip -n {name} route add default via 169.254.0.1 dev eth0 onlink""".format(**vm))

    def start_flow(self, source, target):
        within(20, lambda: answers(source, target), f"{source['name']} reaches {target['name']}")
        self.flows.append(Flow(source, target))

    def stage_done(self, what):
        """Ends the check if a flow has lost a packet, or has stopped."""
        answered = sum(flow.check(what) for flow in self.flows)
        print(f"ok: {what}" + (f" ({answered} pings so far, none lost)" if self.flows else ""))


def answers(source, target):
    return subprocess.run(["ip", "netns", "exec", source["name"], "ping", "-c1", "-W1", target["address"]], capture_output=True).returncode == 0


class Flow:
    """Pings of the full MTU from one VM to another, every 5 ms."""

    def __init__(self, source, target):
        self.name, self.output = f"{source['name']} to {target['name']}", tempfile.NamedTemporaryFile()
        self.ping = subprocess.Popen(["ip", "netns", "exec", source["name"], "ping", "-n", "-i0.005", "-s1436", target["address"]], stdout=self.output)

    def replies(self):
        seen, newest = set(), 0
        for seq in re.findall(r"bytes from .* icmp_seq=(\d+) ", open(self.output.name).read()):
            newest += (int(seq) - newest + 2**15) % 2**16 - 2**15  # the field has 16 bits
            seen.add(newest)
        return seen

    def check(self, when):
        before = max(self.replies(), default=0)
        within(5, lambda: max(self.replies(), default=0) > before + 50, f"BUG: {when}: pings from {self.name} are answered")
        seen = self.replies()
        lost = sorted(set(range(1, max(seen) - 25)) - seen)
        need(not lost, f"BUG: {when}: {len(lost)} pings from {self.name} were lost: {lost[:5]} to {lost[-1:]} of {max(seen)}")
        return len(seen)
