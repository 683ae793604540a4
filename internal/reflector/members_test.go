package reflector

import (
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/pki"
	"github.com/kestrel-mobile/perch/internal/roster"
	"github.com/kestrel-mobile/perch/internal/session"
	"github.com/kestrel-mobile/perch/internal/wire"
)

// relist stands in for the store, which would take each step by consensus.
func (r *rig) relist(version uint64, reflectors ...uint32) roster.Roster {
	next := roster.Roster{Version: version, Controls: r.roster.Controls}
	for _, id := range reflectors {
		next.Reflectors = append(next.Reflectors, r.member(pki.Reflector, id))
	}
	if err := r.nodes["control-1"].dir.Offer(next); err != nil {
		r.Fatal(err)
	}
	return next
}

func TestHostsFollowTheRoster(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	saved := func(name string) uint64 {
		members, _ := must(node.Open(r.nodes[name].dir.Path, pki.Host)).Roster()
		return members.Version
	}
	r.startReflector(2, r.relist(100, 1, 2))
	r.eventually("the hosts have saved it", func() bool { return saved("host-1") == 100 && saved("host-2") == 100 })
	r.checkFeed()

	r.relist(101, 2)
	r.checkFeed()
	r.awaitLog(r.nodes["reflector-1"].log, "ended: reflector-1 has been removed")
	r.checkFeed()

	// Its certificate is still good, and nobody takes it.
	gone := session.Dialer{Credentials: r.credentials(pki.Reflector, 1)}
	for role, protocol := range map[pki.Role]string{pki.Reflector: wire.PeerProtocol, pki.Control: wire.ControlProtocol} {
		to := r.member(role, map[pki.Role]uint32{pki.Reflector: 2, pki.Control: 1}[role])
		conn := session.NewConn(must(gone.Dial(t.Context(), to, role, protocol)))
		if role == pki.Control {
			conn.Send(&wire.Open{})
		}
		if why := refusal(conn, nil); !strings.Contains(why, "reflector-1 is not in version 101") {
			t.Errorf("%s ended its session with %q", to.Name, why)
		}
	}

	late := r.startHost(r.create(pki.Host, 3, r.roster))
	r.awaitLog(late.log, "no reflector answers", "copy roster.json")
}

func TestARemovedHostIsLockedOutAndToldWhy(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	dir := r.create(pki.Host, 3, r.roster)
	gone := r.startHost(dir)
	r.eventually("host-3 reaches web", func() bool { return r.probe(3) == 1 })
	must(r.client.DeleteHost(t.Context(), "host-3"))
	r.awaitLog(gone.log, "removed", "perch invite host")

	gone.stop()
	again := r.startHost(dir)
	heir := r.startHost(r.create(pki.Host, 4, r.roster)) // a moment before it is registered
	r.register(4)
	r.eventually("host-4 reaches web", func() bool { return r.probe(4) == 1 })
	r.awaitLog(again.log, "no host with id 3 is registered", "perch invite host")
	if strings.Contains(again.log.String(), "ready") || strings.Contains(heir.log.String(), "WARN") {
		t.Error("the old host became ready, or the new one was turned away")
	}
}

func TestAMismatchOfVersionsIsInBothLogs(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	const advice = "Run the same release"

	// A newer host dials this reflector.
	log := new(logbook)
	go r.dialer(3).Maintain(t.Context(), r.roster.Reflectors[0], pki.Reflector, "perch-host/99", log.logger(), nil)
	r.awaitLog(log, "reflector-1", "perch-host/99", wire.HostProtocol, advice)
	r.awaitLog(r.nodes["reflector-1"].log, "host-3", "perch-host/99", wire.HostProtocol, advice)

	// This host dials a newer reflector.
	newer, log := must(session.Listen(r.member(pki.Reflector, 2).Addr, r.credentials(pki.Reflector, 2))), new(logbook)
	defer newer.Close()
	newer.LogTo(log.logger())
	newer.Listener("perch-host/99", pki.Host)
	r.relist(100, 1, 2)
	r.awaitLog(r.nodes["host-1"].log, "reflector-2", "perch-host/99", wire.HostProtocol, advice)
	r.awaitLog(log, "perch-host/99", wire.HostProtocol, advice)

	// The store's links log no failures of their own.
	newer.Dial(t.Context(), r.roster.Controls[0], pki.Control, "perch-store/99")
	r.awaitLog(log, "control-1", "perch-store/99", advice)
	r.awaitLog(r.nodes["control-1"].log, "reflector-2", "perch-store/99", advice)
}
