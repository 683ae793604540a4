package libvirt

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	virt "github.com/digitalocean/go-libvirt"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/protocol/ticket"
)

// The pause after a failure doubles from the first of these to the second.
const (
	firstPause   = 50 * time.Millisecond
	longestPause = 5 * time.Second
)

// A hypervisor is the part of libvirt that a follower reads.
type hypervisor interface {
	DomainGetXMLDesc(virt.Domain, virt.DomainXMLFlags) (string, error)
	DomainGetState(domain virt.Domain, flags uint32) (state, reason int32, err error)
}

// A follower keeps the VMs of one domain in step with it. It goes by the domain's state and its own records, so it may miss any event.
type follower struct {
	*machine
	libvirt hypervisor
	domain  virt.Domain
	log     *slog.Logger

	wake   chan struct{}
	nudges atomic.Uint64
	hints  hints

	records  []*record
	presence presence // as last observed
	exists   bool
	missed   missed // before the next observation
	// missedSince is when the service may have begun to miss them.
	missedSince time.Duration
	// leftAt is when the domain's VMs were first read after it had left, or zero.
	leftAt time.Duration
	warned []string // the ports whose metadata is missing, or has no ticket
}

// missed says which of a domain's events the service may not have heard.
type missed uint8

const (
	missedNone missed = iota
	missedSome        // it was away, or libvirt was
	missedAll         // it has never run on this host
)

// hints is what events have told that a domain's state does not.
type hints struct {
	sync.Mutex
	// switchedOff says that the last start or stop was a stop, other than by a migration.
	// Nothing else can tell why a transient domain has gone.
	switchedOff bool
	// These are since the last observation.
	arrivedAt time.Duration // zero if the domain has neither begun to run nor gained a device
	migrating bool          // it was paused for a migration

	// unwatched says that events may have been missed, and that the saved records do not make up for those yet.
	unwatched bool
	// flawed says that the domain's metadata cannot be read. That can last, and must not cast doubt on other domains' arrivals.
	flawed bool
}

func (h *hints) noteLifecycle(kind virt.DomainEventType, detail int32, now time.Duration) {
	switch kind {
	case virt.DomainEventStarted:
		h.switchedOff = false
		h.arrivedAt = now
	case virt.DomainEventResumed:
		if virt.DomainEventResumedDetailType(detail) != virt.DomainEventResumedUnpaused {
			h.arrivedAt = now
		}
	case virt.DomainEventSuspended:
		h.migrating = h.migrating || virt.DomainEventSuspendedDetailType(detail) == virt.DomainEventSuspendedMigrated
	case virt.DomainEventStopped:
		h.switchedOff = virt.DomainEventStoppedDetailType(detail) != virt.DomainEventStoppedMigrated
	}
}

// hint changes the hints, and has the domain compared.
func (f *follower) hint(change func(*hints)) {
	f.hints.Lock()
	change(&f.hints)
	f.hints.Unlock()
	f.nudge()
}

func (m *machine) newFollower(l hypervisor, domain virt.Domain, missed missed, log *slog.Logger) *follower {
	return &follower{machine: m, libvirt: l, domain: domain, log: log.With("domain", domain.Name), hints: hints{unwatched: missed != missedNone},
		wake: make(chan struct{}, 1), records: m.memory.load(domain.UUID), missed: missed, missedSince: m.memory.watchedUntil(m.boot)}
}

func (f *follower) nudge() {
	f.nudges.Add(1)
	select {
	case f.wake <- struct{}{}:
	default:
	}
}

// run compares at each nudge, and again while something is left to do. It calls gone after each comparison that leaves neither a domain nor a record.
func (f *follower) run(ctx context.Context, gone func(nudges uint64)) {
	var retry <-chan time.Time
	var pause time.Duration
	var lastFailure string
	var list *node.HostVMs
	for ticks := time.Tick(checkInterval); ; {
		select {
		case <-f.wake:
		case <-retry:
		case <-ticks:
			earlier := list
			list = f.list.Load()
			if !f.hasParkToMake() && (list == earlier || !f.differsFrom(*list)) || retry != nil {
				continue
			}
		case <-ctx.Done():
			return
		}
		nudges := f.nudges.Load()
		err := f.compare(ctx)
		switch {
		case ctx.Err() != nil:
			return
		case err == nil:
			retry, pause, lastFailure = nil, 0, ""
			if f.awaitsPark() {
				retry = time.After(longestPause / 2)
			}
			if !f.exists && len(f.records) == 0 {
				gone(nudges)
			}
		case api.CodeOf(err) == api.CodeSeqMismatch: // somebody else has changed a VM since it was read
			f.nudge()
		default:
			pause = min(max(2*pause, firstPause), longestPause)
			retry = time.After(pause/2 + rand.N(pause/2))
			if err.Error() != lastFailure {
				f.log.Error("cannot bring Perch in line with the domain; still trying", "error", err)
			}
			lastFailure = err.Error()
		}
	}
}

// awaitsPark reports whether a claim waits for another host to park its VM, of which no event would tell.
func (f *follower) awaitsPark() bool {
	return slices.ContainsFunc(f.records, func(r *record) bool { return r.Overtaken })
}

// hasParkToMake reports whether a park that was put off is now due.
func (f *follower) hasParkToMake() bool {
	abandoned, _ := f.abandoned() // a comparison would fail in the same way
	return len(abandoned) > 0
}

// differsFrom reports whether somebody else has changed a VM of a domain that is here. The records must keep up with that, in case of a restore.
func (f *follower) differsFrom(list node.HostVMs) bool {
	return f.presence == here && slices.ContainsFunc(f.records, func(r *record) bool { return !r.Unplugged && r.differsFrom(list) })
}

