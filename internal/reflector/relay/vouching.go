package relay

import (
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// A kernel's echo cannot repeat its host's announcements to reflectors that have all lost their disks.
// But the helpers' tables still have them, so each says up to which seq it has that host's routes as confirmed.

// A voucher is the last helper's word on that.
type voucher struct {
	helper  route.HostID
	through route.Seq
	except  wire.Spans
}

// takeVoucher confirms the routes that two helpers vouch for.
func (r *Relay) takeVoucher(h *hostSession, echo wire.Reached) {
	if echo.AsOf == 0 || r.rib == nil || !r.judge.Reachability.Suspects(echo.Host) || r.history.halted() || !r.history.Contains(h.holds) {
		return
	}
	// A helper that is ahead says nothing of a VM that has moved on since.
	if echo.AsOf > r.intent() || echo.AsOf.Epoch() != r.intent().Epoch() {
		return
	}
	last, next := r.pings.vouchers[echo.Host], voucher{h.id, min(echo.Given, echo.AsOf), slices.Clone(echo.Unwired)}
	r.pings.vouchers[echo.Host] = next
	if last.helper == next.helper {
		return
	}
	for _, vm := range r.rib.Unannounced(echo.Host, min(last.through, next.through)) {
		if !last.except.Has(vm.Seq) && !next.except.Has(vm.Seq) {
			r.accept(vm)
		}
	}
}
