package explore

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-mobile/perch/internal/host/fib"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/probe"
)

// The first two invariants are about one host each. Together they say that a packet
// from a host that knows of a stop never reaches the stopped VM, by any path: every
// host on the path knows of the stop too. That is why a world with one real table
// proves something, as long as each host takes its turn at being that one.
const (
	deliversToStopped = "a host that knows of a stop delivers to the stopped VM"
	sendsToUninformed = "a host that knows of a stop sends to one that does not"
	reverts           = "a host goes back to an older location"
	usesUnannounced   = "a host uses an exception that was never announced"
	uncoversEarly     = "a block is uncovered before its host has confirmed"
	loops             = "a packet can visit a host twice"
	digestDiffers     = "a table is not the cluster's table at its cursor"
	dropsWorking      = "a move makes a working route drop"
	stuck             = "all is healed and drained, and a table is not the intent"
)

// check judges every real table after a step, and notes the versions that they have reached.
func (m *routes) check(from, s *routesState) string {
	history := m.intents.at(s.intent)
	for _, h := range m.real {
		host := s.host(h)
		if *host == *from.host(h) {
			continue
		}
		table := m.tables.at(host.table)
		if table.Digest != history.digests[table.Cursor] {
			return digestDiffers
		}
		if host.floor != 0 {
			continue
		}
		for a := range m.addresses {
			broken := m.checkAddress(s, h, a)
			if broken != "" {
				return broken
			}
		}
	}
	return ""
}

func (m *routes) checkAddress(s *routesState, h route.HostID, a int) string {
	history := m.intents.at(s.intent)
	host := s.host(h)
	d := m.tables.at(host.table).forwards[a]
	if d.Result == probe.Forwarded && m.canLoop(s, a) {
		return loops
	}
	stop := history.lastStop(a, route.Seq(host.knows[a]))
	if d.Result == probe.Delivered && d.Seq < stop {
		return deliversToStopped
	}
	versions := history.versions[a][host.reached[a]:]
	i := slices.IndexFunc(versions, func(v version) bool { return v.explains(h, d) })
	if i < 0 {
		return reverts
	}
	host.reached[a] += uint8(i)
	if d.Result != probe.Forwarded {
		return ""
	}
	nextKnows := route.Seq(s.host(d.Next).knows[a])
	switch {
	case nextKnows < stop:
		return sendsToUninformed
	case d.Seq != 0 && !s.confirmed.has(d.Seq):
		return usesUnannounced
	case versions[i].cameHome && nextKnows < versions[i].seq:
		return uncoversEarly
	}
	return ""
}

// explains reports whether a host that is at this version may decide so.
func (v version) explains(h route.HostID, d fib.Decision) bool {
	to := v.host
	if d.Seq == 0 {
		to = v.home
	}
	if v.vacant {
		return d.Result == probe.NoRoute && (d.Seq == 0 || d.Seq == v.seq)
	}
	named := d.Seq == v.seq || d.Seq == 0 && v.byBlock
	return named && (d.Result != probe.Forwarded || d.Next == to) && (d.Result != probe.Delivered || h == to)
}

// canLoop follows a packet from each real host, for as long as it meets real hosts.
func (m *routes) canLoop(s *routesState, a int) bool {
	for _, at := range m.real {
		var previous route.HostID
		visited := 0
		for hops := 0; s.host(at).table != 0 && s.host(at).floor == 0; hops++ {
			visited |= 1 << at
			table := m.tables.at(s.host(at).table)
			d := table.forwards[a]
			if d.Result != probe.Forwarded || hops > 0 && !table.relays[a][previous][min(hops-1, 1)] {
				break
			}
			if visited>>d.Next&1 != 0 {
				return true
			}
			previous, at = at, d.Next
		}
	}
	return false
}

