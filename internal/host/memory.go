package host

import (
	"runtime/debug"
	"runtime/metrics"
)

const (
	// gcPercent suits an agent that is ready. Its heap is mostly a table with no
	// pointers, which costs nothing to collect, so garbage need not grow to the
	// size of it.
	gcPercent = 15
	// LoadingGCPercent is for the start, when the heap grows and little of it is garbage.
	LoadingGCPercent = 200

	tidyEvery = 16        // keepalives
	spare     = 384 << 10 // free bytes of heap that are not worth giving back
)

// tidy gives back the memory that a snapshot, or the table's growth, has left
// behind. The runtime would take minutes over it. It is for an agent that is ready.
func tidy() {
	first := debug.SetGCPercent(gcPercent) != gcPercent
	free := []metrics.Sample{{Name: "/memory/classes/heap/free:bytes"}}
	metrics.Read(free)
	if first || free[0].Value.Uint64() > spare {
		debug.FreeOSMemory()
	}
}
