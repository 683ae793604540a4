package store

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"
)

// A logbook holds the nodes' logs back, so that a test that fails says first why,
// and then how slow the machine was. A report that is cut short still has both.
type logbook struct {
	mu   sync.Mutex
	text []byte
}

func (l *logbook) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.text = append(l.text, line...)
	return len(line), nil
}

func openLogbook(t testing.TB) *logbook {
	l, file := new(logbook), must(os.Create(filepath.Join(t.TempDir(), "synced")))
	var pause, flush time.Duration
	var watching sync.WaitGroup
	watching.Go(func() {
		for began := time.Now(); sleep(t.Context(), watchEvery); began = time.Now() {
			pause = max(pause, time.Since(began)-watchEvery)
		}
	})
	watching.Go(func() {
		for sleep(t.Context(), time.Second) {
			began := time.Now()
			file.WriteAt([]byte{1}, 0)
			file.Sync()
			flush = max(flush, time.Since(began))
		}
	})
	t.Cleanup(func() {
		watching.Wait()
		file.Close()
		if t.Failed() || testing.Verbose() {
			l.mu.Lock()
			defer l.mu.Unlock()
			t.Logf("at worst a goroutine waited %v to run, and a sync took %v\n%s", pause, flush, l.text)
		}
	})
	return l
}
