package relay

import (
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// The helpers that ping a headless host bring it the security groups of rib.GroupsNeeded, in signed
// parts. The parts go round and round until a pong says that the host has them all, so a lost one needs no request.

const (
	// partsPerPing and partsPerOrder keep pings from being crowded out of a socket's buffer.
	partsPerPing  = 16
	partsPerOrder = 64
	// transferBytes bounds what a reflector holds for all such hosts, and encodedPerSecond its work. Past those, a host waits its turn.
	transferBytes    = 32 << 20
	encodedPerSecond = 2 << 20
	// mostLaps is how often all parts are sent before they may give way to newer ones, though the host has not confirmed them.
	// One that has missed the end of an upgrade cannot.
	mostLaps = 4
)

// A groupsTransfer is what one host is being brought, or was last brought.
type groupsTransfer struct {
	after, asOf route.Seq
	parts       [][]byte      // nil once the host has them
	sent        int           // how many of those, with repeats
	answeredAt  time.Duration // when the host's agent last answered a ping
}

// takePong may be called on nil.
func (t *groupsTransfer) takePong(pong *wire.Reached, now time.Duration) {
	if t == nil {
		return
	}
	if pong.Cursor < t.after { // a helper has lied about the cursor
		*t = groupsTransfer{}
	} else if max(pong.Groups, pong.Cursor) >= t.asOf {
		t.parts = nil
	}
	t.answeredAt = now
}

// noteLackingGroups sees to it that the next pings of a host bring the groups that it needs. The host runs its VMs up to a seq.
func (r *Relay) noteLackingGroups(h route.HostID, runs route.Seq) {
	cursor := r.pings.cursors[h]
	if r.Level() < level.L12 || cursor == 0 {
		return
	}
	tenants, needed := r.rib.GroupsNeeded(h, cursor)
	last := r.pings.groups[h]
	if len(tenants) == 0 || last != nil && (last.asOf >= needed || last.sent < mostLaps*len(last.parts)) {
		return
	}
	// The host must have its own VMs' groups first, or their old ones would meet these rules.
	if len(r.rib.PlacedAfter(h, runs)) > 0 || slices.ContainsFunc(tenants, r.rib.IsInBatch) || !r.hasRoomForTransfer() {
		return
	}
	if cursor.Epoch() != r.rib.Intent().Epoch() {
		cursor = 0
	}
	var groups []wire.TenantGroups
	for _, id := range tenants {
		groups = append(groups, r.rib.GroupsAfter(h, id, cursor))
	}
	data := wire.EncodeGroups(groups)
	r.pings.encodedUntil = max(r.pings.encodedUntil, r.now-liveness.PingWait) + time.Duration(len(data))*time.Second/encodedPerSecond
	r.pings.groups[h] = &groupsTransfer{after: cursor, asOf: r.rib.Intent(), parts: slices.Collect(slices.Chunk(data, wire.GroupsPartBytes)), answeredAt: r.now}
	r.pings.scheduler.Hasten(h)
}

func (r *Relay) hasRoomForTransfer() bool {
	held := 0
	for _, t := range r.pings.groups {
		held += len(t.parts) * wire.GroupsPartBytes
	}
	return held < transferBytes && r.pings.encodedUntil <= r.now
}

// groupsToBring returns the parts that go with the next pings of some hosts.
func (r *Relay) groupsToBring(hosts []route.HostID) (parts []wire.SignedGroups) {
	var due []route.HostID
	for _, h := range hosts {
		switch t := r.pings.groups[h]; {
		case t == nil || t.parts == nil:
		case r.now-t.answeredAt > 2*liveness.PongLimit || r.history.halted():
			delete(r.pings.groups, h)
		default:
			due = append(due, h)
		}
	}
	for _, h := range due {
		t := r.pings.groups[h]
		for range min(len(t.parts), partsPerPing, max(partsPerOrder/len(due), 1)) {
			n := t.sent % len(t.parts)
			t.sent++
			m := wire.SignedGroups{To: h, After: t.after, AsOf: t.asOf, Part: uint32(n), Parts: uint32(len(t.parts)), Data: t.parts[n]}
			if r.Sign != nil {
				m.Certificate, m.Signature = r.Sign(m.Statement())
			}
			parts = append(parts, m)
		}
	}
	return parts
}

// maySendLostLabels reports whether a host that has missed a restore must be told of it, though it has the right VMs.
// It may be of level 12, and send labels that a backup of level 11 lacks.
func (r *Relay) maySendLostLabels(h route.HostID) bool {
	tenants, _ := r.rib.GroupsNeeded(h, 0)
	return r.Level() < level.L12 && len(tenants) > 0
}
