package libvirt

import (
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"github.com/kestrel-mobile/perch/internal/node"
)

// The memory keeps until when the service has heard libvirt's events. An arrival that it has missed came after that.

const watchedFile = "watched.json"

type watched struct {
	Boot  string
	Until time.Duration
}

func (m *memory) noteWatched(boot string, until time.Duration) {
	text, _ := json.Marshal(watched{boot, until}) // it has only a string and a number
	m.warnOf(node.ReplaceFile(filepath.Join(m.dir, watchedFile), text))
}

// watchedUntil returns zero if nothing is known of this boot.
func (m *memory) watchedUntil(boot string) time.Duration {
	var w watched
	if text, err := os.ReadFile(filepath.Join(m.dir, watchedFile)); err != nil || json.Unmarshal(text, &w) != nil || w.Boot != boot {
		return 0
	}
	return w.Until
}

// noteWatched stops short of any arrival that is not yet in its domain's records.
func (d *domains) noteWatched() {
	until := d.machine.now() - checkInterval // an event may be on its way
	for _, f := range d.followers {
		f.hints.Lock()
		if f.hints.arrivedAt != 0 && !f.hints.flawed {
			until = min(until, f.hints.arrivedAt)
		}
		if f.hints.unwatched && !f.hints.flawed {
			until = min(until, f.missedSince)
		}
		f.hints.Unlock()
	}
	d.machine.memory.noteWatched(d.machine.boot, until)
}
