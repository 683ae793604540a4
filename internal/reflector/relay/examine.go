package relay

import (
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// repairMemory is how long a repair is told of. The repair itself takes
// milliseconds, so without a memory nobody would ever see one.
const repairMemory = time.Hour

// examine answers a query about the reflector itself, from what it has already heard.
func (r *Relay) examine(q *wire.Query) *wire.Answer {
	a := &wire.Answer{ID: q.ID, Reached: true, Cursor: r.offered()}
	if q.About != wire.AboutAddress {
		a.Condition = r.condition(q)
	} else if r.rib != nil {
		rt := r.rib.Lookup(q.Key)
		a.Cursor, a.Entry = r.rib.Cursor(), &wire.Entry{Route: rt, Down: rt.Host != 0 && r.knownDown(rt.Host), Headless: r.verdicts.Headless.Has(rt.Host)}
	}
	return a
}

func (r *Relay) condition(q *wire.Query) *wire.Condition {
	c := &wire.Condition{Sound: r.verdicts.Sound, Peers: uint32(len(r.peers))}
	if r.Expires != nil {
		c.Expires = uint64(r.Expires().Unix())
	}
	if r.feed.warm { // until then everything is owed
		c.Owed, c.Owing = r.rib.Overdue(q.Due)
	}
	for h := range r.eachHost {
		if c.Hosts++; h.subscribed {
			c.Fed++
		}
		if r.rib != nil && r.rib.Contradicts(h.progress.Cursor, h.progress.Digest) {
			c.Differing.Add(h.id)
		}
		if h.ports != nil {
			c.KernelHosts++
		} else if h.progress.Ready { // a host whose VMs need ports lists them before it reports progress
			c.StandIns.Add(h.id)
		}
		if h.expires != 0 && h.expires < q.Soon {
			c.Expiring = append(c.Expiring, wire.HostExpiry{Host: h.id, At: h.expires})
		}
	}
	for id, at := range r.upward.repairs {
		if r.now-at < repairMemory {
			c.Repaired.Add(id)
		}
	}
	return c
}