// checkNoDrop judges a message that a host has taken. While all are believed up, only a stop
// may end a route that worked. A snapshot or a whole list may too, since it does
// not say whether the VM has stopped in between, and so may a change of the block's host or the tenant's deletion.
func (m *routes) checkNoDrop(s *routesState, before host, h route.HostID, taken wire.Message) string {
	history := m.intents.at(s.intent)
	old, now := m.tables.at(before.table), m.tables.at(s.host(h).table)
	if before.floor != 0 || !now.allUp || history.home != firstHome || history.deleted {
		return ""
	}
	if u, ok := taken.(*wire.Update); ok && u.Snapshot {
		return ""
	}
	if list, ok := taken.(*wire.Assign); ok && list.Whole {
		return ""
	}
	works := func(d fib.Decision) bool { return d.Result == probe.Forwarded || d.Result == probe.Delivered }
	for a := range m.addresses {
		stopIsNews := history.lastStop(a, history.seq) > max(old.Cursor, old.forwards[a].Seq)
		if works(old.forwards[a]) && !works(now.forwards[a]) && !stopIsNews {
			return dropsWorking
		}
	}
	return ""
}

// atRest judges a state in which every session is up and no message is left.
func (m *routes) atRest(s *routesState) string {
	history := m.intents.at(s.intent)
	if history.unreleased {
		return stuck
	}
	for r := range m.reflectors {
		rib := m.ribs.at(s.reflectors[r].rib)
		if rib.cursor != history.seq || rib.owed > 0 {
			return stuck
		}
	}
	for _, h := range m.real {
		table := m.tables.at(s.host(h).table)
		if !history.registered.Has(h) {
			continue
		}
		if s.host(h).floor != 0 || table.Cursor != history.seq || table.refresh != 0 {
			return stuck
		}
		for a := range m.addresses {
			got := table.forwards[a]
			want := wanted(history, h, a)
			if got.Result != want.Result || got.Next != want.Next || got.Seq != want.Seq {
				return stuck
			}
		}
	}
	return ""
}

// wanted returns what a host decides by the intent alone, once every tombstone has gone.
func wanted(history *intentView, h route.HostID, a int) fib.Decision {
	switch v := history.last(a); {
	case v.host == h:
		return fib.Decision{Result: probe.Delivered, Seq: v.seq}
	case v.vacant:
		return fib.Decision{Result: probe.NoRoute}
	case !v.byBlock:
		return fib.Decision{Result: probe.Forwarded, Next: v.host, Seq: v.seq}
	case history.home == 0 || history.deleted:
		return fib.Decision{Result: probe.NoRoute}
	case history.home == h:
		return fib.Decision{Result: probe.NoSuchVM}
	}
	return fib.Decision{Result: probe.Forwarded, Next: history.home}
}

func (m *routes) describe(from, to *routesState) string {
	var b strings.Builder
	for _, c := range m.intents.at(to.intent).changes[m.intents.at(from.intent).seq+1:] {
		fmt.Fprintf(&b, ", as #%d", c.Seq)
	}
	for r := range m.reflectors {
		old, now := m.ribs.at(from.reflectors[r].rib), m.ribs.at(to.reflectors[r].rib)
		if old.intent != now.intent || old.cursor != now.cursor {
			fmt.Fprintf(&b, "; reflector %d has #%d and feeds #%d", r+1, now.intent, now.cursor)
		}
		for _, h := range m.real {
			if was, is := from.session(r, h).delayed, to.session(r, h).delayed; was[0] == 0 && is[0] != 0 || was[1] == 0 && is[1] != 0 {
				b.WriteString("; the message is delayed")
			}
		}
	}
	for _, h := range m.real {
		if from.host(h).table == to.host(h).table {
			continue
		}
		table := m.tables.at(to.host(h).table)
		fmt.Fprintf(&b, "; host %d is at #%d", h, table.Cursor)
		if to.host(h).floor != 0 {
			b.WriteString(" and not ready")
			continue
		}
		for _, d := range table.forwards[:m.addresses] {
			b.WriteString(" and " + describeDecision(d))
		}
	}
	return b.String()
}

func describeDecision(d fib.Decision) string {
	by := "the block"
	if d.Seq != 0 {
		by = fmt.Sprint("#", d.Seq)
	}
	switch d.Result {
	case probe.Delivered:
		return "delivers to the VM of " + by
	case probe.Forwarded:
		return fmt.Sprintf("sends to host %d by %s", d.Next, by)
	}
	return "drops by " + by
}
