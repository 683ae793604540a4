package rib

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/host/fib"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/probe"
)

// A twin is the naive model of one address: all its changes, and the oldest of
// them by which the sender may still forward.
type twin struct {
	addr    netip.Addr
	changes []route.Change // the first stands for the time before any VM
	oldest  int
}

// last returns the index of the last change up to a seq.
func (a *twin) last(seq route.Seq) int {
	i := len(a.changes) - 1
	for a.changes[i].Seq > seq {
		i--
	}
	return i
}

// noStop reports whether no change after one index and up to another is a stop.
func (a *twin) noStop(after, upTo int) bool {
	return !slices.ContainsFunc(a.changes[min(after, upTo)+1:upTo+1], func(c route.Change) bool { return c.From != 0 && c.To == 0 })
}

// A world is the real intent, two RIBs, some hosts that run VMs, and one that only sends.
type world struct {
	intent    *intent.State
	tenant    route.Tenant
	addresses []*twin
	ribs      [2]*RIB
	now       time.Duration

	hosts  map[route.HostID]*fib.Table
	joined map[route.HostID]route.Seq

	sender   *fib.Table
	feed     int
	position Position
}

// TestHostsForwardByTheInvariants checks the three invariants of docs/internals/architecture.md
// after every step of a random history, and that all tables agree in the end.
func TestHostsForwardByTheInvariants(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld()
		for range 150 {
			w.step(t)
			for _, a := range w.addresses {
				w.check(t, a)
			}
		}
		w.converge(t)
	})
}

func newWorld() *world {
	w := &world{intent: intent.New(), hosts: map[route.HostID]*fib.Table{}, joined: map[route.HostID]route.Seq{}, sender: fib.New(99, 0), now: time.Minute}
	for range 3 {
		w.join()
	}
	w.write(api.Op{Verb: api.PutTenant, Tenant: "blue", CIDR: "10.0.0.0/24"})
	w.tenant, _ = w.intent.Snapshot().Image().Objects[0].Tenant()
	for _, addr := range []string{"10.0.0.1", "10.0.0.17"} { // in the first block and the second
		w.addresses = append(w.addresses, &twin{addr: netip.MustParseAddr(addr), changes: make([]route.Change, 1)})
	}
	w.ribs = [2]*RIB{New(w.intent.Snapshot().Image(), 0), New(w.intent.Snapshot().Image(), 0)}
	w.sender.SetUp(slices.Repeat(route.HostSet{0xff}, 16))
	w.sender.Apply(w.ribs[0].Snapshot())
	w.position = w.ribs[0].End()
	return w
}

func (w *world) join() {
	id := route.HostID(len(w.hosts) + 1)
	w.write(api.Op{Verb: api.PutHost, Host: fmt.Sprint("h", id), ID: uint32(id), Address: fmt.Sprint("192.0.2.1:", id)})
	w.hosts[id] = fib.New(id, 0)
	w.joined[id] = w.intent.Seq()
}

func (w *world) write(op api.Op) { w.apply(intent.Command{ShareBits: 4, Ops: []intent.Op{{Op: op}}}) }

func (w *world) apply(cmd intent.Command) {
	before := w.intent.Seq()
	w.intent.Apply(cmd)
	changes, _ := w.intent.Since(before, 100)
	for _, c := range changes {
		for _, a := range w.addresses {
			if c.Key == w.key(a) {
				a.changes = append(a.changes, c)
			}
		}
	}
}

func (w *world) key(a *twin) route.Key {
	k, _ := w.tenant.Key(a.addr)
	return k
}

