// Package netns makes network namespaces, and works inside them.
//
// A namespace here has no name and no mount. It lasts as long as a file or a
// process refers to it, so it cannot be left behind.
package netns

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Namespace is an open network namespace. Closing the file lets go of it.
type Namespace struct{ *os.File }

// current returns the namespace of the calling thread.
func current() (*Namespace, error) {
	file, err := os.Open("/proc/thread-self/ns/net")
	if err != nil {
		return nil, err
	}
	return &Namespace{file}, nil
}

// New returns an empty namespace, in which even the loopback device is down.
func New() (n *Namespace, err error) {
	err = visit(
		func() error { return os.NewSyscallError("unshare", unix.Unshare(unix.CLONE_NEWNET)) },
		func() (err error) { n, err = current(); return err })
	return n, err
}

// Do calls f inside the namespace. The sockets that f opens and the processes
// that it starts stay there, but the goroutines that it starts are outside.
func (n *Namespace) Do(f func() error) error { return visit(n.enter, f) }

func (n *Namespace) enter() error {
	return os.NewSyscallError("setns", unix.Setns(int(n.Fd()), unix.CLONE_NEWNET))
}

// visit lends the calling thread to another namespace. It always brings the
// thread home: were it the main one, the process would seem to have moved.
func visit(leave, f func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	home, err := current()
	if err != nil {
		return err
	}
	defer home.Close()
	// After 'unshare -Ur' without -n, a thread may leave but not come back.
	if err := home.enter(); err != nil {
		return err
	}
	if err := leave(); err != nil {
		return err
	}
	defer func() {
		if err := home.enter(); err != nil {
			panic(fmt.Errorf("a thread is stranded in another network namespace: %w", err))
		}
	}()
	return f()
}

// deathSignal is what this process was promised when its parent dies. Only the
// main thread knows it, and variables are initialised there.
var deathSignal = func() int {
	var signal int32
	_ = unix.Prctl(unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&signal)), 0, 0, 0) // fails only for a bad address
	return int(signal)
}()

// Exec replaces this process with a program that runs in the namespace. So the
// program has its pid, files and signals, and gives its exit status.
func (n *Namespace) Exec(path string, argv []string) error {
	return n.Do(func() error {
		if err := unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(deathSignal), 0, 0, 0); err != nil {
			return err
		}
		return &os.PathError{Op: "exec", Path: path, Err: syscall.Exec(path, argv, os.Environ())}
	})
}

// Sysctl sets a variable of the calling thread's namespace, named by its path
// under /proc/sys/net. One that this kernel lacks needs no setting.
func Sysctl(name, value string) error {
	file, err := os.OpenFile("/proc/sys/net/"+name, os.O_WRONLY, 0)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	_, err = file.WriteString(value)
	return errors.Join(err, file.Close())
}
