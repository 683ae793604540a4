package settings

import (
	"io"
	"sync"
	"time"
)

const (
	// logPatience is how long a goroutine waits for its line to be written. It is well below every liveness timeout.
	logPatience = 50 * time.Millisecond
	// maxLogBacklog is how many bytes may wait for a reader that has stalled. Further lines are dropped.
	maxLogBacklog = 1 << 20
)

// A logWriter keeps a reader that has stalled, such as a frozen journald, from stopping the daemon that logs to it.
// While the reader keeps up, Write returns once the line is written, so a crash loses none.
type logWriter struct {
	out           io.Writer
	reportDropped func(lines int) // called once the reader has caught up; it may call Write

	mu      sync.Mutex
	backlog []byte
	dropped int
	drained chan struct{} // closed when the backlog has been written; nil while there is none
	waitEnd time.Time     // logPatience after the backlog began
}

// Write takes one whole line, and never fails.
func (w *logWriter) Write(line []byte) (int, error) {
	drained, waitEnd := w.enqueue(line)
	select {
	case <-drained:
	case <-time.After(time.Until(waitEnd)):
	}
	return len(line), nil
}

func (w *logWriter) enqueue(line []byte) (drained <-chan struct{}, waitEnd time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.backlog) < maxLogBacklog {
		w.backlog = append(w.backlog, line...)
	} else {
		w.dropped++
	}
	if w.drained == nil {
		w.drained = make(chan struct{})
		w.waitEnd = time.Now().Add(logPatience)
		go w.drain()
	}
	return w.drained, w.waitEnd
}

func (w *logWriter) drain() {
	for {
		lines, dropped := w.takeBacklog()
		if len(lines) == 0 {
			return
		}
		_, _ = w.out.Write(lines) // if the reader has gone, there is nobody to tell
		if dropped > 0 {
			w.reportDropped(dropped)
		}
	}
}

// takeBacklog empties the backlog. If it was empty already, it releases those who wait.
func (w *logWriter) takeBacklog() (lines []byte, dropped int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	lines, dropped = w.backlog, w.dropped
	w.backlog, w.dropped = nil, 0
	if len(lines) == 0 {
		close(w.drained)
		w.drained = nil
	}
	return lines, dropped
}
