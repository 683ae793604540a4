package judge

import (
	"fmt"
	"slices"

	"github.com/kestrel-mobile/perch/harness/check/record"
)

// A sighting is what a host last did with packets for one address, in an outage.
type sighting struct {
	outage *outage
	// The host made this choice at some time from sent to seen.
	sent, seen record.Time
	choice     record.Report
	change     int // it knew the address's history at least this far
}

// static checks that a host without a sound reflector forwards as it last did,
// unless it has taken news of a kind and at a time that the promise allows.
func (j *judge) static(o *observation, r record.Report) {
	seen := o.Sent.Add(r.After)
	outage := j.outages.during(o.From, o.Sent, seen)
	if outage == nil || o.index < 0 {
		return
	}
	r.After = 0
	key := vantage{o.From, int32(o.index)}
	last := j.sightings[key]
	if last.outage != outage {
		last = j.beforeOutage(o, outage, r)
	}
	now := sighting{outage, o.Sent, seen, r, unused}
	if f, ok := j.floors[key]; ok {
		now.change = int(f.change)
	}
	if last.outage == nil {
		if j.firstChoice(o, now) {
			j.sightings[key] = now
		}
		return
	}
	if o.Sent < last.seen { // probes that overlap have no order
		return
	}
	held := r == last.choice || j.tookNews(o, last, now)
	j.check(Static, o.Sent, held, func() string {
		return j.probeStory(o, fmt.Sprintf("host-%d reached no sound reflector since %s, and no news that it may take explains this change. At %s: %s.",
			o.From, j.clock(outage.since), j.clock(last.sent), reportLine(last.choice)))
	})
	if held {
		now.change = max(now.change, last.change)
		j.sightings[key] = now
	}
}

// firstChoice judges a choice that there is nothing to compare with. The host must
// still be ready if it was, and cannot know of a change that came too late to be
// news. It reports whether later choices can be compared with this one.
func (j *judge) firstChoice(o *observation, now sighting) bool {
	outage := now.outage
	broke := func(what string) {
		j.check(Static, o.Sent, false, func() string {
			return j.probeStory(o, fmt.Sprintf("host-%d reached no sound reflector since %s, and %s.", o.From, j.clock(outage.since), what))
		})
	}
	if now.choice.Action == record.NotReady {
		if j.schedule.connected(o.From, outage.lost, outage.lost) {
			broke("was no longer ready")
		}
		return false
	}
	newest := o.life.possible(max(outage.since, outage.news(outage.lost, now.seen).latest()))
	i, explained := j.firstToExplain(o, now.choice, unused)
	if explained && i > newest && now.choice.Seq != 0 && !outage.beganWithStart() {
		broke("acted on " + o.changeName(i) + ", which came too late to be news")
		return false
	}
	return true
}

// beforeOutage returns what the other promises say that a host did as its outage
// began, or no sighting if they leave that open. They never say whether it used
// a block or an exception, so that is taken from r, its first choice since.
func (j *judge) beforeOutage(o *observation, outage *outage, r record.Report) sighting {
	lost := outage.lost
	i := o.life.due(lost)
	if o.empty(i) || i != o.life.possible(outage.since) {
		return sighting{}
	}
	c := o.changes[i]
	choice := record.Report{Host: o.From, Tenant: r.Tenant, Seq: c.seq}
	owed := j.schedule.owed(o.From, c.host, lost, lost)
	switch {
	case owed && o.sendsStraight(i, r):
		choice = r
	case owed && c.host == o.From:
		choice.Action = record.Delivered
	case owed:
		choice.Action = record.Forwarded
		choice.Next = c.host
	case r.Action == record.Forwarded && r.Next == c.host && j.schedule.withdrawn(o.From, c.host, lost, lost):
		choice.Action = record.NoRoute
		choice.Seq = r.Seq
	default:
		return sighting{}
	}
	return sighting{outage, lost, lost, choice, i}
}

// tookNews reports whether news that the host may take leads from one choice to the next.
func (j *judge) tookNews(o *observation, last, now sighting) bool {
	news := now.outage.news(last.sent, now.seen)
	was, is := last.choice, now.choice
	switch {
	case len(news.open) == 0 || is.Action == record.NotReady:
		return false
	case drops(was) && drops(is), was.Action == record.Forwarded && is.Action == record.Forwarded && was.Next == is.Next:
		return true // packets go where they went
	case was.Action == record.NoRoute && is.Action == record.Forwarded && was.Seq == is.Seq && !news.ofReturn(is.Next, o.life):
		return false
	case drops(is):
		return j.mayDrop(o, last, is, news)
	}
	i, explained := j.firstToExplain(o, is, last.change)
	return explained && i <= o.life.possible(news.latest())
}

// mayDrop reports whether news of a stop, or of a lost host, explains that a host
// has begun to drop an address's packets. A placement alone never does.
func (j *judge) mayDrop(o *observation, last sighting, is record.Report, news news) bool {
	if is.Action == record.NoRoute && last.choice.Action == record.Forwarded && news.ofLoss(last.choice.Next) {
		return true
	}
	newest := o.life.possible(news.latest())
	due := o.life.due(news.connected)
	for i := last.change; i <= newest; i++ {
		newStop := i > last.change && o.empty(i)
		lostHost := !o.empty(i) && slices.ContainsFunc(o.changes[i].hosts(), news.ofLoss)
		if !newStop && !lostHost {
			continue
		}
		// The report may name that change, or a later one: once it drops the packets,
		// other routes that drop them make no difference. One that was due long ago is no news.
		shown, explained := j.firstToExplain(o, is, i)
		switch {
		case explained && shown == i && (is.Seq != 0 || i >= due):
			return true
		case i < due || i == last.change:
		case explained, is.Action == record.NoSuchVM: // a VM's own host can hear of its stop before its route does
			return true
		}
	}
	return false
}

func drops(r record.Report) bool { return r.Action == record.NoRoute || r.Action == record.NoSuchVM }
