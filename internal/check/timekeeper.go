package check

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// timekeeperName is the name under which this program is started again as a timekeeper.
const timekeeperName = "perch-timekeeper"

// timekeeperSlack is how late a timekeeper may wake without noting it.
const timekeeperSlack = 50 * time.Millisecond

// This is done here, and not in main, so that a test's program can be a timekeeper too.
func init() {
	if os.Args[0] == timekeeperName {
		keepTime()
		os.Exit(0)
	}
}

// A timekeeper is a process that only notes when it wakes late. It has real-time priority, so
// no load of the lab's or the checker's can keep it from a processor. If it is late, the machine was.
type timekeeper struct {
	cmd       *exec.Cmd
	questions io.WriteCloser
	answers   io.Reader
}

// startTimekeeper fails for a user who may not give a process real-time priority.
func startTimekeeper() (*timekeeper, error) {
	cmd := &exec.Cmd{Path: "/proc/self/exe", Args: []string{timekeeperName}, Env: []string{"GOMAXPROCS=1"}}
	started := make(chan error)
	k := &timekeeper{cmd: cmd}
	go func() {
		// Every thread of the child inherits this thread's priority. The thread is never unlocked, so it runs nothing else.
		runtime.LockOSThread()
		err := unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_RR, Priority: 1}, 0)
		if err == nil {
			err = errors.Join(k.start(), unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_NORMAL}, 0))
		}
		started <- err
	}()
	return k, <-started
}

func (k *timekeeper) start() (err error) {
	if k.questions, err = k.cmd.StdinPipe(); err != nil {
		return err
	}
	if k.answers, err = k.cmd.StdoutPipe(); err != nil {
		return err
	}
	return k.cmd.Start()
}

// lateSince returns for how long, in all, the timekeeper was kept from running since t. It is 0 if it has ended.
func (k *timekeeper) lateSince(t time.Time) (late time.Duration) {
	if binary.Write(k.questions, binary.NativeEndian, monotonic()-time.Since(t)) != nil {
		return 0
	}
	_ = binary.Read(k.answers, binary.NativeEndian, &late) // leaves 0
	return late
}

func (k *timekeeper) stop() {
	_ = k.cmd.Process.Kill() // it may have ended
	_ = k.cmd.Wait()
}

// keepTime is the timekeeper's program. It ends with its standard input.
func keepTime() {
	type gap struct{ from, until time.Duration }
	var gaps []gap
	for last := monotonic(); ; {
		asked, _ := unix.Poll([]unix.PollFd{{Fd: 0, Events: unix.POLLIN}}, int(nap.Milliseconds())) // a signal only ends the nap early
		now := monotonic()
		if due := last + nap; now-due >= timekeeperSlack {
			gaps = append(gaps, gap{due, now})
		}
		last = now
		if asked <= 0 {
			continue
		}
		var since, late time.Duration
		if binary.Read(os.Stdin, binary.NativeEndian, &since) != nil {
			return
		}
		for _, g := range gaps {
			late += max(0, g.until-max(g.from, since))
		}
		if binary.Write(os.Stdout, binary.NativeEndian, late) != nil {
			return
		}
	}
}

// monotonic reads a clock that all processes of the machine share.
func monotonic() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // Linux always has this clock
	return time.Duration(now.Nano())
}
