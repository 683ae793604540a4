package speaker

import (
	"net/netip"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// A Linux host's kernel echoes every ping from a host that it knows, with or without an agent.
// The echo shows that the host's VMs still get their packets, and so keeps the host headless.
// It does not say which VMs those are, and confirms no route.

// TakeEcho notes a ping of this host's that has come back from an address.
func (p *Pinger) TakeEcho(m *wire.Ping, from netip.AddrPort) {
	round := p.echoes[m.Token]
	sender, _ := p.table.HostAt(from)
	if round != nil && sender == m.To && p.table.KernelIsOfThisEpoch(sender) {
		delete(p.echoes, m.Token)
		round.echoed.Add(sender)
	}
}

// countEchoes adds an echo to the next result for each host whose agent is silent or not ready.
func (round *PingRound) countEchoes() {
	round.reached = slices.DeleteFunc(round.reached, func(r wire.Reached) bool { return !r.Ready && round.echoed.Has(r.Host) })
	for _, r := range round.reached {
		if r.Ready {
			round.spoken.Add(r.Host)
		}
	}
	for h := range round.echoed.All() {
		if !round.spoken.Has(h) {
			round.spoken.Add(h)
			round.reached = append(round.reached, wire.EchoOf(h))
		}
	}
}

// Vouch adds to each echo of a result which of that host's routes this host's table has as confirmed. It needs level 12.
func (p *Pinger) Vouch(result *wire.PingResult) {
	var owed map[route.HostID]wire.Spans
	for i := range result.Reached {
		echo := &result.Reached[i]
		if !echo.IsEcho() {
			continue
		}
		if owed == nil {
			owed = p.table.OwedByHost()
		}
		if owed == nil {
			return
		}
		echo.AsOf = p.table.Cursor()
		echo.Given = echo.AsOf
		echo.Unwired = owed[echo.Host].Page(0)
	}
}

func (p *Pinger) forgetEchoes(round *PingRound) {
	for _, ping := range round.Pings {
		delete(p.echoes, ping.Token)
	}
	if len(p.echoes) == 0 {
		p.echoes = nil // a map never shrinks
	}
}
