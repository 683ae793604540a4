package store

import (
	"flag"
	"fmt"
	"runtime"
	"testing"
)

var slowSyncs = flag.Duration("slow-syncs", 0, "make each sync in a cluster take up to this much longer")

// By default as many tests run at once as there are cores. But dozens of clusters
// in one process share its scheduler and its collector, and starve each other.
func TestMain(m *testing.M) {
	flag.Set("test.parallel", fmt.Sprint(min(runtime.GOMAXPROCS(0), 8)))
	m.Run()
}
