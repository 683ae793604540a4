# The lab: thousands of processes, and none left behind

**Problem.** A lab of 4,000 hosts has about 23,400 threads, on a machine that allows 32,768. Outside
programs kill its nodes and restart them from `argv`, under pids that the lab never saw. `lab down` must
end all of those and nothing else, and a lab that `bench` or `check` owns must die even if they are killed.

**Knowing a node.** These options were reasoned about, and only the last was built.

- The pid in `lab.json`: wrong after an outside restart, and after a crash it may be a stranger's.
- A process group, a session or a mark in the environment: an outside restart has none of them.
- A cgroup or a pid namespace: needs privileges, or hides the pids that outside checks signal.
- The exact `argv`, which holds the lab's directory and the node's name. The pid is a hint, and `/proc` is
  searched when it is wrong. A signal goes through a pidfd that is opened before `argv` is checked.

**Starting one.** `os/exec` holds a file for each child and a thread for each `Wait`: 4,000 more of each.
The lab forks by itself and reaps on SIGCHLD. Owned nodes get `Pdeathsig`, which fires when the forking
*thread* ends, so the forks run on threads that never do. There is no supervisor to die in its turn.
A `lab up` that held 4,000 hosts had 45 threads and 12 open files, and 3 s after a SIGKILL none of its nodes was left.

`perch lab up --hosts 4000 --detach` took 4.8 s and 4.1 s on 32 cores that were shared with other work, and
`lab down` 3.3 s and 2.8 s. `down` also waits until init has reaped the nodes, since a zombie answers
`kill -0`; this machine's init takes over a second.

**What failed.** A third run started while other labs held 9,700 threads. The check of limits had passed,
but together they needed more pids than there were, and a reflector crashed, presumably for that. It showed two bugs in the lab.

- It printed the last 20 lines of the dead node's log: the end of a dump of stacks, without the cause.
  It now prints the start of a crash.
- "Pids are not reused within a millisecond" was a wrong guess. With few to spare, `pidfd_open` on a host's
  pid failed with ENOENT, which is its answer for the id of a thread. Worse was possible: `/proc` shows a thread with
  its process's `argv`, and waiting for a pid to end can wait for a stranger. A process is now its pid
  and its time of birth, and threads are told apart (`TestAStalePidMayBeAThreadOfTheSameNode`).

The check of limits is still a look at one moment. Labs that start together can each pass it.

**Later: a restart that came too soon.** In one run of all scenarios, a reflector restarted by `crash-and-reflector-restart`
died of "address already in use", 3 ms after the kill; the other restarts took 10 ms or more. The lab took a process for ended
when no thread that `/proc` listed was alive, and a listing can miss threads while others die. That cause is by reading; it
happened once more, in a benchmark, before the change. It now asks the process's pidfd, which the kernel marks only when the last thread has gone.
