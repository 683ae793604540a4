package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
	"github.com/kestrel-mobile/perch/harness/traffic"
	"github.com/kestrel-mobile/perch/harness/workload"
)

// measureMoves pings a VM from host-1 while it moves at random among all hosts.
func measureMoves(ctx context.Context) error {
	const fleet = 8
	s, err := newSite(ctx, lab.Options{Hosts: fleet})
	if err != nil {
		return err
	}
	defer s.Down()
	client, server, err := s.pair(ctx)
	if err != nil {
		return err
	}
	pinger, err := traffic.Ping(ctx, s.Lab, client, server.Address, time.Millisecond)
	if err != nil {
		return err
	}
	defer pinger.Stop()
	settle := func() error {
		since := time.Now()
		_, err := await(ctx, "pings were answered", time.Millisecond, func() bool { _, ok := pinger.AnsweredSince(since); return ok })
		time.Sleep(50*time.Millisecond + rand.N(50*time.Millisecond))
		return err
	}
	if err := settle(); err != nil {
		return err
	}

	var began []time.Time // move i has the time from began[i] to began[i+1]
	var seqs []uint64
	for at := 2; len(seqs) < *moves; {
		at = (at+rand.IntN(fleet-1))%fleet + 1
		began = append(began, time.Now())
		server, err = s.move(ctx, server, workload.HostName(at))
		if err == nil {
			err = settle()
		}
		if err != nil {
			return err
		}
		seqs = append(seqs, server.Seq)
	}
	began = append(began, time.Now())
	echoes := pinger.Stop()

	events, err := s.PortEvents()
	if err != nil {
		return err
	}
	left, arrived := map[uint64]time.Time{}, map[uint64]time.Time{}
	for _, e := range events {
		map[string]map[uint64]time.Time{lab.PortLeft: left, lab.PortArrived: arrived}[e.Event][e.Seq] = e.At
	}
	var gaps, absences, beyond []time.Duration
	replies := replyTimes(echoes)
	for i, seq := range seqs {
		gap, absence := longestGap(replies, began[i], began[i+1]), arrived[seq].Sub(left[seq])
		gaps, absences, beyond = append(gaps, gap), append(absences, absence), append(beyond, gap-absence)
	}
	report("longest gap between replies", gaps)
	report("the port's own absence", absences)
	report("gap beyond that", beyond)
	fmt.Printf("%d pings in %.1f s, %d lost\n", len(echoes), echoes[len(echoes)-1].Sent.Sub(echoes[0].Sent).Seconds(), len(traffic.Lost(echoes)))
	return nil
}

// move returns once the VM's port is on its new host.
func (s *site) move(ctx context.Context, vm api.VM, host string) (api.VM, error) {
	if *away > 0 {
		if err := s.HoldPort(ctx, traffic.Name(vm)); err != nil {
			return vm, err
		}
	}
	change, err := s.api.Move(ctx, vm.Tenant, vm.Name, host)
	if err != nil {
		return vm, err
	}
	time.Sleep(*away)
	return change.VM, errors.Join(s.ReleasePort(ctx, traffic.Name(vm)), s.AwaitPort(ctx, change.VM))
}

func replyTimes(echoes []traffic.Echo) (times []time.Time) {
	for _, echo := range echoes {
		if !echo.Answered.IsZero() {
			times = append(times, echo.Answered)
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	return times
}

// longestGap returns the longest time between two replies of which the later came in a span.
func longestGap(replies []time.Time, from, to time.Time) (longest time.Duration) {
	i, _ := slices.BinarySearchFunc(replies, from, time.Time.Compare)
	for i = max(i, 1); i < len(replies) && replies[i].Before(to); i++ {
		longest = max(longest, replies[i].Sub(replies[i-1]))
	}
	return longest
}
