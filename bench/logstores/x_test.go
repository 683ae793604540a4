package x

import (
	"fmt"
	"github.com/hashicorp/raft"
	bolt "github.com/hashicorp/raft-boltdb/v2"
	wal "github.com/hashicorp/raft-wal"
	"os"
	"path/filepath"
	"sort"
	"testing"
	"time"
)

func BenchmarkLog(b *testing.B) {
	for _, name := range []string{"boltdb", "wal"} {
		for _, batch := range []int{1, 100} {
			b.Run(fmt.Sprint(name, "/", batch), func(b *testing.B) {
				var s raft.LogStore
				var err error
				if name == "wal" {
					d, _ := os.MkdirTemp("", "w")
					s, err = wal.Open(d, wal.WithSegmentSize(4<<20))
				} else {
					s, err = bolt.NewBoltStore(filepath.Join(b.TempDir(), "db"))
				}
				if err != nil {
					b.Fatal(err)
				}
				var d []time.Duration
				i := uint64(0)
				for b.Loop() {
					var l []*raft.Log
					for range batch {
						i++
						l = append(l, &raft.Log{Index: i, Term: 1, Data: make([]byte, 150)})
					}
					t := time.Now()
					if err := s.StoreLogs(l); err != nil {
						b.Fatal(err)
					}
					d = append(d, time.Since(t))
				}
				sort.Slice(d, func(i, j int) bool { return d[i] < d[j] })
				b.ReportMetric(float64(d[len(d)/2].Microseconds()), "p50-µs")
				b.ReportMetric(float64(d[len(d)*99/100].Microseconds()), "p99-µs")
			})
		}
	}
}
