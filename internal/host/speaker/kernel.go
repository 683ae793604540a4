package speaker

import (
	"cmp"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// A kernel takes changes later than the table does, and the speaker must claim
// only what forwards packets. So it goes on taking messages and sending
// keepalives, but keeps each answer and each step of progress back until the
// data plane says that it has come that far.
type kernel struct {
	applied     wire.Progress // with no excuses; zero until the first checkpoint is applied
	unwired     []route.Seq   // the host's VMs that had no port then, in order
	given, asOf route.Seq     // see wire.Reached
	renewed     route.Epoch   // likewise
	listed      route.Epoch   // see fib.Table.ListedEpoch
	gaps        wire.Spans    // the whole of Reached.Unwired
	unfit       bool          // it has the routes, and may drop packets all the same

	carriers map[route.Port]Carrier // of the ports that lack one
	check    wire.SelfCheck
	noGuard  bool
	wiredVM  route.Key // the oldest that had a port at the last checkpoint, or zero
}

// held is what a session has yet to be told.
type held struct {
	applied  wire.Progress
	answers  []*wire.Announce // oldest first
	released int              // how many came before those
	asked    int              // how often the reflector has asked for progress
	told     int              // and how many of those it has had
}

// A Checkpoint is the table at one moment, as far as reflectors hear of it.
type Checkpoint struct {
	progress wire.Progress
	vms      []route.VM // oldest first
	sessions []sessionPoint

	givenVMs    []route.VM
	given, asOf route.Seq
	renewed     route.Epoch
	listed      route.Epoch
}

type sessionPoint struct {
	*session
	progress          wire.Progress
	answered, askedBy int
}

// Defer is for a data plane that applies the table later. Call it before any
// session begins. Once the speaker is Ready, follow each call to it with a
// Checkpoint and its Applied; one pair may serve many calls.
func (s *Speaker) Defer() {
	s.kernel = new(kernel)
	s.table.ShareGiven()
}

// Checkpoint must be taken together with the data plane's view of the table.
// One that is never applied does no harm, since the next includes it.
func (s *Speaker) Checkpoint() Checkpoint {
	c := Checkpoint{progress: s.table.Progress()}
	c.progress.Ready = s.ready
	c.givenVMs = s.table.GivenVMs()
	c.given, c.asOf = s.table.Given()
	c.renewed = s.table.Renewed()
	c.listed = s.table.ListedEpoch()
	for _, p := range s.table.VMs() {
		port, _ := s.table.Port(p.Key)
		c.vms = append(c.vms, route.VM{Placement: p, Port: port})
	}
	for _, session := range s.sessions {
		if session != nil {
			c.sessions = append(c.sessions, sessionPoint{session, s.progress(session), session.released + len(session.answers), session.asked})
		}
	}
	return c
}

// HoldBack keeps a checkpoint from settling any change after a seq, as the data plane has yet to enforce one of those.
// It takes back nothing that has been reported.
func (s *Speaker) HoldBack(c *Checkpoint, enforced route.Seq) {
	enforced = max(enforced, s.kernel.applied.Settled)
	c.progress.Settled = min(c.progress.Settled, enforced)
	for i := range c.sessions {
		c.sessions[i].progress.Settled = min(c.sessions[i].progress.Settled, enforced)
	}
}

// Applied says that the data plane forwards as the table did at a checkpoint,
// and which ports it has wired. Checkpoints must be applied in order.
func (s *Speaker) Applied(c Checkpoint, wired func(route.Port) bool) {
	var unwired, running []route.Seq
	var arrived []route.Placement
	for _, vm := range c.vms {
		if !wired(vm.Port) {
			unwired = append(unwired, vm.Seq)
		} else if running = append(running, vm.Seq); has(s.kernel.unwired, vm.Seq) {
			arrived = append(arrived, vm.Placement)
		}
	}
	becameReady, changed := c.progress.Ready && !s.kernel.applied.Ready, !slices.Equal(unwired, s.kernel.unwired)
	changed = s.kernel.noteCarriers(c.vms, wired) || changed
	s.kernel.wiredVM = oldestWired(c.vms, wired)
	s.kernel.unwired = unwired
	s.kernel.applied = s.kernel.limit(c.progress)
	s.kernel.given, s.kernel.asOf = c.given, c.asOf
	s.kernel.renewed = c.renewed
	s.kernel.listed = c.listed
	s.kernel.gaps = gapsIn(slices.Concat(c.vms, c.givenVMs), wired)

	for _, session := range s.sessions {
		if session == nil {
			continue
		}
		session.applied = s.kernel.applied // if it has begun since the checkpoint
		if session.greeted && len(arrived) > 0 {
			send(session.link, &wire.Announce{Routes: arrived})
		}
		if changed {
			send(session.link, s.kernel.ports())
		}
	}
	for _, at := range c.sessions {
		if !slices.Contains(s.sessions, at.session) {
			continue
		}
		at.applied = s.kernel.limit(at.progress)
		at.release(at.answered, running)
		if at.told < at.askedBy || becameReady {
			at.told = at.askedBy
			s.report(at.session)
		}
	}
}

// gapsIn returns a span for each run of VMs that have no port, with none between them that has.
func gapsIn(vms []route.VM, wired func(route.Port) bool) (gaps wire.Spans) {
	slices.SortFunc(vms, func(a, b route.VM) int { return cmp.Compare(a.Seq, b.Seq) })
	inGap := false
	for _, vm := range vms {
		switch {
		case wired(vm.Port):
			inGap = false
		case inGap:
			gaps[len(gaps)-1] = vm.Seq + 1
		default:
			gaps, inGap = append(gaps, vm.Seq, vm.Seq+1), true
		}
	}
	return gaps
}

// SetUnfit says whether something that the agent cannot mend drops packets. The host
// then reports that it is not ready, so that it is called down though nothing changes.
func (s *Speaker) SetUnfit(unfit bool) { s.kernel.unfit = unfit }

// Unwired reports whether the VM placed by that change had no port at the last checkpoint.
func (s *Speaker) Unwired(placed route.Seq) bool { return has(s.kernel.unwired, placed) }

// release sends a session its answers up to the nth, without the VMs that do not run.
func (session *session) release(n int, running []route.Seq) {
	for ; session.released < n; session.released++ {
		answer := session.answers[0]
		session.answers = session.answers[1:]
		answer.Routes = slices.DeleteFunc(answer.Routes, func(p route.Placement) bool { return !has(running, p.Seq) })
		send(session.link, answer)
	}
}

func (k *kernel) ports() *wire.Ports {
	return &wire.Ports{Unwired: k.unwired[:min(len(k.unwired), wire.MostUnwired)], Check: k.check, NoGuard: k.noGuard}
}

// limit keeps progress from passing a VM with no port that there is no room to name.
func (k *kernel) limit(p wire.Progress) wire.Progress {
	if len(k.unwired) > wire.MostUnwired {
		p.Settled = min(p.Settled, k.unwired[wire.MostUnwired]-1)
	}
	return p
}

// reply sends the answer to an Assign, as soon as it is true.
func (s *Speaker) reply(to *session, answer *wire.Announce) {
	if s.kernel == nil {
		send(to.link, answer)
	} else {
		to.answers = append(to.answers, answer)
	}
}

// confirm reports the progress that the table has now, as soon as it is true.
func (s *Speaker) confirm(to *session) {
	if s.kernel == nil || !s.kernel.applied.Ready {
		s.report(to)
	}
	to.asked++
}

func has(sorted []route.Seq, seq route.Seq) bool {
	_, found := slices.BinarySearch(sorted, seq)
	return found
}

// Assume tells a host that has just started which others it took to be up before, and which headless.
func (s *Speaker) Assume(up, headless route.HostSet) {
	s.belief.Assume(up, headless)
	s.table.AssumeUp(s.belief.Up())
	s.table.SetHeadless(s.belief.Headless())
}
