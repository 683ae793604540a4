package host

import (
	"runtime/debug"
	"runtime/metrics"
)

const (
	// GCPercent suits the agent. Its heap is mostly a table with no pointers,
	// which costs nothing to collect, so garbage need not grow to the size of it.
	GCPercent = 15

	tidyEvery = 16 // keepalives
	spare     = 384 << 10
)

// tidy gives back the memory that a snapshot, or the table's growth, has left
// behind. The runtime would take minutes over it.
func tidy() {
	free := []metrics.Sample{{Name: "/memory/classes/heap/free:bytes"}}
	if metrics.Read(free); free[0].Value.Uint64() > spare {
		debug.FreeOSMemory()
	}
}
