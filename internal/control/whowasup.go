package control

import (
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/wire"
)

// A reflector that starts is told who was up, so that it need not listen in full
// for those that were not. This file keeps that through a restart of all servers.
// It makes no host up, and without it the dead only go later. So it is never
// synced, and no failure to write or read it is an error.
const (
	upFile        = "up.json"
	rememberEvery = time.Second
	// rememberFor keeps an old disk from hurrying the hosts that have come up since.
	rememberFor = time.Minute
)

type whoWasUp struct {
	At time.Time
	Up route.HostSet
}

func (s *server) rememberWhoIsUp() {
	s.fleet.mu.Lock()
	memory, fresh := s.fleet.tally.Memory(), s.fleet.tally.Informed()
	s.fleet.mu.Unlock()
	if memory == nil || !fresh || s.cfg.DataDir == "" {
		return
	}
	text, _ := json.Marshal(whoWasUp{time.Now(), memory.Up}) // a time and bytes
	// In place, for a copy of the directory must not see files come and go. A torn one does not parse.
	_ = os.WriteFile(filepath.Join(s.cfg.DataDir, upFile), text, 0o600)
}

// recallWhoWasUp returns what to tell reflectors until they have told this server, or nil.
func recallWhoWasUp(dataDir string, now time.Time) *wire.Verdicts {
	var saved whoWasUp
	text, err := os.ReadFile(filepath.Join(dataDir, upFile))
	if err != nil || json.Unmarshal(text, &saved) != nil || now.Sub(saved.At).Abs() > rememberFor {
		return nil
	}
	return &wire.Verdicts{Complete: true, Up: saved.Up}
}
