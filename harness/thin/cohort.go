package thin

import (
	"time"

	"github.com/kestrel-mobile/perch/internal/host/speaker"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// cohortCount is how many phases of the keepalive a group's hosts are spread over.
const cohortCount = 10

// restFactor keeps the listeners' work, which grows with the pending routes, to a tenth of the process's time.
const restFactor = 10

// A cohort is the hosts that tick together.
//
// Their own speakers see no routes, and so would never ask for a pending one. So the cohort has one more
// speaker, on the shared table, which overhears the sessions of its first host. It tells that table who is up.
// Whatever it asks about pending routes, every host of the cohort asks.
type cohort struct {
	*group
	members   []*host
	listener  *speaker.Speaker
	restUntil time.Duration // the listener does not tick before this
	aborted   []*link       // since the last tick
}

func newCohorts(g *group) []*cohort {
	cohorts := make([]*cohort, cohortCount)
	for i := range cohorts {
		cohorts[i] = &cohort{group: g}
	}
	for i, h := range g.hosts {
		c := cohorts[i*cohortCount/len(g.hosts)]
		if c.listener == nil {
			c.listener = speaker.New(h.id, g.shared.Table, g.Roster)
		}
		c.members = append(c.members, h)
		h.cohort = c
	}
	return cohorts
}

func (c *cohort) tick() {
	for _, l := range c.aborted {
		l.end()
	}
	c.aborted = nil
	for _, h := range c.members {
		h.tick()
	}
	if c.listener != nil && c.now >= c.restUntil {
		began := time.Now()
		c.listener.Tick(c.now)
		c.restUntil = c.now + restFactor*cohortCount*time.Since(began)
	}
}

func (c *cohort) connected(h *host, reflector uint32) {
	if h == c.members[0] {
		c.listener.Connect(reflector, questions{c, reflector}, c.now)
	}
}

func (c *cohort) disconnected(h *host, reflector uint32) {
	if h == c.members[0] {
		c.listener.Disconnect(reflector, c.now)
	}
}

func (c *cohort) arriving(h *host, reflector uint32) {
	if h == c.members[0] {
		c.listener.Arriving(reflector, 0, c.now)
	}
}

// received has the listener overhear a message. The shared table has taken its routes already, and must not take the host's VMs.
func (c *cohort) received(h *host, reflector uint32, m *message) {
	if h != c.members[0] {
		return
	}
	overheard := m.whole
	switch thin := m.thin.(type) {
	case *wire.Update:
		unanswered := *thin
		unanswered.Confirm = false
		overheard = &unanswered
	case *wire.Assign:
		overheard = &wire.Assign{}
	}
	if err := c.listener.Receive(reflector, overheard, c.now); err != nil {
		questions{c, reflector}.Abort(err)
	}
}

// questions is the listener's link to a reflector.
type questions struct {
	*cohort
	reflector uint32
}

// Queue implements wire.Link. A host that is not ready sends barriers by itself.
func (q questions) Queue(frame []byte) {
	if !wire.Holds[*wire.Refresh](frame) && !(wire.Holds[*wire.Barrier](frame) && q.listener.Ready()) {
		return
	}
	for _, h := range q.members {
		if h.running() && h.table.Cursor() != 0 && h.links[q.reflector-1] != nil {
			h.links[q.reflector-1].Queue(frame)
		}
	}
}

// Abort implements wire.Link. The listener gets a new session only with its host.
func (q questions) Abort(cause error) {
	if l := q.members[0].links[q.reflector-1]; l != nil {
		l.Abort(cause)
	}
}

func (questions) Backlog() int       { return 0 }
func (questions) Level() level.Level { return level.Highest }
