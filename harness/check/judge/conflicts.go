package judge

import (
	"net/http"
	"net/netip"
	"slices"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/check/record"
)

// conflict judges a 409 that is about neither the VM itself nor its host.
// Otherwise a server could refuse every write, and count as available.
func (j *judge) conflict(a *record.Attempt) {
	if a.Status != http.StatusConflict || tellsState(a) || a.Code == api.CodeHostDown {
		return
	}
	explained := false
	switch cidr, known := j.run.CIDRs[a.Tenant]; {
	case a.Code == api.CodeHostFull && a.Verb != record.Stop:
		if j.history.stays == nil {
			j.history.stays = j.history.staysByHost()
		}
		explained = j.history.stays[a.Host].mostVMs(a.Sent, a.Answered) >= api.DefaultVMsPerHost
	case a.Verb != record.Start:
	case a.Code == api.CodeAddressTaken && a.Address.IsValid():
		explained = j.history.mayAllBeTaken(a, a.Address, func(ip netip.Addr) bool { return ip == a.Address })
	case a.Code == api.CodeFull && known:
		explained = j.history.mayAllBeTaken(a, cidr.Addr().Next(), func(ip netip.Addr) bool { return cidr.Contains(ip.Next()) })
	}
	j.check(Saved, a.Sent, explained, func() string {
		return "A write was refused for a conflict that no other write explains.\n  " + j.attemptLine(a)
	})
}

// mayAllBeTaken reports whether each of a run of addresses can have had a VM
// during an attempt. Each start without an answer may account for one.
func (h *history) mayAllBeTaken(a *record.Attempt, first netip.Addr, within func(netip.Addr) bool) bool {
	unknown := 0
	for _, w := range h.openStarts[a.Tenant] {
		if w.sent <= a.Answered && (!w.Address.IsValid() || !a.Address.IsValid() || w.Address == a.Address) {
			unknown++
		}
	}
	for ip := first; within(ip) && unknown >= 0; ip = ip.Next() {
		if !h.of(h.tenants[a.Tenant], ip).mayHaveVM(a.Sent, a.Answered) {
			unknown--
		}
	}
	return unknown >= 0
}

// mayHaveVM reports whether the address can have had a VM at some time from a to b.
// It leaves out the preludes, whose starts are counted as unknown already.
func (l *life) mayHaveVM(a, b record.Time) bool {
	first := l.lastThat(func(c change) bool { return c.known < a })
	return slices.ContainsFunc(l.changes[max(first, 0):], func(c change) bool { return !c.stop() && !c.prelude() && c.earliest <= b })
}