func (w *world) step(t *rapid.T) {
	// Rapid prefers small numbers, so the draw is spread to give each kind of step its share.
	n := rapid.Uint32().Draw(t, "step") * 2654435761 >> 8
	pick := func(of int) int {
		picked := int(n) % of
		n /= uint32(of)
		return picked
	}
	kind, i, a := pick(32), pick(2), w.addresses[pick(4)/3]
	ids := w.intent.HostIDs()
	r, h := w.ribs[i], ids[pick(len(ids))]
	op := api.Op{Tenant: "blue", VM: fmt.Sprint("vm", a.addr.As4()[3]), Host: fmt.Sprint("h", h)}
	switch {
	case kind < 6:
		op.Verb = api.Move
		if a.changes[len(a.changes)-1].To == 0 {
			op.Verb = api.Start
			op.Address = a.addr.String()
		} else if pick(2) == 0 {
			op.Verb = api.Stop
			op.Host = ""
		}
		w.write(op)
		t.Log("write:", op.Verb, a.changes[len(a.changes)-1])
	case kind < 10:
		w.follow(r, 1+pick(4))
		t.Log("rib", i, "has the intent to", r.Intent())
	case kind < 16:
		w.greet(t, r, h)
		t.Log("host", h, "answers rib", i)
	case kind < 20:
		w.now += time.Duration(pick(3)) * Wait / 2
		r.Publish(nobodyDown, Wait/4, w.now)
		t.Log("rib", i, "publishes to", r.Cursor())
	case kind < 25:
		w.update(t, pick(8) == 0)
	case kind < 26 && pick(2) == 0:
		t.Log("the sender takes the summary of rib", i)
		w.sender.TakeSummary(r.ShortSummary())
	case kind < 26:
		w.refresh(t, r)
	case kind < 27:
		t.Log("the feed is rib", i)
		w.refresh(t, r)
		w.feed = i
		w.position = r.Resume(w.sender.Cursor())
	case kind < 28:
		t.Log("rib", i, "takes a summary")
		summary := w.ribs[1-i].Summary()
		if pick(2) == 0 {
			summary = w.ribs[1-i].ShortSummary()
		}
		vouched, _ := r.TakeSummary(summary, w.now)
		for _, p := range vouched {
			r.Announce(p, w.now)
		}
	case kind < 30:
		settled := func(h route.HostID) route.Seq { return w.hosts[h].Assigned() }
		w.apply(intent.Command{Release: append(w.intent.Confirmations(settled, 9), w.intent.DueMarkers(route.MaxSeq, settled, 9)...)})
		t.Log("release, to", w.intent.Seq())
	case kind < 31:
		w.ribs[i] = New(w.intent.Snapshot().Image(), 0)
		w.position = w.ribs[w.feed].Resume(w.sender.Cursor())
		t.Log("rib", i, "restarts at", w.intent.Seq())
	case pick(4) == 0:
		w.write(api.Op{Verb: api.DeleteTenant, Tenant: "blue"})
		t.Log("delete the tenant if it is empty, to", w.intent.Seq())
	case len(ids) < 3:
		w.join()
		t.Log("a host joins at", w.intent.Seq())
	default:
		w.write(api.Op{Verb: api.DeleteHost, Host: op.Host})
		t.Log("remove host", h, "if it is empty, to", w.intent.Seq())
	}
}

func (w *world) follow(r *RIB, limit int) {
	changes, _ := w.intent.Since(r.Intent(), limit)
	for _, c := range changes {
		r.Extend(c, w.now)
	}
}

// greet has a host take its list from a RIB, and answer as a speaker does.
func (w *world) greet(t *rapid.T, r *RIB, h route.HostID) {
	if !r.Registered(h) {
		return
	}
	host := w.hosts[h]
	m := r.Greeting(h, host.Assigned())
	host.Assign(m)
	for _, a := range w.addresses {
		c := a.changes[a.last(host.Assigned())]
		if runs := slices.Contains(host.VMs(), route.Placement{Key: c.Key, Seq: c.Seq, Host: h}); runs != (c.To == h) {
			t.Fatalf("after %v host %d runs %v", c, h, host.VMs())
		}
	}
	for _, a := range m.VMs {
		if p := (route.Placement{Key: a.Key, Seq: a.Seq, Host: h}); a.Action != wire.Run {
			r.Withdraw(p)
			r.Announce(p, w.now)
		}
	}
	for _, p := range host.VMs() {
		if r.Announce(p, w.now) == Forged {
			t.Fatalf("%v is taken for forged", p)
		}
	}
}

func (w *world) refresh(t *rapid.T, r *RIB) {
	var pending []route.Placement
	for rt := range w.sender.Owed() {
		pending = append(pending, rt.Placement())
	}
	slices.SortFunc(pending, func(a, b route.Placement) int { return int(a.Key) - int(b.Key) })
	w.send(t, r.Confirmed(pending))
}

func (w *world) update(t *rapid.T, snapshot bool) {
	r := w.ribs[w.feed]
	switch {
	case w.position.Cursor > r.Cursor():
		return
	case snapshot:
		w.send(t, r.Snapshot())
	default:
		u := r.Since(w.position)
		w.send(t, u)
	}
	w.position = r.End()
}

