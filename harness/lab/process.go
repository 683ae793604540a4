package lab

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// signalTimeout is how long a process may take to obey SIGKILL or SIGSTOP. It
// needs more than an instant only if it is stuck in the kernel, as in an fsync.
const signalTimeout = time.Minute

// stopTimeout is what the units in deploy/ allow for obeying SIGTERM.
const stopTimeout = 10 * time.Second

// A process is a node as it runs.
type process struct {
	node *Node
	pid  int
	// born tells it from a later owner of the pid. With thousands of nodes the
	// machine has few pids to spare, and gives them out again at once.
	born string
}

// program is the node's Argv without the 'perch lab exec' that it begins with
// if it runs in a namespace. That command replaces itself with the rest.
func programOf(n *Node) []string { return n.Argv[slices.Index(n.Argv, "--")+1:] }

// commandLines are what /proc shows of the node: while it runs, and on its way
// into its namespace. They hold the lab's directory and the node's name, so no
// other program has them.
func commandLines(n *Node) []string {
	return []string{strings.Join(programOf(n), "\x00") + "\x00", strings.Join(n.Argv, "\x00") + "\x00"}
}

// runsAs reports whether pid is the node, or one of its threads.
func runsAs(n *Node, pid int) bool { return slices.Contains(commandLines(n), commandLine(pid)) }

// find returns the processes of those nodes that are running. It searches the
// whole machine only if some node is not where it last ran.
func find(nodes []*Node) []process {
	var found []process
	for _, node := range nodes {
		if !runsAs(node, node.PID) || isThread(node.PID) {
			return search(nodes)
		}
		found = append(found, process{node, node.PID, birth(node.PID)})
	}
	return found
}

// search returns every process on the machine that is one of the nodes,
// whoever started it.
func search(nodes []*Node) []process {
	wanted := make(map[string]*Node, len(nodes))
	for _, node := range nodes {
		for _, line := range commandLines(node) {
			wanted[line] = node
		}
	}
	var (
		mu    sync.Mutex
		found []process
	)
	_ = inParallel(numberedEntries("/proc"), func(pid int) error {
		if node := wanted[commandLine(pid)]; node != nil {
			mu.Lock()
			defer mu.Unlock()
			node.PID = pid
			found = append(found, process{node, pid, birth(pid)})
		}
		return nil
	})
	return found
}

// signal sends sig, unless the process has ended. A pidfd names one process
// for good, so by checking after opening it we cannot hit a stranger that was
// given the same pid.
func (p process) signal(sig unix.Signal) error {
	fd, err := unix.PidfdOpen(p.pid, 0)
	if err == nil {
		defer unix.Close(fd)
		if runsAs(p.node, p.pid) {
			err = unix.PidfdSendSignal(fd, sig, nil, 0)
		}
	}
	if err != nil && !errors.Is(err, unix.ESRCH) && !p.gone() {
		return fmt.Errorf("signalling %s (pid %d): %w", p.node.Name, p.pid, err)
	}
	return nil
}

// gone reports whether not even a zombie is left of the process.
func (p process) gone() bool { return p.born == "" || birth(p.pid) != p.born }

func signalAll(processes []process, sig unix.Signal) error {
	return inParallel(processes, func(p process) error { return p.signal(sig) })
}

// kill returns once the processes have ended, and so have let go of their
// ports and files. SIGKILL ends a paused process too.
func kill(processes []process) error {
	if err := signalAll(processes, unix.SIGKILL); err != nil {
		return err
	}
	defer children().reap()
	return await(processes, exited, signalTimeout, "end")
}

// terminate is kill, but lets the processes finish what they are doing.
func terminate(processes []process) error {
	if err := signalAll(processes, unix.SIGTERM); err != nil {
		return err
	}
	defer children().reap()
	return await(processes, exited, stopTimeout, "stop")
}

// pause returns once no thread of the processes is running.
func pause(processes []process) error {
	if err := signalAll(processes, unix.SIGSTOP); err != nil {
		return err
	}
	return await(processes, halted, signalTimeout, "pause")
}

func resume(processes []process) error {
	return signalAll(processes, unix.SIGCONT)
}

// await polls until done holds for every process.
func await(processes []process, done func(pid int) bool, timeout time.Duration, verb string) error {
	deadline := time.Now().Add(timeout)
	for _, p := range processes {
		for !done(p.pid) && !p.gone() {
			if time.Now().After(deadline) {
				return fmt.Errorf("%s (pid %d) did not %s within %v", p.node.Name, p.pid, verb, timeout)
			}
			time.Sleep(time.Millisecond)
		}
	}
	return nil
}
