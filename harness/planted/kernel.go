package planted

const (
	ruleset  = "internal/host/kernel/ruleset.go"
	follower = "internal/host/dataplane/follower.go"
)

// openGate has a wired port's tc filter pass everything, so that a fault in the nftables filter shows.
var openGate = Edit{"internal/host/kernel/gate.go", "bpf.RetConstant{Val: shoot},", "bpf.RetConstant{Val: goOn},"}

// kernelBugs are those of the Linux data plane.
var kernelBugs = []Bug{
	{
		Name: "relay-to-the-origin", Traffic: "TestStaleRoutesMakeNoLoop",
		Edits: []Edit{{ruleset, "holds(origins, destination, mark), drop", "holds(origins, destination, mark)"}},
	},
	{
		Name: "relay-twice", Traffic: "TestStaleRoutesMakeNoLoop",
		Edits: []Edit{{ruleset, "setSourcePort(relayPort), ", ""}},
	},
	{
		Name: "any-source-address", Traffic: "TestSpoofedPacketsGoNowhere",
		Edits: []Edit{
			{ruleset, "lacks(wired, inputName, source), drop", "lacks(wired, inputName, source)"},
			{"internal/host/kernel/rules.go", "from: w.Addr, ", ""},
		},
	},
	{
		Name: "believe-any-arp", Traffic: "TestSpoofedPacketsGoNowhere",
		Edits: []Edit{{ruleset, "holds(wiredARP, inputName, arpSender), ", ""}, openGate},
	},
	{
		Name: "open-until-wired", Traffic: "TestAPortThatIsNotWiredReachesNothing",
		Edits: []Edit{
			{ruleset, "lacks(wired, inputName, source), drop", "lacks(wired, inputName, source)"},
			{ruleset, `reach the host", fromPort, drop`, `reach the host", fromPort`},
		},
	},
	{
		Name: "let-a-vm-reach-its-host", Traffic: "TestNoWayToTheHostOrTheUnderlay",
		Edits: []Edit{{ruleset, `reach the host", fromPort, drop`, `reach the host", fromPort`}, openGate},
	},
	{
		Name: "let-the-tunnel-reach-the-host", Traffic: "TestNoWayToTheHostOrTheUnderlay",
		Edits: []Edit{{ruleset, `reach the host", fromTunnel, drop`, `reach the host", fromTunnel`}},
	},
	{
		Name: "let-ipv6-in", Traffic: "TestNoWayToTheHostOrTheUnderlay",
		Edits: []Edit{{ruleset, `no IPv6", fromPort, drop`, `no IPv6", fromPort`}, openGate},
	},
	{
		Name: "tell-the-underlay-of-expiry", Traffic: "TestNoWayToTheHostOrTheUnderlay",
		Edits: []Edit{{ruleset, "below(ttl, []byte{2}), drop", "below(ttl, []byte{2})"}},
	},
	{
		Name: "trust-strangers", Traffic: "TestNoWayToTheHostOrTheUnderlay",
		Edits: []Edit{{ruleset, `"not from a host of the fleet", drop`, `"", markAs(relayed), accept`}},
	},
	{
		Name: "no-fence", Traffic: "TestAnAgentThatCannotCatchUpStillPutsTheFilterBack",
		Edits: []Edit{{"internal/host/kernel/rules.go", "gatewayRule, fence, ", "gatewayRule, "}},
	},
	{
		Name: "probe-by-the-table-alone", Traffic: "TestAHostThatForwardsNothingIsNamed",
		Edits: []Edit{{"internal/host/dataplane/tunnelprobes.go", "if run.entered {", "if false {"}},
	},
	{
		Name: "let-a-probe-reach-a-vm", Traffic: "TestPlainProbesGetOneReportFromEachHostAndReachNoVM",
		Edits: []Edit{{ruleset, "isProbe, toPort, toAgent, drop", "isProbe, toPort, toAgent"}},
	},
	{
		Name: "claim-before-the-kernel-has-it", Traffic: "TestConvergedMeansThatTheKernelsHaveIt",
		Edits: []Edit{{follower, "s.Checkpoint(), now\n", "s.Checkpoint(), now\n\t\twired := f.mirror.Wired()\n" +
			"\t\ts.Applied(checkpoint, func(port route.Port) bool { return wired[port] })\n"}},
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