// observe brings the records up to date with the domain.
func (f *follower) observe() error {
	f.hints.Lock()
	switchedOff, arrivedAt, migrating := f.hints.switchedOff, f.hints.arrivedAt, f.hints.migrating
	f.hints.Unlock()

	d, attachments, state, err := f.describe()
	if err != nil && !virt.IsNotFound(err) {
		return err
	}
	f.exists = err == nil
	switch {
	case f.exists:
		f.presence = state.presence
	case switchedOff:
		f.presence = off
	default:
		f.presence = left
	}
	if f.presence != left {
		f.leftAt = 0
	}
	heardArrival := arrivedAt != 0
	if heardArrival {
		f.missed = missedNone
	} else {
		arrivedAt = f.now()
	}

	f.takeInterfaces(d.Interfaces)
	for _, r := range f.records {
		r.Migrating = r.Migrating || migrating && r.Seen.Held
		switch a := attachments[r.Port]; {
		case f.presence == undecided:
		case f.presence != here || r.Unplugged:
			r.Claim = noClaim
			r.Overtaken = false
		case a.follows(r.Attachment):
			f.claimAttachment(r, a, arrivedAt)
		case heardArrival && (r.Claim == found || r.Claim == undated): // The first observation was ahead of the event.
			r.beginClaim(arrival, arrivedAt)
		case r.Migrating && state.running: // The migration has failed, perhaps after the other host had taken the VM.
			r.beginClaim(arrival, arrivedAt)
			r.Resumed = true
		}
	}
	if heardArrival || f.missed != missedNone {
		f.save() // before noteWatched may pass the arrival
	}
	f.missed = missedNone
	f.hints.Lock()
	defer f.hints.Unlock()
	f.hints.unwatched = false
	if f.hints.arrivedAt <= arrivedAt {
		f.hints.arrivedAt = 0
	}
	f.hints.migrating = f.hints.migrating && !migrating
	return nil
}

// claimAttachment gives a record its new attachment, and begins the claim for it. noticed is when the service learnt of that.
func (f *follower) claimAttachment(r *record, next attachment, noticed time.Duration) {
	earliest := f.missedSince
	if r.Attachment.Boot == next.Boot {
		earliest = max(earliest, r.Arrived)
	}
	r.Attachment = next
	r.beginClaim(arrival, noticed)
	if f.missed == missedNone {
		return
	}
	all := node.ReadAttachments(f.nodeDir)
	switch a, ok := all.Ports[r.Port]; {
	case ok && next == attachment{all.Boot, next.DomainID, a.Index, a.CarrierUps}:
		r.Arrived = a.At
	case f.missed == missedSome:
		r.Doubt = noticed - earliest
	case !ok && all.Ports != nil && all.Boot == f.boot:
		r.Claim = found
	default:
		r.Claim = undated
	}
}

type domainState struct {
	presence presence
	running  bool
}

// describe reads the domain's state last, so that no attachment of a domain that is still migrating in counts as here.
func (f *follower) describe() (d Domain, attachments map[string]attachment, s domainState, err error) {
	text, err := f.libvirt.DomainGetXMLDesc(f.domain, 0)
	if err != nil {
		return d, nil, s, err
	}
	d, err = ParseDomain(text)
	f.hints.Lock()
	f.hints.flawed = err != nil
	f.hints.Unlock()
	if err != nil {
		return d, nil, s, err
	}
	f.warnOfMetadata(d)
	attachments = map[string]attachment{}
	for _, i := range d.Interfaces {
		l, err := f.link(i.Port)
		if err != nil {
			return d, nil, s, err
		}
		attachments[i.Port] = attachment{f.boot, d.ID, l.index, l.carrierUps}
	}
	state, reason, err := f.libvirt.DomainGetState(f.domain, 0)
	if err != nil {
		return Domain{}, nil, s, err
	}
	s = domainState{presenceOf(virt.DomainState(state), reason), virt.DomainState(state) == virt.DomainRunning}
	if s.presence == here && d.ID <= 0 { // it has started since its XML was read, and an event will follow
		s.presence = undecided
	}
	return d, attachments, s, nil
}

// takeInterfaces gives each interface a record. Any other record is of an interface that the domain has lost.
func (f *follower) takeInterfaces(interfaces []Interface) {
	for _, r := range f.records {
		r.Unplugged = true
		r.named = false
	}
	for _, i := range interfaces {
		at := slices.IndexFunc(f.records, func(r *record) bool { return r.Port == i.Port && r.Tenant == i.Tenant && r.VM == i.VM })
		if at < 0 {
			at = len(f.records)
			f.records = append(f.records, new(record))
		}
		f.records[at].Interface = i
		f.records[at].named = true
		f.records[at].Departed = false
		f.records[at].PutBack = false
	}
}

func (f *follower) warnOfMetadata(d Domain) {
	var ticketless []string
	for _, i := range d.Interfaces {
		if _, ok := ticket.Parse(i.Ticket); !ok && !i.Unplugged {
			ticketless = append(ticketless, i.Port)
		}
	}
	flawed := slices.Concat(d.Unnamed, []string{""}, ticketless)
	if slices.Equal(flawed, f.warned) {
		return
	}
	f.warned = flawed
	if len(d.Unnamed) > 0 {
		f.log.Warn("the domain's metadata does not name the VMs of these ports, so they are left alone: see 'perch libvirt xml --help'", "ports", d.Unnamed)
	}
	if len(ticketless) > 0 {
		f.log.Warn("the domain's metadata has no good ticket for the VMs of these ports, which another host needs in order to take them: renew it with 'perch libvirt xml'", "ports", ticketless)
	}
}
