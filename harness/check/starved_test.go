package check

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
	"github.com/kestrel-mobile/perch/harness/lab/labtest"
)

// ration has the control servers take turns, as on one crowded processor, until ctx ends. Unlike
// a busy loop beside them, that takes nothing from the tests of other packages.
func ration(ctx context.Context, l *lab.Lab) error {
	for turn := 0; ctx.Err() == nil; turn++ {
		running := []string{l.Controls()[turn%len(l.Controls())].Name}
		if _, err := l.Apply(context.WithoutCancel(ctx), lab.Fault{Op: lab.Pause, Nodes: allControls}); err != nil {
			return err
		}
		if _, err := l.Apply(context.WithoutCancel(ctx), lab.Fault{Op: lab.Resume, Nodes: running}); err != nil {
			return err
		}
		sleep(ctx, 150*time.Millisecond)
	}
	_, err := l.Apply(context.WithoutCancel(ctx), lab.Fault{Op: lab.Resume, Nodes: allControls})
	return err
}

// Writes beyond what can be taken are owed a 429. Bug 54: a leader that was kept waiting for 200 ms gave up its lead.
func TestAFloodOnServersThatLackProcessorsIsSavedOrGets429(t *testing.T) {
	const writers, length = 300, 8 * time.Second
	l, err := lab.Up(t.Context(), lab.Options{Dir: t.TempDir(), Bin: labtest.Bin(t), Hosts: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Down()
	client, err := l.Client()
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	if err := client.Warm(t.Context()); err != nil {
		t.Fatal(err)
	}

	flooding, stop := context.WithTimeout(t.Context(), length)
	defer stop()
	var (
		flood    sync.WaitGroup
		mu       sync.Mutex
		statuses = map[int]int{}
	)
	for i := range writers {
		flood.Go(func() {
			for server := client.On(i % len(l.API)); sleep(flooding, 100*time.Millisecond); {
				_, err := server.PutTenant(t.Context(), fmt.Sprint("flood-", i), theirCIDR)
				mu.Lock()
				if err == nil {
					statuses[http.StatusOK]++
				} else {
					statuses[api.StatusOf(err)]++
				}
				mu.Unlock()
			}
		})
	}
	err = ration(flooding, l)
	stop()
	if flood.Wait(); err != nil {
		t.Fatal(err)
	}
	t.Logf("writes by status: %v", statuses)
	if failed := statuses[http.StatusServiceUnavailable] + statuses[http.StatusGatewayTimeout]; failed > 0 {
		t.Errorf("%d writes got 503 or 504; by status: %v", failed, statuses)
	}
}