// send gives the sender an update, and checks that a move alone does not make it drop.
func (w *world) send(t *rapid.T, u *wire.Update) {
	t.Logf("the sender gets %d..%d %v, snapshot=%v", u.From, u.To, u.Routes, u.Snapshot)
	var before []fib.Decision
	for _, a := range w.addresses {
		before = append(before, w.sender.Forward(w.tenant.ID, a.addr))
	}
	if err := w.sender.Apply(u); err != nil {
		t.Fatal(err)
	}
	for i, a := range w.addresses {
		d := w.sender.Forward(w.tenant.ID, a.addr)
		seq := w.sender.Cursor()
		for rt := range u.Routes.All() {
			seq = max(seq, rt.Seq)
		}
		newest := a.last(seq)
		removed := func(h route.HostID) bool { return !slices.Contains(w.intent.HostIDs(), h) }
		mayDrop := u.Snapshot || route.CountKind(u.Objects, route.KindTenant) > 0 || !a.noStop(a.oldest, newest) || removed(before[i].Next) ||
			slices.ContainsFunc(a.changes[a.oldest:], func(c route.Change) bool { return c.To != 0 && removed(c.To) }) ||
			slices.ContainsFunc(u.Objects, func(o route.Object) bool {
				h, ok := o.Host()
				return ok && h.Block == w.tenant.Share(w.key(a))
			})
		if !mayDrop && d.Result != probe.Forwarded {
			t.Fatalf("%v went to host %d and has only moved since, but now: %+v", a.addr, before[i].Next, d)
		}
	}
}

// check finds a change that justifies what the sender does with a packet.
func (w *world) check(t *rapid.T, a *twin) {
	p := w.sender.Progress()
	for i, r := range w.ribs {
		if r.Contradicts(p.Cursor, p.Digest) {
			t.Fatalf("rib %d has another digest at %d", i, p.Cursor)
		}
	}
	d := w.sender.Forward(w.tenant.ID, a.addr)
	if d.Result != probe.Forwarded {
		a.oldest = max(a.oldest, a.last(max(p.Cursor, d.Seq)))
		return
	}
	if newest := a.last(p.Cursor); a.changes[newest].Seq <= p.Settled {
		a.oldest = max(a.oldest, newest)
	}
	for i := a.oldest; i < len(a.changes); i++ {
		if a.noStop(i, a.last(p.Cursor)) && w.justifies(a.changes[:i+1], d) {
			a.oldest = i
			return
		}
	}
	t.Fatalf("at cursor %d %v goes to host %d by seq %d, and nothing in %v allows that", p.Cursor, a.addr, d.Next, d.Seq, a.changes[a.oldest:])
}

// justifies reports whether a decision is that of the last of some changes, and its host has confirmed what it must.
func (w *world) justifies(changes []route.Change, d fib.Decision) bool {
	c, confirmed := changes[len(changes)-1], w.hosts[d.Next].Assigned()
	if d.Seq != 0 {
		return d.Seq == c.Seq && d.Next == c.To && confirmed >= c.Seq
	}
	if c.Effect == route.SetException || c.Effect == route.SetMarker || c.Effect == route.SetVacant {
		return false
	}
	return !slices.ContainsFunc(changes, func(c route.Change) bool {
		covers := c.Effect != route.NoEffect && c.From+c.To != 0
		return covers && c.Seq > max(confirmed, w.joined[d.Next])
	})
}

// converge lets every message through, and then wants the table that the intent describes.
func (w *world) converge(t *rapid.T) {
	for _, r := range w.ribs {
		w.follow(r, 1000)
		for _, h := range w.intent.HostIDs() {
			w.greet(t, r, h)
		}
		r.Publish(nobodyDown, Wait, w.now+time.Hour)
		if r.Cursor() != w.intent.Seq() || r.Owed() != 0 {
			t.Fatalf("a rib is at %d of %d, with these pending: %v", r.Cursor(), w.intent.Seq(), r.OwedUpTo(r.Cursor()))
		}
	}
	w.update(t, false)
	w.refresh(t, w.ribs[w.feed])

	image := w.intent.Snapshot().Image()
	if p := w.sender.Progress(); p.Settled != image.Seq || int(p.Routes) != route.CountKind(image.Objects, route.KindHost)+len(image.Away) {
		t.Fatalf("the sender is at %+v; want a block for each host, and %v", p, image.Away)
	}
	for _, a := range w.addresses {
		w.check(t, a)
		if c, d := a.changes[len(a.changes)-1], w.sender.Forward(w.tenant.ID, a.addr); c.To != 0 && d.Next != c.To {
			t.Fatalf("after %v: %+v", c, d)
		}
	}
}
