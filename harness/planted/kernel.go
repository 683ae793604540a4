package planted

const (
	ruleset  = "internal/host/kernel/ruleset.go"
	program  = "internal/host/kernel/forward/forward.go"
	answers  = "internal/host/kernel/forward/answers.go"
	follower = "internal/host/dataplane/follower.go"
)

// openFilter has the nftables filter pass what comes from a port, so that a fault in the program shows.
var openFilter = Edit{"internal/host/kernel/phrases.go", "fromPort   = is(inputName,", "fromPort   = is(outputName,"}

// kernelBugs are those of the Linux data plane.
var kernelBugs = []Bug{
	{
		Name: "relay-to-the-origin", Traffic: "TestStaleRoutesMakeNoLoop",
		Edits: []Edit{{program, "b.dropIf(bpf.Eq(host, &outer.Remote), Loop)", ""}},
	},
	{
		Name: "relay-twice", Traffic: "TestStaleRoutesMakeNoLoop",
		Edits: []Edit{{ruleset, "setSourcePort(relayPort), ", ""}},
	},
	{
		Name: "any-source-address", Traffic: "TestSpoofedPacketsGoNowhere",
		Edits: []Edit{{program, "b.checkSource(port, ip.src)", ""}},
	},
	{
		Name: "believe-any-arp", Traffic: "TestSpoofedPacketsGoNowhere",
		Edits: []Edit{{answers, "bpf.Ne(&p.Op, arpRequest), ", ""}},
	},
	{
		Name: "no-prefix-from-a-headless-host", Traffic: "TestAServiceScalesMovesAndOutlastsAHost",
		Edits: []Edit{{program, "b.ifMaySend(tenant, source, nil, &b.skb.Mark, trust)", ""}},
	},
	{
		Name: "keep-a-dead-members-slots", Traffic: "TestAServiceScalesMovesAndOutlastsAHost",
		Edits: []Edit{{"internal/host/mirror/prefixes.go", "had == nil || *had != *want", "had == nil"}},
	},
	{
		Name: "a-probe-begins-in-the-tunnel", Traffic: "TestEachFlowsProbeIsDeliveredToItsMember",
		Edits: []Edit{{"internal/host/dataplane/tunnelprobes.go", "came = forward.FromPort", "came = forward.FromTunnel"}},
	},
	{
		Name: "open-until-wired", Traffic: "TestAPortThatIsNotWiredReachesNothing",
		Edits: []Edit{openFilter},
	},
	{
		Name: "let-a-vm-reach-its-host", Traffic: "TestNoWayToTheHostOrTheUnderlay",
		Edits: []Edit{{program, "b.dropIf(bpf.Eq(host, 0), NoRoute)", "b.If(bpf.Eq(host, 0), func() { b.Return(toHost) })"}, openFilter},
	},
	{
		Name: "let-the-tunnel-reach-the-host", Traffic: "TestNoWayToTheHostOrTheUnderlay",
		Edits: []Edit{
			{program, "b.dropIf(bpf.Eq(host, 0), NoRoute)", "b.If(bpf.Eq(host, 0), func() { b.Return(toHost) })"},
			{ruleset, "fromTunnel, isProbe, toAgent, drop),", `fromTunnel, isProbe, toAgent, drop), line("", fromTunnel, accept),`},
		},
	},
	{
		Name: "let-ipv6-in", Traffic: "TestNoWayToTheHostOrTheUnderlay",
		Edits: []Edit{{program, "\t\tisIPv6()", "b.Return(toHost)"}, openFilter},
	},
	{
		Name: "ipv6-only-after-a-restart", Traffic: "TestARunningTenantGainsIPv6",
		Edits: []Edit{{"internal/host/mirror/plan.go", "p.compareIPv6()", "if all {\np.compareIPv6()\n}"}},
	},
	{
		Name: "answer-a-later-fragment", Traffic: "TestOnlyItsSenderIsToldThatAPacketIsTooBig",
		Edits: []Edit{{"internal/host/kernel/forward/toobig.go", "bpf.Any(t.Unreadable, t.IsLaterFragment)", "t.Unreadable"}},
	},
	{
		Name: "a-tap-is-a-veth", Traffic: "TestGuestsOnTapsWithTheUsualMTUTalk",
		Edits: []Edit{{"internal/host/kernel/forward/groups.go", "b.Set(&b.skb.Priority, TrustedPriority)", ""}},
	},
	{
		Name: "skip-a-ports-filters", Traffic: "TestRateLimitsHoldInBothDirections",
		Edits: []Edit{{program, "b.Return(toFilters)", ""}},
	},
	{
		Name: "trust-strangers", Traffic: "TestNoWayToTheHostOrTheUnderlay",
		Edits: []Edit{{ruleset, `"not from a host of the fleet", drop`, `"", markAs(forward.RelayedMark), accept`}},
	},
	{
		Name: "no-fence", Traffic: "TestAnAgentThatCannotCatchUpStillPutsTheFilterBack",
		Edits: []Edit{{program, "b.dropIf(bpf.Eq(&b.skb.Mark, 0), NoFilter)", ""}},
	},
	{
		Name: "probe-by-the-table-alone", Traffic: "TestAHostThatForwardsNothingIsNamed",
		Edits: []Edit{{"internal/host/dataplane/tunnelprobes.go", "if run.entered {", "if false {"}},
	},
	{
		Name: "let-a-probe-reach-a-vm", Traffic: "TestPlainProbesGetOneReportFromEachHostAndReachNoVM",
		Edits: []Edit{{program, "bpf.Eq(ip.src.vm, gateway)", "bpf.Eq(ip.src.vm, 0)"}},
	},
	{
		Name: "claim-before-the-kernel-has-it", Traffic: "TestAChangeThatAKernelRefusesDoesNotConverge",
		Edits: []Edit{{follower, "now, time.Now()}\n", "now, time.Now()}\n\t\twired := f.mirror.Wired()\n" +
			"\t\ts.Applied(f.pending.checkpoint, func(port route.Port) bool { return wired[port] })\n"}},
	},
	{
		Name: "nothing-beneath-a-port", Traffic: "TestAnOlderLocationIsNeverUncovered",
		Edits: []Edit{{"internal/host/mirror/routes.go", "case !hides:", "case !hides || p.local[k] != 0:"}},
	},
	{
		Name: "a-marker-is-no-route", Traffic: "TestMarkersOwedRoutesAndDeadHostsDrop",
		Edits: []Edit{{"internal/host/mirror/routes.go", "case !hides:", "case !hides || r.State == route.Marker:"}},
	},
	{
		Name: "change-the-kernel-before-catching-up", Traffic: "TestAnAgentCatchesUpAndThenCorrectsOnlyTheDifference",
		Edits: []Edit{{follower, "f.started = s.Ready()", "f.started = true"}},
	},
}
