package liveness

import (
	"time"

	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/wire"
)

// listening is how long a reflector must have been sound before silence
// means anything: a hold time, and time for hosts to dial it.
const listening = Hold + time.Second

// A vigil keeps a reflector from condemning hosts that have had no chance to be
// heard. That takes longer than the 3 s in which a host that returns must learn
// who has died, so it waits in full only for those that were up before.
type vigil struct {
	began time.Duration // when the reflector started, or thawed
	sound bool
	since time.Duration // when it last began to listen

	judged   bool          // it has said who is down
	recalled bool          // a control server has told it who was
	awaited  route.HostSet // those that were up then, or have been since
}

// Recall tells a reflector that has started or thawed whom a control server last
// knew to be up. That makes no host up, and any one server's word has it awaited.
func (w *vigil) Recall(up route.HostSet) {
	if !w.judged {
		w.recalled = true
		w.awaited.AddAll(up)
	}
}

func (w *vigil) setSound(sound bool, now time.Duration) {
	if !w.sound {
		w.since = now
	}
	w.sound = sound
}

func (w *vigil) hasListened(now time.Duration) bool { return w.sound && now-w.since >= listening }

// knowsWhoWasDown reports whether the hosts that are not awaited have had their time.
// A reflector that has just begun saw no crowd leave, so it waits for as long as one would.
func (w *vigil) knowsWhoWasDown(now time.Duration) bool {
	return w.judged && now >= w.since+Patience ||
		w.recalled && now >= max(w.began, w.since-Keepalive)+crowdPatience
}

// condemn adds to verdicts which of the hosts that are not up are down.
func (w *vigil) condemn(v *wire.Verdicts, now time.Duration) {
	switch {
	case w.hasListened(now) || !w.knowsWhoWasDown(now):
	case v.Up.HasAll(w.awaited):
		w.since = now - listening // nobody is left to wait for
	default:
		for h := range w.awaited.All() {
			if !v.Up.Has(h) {
				v.Awaited.Add(h)
			}
		}
	}
	if v.Complete = w.hasListened(now); v.Complete {
		w.judged, w.awaited = true, w.awaited[:0]
	}
	w.awaited.AddAll(v.Up)
}
