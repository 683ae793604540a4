package control

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/wire"
)

// told is a reflector that keeps the verdicts that it is sent.
type told struct {
	mute
	verdicts *wire.Verdicts
}

func (r *told) send(m wire.Message) { r.verdicts, _ = m.(*wire.Verdicts) }

func TestARestartedServerTellsReflectorsWhoWasUp(t *testing.T) {
	cfg, from := newRig(t, time.Hour).cfg, new(mute)
	cfg.DataDir = t.TempDir()
	restart := func() *wire.Verdicts {
		to := new(told)
		newServer(cfg).fleet.join(to)
		return to.verdicts
	}
	s := newServer(cfg)
	s.fleet.join(from)
	if s.rememberWhoIsUp(); restart() != nil {
		t.Error("a server that has heard no verdicts remembers some")
	}

	s.fleet.judge(from, verdicts(2))
	s.rememberWhoIsUp()
	if v := restart(); v == nil || !v.Up.Equal(verdicts(2).Up) {
		t.Errorf("only host 2 was up, and a reflector is told %+v", v)
	}
	if recallWhoWasUp(cfg.DataDir, time.Now().Add(2*rememberFor)) != nil {
		t.Error("an old disk is believed")
	}
	if must(0, os.Truncate(filepath.Join(cfg.DataDir, upFile), 20)); restart() != nil {
		t.Error("a torn file is believed")
	}
}
