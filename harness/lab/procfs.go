package lab

import (
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// Fields of a stat file, numbered as in proc_pid_stat(5).
const (
	stateField  = 3
	parentField = 4
	birthField  = 22
)

func procDir(pid int) string { return "/proc/" + strconv.Itoa(pid) }

// commandLine returns a process's arguments, or "" if it is dead or dying.
func commandLine(pid int) string {
	data, _ := os.ReadFile(procDir(pid) + "/cmdline")
	return string(data)
}

// birth returns when a process started, or "" if there is no such process.
func birth(pid int) string { return statField(procDir(pid), birthField) }

// isThread reports whether pid is not a process's own, but that of one of its
// further threads, for which /proc answers just the same.
func isThread(pid int) bool { return unix.Tgkill(pid, pid, 0) == unix.ESRCH }

// exited reports whether every thread of a process has ended, as a zombie's have.
// A listing of its threads would not do: it can miss some while others die.
func exited(pid int) bool {
	fd, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return err == unix.ESRCH || isThread(pid)
	}
	defer unix.Close(fd)
	ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
	return ready > 0
}

// halted reports whether a process is paused or has ended.
func halted(pid int) bool { return allThreadsIn(pid, "TtZX") }

// notInits reports whether a process is gone, or is for a parent other than init to reap.
func notInits(pid int) bool { return statField(procDir(pid), parentField) != "1" }

func allThreadsIn(pid int, states string) bool {
	threads := procDir(pid) + "/task/"
	return !slices.ContainsFunc(numberedEntries(threads), func(thread int) bool {
		return !strings.Contains(states, statField(threads+strconv.Itoa(thread), stateField))
	})
}

// statField returns a field of the stat file in dir, or "" if that has gone.
func statField(dir string, number int) string {
	data, _ := os.ReadFile(dir + "/stat")
	// The second field is the program's name, in brackets, and may hold anything.
	rest := strings.Fields(string(data[strings.LastIndexByte(string(data), ')')+1:]))
	if len(rest) <= number-stateField {
		return ""
	}
	return rest[number-stateField]
}

// numberedEntries lists the pids in a directory of /proc, or none if it has gone.
func numberedEntries(dir string) []int {
	entries, _ := os.ReadDir(dir)
	var pids []int
	for _, entry := range entries {
		if pid, err := strconv.Atoi(entry.Name()); err == nil {
			pids = append(pids, pid)
		}
	}
	return pids
}
