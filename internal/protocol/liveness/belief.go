package liveness

import (
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// missedLimit is longer than listening, so it matters only to a receiver that has been
// away, or if reflectors keep having to listen anew.
const missedLimit = listening + time.Second

// Belief is which hosts a host or a control server takes to be alive, from the
// reports of several reflectors. Its zero value believes in nobody.
type Belief struct {
	up        retained
	reachable retained // the hosts that are up or headless
	judged    bool     // a complete report has been taken

	absent, absentScratch route.HostSet // by any report that counts
}

// retained is a set of hosts, in which each stays until the reports are sure that it has gone.
type retained struct {
	hosts     route.HostSet
	scratch   route.HostSet
	missed    []missed      // those of hosts that no report lists, each in one element
	revisedAt time.Duration // all others were listed then
	// mostUpSince is since when, with no gap, the reports have listed most of them as up.
	mostUpSince time.Duration
	arrivals    Arrivals
}

// missed is the hosts that reports stopped listing at one time.
type missed struct {
	hosts    route.HostSet
	listedAt time.Duration
}

// Counts reports whether one reflector's report, if any, carries weight among all.
// A reflector without the intent cannot tell whether hosts do their job (rule 9).
func Counts(v *wire.Verdicts, all []*wire.Verdicts) bool {
	knows := func(other *wire.Verdicts) bool { return other != nil && other.Informed && other.Complete }
	return v != nil && v.Sound && (v.Informed || !slices.ContainsFunc(all, knows))
}

// Revise takes the latest report of every live session, and says whether the belief
// changed. A host is up if any report says so, and down if none does and one is
// complete. Otherwise it stays as it was (rule 7), but see keepMissed.
//
// Whether it is reachable is decided in the same way, with the headless hosts as listed
// too, and with no report as complete while it waits for pings (rule 10).
func (b *Belief) Revise(verdicts []*wire.Verdicts, now time.Duration) (changed bool) {
	up := b.up.scratch[:0]
	reachable := b.reachable.scratch[:0]
	absent := b.absentScratch[:0]
	var heard, pinged unlisted
	for _, v := range verdicts {
		if !Counts(v, verdicts) {
			continue
		}
		up.AddAll(v.Up)
		reachable.AddAll(v.Headless)
		absent.AddAll(v.Absent)
		heard.add(v)
		if !v.Pinging {
			pinged.add(v)
		}
	}
	reachable.AddAll(up)
	b.judged = b.judged || heard.complete

	listedUp := up.Len()
	upChanged := b.up.revise(up, listedUp, heard, verdicts, now)
	reachableChanged := b.reachable.revise(reachable, listedUp, pinged, verdicts, now)
	b.absent, b.absentScratch = absent, b.absent
	return upChanged || reachableChanged || !b.absent.Equal(b.absentScratch)
}

// unlisted is the most that some reports say of the hosts that none of them lists.
type unlisted struct{ dialled, complete bool }

func (a *unlisted) add(v *wire.Verdicts) {
	a.dialled = a.dialled || v.Dialled
	a.complete = a.complete || v.Complete
}

// revise makes the set the hosts that are listed, and those that are not known to have gone.
// It takes over listed, which should be made from scratch.
func (b *retained) revise(listed route.HostSet, listedUp int, said unlisted, verdicts []*wire.Verdicts, now time.Duration) (changed bool) {
	// Reflectors that restart in turn give hosts time to dial, though none of them can say so.
	if 2*listedUp < b.hosts.Len() || now-b.revisedAt > 2*Keepalive {
		b.mostUpSince = now
	}
	b.arrivals.Count(listedUp, now)
	hadTimeToDial := said.dialled || now-max(b.mostUpSince, b.arrivals.Last) >= timeToDial
	if said.complete {
		b.missed = nil
	} else {
		b.noteMissed(listed)
		b.dropUnreachable(verdicts, now)
		b.keepMissed(&listed, hadTimeToDial, now)
	}
	b.hosts, b.scratch = listed, b.hosts
	b.revisedAt = now
	return !b.hosts.Equal(b.scratch)
}

// noteMissed brings up to date which hosts of the set are not listed, and since when.
func (b *retained) noteMissed(listed route.HostSet) {
	newly := slices.Clone(b.hosts)
	newly.RemoveAll(listed)
	for _, m := range b.missed {
		m.hosts.RemoveAll(listed)
		newly.RemoveAll(m.hosts)
	}
	b.missed = append(b.missed, missed{newly, b.revisedAt})
}

// dropUnreachable gives up the missed hosts that a reflector has found unreachable (rule 10).
// One that has only just begun to listen cannot know when a host was last heard, so the
// host still gets its hold time: its agent may be restarting.
func (b *retained) dropUnreachable(verdicts []*wire.Verdicts, now time.Duration) {
	for _, v := range verdicts {
		for _, m := range b.missed {
			if Counts(v, verdicts) && (v.Complete || now-m.listedAt >= Hold) {
				m.hosts.RemoveAll(v.Unreachable)
			}
		}
	}
}

// keepMissed adds the missed hosts to those that are listed, unless they have
// not been listed for missedLimit, and have had time to dial (rule 8).
func (b *retained) keepMissed(listed *route.HostSet, dialled bool, now time.Duration) {
	b.missed = slices.DeleteFunc(b.missed, func(m missed) bool {
		return m.hosts.Len() == 0 || dialled && now-m.listedAt >= missedLimit
	})
	for _, m := range b.missed {
		listed.AddAll(m.hosts)
	}
}

// Up returns the hosts that are up. It is valid until the next Revise.
func (b *Belief) Up() route.HostSet { return b.up.hosts }

// Absent returns the hosts that any report has as absent. It is valid until the next Revise.
func (b *Belief) Absent() route.HostSet { return b.absent }

// Headless returns the hosts that are not up, but are still to be sent packets.
func (b *Belief) Headless() route.HostSet {
	headless := slices.Clone(b.reachable.hosts)
	headless.RemoveAll(b.up.hosts)
	return headless
}

// IsHeadless reports whether Headless has a host.
func (b *Belief) IsHeadless(h route.HostID) bool {
	return b.reachable.hosts.Has(h) && !b.up.hosts.Has(h)
}

// Down reports whether h is known to be down or headless, and not just never heard of.
func (b *Belief) Down(h route.HostID) bool { return b.judged && !b.up.hosts.Has(h) }

// Assume takes over what was believed before a restart, unless a reflector has
// already said who is down. It holds as any belief does: until one says so.
func (b *Belief) Assume(up, headless route.HostSet) {
	if !b.judged {
		b.up.hosts.AddAll(up)
		b.reachable.hosts.AddAll(up)
		b.reachable.hosts.AddAll(headless)
	}
}
