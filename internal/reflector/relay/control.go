package relay

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/reflector/rib"
)

// A controlSession brings the intent. Every control server sends all of it, and
// the first copy counts, so losing one costs no time at all.
type controlSession struct {
	conn
	id       uint32
	answered bool

	absence route.Absence // the latest decision that the server has applied
	offered route.Lineage // the server's history, as of its latest checkpoint
}

// AddControl begins a session with the control server that has proved this id.
func (r *Relay) AddControl(id uint32, link wire.Link, now time.Duration) Session {
	r.advance(now)
	c := &controlSession{conn: conn{link: link, heard: r.now}, id: id}
	r.controls = append(r.controls, c)
	c.send(&wire.Open{Cursor: r.intent(), Release: wire.OwnRelease(r.Version)})
	r.history.beginControl(c)
	c.link.Queue(r.verdicts.forms.full.whole)
	all := wire.Report{Excuses: r.excuses.whole()}
	releases := hostReleases{}
	for h := range r.eachHost {
		all.Hosts = append(all.Hosts, r.hostReport(h.id))
		releases[h.id] = h.release
		if h.ports != nil {
			all.Ports = append(all.Ports, r.hostPorts(h.id))
		}
	}
	all.Releases = releases.grouped()
	c.send(&all)
	r.pods.sendReport(c)
	r.keepIfListed(c, id, r.Roster.Controls)
	return c
}

func (c *controlSession) end(r *Relay) {
	r.controls = slices.DeleteFunc(r.controls, func(other *controlSession) bool { return other == c })
}

func (c *controlSession) receive(r *Relay, m wire.Message) error {
	c.answered = true
	if err := r.history.screen(m, c); err != nil {
		return err
	}
	switch m := m.(type) {
	case *wire.Changes:
		return r.follow(m.Changes)
	case *wire.Image:
		if !r.MustLoad(m) {
			return r.followImage(m)
		}
		r.load(&PreparedImage{m, rib.New(m, r.Seed)})
	case *PreparedImage:
		if !r.MustLoad(m.Image) {
			return r.followImage(m.Image)
		}
		r.load(m)
	case *wire.Confirmed:
		r.confirmed(m)
	case *wire.Absence:
		c.absence = m.Absence
	case *wire.Watch:
		r.watch(m.Seq)
	case *wire.Query:
		r.query(c, m)
	case *wire.Roster:
		return r.receiveRoster(m.Roster)
	case *wire.Pods:
		r.takePods(m.Pods)
	case *wire.ClusterLevel:
		return r.takeLevel(m)
	case *wire.DetourRequest:
		if r.Roster.Reflectors.HasID(m.Peer) {
			r.reflection.detours.TakeRequest(m, r.wall)
		}
	case *wire.Detour:
		r.takeDetour(m)
	case *wire.Keepalive, *wire.Checkpoint, *wire.Halt:
	default:
		return fmt.Errorf("a control server may not send %T", m)
	}
	return nil
}

func (r *Relay) intent() route.Seq {
	if r.rib == nil {
		return 0
	}
	return r.rib.Intent()
}

// current reports whether the intent has caught up with a leader; see upstream.Barriers.
func (r *Relay) current() bool { return r.rib != nil && r.intent() >= r.barriers.Floor() }

// givesFloor reports whether hosts are told that the reflector is current. A restarted
// host takes that to mean that the intent covers all it knew, which in a halt is false.
func (r *Relay) givesFloor() bool { return r.current() && !r.history.halted() }

// follow takes the next changes, and passes them at once to the hosts concerned
// that this reflector feeds. The others get them from their own feeds, whose
// reflectors pass the announcements on, so here they go with the next keepalive.
func (r *Relay) follow(changes []route.Change) error {
	if r.rib == nil || len(changes) > 0 && changes[0].Seq > r.rib.Intent()+1 {
		return fmt.Errorf("the changes leave a gap after seq %d", r.intent())
	}
	var concerned []*hostSession
	assign := func(id route.HostID, c route.Change, action wire.Action) {
		if h := r.host(id); h != nil && h.greeted {
			if len(h.unsent) == 0 && h.getsNews(r) {
				concerned = append(concerned, h)
			}
			h.unsent = append(h.unsent, wire.AssignmentOf(c, action))
		}
	}
	var registrations []route.HostID
	for _, c := range changes {
		if c.Seq <= r.rib.Intent() {
			continue
		}
		r.rib.Extend(c, r.now)
		r.Counters.Intent++
		r.peerWatch.changedAt = r.now
		switch h, isHost := c.Host(); {
		case isHost:
			registrations = append(registrations, h.ID)
		case c.Object != nil:
		case c.To == 0:
			assign(c.From, c, wire.Stop)
		case c.From != c.To:
			assign(c.From, c, wire.Leave)
			fallthrough
		default:
			assign(c.To, c, wire.Run)
		}
	}
	for _, h := range concerned {
		h.sendAssignments(r)
	}
	for _, id := range registrations {
		r.reviewHost(id)
	}
	for _, c := range changes {
		r.takeHeld(c.Seq)
	}
	r.takeSummaries()
	r.publish()
	return nil
}

// A PreparedImage stands for an image in a call of Receive, which then takes little time.
type PreparedImage struct {
	*wire.Image
	rib *rib.RIB
}

// Prepare does the slow part of loading an image, as rib.Load does. It needs no Relay, so any goroutine may call it.
func Prepare(image *wire.Image, seed uint64, run func(jobs ...func())) *PreparedImage {
	return &PreparedImage{image, rib.Load(image, seed, run)}
}

// MustLoad reports whether the relay would start over from an image. It need not if the image's history goes back
// as far as the intent, as when a second server has sent one because the first was slow.
func (r *Relay) MustLoad(image *wire.Image) bool {
	if r.rib == nil || r.AlwaysReload && image.Seq > r.rib.Intent() {
		return true
	}
	return image.Seq-route.Seq(len(image.History)) > r.rib.Intent()
}

// followImage takes the changes that the intent lacks from the history of an image.
func (r *Relay) followImage(image *wire.Image) error {
	if image.Seq <= r.rib.Intent() {
		return nil
	}
	return r.follow(image.History[len(image.History)-int(image.Seq-r.rib.Intent()):])
}

// load starts over from an image: at the reflector's start, or when it has
// fallen behind the control servers' history.
func (r *Relay) load(image *PreparedImage) {
	r.Counters.Intent += uint64(len(image.Home) + len(image.Away) + len(image.History))
	if r.rib != nil {
		r.logExcuses(r.rib.AllExcused())
	}
	if image.Seq.Epoch() > r.intent().Epoch() {
		r.judge.ForgetEchoes()
	}
	image.rib.Inherit(cmp.Or(r.rib, r.lastGroups.recalled), image.Image)
	r.lastGroups.recalled = nil
	r.rib = image.rib
	r.recallSummary()
	r.Logger.Info("loaded the intent", "seq", image.Seq, "hosts", r.rib.FleetSize(), "routes", len(image.Away), "pending", r.rib.Owed())
	r.judge.Forget(r.now) // it could not tell until now who does their job
	r.fleetStart.loadedAt = r.now
	clear(r.pings.lacking)
	clear(r.pings.renewals)
	clear(r.pings.groups)
	r.restartFeed()
	r.reviewHosts()
	for _, seq := range slices.Sorted(maps.Keys(r.reflection.held)) {
		r.takeHeld(seq)
	}
	r.takeSummaries()
	r.publish()
}
