package main

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/kestrel-mobile/perch/harness/traffic"
	"github.com/kestrel-mobile/perch/harness/workload"
)

// longestAbsence is the longest that must lose no packet.
const longestAbsence = 2 * time.Second

// restarts ends with one after the kernel was emptied, as by a reboot.
func (f *fleet) restarts(ctx context.Context) error {
	const times = 7
	return f.underLoad(ctx, times*6*time.Second, func(time.Time) error {
		pid := f.Node(subject).PID
		for i := range times {
			if err := f.restart(ctx, &pid, workload.HostName(2+i), i == times-1); err != nil {
				return err
			}
			time.Sleep(time.Duration(i) * 70 * time.Millisecond) // out of step with the keepalives
		}
		return nil
	})
}

// restart moves a VM to a host while the agent is away, and times the agent until its kernel has that.
func (f *fleet) restart(ctx context.Context, pid *int, host string, empty bool) error {
	next, err := traffic.NewSuccessor(ctx, f.Lab, f.Node(subject))
	if err != nil {
		return err
	}
	withdrawn := f.watchWithdrawal(ctx)
	killed, kernel := time.Now(), "full"
	if err = syscall.Kill(*pid, syscall.SIGKILL); err == nil && empty {
		kernel = "empty"
		time.Sleep(100 * time.Millisecond) // for it to let go of its ports
		_, err = f.run(ctx, subject, "%s/perch-host --remove", *bin)
	}
	change, errMove := f.api.Move(ctx, f.anchor.Tenant, "mover", host)
	time.Sleep(longestAbsence - time.Since(killed))
	began := time.Now()
	*pid = next.Start()
	if err := errors.Join(err, errMove); err != nil {
		return err
	}
	current, err := f.awaitRoute(ctx, change.VM)
	if err != nil {
		return err
	}
	time.Sleep(2 * time.Second)
	down, err := withdrawn()
	fmt.Printf("started after %.2f s with the kernel %s: current %.2f s later; another host had it withdrawn for %.2f s\n",
		began.Sub(killed).Seconds(), kernel, current.Sub(began).Seconds(), down.Seconds())
	return err
}

// watchWithdrawal asks another host, again and again, whether it believes all
// to be up. The function that it returns ends that, and says for how long it did not.
func (f *fleet) watchWithdrawal(ctx context.Context) func() (time.Duration, error) {
	watching, stop := context.WithCancel(ctx)
	var down time.Duration
	done := make(chan error, 1)
	go func() {
		for last := time.Now(); watching.Err() == nil; last = time.Now() {
			time.Sleep(5 * time.Millisecond)
			summary, err := f.api.Summary(ctx, workload.HostName(*hosts))
			if err != nil {
				done <- err
				return
			}
			if summary.HostsUp < *hosts {
				down += time.Since(last)
			}
		}
		done <- nil
	}()
	return func() (time.Duration, error) {
		stop()
		err := <-done
		return down, err
	}
}
