package fib

import (
	"bytes"
	"net/netip"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// A host that has lost its reflectors hears who is up from the hosts that ping it. That changes
// no route. It only ends the check of the sources of a host that has come back, whose new VMs the
// table lacks. The latest word counts, so the check begins again if that host is cut off once more.

// UpDigest stands for the hosts that the table last heard to be up, from a reflector or from a host.
func (t *Table) UpDigest() uint32 {
	up := t.saidUp
	if up == nil {
		up = t.upAndPresent()
	}
	const basis, prime = 2166136261, 16777619 // of FNV-1a
	digest := uint32(basis)
	for _, b := range bytes.TrimRight(up, "\x00") {
		digest = (digest ^ uint32(b)) * prime
	}
	return digest ^ basis // zero for no host
}

// upAndPresent returns the hosts whose sources are not checked, by the reflectors' word.
func (t *Table) upAndPresent() route.HostSet {
	if len(t.absent) == 0 {
		return t.up
	}
	up := slices.Clone(t.up)
	up.RemoveAll(t.absent)
	return up
}

// TellUp returns who is up, for a host whose UpDigest differs. A table never passes on hearsay.
func (t *Table) TellUp(theirs uint32) (parts []wire.Message) {
	if t.saidUp != nil || theirs == t.UpDigest() {
		return nil
	}
	whole := make(route.HostSet, len(t.fleet.hosts)/8+1)
	whole.AddAll(t.upAndPresent())
	if t.renewed { // one that no report has listed in this epoch is only not yet known to be down
		unlisted := slices.Clone(whole)
		unlisted.RemoveAll(t.listed)
		whole.RemoveAll(unlisted)
	}
	for at := 0; at < len(whole); at += wire.MostUpBytes {
		parts = append(parts, &wire.HostsUp{Offset: uint32(at), Part: whole[at:min(at+wire.MostUpBytes, len(whole))]})
	}
	return parts
}

// HearUp takes another host's word for who is up.
func (t *Table) HearUp(m *wire.HostsUp) {
	t.saidUp = reach(t.saidUp, int(m.Offset)+len(m.Part))
	if part := t.saidUp[m.Offset:][:len(m.Part)]; !bytes.Equal(part, m.Part) {
		copy(part, m.Part)
		t.started.AddAll(t.saidUp)
		t.NoteListed(t.withoutEarlierEpochs(t.saidUp))
		t.changes.hosts()
	}
}

// withoutEarlierEpochs leaves out the hosts whose addresses a locked-out machine may have. Hearsay counts for those only while it stands.
func (t *Table) withoutEarlierEpochs(hosts route.HostSet) route.HostSet {
	rest := slices.Clone(hosts)
	for id, joined := range t.fleet.joined {
		if _, present := t.fleet.addr(route.HostID(id)); present && joined.Epoch() < t.cursor.Epoch() && rest.Has(route.HostID(id)) {
			rest.Remove(route.HostID(id))
		}
	}
	return rest
}

// heardUp reports whether other hosts say that a host is up, or the one that has its address now.
func (t *Table) heardUp(h route.Host) bool {
	// A kernel knows a host by its IP alone, so one with the tunnel's port succeeds one with any other.
	for _, addr := range []netip.AddrPort{h.Addr, netip.AddrPortFrom(h.Addr.Addr(), tunnelPort)} {
		if successor, replaced := t.guests[addr]; replaced && t.saidUp.Has(successor) {
			return true
		}
	}
	return t.saidUp.Has(h.ID)
}

// ForgetHearsay is for a table that a reflector has told who is up.
func (t *Table) ForgetHearsay() {
	if t.saidUp != nil {
		t.saidUp = nil
		t.changes.hosts()
	}
}
