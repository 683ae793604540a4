package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-mobile/perch/harness/lab"
	"github.com/kestrel-mobile/perch/harness/workload"
)

// A Timetable lets a round with faults run on a lab whose nodes are on other machines.
// The bench cannot act on those nodes. So the round begins at an agreed time, the operator
// applies each fault when it is due, and the bench takes it to be in force from then.
// The zero Timetable leaves the time and the faults to the bench.
type Timetable struct {
	Begin  time.Time
	Victim string // the node that an experiment kills or freezes, in place of its own choice
}

func (t Timetable) agreed() bool { return !t.Begin.IsZero() }

// await says when each fault is due, and returns when the round is to begin.
func (t Timetable) await(ctx context.Context, steps []workload.Step, say func(string, ...any)) error {
	if !t.agreed() {
		return nil
	}
	late := time.Since(t.Begin)
	if late > 0 {
		return fmt.Errorf("the round was ready %v after its agreed time; give a later --begin-at, and run one round at a time", late.Round(time.Millisecond))
	}
	for _, s := range steps {
		if !s.Op.IsWrite() {
			say("due at %s: %s %s", unixTime(t.Begin.Add(s.At)), s.Op, strings.Join(s.Nodes, " "))
		}
	}
	workload.SleepUntil(ctx, t.Begin)
	return context.Cause(ctx)
}

// applier returns the way in which a round's faults come into force.
func (t Timetable) applier(l *lab.Lab) func(context.Context, workload.Step) (workload.Step, error) {
	if !t.agreed() {
		return workload.OnLab(l)
	}
	return func(_ context.Context, s workload.Step) (workload.Step, error) {
		if slices.Contains(s.Nodes, workload.Leader) {
			return s, errors.New("name the leader with --victim, since the bench cannot see which node you hit")
		}
		fleet := workload.FleetOf(l)
		nodes, err1 := fleet.Expand(s.Nodes)
		from, err2 := fleet.Expand(s.From)
		s.Nodes = nodes
		s.From = from
		return s, errors.Join(err1, err2)
	}
}

// unixTime gives a time in seconds, as `date +%s.%3N` does.
func unixTime(t time.Time) string { return fmt.Sprintf("%.3f", float64(t.UnixMilli())/1000) }
