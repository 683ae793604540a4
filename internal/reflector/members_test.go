package reflector

import (
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// enrol puts reflector-2 in the roster, and returns that.
func (r *rig) enrol() (members roster.Roster) {
	_, secret, err := r.client.CreateToken(r.Context(), "invitation", api.Grant{Role: api.Invited, Joins: "reflector", TTLSeconds: 60})
	if err != nil {
		r.Fatal(err)
	}
	guest := r.newClient(secret)
	m, csr := r.member(pki.Reflector, 2), must(x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{}, must(pki.NewKey())))
	joined := must(guest.Join(r.Context(), api.JoinRequest{Name: m.Name, Address: m.Addr, CSR: csr}))
	if err := json.Unmarshal(joined.Roster, &members); err != nil {
		r.Fatal(err)
	}
	return members
}

func TestHostsFollowTheRoster(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	saved := func(name string) bool {
		members, _ := must(node.Open(r.nodes[name].dir.Path, pki.Host)).Roster()
		return members.Reflectors.Counted().HasID(2)
	}
	r.startReflector(2, r.enrol())
	r.eventually("the hosts have saved it", func() bool { return saved("host-1") && saved("host-2") })
	r.checkFeed()

	r.eventually("reflector-1 is removed", func() bool {
		_, err := r.client.RemoveMember(t.Context(), "reflector-1") // which waits its turn
		return err == nil
	})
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
		if why := refusal(conn, nil); !strings.Contains(why, "reflector-1 is not in version") {
			t.Errorf("%s ended its session with %q", to.Name, why)
		}
	}

	// A host that knows only the old reflector asks the control server.
	late := r.startHost(r.create(pki.Host, 3, r.roster))
	r.eventually("host-3 reaches web", func() bool { return r.probe(3) == 1 })

	late.stop()
	r.nodes["control-1"].stop()
	late = r.startHost(r.create(pki.Host, 3, r.roster))
	r.awaitLog(late.log, "no reflector answers", "copy roster.json")
}

// Its id tells the host that the fleet is large, so it would wait at least 5 s for its turn to ask over TLS.
func TestAHostOfALargeFleetFindsNewReflectorsInTime(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	const id = 4000
	r.register(id)
	r.startReflector(2, r.enrol())
	r.nodes["reflector-1"].stop()
	late := r.startHost(r.create(pki.Host, id, r.roster))
	found := func() bool {
		members, _ := late.dir.Roster()
		return members.Reflectors.HasID(2)
	}
	began := time.Now()
	r.eventually("the host has found the new reflector", found)
	if took := time.Since(began); took > 3*time.Second {
		t.Errorf("the host took %v to find the new reflector", took.Round(time.Second))
	}
}

// With another probe key its polls get no answer, as behind a firewall that passes only TCP.
func TestAHostWhosePollsAreLostStillFindsNewReflectors(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.startReflector(2, r.enrol())
	r.nodes["reflector-1"].stop()
	dir := r.create(pki.Host, 3, r.roster)
	dir.ProbeKey = []byte("another")
	r.awaitLog(r.startHost(dir).log, "the roster has changed")
}

func TestAnAgentRestartsWithNoControlServer(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.nodes["control-1"].stop()
	r.nodes["host-1"].stop()
	r.startHost(r.nodes["host-1"].dir)
	r.eventually("host-2 reaches web again", func() bool { return r.probe(2) == 1 })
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
	r.enrol()
	r.awaitLog(r.nodes["host-1"].log, "reflector-2", "perch-host/99", wire.HostProtocol, advice)
	r.awaitLog(log, "perch-host/99", wire.HostProtocol, advice)

	// The store's links log no failures of their own.
	newer.Dial(t.Context(), r.roster.Controls[0], pki.Control, "perch-store/99")
	r.awaitLog(log, "control-1", "perch-store/99", advice)
	r.awaitLog(r.nodes["control-1"].log, "reflector-2", "perch-store/99", advice)
}
