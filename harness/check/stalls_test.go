package check

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"
)

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// A moment is how long the checker went without running, and what else was seen then. All are in seconds.
type moment struct{ gap, timekeeperLate, jump float64 }

func smooth(seconds int) []moment { return slices.Repeat([]moment{{gap: 0.05}}, 20*seconds) }

func TestOnlyAGapWithEvidenceIsAStall(t *testing.T) {
	stopped := []moment{{gap: 10, timekeeperLate: 10}}
	for _, c := range []struct {
		name    string
		moments []moment
		want    string
	}{
		{"a stop", stopped, "[0.0-10.0]"},
		{"a busy machine", []moment{{gap: 10}, {gap: 2, timekeeperLate: 0.2}}, "[]"},
		{"a short stop", []moment{{gap: 0.4, timekeeperLate: 0.4}}, "[]"},
		{"a step of the clock alone", []moment{{gap: 0.01, jump: 60}}, "[]"},
		{"a step of the clock after a busy time", slices.Concat([]moment{{gap: 5}}, smooth(2), []moment{{gap: 0.01, jump: 60}}), "[]"},
		{"a resumed machine crawls, and its clock is set", []moment{{gap: 3.7}, {gap: 0.03}, {gap: 0.17}, {gap: 1.6}, {gap: 1.8, jump: 55}, {gap: 0.5}, {gap: 0.7}}, "[0.0-8.5]"},
		{"a busy time after a stop", slices.Concat(stopped, smooth(2), []moment{{gap: 5}}), "[0.0-10.0]"},
		{"a stop, and no end of gaps", slices.Concat(stopped, slices.Repeat([]moment{{gap: 0.7}}, 100)), "[0.0-25.0]"},
		{"two stops", slices.Concat(stopped, smooth(2), stopped), "[0.0-10.0 12.0-22.0]"},
	} {
		began := time.Now()
		s := &stalls{looked: began}
		for _, m := range slices.Concat(c.moments, smooth(2)) {
			s.lateSince = func(time.Time) time.Duration { return seconds(m.timekeeperLate) }
			s.look(s.looked.Add(seconds(m.gap)), seconds(m.jump))
		}
		var got []string
		for _, s := range s.ended {
			got = append(got, fmt.Sprintf("%.1f-%.1f", s.begin.Sub(began).Seconds(), s.end.Sub(began).Seconds()))
		}
		if fmt.Sprint(got) != c.want {
			t.Errorf("%s: found %v, want %s", c.name, got, c.want)
		}
	}
}

func TestAScriptsTimeLeavesOutStalls(t *testing.T) {
	zero := time.Now()
	at := func(s float64) time.Time { return zero.Add(seconds(s)) }
	all := []stall{{begin: at(10), end: at(20)}, {begin: at(22), end: at(30)}}
	for _, c := range []struct{ began, wait, want float64 }{{0, 9, 9}, {0, 11, 34}, {15, 0, 33}, {31, 2, 35}, {33, 2, 35}} {
		if got := after(all, at(c.began), seconds(c.wait)); !got.Equal(at(c.want)) {
			t.Errorf("a wait of %v s from %v s ended at %v, want %v s", c.wait, c.began, got.Sub(zero), c.want)
		}
	}
}

func TestAStepIsTakenAgainOnlyAfterAStall(t *testing.T) {
	for late, want := range map[time.Duration]int{0: 1, 10 * time.Second: 2} {
		synctest.Test(t, func(t *testing.T) {
			r := &run{ctx: t.Context(), stalls: &stalls{looked: time.Now()}}
			steps := 0
			r.stalls.lateSince = func(time.Time) time.Duration {
				defer func() { late = 0 }()
				return late
			}
			ok := r.attempt(func() bool {
				if steps++; steps == 1 {
					time.Sleep(10 * time.Second)
					r.stalls.sofar()
					r.stalls.limit = time.Now() // nothing looks at the clock here, and the wait that follows is no crawl
				}
				return false
			})
			if ok || steps != want {
				t.Errorf("a step that always fails was taken %d times, want %d; it went well: %v", steps, want, ok)
			}
		})
	}
}

func TestTheTimekeeperTellsWhenItDidNotRun(t *testing.T) {
	k, err := startTimekeeper()
	if errors.Is(err, syscall.EPERM) { // a container may refuse real-time priority even to root, and it keeps time without
		err = k.start()
	} else if err == nil {
		if attr, _ := unix.SchedGetAttr(k.cmd.Process.Pid, 0); attr == nil || attr.Policy != unix.SCHED_RR {
			t.Errorf("it has no real-time priority: %+v", attr)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	defer k.stop()
	began := time.Now()
	_ = k.cmd.Process.Signal(syscall.SIGSTOP)
	time.Sleep(2 * longGap)
	_ = k.cmd.Process.Signal(syscall.SIGCONT)
	if late := k.lateSince(began); late < timekeeperLate {
		t.Errorf("it was stopped for %v, and was %v late", 2*longGap, late)
	}
	if late := k.lateSince(time.Now().Add(time.Hour)); late != 0 {
		t.Errorf("it counted %v from before the time asked about", late)
	}
}

func TestTheTimekeeperCannotBePagedOut(t *testing.T) {
	k := new(timekeeper)
	if err := k.start(); err != nil {
		t.Fatal(err)
	}
	defer k.stop()
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", k.cmd.Process.Pid))
	if err != nil {
		t.Fatal(err)
	}
	// In a user namespace, capabilities do not count for this.
	users, _ := os.ReadFile("/proc/self/uid_map")
	var caps [2]unix.CapUserData
	_ = unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &caps[0]) // leaves none
	mayLock := caps[0].Effective&(1<<unix.CAP_IPC_LOCK) != 0 && bytes.Contains(users, []byte("4294967295"))
	if mayLock && !regexp.MustCompile(`VmLck:\s*[1-9]`).Match(status) {
		t.Errorf("none of its memory is locked:\n%s", status)
	}
}
