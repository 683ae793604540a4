package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/internal/guard"
	"github.com/kestrel-mobile/perch/internal/link"
	"github.com/kestrel-mobile/perch/internal/witness"
)

// surveyWait is how long a survey waits for those it could do without. Their
// word matters only when more disks were lost than the cluster is built for.
const surveyWait = 250 * time.Millisecond

// survey asks everyone what they remember, over and over, until it is closed.
type survey struct {
	store *Store
	own   guard.Mark
	began time.Time
	close context.CancelFunc

	mu      sync.Mutex
	answers map[*link.Link]guard.Memory // the latest of each
}

func (n *node) beginSurvey() *survey {
	ctx, cancel := context.WithCancel(n.ctx)
	sv := &survey{store: n.store, own: n.disk.current(), began: time.Now(), close: cancel, answers: map[*link.Link]guard.Memory{}}
	keepAsking := func(l *link.Link, ask func() (guard.Memory, error)) {
		for ok := true; ok; ok = sleep(ctx, retryEvery) {
			if memory, err := ask(); err == nil {
				sv.mu.Lock()
				sv.answers[l] = memory
				sv.mu.Unlock()
				sleep(ctx, surveyWait)
			}
		}
	}
	for _, l := range n.store.peers {
		go keepAsking(l, func() (guard.Memory, error) {
			status, err := askStatus(ctx, l)
			return status.Memory, err
		})
	}
	for _, l := range n.store.witnesses {
		go keepAsking(l, func() (guard.Memory, error) {
			reply, err := witness.Call(ctx, l, witness.Request{})
			return reply.Memory, err
		})
	}
	return sv
}

// result returns the answers so far, and names those who cannot help yet.
func (sv *survey) result() (result guard.Survey, silent, blank []string) {
	sv.mu.Lock()
	defer sv.mu.Unlock()
	s := sv.store
	result = guard.Survey{Servers: len(s.controls), Witnesses: len(s.witnesses), Own: sv.own}
	for i, l := range slices.Concat(s.peers, s.witnesses) {
		switch memory, ok := sv.answers[l]; {
		case !ok:
			silent = append(silent, l.Name)
		case i < len(s.peers):
			result.FromServers = append(result.FromServers, memory)
		default:
			result.FromWitnesses = append(result.FromWitnesses, memory)
			if !memory.Whole {
				blank = append(blank, l.Name)
			}
		}
	}
	return result, silent, blank
}

// findFloor waits until the server knows what it may have forgotten.
func (n *node) findFloor() (floor guard.Mark, ok bool) {
	sv := n.beginSurvey()
	defer sv.close()
	for sleep(n.ctx, retryEvery/4) {
		result, silent, blank := sv.result()
		if len(silent) > 0 && time.Since(sv.began) < surveyWait {
			continue
		}
		floor, sure := result.Floor()
		if forced, ok := n.overridden(result); ok {
			return forced, true
		}
		switch {
		case !sure:
			n.store.setWaiting(fmt.Sprintf("it cannot tell whether its disk is current until every control server "+
				"or every reflector has answered; silent: [%s], reflectors that have no record: [%s]",
				strings.Join(silent, " "), strings.Join(blank, " ")))
		case result.Servers == 1 && !floor.Admits(sv.own.Last):
			n.store.setWaiting(fmt.Sprintf("its disk is old: it ends at %v, and a reflector has seen %v; "+
				"put the newer disk back, or see `perch control override`", sv.own.Last, floor.Last))
		default:
			return floor, true
		}
		sleep(n.ctx, retryEvery)
	}
	return floor, false
}

// catchUp lifts the floor once the log has reached it. Until then it surveys
// again and again, for the floor may rest on an entry that was never committed,
// and whose only holder has since died. Any sure floor will do.
func (n *node) catchUp() {
	for floor := *n.floor.Load(); !floor.Admits(n.disk.current().Last); {
		n.store.setWaiting(fmt.Sprintf("catching up to %v, and voting only for servers that have it", floor.Last))
		sv := n.beginSurvey()
		for time.Since(sv.began) < 2*surveyWait && !floor.Admits(n.disk.current().Last) && sleep(n.ctx, retryEvery) {
		}
		sv.close()
		if n.ctx.Err() != nil {
			return
		}
		result, _, _ := sv.result()
		if lower, sure := result.Floor(); sure && lower.Last.Before(floor.Last) {
			floor = lower
			n.floor.Store(&lower)
		}
		if result.HasMajority() && overrideRequested(n.store.dir) {
			n.stop(errors.New("the operator has asked for an override"))
			return
		}
	}
	// From here on Raft's own comparison of logs is as strict as the floor.
	n.floor.Store(nil)
	n.store.setWaiting("")
}
