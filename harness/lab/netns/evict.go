package netns

import (
	"os"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// An identity tells a namespace from all others that exist at the same time.
type identity struct{ device, inode uint64 }

func identify(path string) (identity, bool) {
	var stat unix.Stat_t
	err := unix.Stat(path, &stat)
	return identity{uint64(stat.Dev), stat.Ino}, err == nil
}

// Evict kills the processes that live in the namespaces, which would otherwise
// keep them in being. One that only has a thread there, as in Do, is spared.
func Evict(namespaces ...*Namespace) {
	doomed := make(map[identity]bool)
	for _, n := range namespaces {
		if id, ok := identify("/proc/self/fd/" + strconv.Itoa(int(n.Fd()))); ok {
			doomed[id] = true
		}
	}
	// A process may fork as it is found, so look until nobody is left. One that
	// is stuck in the kernel has its signal, and need not be waited for.
	for deadline := time.Now().Add(2 * time.Second); killResidents(doomed) && time.Now().Before(deadline); {
		time.Sleep(2 * time.Millisecond)
	}
}

func killResidents(doomed map[identity]bool) (found bool) {
	inside := func(dir string) (in, alive bool) {
		id, alive := identify(dir + "/ns/net")
		return doomed[id], alive
	}
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil {
			continue
		}
		dir := "/proc/" + entry.Name()
		if in, _ := inside(dir); !in {
			continue
		}
		// The handle is a pidfd, so what is checked from here on is what is killed.
		process, _ := os.FindProcess(pid)
		threads, _ := os.ReadDir(dir + "/task")
		visitor := slices.ContainsFunc(threads, func(thread os.DirEntry) bool {
			in, alive := inside(dir + "/task/" + thread.Name())
			return alive && !in
		})
		if in, _ := inside(dir); in && !visitor && process.Kill() == nil {
			found = true
		}
		_ = process.Release()
	}
	return found
}
