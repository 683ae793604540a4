#!/usr/bin/env python3
"""A cluster of 87a1b11d, installed from its package, is upgraded, taken back, upgraded again and finished.

Every command is that of a guide, every node runs under systemd, and no ping between VMs may be lost. Run 'make systemd-check'.
"""
import tempfile

from machines import *
from guide import Guide

PREVIOUS = "87a1b11d"


def all_run_what_is_installed():
    for node in site.nodes():
        program = node.run(f"readlink /proc/{node.show('MainPID')}/exe")  # which says "(deleted)" of one that was replaced
        need(re.fullmatch("/usr/bin/perch(-host)?", program), f"BUG: {node.name} runs {program}")
        need(node.show("NRestarts") == "0", f"BUG: {node.name} has ended by itself")


def add_a_flow(name):
    """Shows that changes still reach the kernels. The address is outside the host's block, so it needs a route."""
    site.start_flow(site.start_vm(name, "host-3", "--address", f"172.16.200.{len(site.flows) + 1}"), anchor)


def change_to(packages):
    pids = [node.show("MainPID") for node in site.nodes()]
    for machine in site[DESK], *site.nodes():
        machine.run("dpkg --install ./perch_*_$(dpkg --print-architecture).deb", packages)
    need(pids == [node.show("MainPID") for node in site.nodes()], "BUG: the package restarted a node")
    upgrading.follow("Upgrade each node")
    all_run_what_is_installed()


isolate()
with Site() as site:
    source = tempfile.mkdtemp(dir=site.dir)
    sh(f"git archive {PREVIOUS} | tar -xC {source} && VERSION=v0.0.0+0.{PREVIOUS} ARCHES=$(dpkg --print-architecture) {source}/deploy/packages/release.sh {site.shared}")
    old_operations = Guide(site, sh(f"git show {PREVIOUS}:docs/operations.md"))
    upgrading = Guide(site, open("docs/upgrading.md").read())

    def install(machine):
        old_operations.follow("Install", machine, "/shared")
        # This stands for libvirt, which stops if perch-filter does.
        machine.run("cat >/etc/systemd/system/libvirtd.service", input="[Service]\nExecStart=sleep infinity\n")

    site.prepare = install
    old_operations.follow("Make a cluster")
    old_operations.follow("Run VMs")
    site["host-1"].run("systemctl start libvirtd")
    libvirt = site["host-1"].show("MainPID", "libvirtd")
    anchor = site.start_vm("anchor", "host-1")
    site.start_flow(site.start_vm("near", "host-1"), anchor)
    site.start_flow(site.start_vm("left", "host-2"), site.start_vm("right", "host-3"))
    add_a_flow("first")
    site.stage_done(f"{PREVIOUS} is installed by its guide")

    change_to("/release")
    add_a_flow("second")
    site.stage_done("every node is upgraded")

    site["host-4"].reboot()
    site[DESK].run("perch status --wait 1m")
    site.start_flow(site.start_vm("late", "host-4"), anchor)
    site.stage_done("a host boots with the new release")

    change_to("/shared")
    add_a_flow("third")
    site.stage_done("every node has gone back")

    change_to("/release")
    upgrading.follow("Finish")
    need(re.search(r"^level +12$", site[DESK].run("perch status --wait 1m"), re.M), "BUG: the level was not raised")
    add_a_flow("fourth")
    need(site["host-1"].show("MainPID", "libvirtd") == libvirt, "BUG: the upgrade stopped libvirt")
    need("perch-filter" in site["host-1"].show("Requires", "libvirtd"), "BUG: libvirt no longer requires the filter")
    site.stage_done("the upgrade is done again, and finished")

    site["control-2"].reboot()
    site[DESK].run("perch status --wait 1m")
    all_run_what_is_installed()
    site.stage_done("an upgraded machine starts its node at a boot")
