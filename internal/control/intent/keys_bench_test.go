package intent

import (
	"bytes"
	"runtime"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/level"
)

func liveHeap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkKeys measures the most idempotency keys that 3,000 writes a second leave, with one
// minute of 7,000 among them: a key lasts for up to 750 s. Run it with -benchtime 1x.
func BenchmarkKeys(b *testing.B) {
	const writes = 3000*690 + 7000*60
	for b.Loop() {
		t := newTown(4000, 12, func(int) int { return 16 })
		raise(t.State, level.L11)
		for t.LastKey() < writes {
			t.churn()
		}
		keys := float64(t.Counts().Keys)
		heapWithKeys := liveHeap()

		began := time.Now()
		snapshot := written(t.Snapshot())
		b.ReportMetric(time.Since(began).Seconds(), "write-s")
		sizeWithKeys := len(snapshot)
		began = time.Now()
		must(Restore(bytes.NewReader(snapshot)))
		b.ReportMetric(time.Since(began).Seconds(), "restore-s")

		for t.HasKeysThrough(t.LastKey()) {
			t.forget(t.LastKey())
		}
		b.ReportMetric(keys, "keys")
		b.ReportMetric((heapWithKeys-liveHeap())/keys, "heap-B/key")
		b.ReportMetric(float64(sizeWithKeys-len(written(t.Snapshot())))/keys, "snapshot-B/key")
	}
}
