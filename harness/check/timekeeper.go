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

// A timekeeper is a process that only notes when it wakes late. It has real-time priority and its memory
// is locked, so neither a busy lab nor one that takes all memory can hold it up. If it is late, the machine was.
type timekeeper struct {
	cmd       *exec.Cmd
	questions io.WriteCloser
	answers   io.Reader
}

// startTimekeeper fails for a user who may not give a process real-time priority.
func startTimekeeper() (*timekeeper, error) {
	started := make(chan error)
	k := new(timekeeper)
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

// start starts the process, with the priority of the calling thread.
func (k *timekeeper) start() (err error) {
	k.cmd = &exec.Cmd{Path: "/proc/self/exe", Args: []string{timekeeperName}, Env: []string{"GOMAXPROCS=1", "GOGC=off"}}
	if k.questions, err = k.cmd.StdinPipe(); err != nil {
		return err
	}
	if k.answers, err = k.cmd.StdoutPipe(); err != nil {
		return err
	}
	if err = k.cmd.Start(); err == nil {
		k.lateSince(time.Now()) // so that it has run, and the pages that it answers with are in memory
	}
	return err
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
// It asks for no memory as it goes, since a lab that has taken it all could make it wait.
func keepTime() {
	_ = unix.Mlockall(unix.MCL_CURRENT | unix.MCL_FUTURE | unix.MCL_ONFAULT) // root may, unless a container forbids it
	type gap struct{ from, until time.Duration }
	gaps := append(make([]gap, 0, 256), gap{}) // the empty one brings their page in
	input := []unix.PollFd{{Fd: 0, Events: unix.POLLIN}}
	word := make([]byte, 8)
	for last := monotonic(); ; {
		asked, _ := unix.Poll(input, int(nap.Milliseconds())) // a signal only ends the nap early
		now := monotonic()
		if due := last + nap; now-due >= timekeeperSlack {
			gaps = append(gaps, gap{due, now})
		}
		last = now
		if asked <= 0 {
			continue
		}
		if _, err := io.ReadFull(os.Stdin, word); err != nil {
			return
		}
		since, late := time.Duration(binary.NativeEndian.Uint64(word)), time.Duration(0)
		for _, g := range gaps {
			late += max(0, g.until-max(g.from, since))
		}
		binary.NativeEndian.PutUint64(word, uint64(late))
		if _, err := os.Stdout.Write(word); err != nil {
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
