package reflector

import (
	"log/slog"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/reflector/relay"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

func TestInputThatIsReadButQueuedCountsAsLag(t *testing.T) {
	poller := must(session.NewPoller())
	go poller.Run(t.Context())
	l := newLoop(t.Context(), relay.Config{}, poller)
	for range 2 * hostBatch {
		l.post(l.hosts, event{do: func() {}})
	}
	queued := l.now()
	for l.readUntil() < queued+100*time.Millisecond {
		time.Sleep(time.Millisecond)
	}

	l.handleHosts()
	if handled := time.Duration(l.handledUntil.Load()); handled > queued {
		t.Errorf("input counts as handled until %v, while some from before %v is queued", handled, queued)
	}
	l.handleHosts()
	if handled := time.Duration(l.handledUntil.Load()); handled <= queued {
		t.Errorf("the queue is empty, and input counts as handled only until %v", handled)
	}
}

func TestAFreezeDoesNotCountAsLag(t *testing.T) {
	poller := must(session.NewPoller()) // which does not run, and so has read nothing since before the freeze
	l := newLoop(t.Context(), relay.Config{Logger: slog.New(slog.DiscardHandler)}, poller)
	time.Sleep(liveness.Silence)
	woke := time.Now()
	go l.run()
	for range 2 { // the first round is over once the second has begun
		l.call(l.urgent, func() {})
	}
	if lag := l.lag(); lag > time.Since(woke) {
		t.Errorf("the lag is %v", lag)
	}
}
