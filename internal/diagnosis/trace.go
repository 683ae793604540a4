package diagnosis

import (
	"fmt"
	"slices"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/probe"
)

// Path is the facts about one address. Its Trace lacks only the judgement.
type Path struct {
	api.Trace
	Due         uint64 // a change up to this seq is older than Promise
	Changed     bool   // the intent changed while the facts were gathered
	SourceDown  bool
	MissingPort string // its name, if the VM's host says that it has none
}

// Trace judges a path.
func Trace(p Path) api.Trace {
	r := newReport()
	r.intent(p)
	r.owed(p)
	for i := range p.Reflectors {
		r.entry(p, &p.Reflectors[i], "'perch reflector'")
	}
	if p.Destination != nil {
		r.entry(p, p.Destination, "perch-host")
	}
	r.entry(p, &p.Source, "perch-host")
	if p.Source.HostDown && !p.Intent.HostDown && p.Source.Agrees {
		r.problem("believed_down", fmt.Sprintf("%s believes that %s is down, and drops its packets", p.From, p.Source.Host),
			"No reflector that it hears can hear that host: check the links of both to the reflectors.", p.From, p.Source.Host)
	}
	p.Verdict = r.probe(p)
	if p.Changed { // so the disagreements mean nothing
		r.problems, p.Verdict = nil, api.Unknown
		r.problem("changing", "the address changed during the trace", "Trace it again.")
	}
	p.Problems, p.Notes = r.problems, r.notes
	return p.Trace
}

func (r *report) intent(p Path) {
	if !p.Confirmed {
		r.note("unconfirmed", fmt.Sprintf("no majority confirmed that %s has the latest intent", p.Intent.Node), "See 'perch status'.", p.Intent.Node)
	}
	look := fmt.Sprintf("Check the tenant and the address with 'perch vm list %s', or start a VM there.", p.Tenant)
	switch host := p.Intent.Host; {
	case p.Intent.Kind == api.Marker:
		r.problem("no_vm", fmt.Sprintf("no VM has this address: the last one stopped, at seq %d", p.Intent.Seq), look)
	case p.VM == "":
		r.problem("no_vm", "no VM has this address", look)
	case p.Intent.HostDown:
		r.problem("host_down", fmt.Sprintf("%s, where the VM should run, is down", host),
			fmt.Sprintf("Check that perch-host runs there and reaches the reflectors, or move the VM: 'perch vm move %s/%s HOST'.", p.Tenant, p.VM), host)
	case p.MissingPort != "":
		r.missingPorts([]MissingPort{{p.Tenant, p.VM, p.MissingPort, host}})
	}
	if p.SourceDown && (p.From != p.Intent.Host || p.VM == "") {
		r.problem("host_down", p.From+" is down: it hears of no changes, and no host sends it replies",
			"Check that perch-host runs there, and reaches the reflectors.", p.From)
	}
}

// owed makes one finding of all the nodes that wait for the same announcement.
func (r *report) owed(p Path) {
	var waiting []string
	for _, e := range append(slices.Clone(p.Reflectors), p.Source) {
		if e.Kind == api.Owed && e.Seq == p.Intent.Seq {
			waiting = append(waiting, e.Node)
		}
	}
	if host := p.Intent.Host; len(waiting) > 0 && !p.Intent.HostDown && p.MissingPort == "" {
		r.problem("routes_owed", fmt.Sprintf("%s has not announced the VM to %s, so its route drops packets", host, list(waiting)),
			fmt.Sprintf("If this lasts 3 s, check the log of %s and its links to the reflectors.", host), append(waiting, host)...)
	}
}

// entry compares what a node holds with the intent.
func (r *report) entry(p Path, e *api.Entry, program string) {
	want := p.Intent
	if p.VM != "" && e.Node == want.Host {
		want.Kind = api.Local
	}
	e.Agrees = e.Kind == want.Kind && e.Host == want.Host && (e.Seq == want.Seq || e.Kind == api.InBlock)

	needs := want.Seq
	if needs == 0 { // a release or a stop at home leaves no seq behind
		needs = want.Cursor
	}
	switch {
	case e.Agrees:
	case e.Kind == api.Silent:
		if explained := e.Node == want.Host && want.HostDown || e.Node == p.From && p.SourceDown; !explained {
			r.note("silent", e.Node+" did not answer", "See 'perch status'.", e.Node)
		}
	case e.Kind == api.Owed && e.Seq == want.Seq: // see owed
	case e.Seq > want.Cursor:
		r.note("unconfirmed", fmt.Sprintf("%s has a newer change than %s", e.Node, want.Node), "Ask another control server.", e.Node)
	case e.Cursor < needs && needs > p.Due:
		r.note("on_its_way", fmt.Sprintf("change %d is less than 3 s old, and has yet to reach %s", needs, e.Node), "Trace it again.", e.Node)
	case e.Cursor < needs:
		r.problem("behind", fmt.Sprintf("%s is behind: it is at seq %d, and lacks change %d", e.Node, e.Cursor, needs),
			fmt.Sprintf("Check its load and its links; if it stays behind, restart %s there.", program), e.Node)
	default:
		r.problem("differs", fmt.Sprintf("the table of %s differs: it is at seq %d, and does not hold what change %d says", e.Node, e.Cursor, needs),
			fmt.Sprintf("Restart %s there. %s", program, reportIt), e.Node)
	}
}

// probe returns the verdict. It makes a finding only of what the tables have not explained.
func (r *report) probe(p Path) (verdict string) {
	if len(p.Probe.Hops) == 0 {
		if !p.SourceDown {
			r.problem("probe_unanswered", p.From+" did not answer the probe",
				fmt.Sprintf("Check that perch-host runs there, and that UDP passes both ways between %s and its probe port.", p.Intent.Node), p.From)
		}
		return api.Unknown
	}
	switch last := p.Probe.Hops[len(p.Probe.Hops)-1]; {
	case p.Probe.Result == probe.Delivered.String() && p.VM != "" && p.MissingPort == "" && last.Host == p.Intent.Host:
		return api.Reachable
	case p.Probe.Result == probe.NotReady.String():
		r.problem("not_ready", last.Host+" has started, and drops packets until it has caught up",
			"That takes seconds. It needs a reflector, and either a leader or every reflector: see 'perch status'.", last.Host)
	case len(r.problems) > 0:
	case p.Probe.Result == api.Lost && last.Next != "":
		r.problem("packet_lost", fmt.Sprintf("%s sent the packet to %s, which did not report it", last.Host, last.Next),
			fmt.Sprintf("No table is at fault. Check that perch-host runs on %s, and that the underlay and its firewalls pass UDP from %s to it.", last.Next, last.Host), last.Host, last.Next)
	default:
		r.problem("not_delivered", fmt.Sprintf("the packet ended on %s: %s", last.Host, p.Probe.Result),
			fmt.Sprintf("Trace it again, and if it ends the same, see 'perch route list %s'.", last.Host), last.Host)
	}
	return api.Unreachable
}
