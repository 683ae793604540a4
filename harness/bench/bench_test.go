package bench

import (
	"encoding/json"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/harness/lab"
	"github.com/kestrel-mobile/perch/harness/lab/labtest"
	"github.com/kestrel-mobile/perch/harness/workload"
)

func TestOnARealLab(t *testing.T) {
	ctx := t.Context()
	// So short a timeline has to be drained while the load runs.
	l, err := lab.Up(ctx, lab.Options{Hosts: 8, Timeline: 2048, Bin: labtest.Bin(t)})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Down()
	open := func() *Bench {
		b, err := Open(ctx, l, io.Discard)
		if err == nil {
			err = b.Fill(ctx, workload.Population{Aged: true, Tenants: 10})
		}
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(b.Close)
		return b
	}
	passed := func(r *Result, err error) *Result {
		t.Helper()
		if err != nil || r.Wrong > 0 || r.Changes == 0 || r.Probes.After == 0 {
			t.Fatalf("got %+v, %v", r, err)
		}
		return r
	}

	result := passed(open().Load(ctx, workload.Load{Rate: 150, Duration: 6 * time.Second, Steady: true}, 0))
	text, _ := json.Marshal(result)
	empty, _ := json.Marshal(Result{}) // as of a trace that is too short to measure
	for _, field := range strings.Fields("hosts vms changes refused wrong last_host_ms ack_ms routes_per_host host_private_mib reflector_cores") {
		for _, text := range []string{string(text), string(empty)} {
			if !strings.Contains(text, `"`+field+`":`) {
				t.Errorf("the JSON lacks %s: %s", field, text)
			}
		}
	}
	if result.VMs != 240 || result.HostPrivateMiB == 0 || result.ReflectorCores == 0 || result.Refused > 0 || result.LeftOut > 0 || result.RoutesSent["fed"] == 0 {
		t.Errorf("got %s", text)
	}

	// A second bench goes on from what the first left, through faults.
	b := open()
	faults := []workload.Step{fault(0, workload.Restart, "host-2", "reflector-1"), fault(time.Second, workload.Kill, workload.Leader)}
	result = passed(b.runLoad(ctx, plan{steps: faults, batch: 10}, workload.Load{Rate: 100, Duration: 3 * time.Second}))
	if len(result.Faults) != 2 || len(l.Stopped()) > 0 {
		t.Errorf("faults %+v left %v stopped", result.Faults, l.Stopped())
	}

	// A change that the API never acknowledged to this bench fails its audit.
	if _, err := b.client.Converged().Start(ctx, "t001", "intruder", "host-1"); err != nil {
		t.Fatal(err)
	}
	if result, err := b.Load(ctx, workload.Load{}, 0); err != nil || result.Wrong < 2 {
		t.Errorf("got %+v, %v", result, err)
	}
}
