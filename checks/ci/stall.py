#!/usr/bin/env python3
"""Runs one scenario of `perch check`, and freezes it with its whole lab for a while. It needs root and cgroup2.

    stall.py --at 7 bin/perch check --scenario leader-cut
    stall.py --at 7 --stop 4 --crawl 8 bin/perch check --scenario rollback
    stall.py --at 7 --spare perch-timekeeper bin/perch check    no evidence of a stall, so the check must fail
    stall.py --at 7 --hang control-2 bin/perch check            that node never wakes, so the check must fail
"""
import argparse, os, pathlib, random, signal, subprocess, sys, threading, time

options = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
options.add_argument("--at", type=float, required=True, help="seconds into the timed part")
options.add_argument("--stop", type=float, default=10, help="seconds for which nothing runs")
options.add_argument("--crawl", type=float, default=0, help="seconds after that, in which four groups of processes each run in fits")
options.add_argument("--spare", help="a process with this in its arguments is not frozen")
options.add_argument("--hang", help="a process with this in its arguments stays stopped for 8 s more")
options.add_argument("command", nargs=argparse.REMAINDER)
args = options.parse_args()

mount = next(line.split()[1] for line in open("/proc/mounts") if line.split()[2] == "cgroup2")
top = pathlib.Path(mount, f"perch-stall-{os.getpid()}")
groups = [top / name for name in ("a", "b", "c", "d", "spared")]
for group in groups:
    group.mkdir(parents=True)


def freeze(group, on):
    (group / "cgroup.freeze").write_text(str(int(on)))


def arguments(pid):
    try:
        return pathlib.Path(f"/proc/{pid}/cmdline").read_text()
    except OSError:
        return ""


def move(pid, group):
    try:
        (group / "cgroup.procs").write_text(pid)
    except OSError:
        pass  # it has ended


def crawl(group, until):
    while time.monotonic() < until:
        freeze(group, False)
        time.sleep(random.uniform(0.01, 0.1))
        freeze(group, True)
        time.sleep(random.uniform(0.1, 0.2 + max(0, until - time.monotonic()) / 4))
    freeze(group, False)


def stall():
    time.sleep(args.at)
    pids = (groups[0] / "cgroup.procs").read_text().split()
    for pid in pids:
        if args.spare and args.spare in arguments(pid):
            move(pid, groups[4])
    freeze(groups[0], True)
    woken = time.monotonic() + args.stop
    hung = [int(pid) for pid in pids if args.hang and args.hang in arguments(pid)]
    for pid in hung:
        os.kill(pid, signal.SIGSTOP)
    if args.crawl:
        for group in groups[1:4]:
            freeze(group, True)
        freeze(groups[4], True)
        for pid in (groups[0] / "cgroup.procs").read_text().split():
            move(pid, groups[4] if "perch-timekeeper" in arguments(pid) else random.choice(groups[:4]))
    time.sleep(max(0, woken - time.monotonic()))
    freeze(groups[4], False)  # a small process is soon back
    for group in groups[:4]:
        threading.Thread(target=crawl, args=(group, time.monotonic() + args.crawl), daemon=True).start()
    if hung:
        time.sleep(args.crawl + 8)
    for pid in hung:
        os.kill(pid, signal.SIGCONT)


try:
    check = subprocess.Popen(args.command, stderr=subprocess.PIPE, text=True, preexec_fn=lambda: move("0", groups[0]))
    for line in check.stderr:
        sys.stderr.write(line)
        if "the timed part begins" in line:
            threading.Thread(target=stall, daemon=True).start()
    sys.exit(check.wait())
finally:
    for group in groups:
        freeze(group, False)
    time.sleep(0.5)
    for group in groups + [top]:
        group.rmdir()
