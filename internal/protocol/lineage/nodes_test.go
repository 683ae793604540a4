package lineage_test

import (
	"errors"
	"log/slog"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/host/fib"
	"github.com/kestrel-mobile/perch/internal/host/speaker"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/lineage"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/reflector/relay"
)

// Hosts and reflectors each keep two histories apart by themselves. In a whole
// cluster either would hide a fault of the other, so these tests take one at a time.

var (
	members = roster.Roster{Version: 1, Controls: roster.Members{{Name: "c", ID: 1}}, Reflectors: roster.Members{{Name: "r", ID: 1}, {Name: "s", ID: 2}}}

	// The servers went back to seq 5, and then on to 10.
	lost  = wire.Checkpoint{Checkpoint: route.Checkpoint{Seq: 8, Branch: 1}, Branches: route.Branches{{ID: 1}}}
	grown = wire.Checkpoint{Checkpoint: route.Checkpoint{Seq: 10, Branch: 2}, Branches: route.Branches{{ID: 1}, {ID: 2, After: 5}}}
)

// A link keeps what it is sent.
type link struct {
	got     []wire.Message
	aborted error
}

func (l *link) Backlog() int      { return 0 }
func (*link) Level() level.Level  { return level.Highest }
func (l *link) Abort(cause error) { l.aborted = cause }
func (l *link) Queue(frame []byte) {
	m, _ := new(wire.Decoder).Decode(frame)
	l.got = append(l.got, m)
}

// first returns the place of the first message of type M, or -1.
func first[M wire.Message](l *link) int {
	return slices.IndexFunc(l.got, func(m wire.Message) bool { _, is := m.(M); return is })
}

func TestAHostEndsASessionOfAnotherHistoryAndShowsItsOwn(t *testing.T) {
	host := speaker.New(1, fib.New(1, 1), members)
	host.Connect(1, new(link), 0)
	host.Connect(2, new(link), 0)
	if err := host.Receive(1, &lost, 0); err != nil {
		t.Fatal(err)
	}
	if err := host.Receive(2, &grown, 0); !errors.Is(err, lineage.ErrOtherHistory) {
		t.Errorf("the other history got %v", err)
	}
	host.Disconnect(2, 0)
	again := new(link)
	host.Connect(2, again, 0)
	if holds := again.got[0].(*wire.Open).Holds; holds != lost.Checkpoint {
		t.Errorf("it shows %+v", holds)
	}
}

func TestAReflectorKeepsItsHistoryFromThoseWhoHoldAnother(t *testing.T) {
	r := relay.New(relay.Config{ID: 1, Roster: members, Logger: slog.New(slog.DiscardHandler)}, 0)
	server := new(link)
	control := r.AddControl(1, server, 0)
	image := &wire.Image{Seq: grown.Seq}
	for id := range route.HostID(3) {
		image.Objects = append(image.Objects, route.Host{ID: id + 1, Addr: netip.MustParseAddrPort("192.0.2.1:4790")}.Object())
	}
	r.Receive(control, &grown, 0)
	r.Receive(control, image, 0)
	now := time.Duration(0)
	dial := func(id route.HostID, holds route.Checkpoint) *link {
		host := new(link)
		r.Receive(r.AddHost(id, host, now), &wire.Open{Holds: holds}, now)
		now += 100 * time.Millisecond
		r.Tick(now)
		return host
	}

	behind := dial(1, route.Checkpoint{Seq: 5, Branch: 1})
	if at := first[*wire.Checkpoint](behind); at < 0 || at > first[*wire.Assign](behind) || first[*wire.Claim](server) >= 0 {
		t.Errorf("a host that is only behind got %v, and the server %v", behind.got, server.got)
	}
	other := dial(2, lost.Checkpoint)
	if first[*wire.Assign](other) >= 0 || first[*wire.Checkpoint](other) >= 0 {
		t.Errorf("a host of the lost history got %v", other.got)
	}
	if at := first[*wire.Claim](server); at < 0 || server.got[at].(*wire.Claim).Checkpoint != lost.Checkpoint {
		t.Errorf("the server got %v", server.got)
	}
	r.Receive(control, &wire.Halt{Seq: grown.Seq}, now)
	if restarted := dial(3, route.Checkpoint{}); first[*wire.Assign](restarted) >= 0 {
		t.Error("a host that restarts during a halt is given the older history")
	}

	further := lost
	further.Seq = 11
	r.Receive(control, &further, now)
	r.Receive(control, &wire.Changes{Changes: []route.Change{{Seq: 11}}}, now)
	if !errors.Is(server.aborted, lineage.ErrOtherHistory) || r.Status().Intent != grown.Seq {
		t.Errorf("changes of the other history got %v, and the intent is at %d", server.aborted, r.Status().Intent)
	}
}
