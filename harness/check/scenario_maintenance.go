package check

import (
	"context"
	"time"

	"github.com/kestrel-mobile/perch/harness/workload"
)

// restartInMaintenance has the faults of the trace restart-with-one-away, under load.
func restartInMaintenance(s *stage) {
	const away, reflector, restarted = "control-3", "reflector-3", "control-2"
	s.wait(1)
	s.kill(away, reflector)
	s.wait(2)
	s.kill(restarted, workload.HostName(1))
	s.wait(0.5)
	s.restart(restarted, workload.HostName(1))
	s.until("a write is saved after the restart", func(ctx context.Context) bool {
		_, err := s.client.PutTenant(ctx, "maintenance", "10.0.0.0/24")
		return err == nil
	})
	s.wait(4) // so that `available` owes writes too
	s.restart(away, reflector)
	s.wait(4)
}

// until fails the scenario unless done reports true within readyLimit.
func (s *stage) until(what string, done func(context.Context) bool) {
	began := time.Now()
	ctx, cancel := s.within(readyLimit)
	defer cancel()
	for !done(ctx) {
		if ctx.Err() != nil {
			s.expect(false, "waited %v in vain until %s", readyLimit, what)
			return
		}
		s.wait(0.05)
	}
	s.say("%s: after %v", what, time.Since(began).Round(time.Millisecond))
}
