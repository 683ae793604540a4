package sim

import (
	"bytes"
	"flag"
	"io"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	seeds    = flag.Uint64("seeds", 300, "how many seeds to play")
	first    = flag.Uint64("first", 1, "the first of them")
	failures = flag.Uint64("failures", 10, "stop once so many have failed")
	seed     = flag.Uint64("seed", 0, "play only this seed, and print all that happens")
)

func TestSeeds(t *testing.T) { playSeeds(t, Run) }

func playSeeds(t *testing.T, play func(seed uint64, trace io.Writer) error) {
	if *seed != 0 {
		if err := play(*seed, os.Stdout); err != nil {
			t.Fatal(err)
		}
		return
	}
	var played, failed atomic.Uint64
	var players sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		players.Go(func() {
			for n := played.Add(1); n <= *seeds && failed.Load() < *failures; n = played.Add(1) {
				if err := play(*first+n-1, nil); err != nil {
					failed.Add(1)
					t.Errorf("%v\n\treplay: go test ./harness/sim -run '%s$' -seed %d", err, t.Name(), *first+n-1)
				}
			}
		})
	}
	players.Wait()
	if !t.Failed() {
		t.Logf("%d seeds passed", *seeds)
	}
}

func TestASeedReplays(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		var once, again bytes.Buffer
		Run(seed, &once)
		Run(seed, &again)
		if once.Len() == 0 || !bytes.Equal(once.Bytes(), again.Bytes()) {
			t.Errorf("seed %d played differently the second time", seed)
		}
	}
}
