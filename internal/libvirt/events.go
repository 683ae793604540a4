package libvirt

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	virt "github.com/digitalocean/go-libvirt"
	"github.com/digitalocean/go-libvirt/socket/dialers"

	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
)

var errHungUp = errors.New("libvirt has closed the connection")

// followLibvirt serves one connection, and returns why that has ended.
func (s *service) followLibvirt(ctx context.Context) error {
	l := virt.NewWithDialer(dialers.NewLocal(dialers.WithSocket(s.Socket)))
	if err := l.ConnectToURI(virt.QEMUSystem); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	d := &domains{service: s, libvirt: l, followers: map[virt.UUID]*running{}, gone: make(chan absence)}
	defer d.tasks.Wait()
	defer l.Disconnect()
	defer cancel()

	events, err := subscribe(ctx, l)
	if err == nil {
		err = d.compareAll(ctx)
	}
	tick := time.NewTicker(checkInterval)
	defer tick.Stop()
	for err == nil {
		select {
		case event := <-events:
			d.hear(ctx, event)
		case a := <-d.gone:
			d.forget(a)
		case <-tick.C:
			d.noteWatched()
			if newEpoch, failure := s.followAgent(); failure != nil {
				s.Logger.Warn("keeping the control servers that were known", "error", failure)
			} else if newEpoch {
				err = d.compareAll(ctx)
			}
		case <-l.Disconnected():
			err = errHungUp
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

// subscribe returns libvirt's events of domains' life cycles, and of devices that are plugged in or out.
func subscribe(ctx context.Context, l *virt.Libvirt) (<-chan any, error) {
	all := make(chan any)
	for _, kind := range []virt.DomainEventID{virt.DomainEventIDLifecycle, virt.DomainEventIDDeviceAdded, virt.DomainEventIDDeviceRemoved, virt.DomainEventIDMetadataChange} {
		events, err := l.SubscribeEvents(ctx, kind, nil)
		if err != nil {
			return nil, fmt.Errorf("asking for events: %w", err)
		}
		go func() {
			for event := range events { // to the end, as the library blocks until each is taken
				select {
				case all <- event:
				case <-ctx.Done():
				}
			}
		}()
	}
	return all, nil
}

// domains has a follower for each domain of one connection. Its methods are for one goroutine.
type domains struct {
	*service
	libvirt   *virt.Libvirt
	followers map[virt.UUID]*running
	gone      chan absence
	tasks     sync.WaitGroup
}

type running struct {
	*follower
	stop func()
}

func (d *domains) compareAll(ctx context.Context) error {
	all, _, err := d.libvirt.ConnectListAllDomains(1, 0)
	if err != nil {
		return err
	}
	missed := missedSome
	if !d.compared && d.machine.memory.noteStart() {
		missed = missedAll
		if len(all) > 0 { // The agent has only now been asked for its files.
			time.Sleep(3 * liveness.Keepalive)
		}
	}
	d.Logger.Info("comparing all domains with Perch", "domains", len(all))
	d.compared = true
	for _, domain := range all {
		d.followerOf(ctx, domain, missed).nudge()
	}
	for _, domain := range append(d.machine.memory.domains(), d.machine.memory.departedDomains(d.controls.epoch())...) {
		unheard := d.followers[domain.UUID] == nil // It has gone while the service was away.
		f := d.followerOf(ctx, domain, missedNone)
		f.hint(func(h *hints) { h.switchedOff = h.switchedOff || unheard })
	}
	return nil
}

func (d *domains) hear(ctx context.Context, event any) {
	now := d.machine.now()
	switch e := event.(type) {
	case *virt.DomainEventCallbackDeviceAddedMsg:
		d.followerOf(ctx, e.Dom, missedNone).hint(func(h *hints) { h.arrivedAt = now })
	case *virt.DomainEventCallbackDeviceRemovedMsg:
		d.followerOf(ctx, e.Msg.Dom, missedNone).nudge()
	case *virt.DomainEventCallbackMetadataChangeMsg:
		d.followerOf(ctx, e.Dom, missedNone).nudge()
	case *virt.DomainEventCallbackLifecycleMsg:
		d.followerOf(ctx, e.Msg.Dom, missedNone).hint(func(h *hints) { h.noteLifecycle(virt.DomainEventType(e.Msg.Event), e.Msg.Detail, now) })
	}
}

// followerOf begins to follow a domain, unless that is being done.
func (d *domains) followerOf(ctx context.Context, domain virt.Domain, missed missed) *running {
	if f := d.followers[domain.UUID]; f != nil {
		return f
	}
	ctx, stop := context.WithCancel(ctx)
	f := &running{d.machine.newFollower(d.libvirt, domain, missed, d.Logger), stop}
	d.followers[domain.UUID] = f
	d.tasks.Go(func() {
		f.run(ctx, func(nudges uint64) {
			select {
			case d.gone <- absence{f, nudges}:
			case <-ctx.Done():
			}
		})
	})
	return f
}

// An absence says that a follower had neither a domain nor a record, after a comparison that began after so many nudges.
type absence struct {
	*running
	after uint64
}

// forget ends a follower that has nothing left to follow. One that has been nudged since has more to do.
func (d *domains) forget(a absence) {
	if a.nudges.Load() == a.after && d.followers[a.domain.UUID] == a.running {
		a.stop()
		delete(d.followers, a.domain.UUID)
	}
}
