#!/usr/bin/env python3
"""A cluster of 9c4be32, installed by its own guide, is upgraded from the package, taken back, upgraded again and finished.

Every command is that of a guide, every node runs under systemd, and no ping between VMs may be lost. Run 'make systemd-check'.
"""
from machines import *
from guide import Guide

PREVIOUS = "9c4be32"


def all_run_from(directory):
    for node in site.nodes():
        program = node.run(f"readlink /proc/{node.show('MainPID')}/exe")
        need(re.fullmatch(f"{directory}/perch(-host)?", program), f"BUG: {node.name} runs {program}, and not a program in {directory}")
        need(node.show("NRestarts") == "0", f"BUG: {node.name} has ended by itself")


def add_a_flow(name):
    """Shows that changes still reach the kernels. The address is outside the host's block, so it needs a route."""
    site.start_flow(site.start_vm(name, "host-3", "--address", f"172.16.200.{len(site.flows) + 1}"), anchor)


def upgrade():
    operations.follow("From an installation by hand")
    upgrading.follow("Upgrade each node")
    all_run_from("/usr/bin")


isolate()
with Site() as site:
    sh(f"git archive {PREVIOUS} deploy/systemd | tar -xC {site.shared} && cp -r bin/previous {site.shared}/bin")
    old_monitoring, old_operations = (Guide(site, sh(f"git show {PREVIOUS}:docs/{page}.md")) for page in ("monitoring", "operations"))
    operations, upgrading = (Guide(site, open(f"docs/{page}.md").read()) for page in ("operations", "upgrading"))

    def install_by_hand(machine):
        machine.run(old_monitoring.blocks["With systemd"][0].rpartition("\n")[0], "/shared")  # the last line is for after a join
        # This stands for libvirt, which stops if perch-filter does.
        machine.run("cat >/etc/systemd/system/libvirtd.service", input="[Service]\nExecStart=sleep infinity\n")

    site.prepare = install_by_hand
    old_operations.follow("Make a cluster")
    old_operations.follow("Run VMs")
    site["host-1"].run("systemctl start libvirtd")
    libvirt = site["host-1"].show("MainPID", "libvirtd")
    anchor = site.start_vm("anchor", "host-1")
    site.start_flow(site.start_vm("near", "host-1"), anchor)
    site.start_flow(site.start_vm("left", "host-2"), site.start_vm("right", "host-3"))
    add_a_flow("first")
    site.stage_done(f"{PREVIOUS} is installed by its guide")

    pids = [node.show("MainPID") for node in site.nodes()]
    operations.follow("Install", directory="/release")
    site["host-1"].run("apt-get purge --yes perch")
    operations.follow("Install", site["host-1"], "/release")
    need(pids == [node.show("MainPID") for node in site.nodes()], "BUG: the package restarted a node")
    all_run_from("/usr/local/bin")
    site.stage_done("the package comes and goes beside it")

    upgrade()
    add_a_flow("second")
    site.stage_done("every node is upgraded")

    booted = site["host-4"]
    booted.reboot()
    site[DESK].run("perch status --wait 1m")
    booted.run("tar -xPf /var/backups/perch-by-hand.tar; systemctl daemon-reload; systemctl restart perch-host")
    site[DESK].run("perch status --wait 1m")
    site.start_flow(site.start_vm("hasty", "host-4"), anchor)
    site.stage_done("a host boots with the new release, and goes back by a mere restart")

    upgrading.follow("Go back")
    all_run_from("/usr/local/bin")
    add_a_flow("third")
    site.stage_done("every node has gone back")

    upgrade()
    upgrading.follow("Finish")
    need(re.search(r"^level +11$", site[DESK].run("perch status --wait 1m"), re.M), "BUG: the level was not raised")
    add_a_flow("fourth")
    need(site["host-1"].show("MainPID", "libvirtd") == libvirt, "BUG: the upgrade stopped libvirt")
    need("perch-filter" in site["host-1"].show("Requires", "libvirtd"), "BUG: libvirt no longer requires the filter")
    site.stage_done("the upgrade is done again, and finished")

    # The links that enable a unit still point at the file that was put aside.
    site["control-2"].reboot()
    site[DESK].run("perch status --wait 1m")
    all_run_from("/usr/bin")
    site.stage_done("an upgraded machine starts its node at a boot")
