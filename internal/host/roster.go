package host

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/internal/node/renew"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

const (
	// asksPerSecond is the most that a whole fleet asks of the control servers. Each
	// question costs a handshake, of servers that may be trying to recover.
	asksPerSecond = 400
	// reflectorsFirst is how long the known reflectors have to answer a dial, when a cut has healed.
	reflectorsFirst = 500 * time.Millisecond
)

// pollRoster asks the control servers who the reflectors are, and for the host's pod, at the ticks at which
// no reflector that the host knows reaches them.
func (a *agent) pollRoster(ctx context.Context) {
	var next time.Time
	for {
		var caller []netip.AddrPort
		select {
		case fleet := <-a.poll:
			if time.Now().Before(next) {
				continue
			}
			next = time.Now().Add(time.Duration(float64(renew.PollEvery(fleet)) * (0.5 + rand.Float64())))
		case from := <-a.called:
			caller = append(caller, from)
		case <-ctx.Done():
			return
		}
		var podPoll sync.WaitGroup
		podPoll.Go(func() {
			if pod, found := renew.PollPod(ctx, a.Node, a.Listen.Addr()); found {
				a.takePod(pod)
			}
		})
		if members, found := renew.Poll(ctx, a.Node, a.Listen.Addr(), caller...); found {
			a.takeRoster(members)
		}
		podPoll.Wait()
	}
}

// takeCall has the sender of a call polled, if it has a newer roster. It also answers the polls of a restore.
func (a *agent) takeCall(conn *net.UDPConn, datagram []byte, from netip.AddrPort) bool {
	if renew.AnswerPoll(conn, a.Node, datagram, from) || renew.AnswerServedPoll(conn, a.Node.ProbeKey, datagram, from, a.served) {
		return true
	}
	if known, ok := renew.ReadEditsPoll(datagram, a.Node.ProbeKey); ok {
		renew.AnswerEditsPoll(conn, known, a.heldCheckpoint(), from)
		renew.AnswerEditsPoll(conn, known, a.edits.get(), from)
		return true
	}
	version, ok := renew.ReadCall(datagram, a.Node)
	if known, _ := a.Node.Roster(); ok && version > known.Version {
		select {
		case a.called <- netip.AddrPortFrom(from.Addr().Unmap(), from.Port()):
		default: // it calls again
		}
	}
	return ok
}

func (a *agent) served() (roster.Roster, bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.speaker.Roster(), a.speaker.Served(time.Since(a.started))
}

// seekRoster does the same over TLS, and so more seldom. It is for a network that passes no polls.
func (a *agent) seekRoster(ctx context.Context, dialer session.Dialer) {
	var tickedAt, askAt time.Time
	healing := false // the last control server that was tried could not be reached
	for turn := rand.Uint32(); ; turn++ {
		var fleet int
		select {
		case fleet = <-a.adrift:
		case <-ctx.Done():
			return
		}
		// A host that has no table yet guesses the fleet's size from its id.
		pause := time.Duration(max(fleet, min(int(a.Node.ID), 10*asksPerSecond))) * time.Second / asksPerSecond
		pause = pause/2 + rand.N(pause)
		if time.Since(tickedAt) > 2*time.Second { // a new outage, and perhaps every host's
			askAt, healing = time.Now().Add(pause), false
		}
		known, _ := a.Node.Roster()
		if tickedAt = time.Now(); tickedAt.Before(askAt) || len(known.Controls) == 0 {
			continue
		}
		server := known.Controls[turn%uint32(len(known.Controls))]
		// To try a server that is out of reach costs it nothing, so that is done at every tick.
		if !dialer.Knock(ctx, server) {
			healing = true
			continue
		}
		if !healing || !a.reflectorAnswers(ctx) {
			a.askRoster(ctx, dialer, server)
		}
		tickedAt, askAt, healing = time.Now(), time.Now().Add(pause), false
	}
}

// reflectorAnswers keeps a fleet that returns from a cut from asking all at once.
func (a *agent) reflectorAnswers(ctx context.Context) (answers bool) {
	select {
	case <-time.After(reflectorsFirst):
	case <-ctx.Done():
	}
	a.step(func(now time.Duration) { answers = now-a.reachedAt < 3*reflectorsFirst })
	return answers
}

func (a *agent) askRoster(ctx context.Context, dialer session.Dialer, server roster.Member) {
	members, pod, err := renew.AskRoster(ctx, dialer, server)
	if err != nil {
		a.Logger.Debug("could not ask for the roster", "error", err)
		return
	}
	a.takeRoster(members)
	a.takePod(pod)
}

// takePod is for a statement whose signature has been checked.
func (a *agent) takePod(pod roster.Pod) {
	a.step(func(now time.Duration) {
		if a.speaker.IsNewPod(pod) {
			a.speaker.SetPod(pod, now)
			a.savePod(pod)
		}
	})
}

func (a *agent) takeRoster(members roster.Roster) {
	a.step(func(now time.Duration) {
		if members.Version > a.speaker.Roster().Version {
			a.speaker.SetRoster(members, now)
			a.saveRoster(members)
		}
	})
}
