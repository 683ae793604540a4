package record

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"testing"
)

func TestARecordComesBackAsItWasWritten(t *testing.T) {
	dir, now, ip := t.TempDir(), Now(), netip.MustParseAddr("10.0.0.5")
	run := Run{Scenario: "tour", Began: now, Ended: now + 9, Tenants: map[string]uint32{"red": 1}}
	fault := Fault{Begin: now, End: now + 1, Op: "cut", Nodes: []string{"host-1"}, OneWay: true}
	attempt := &Attempt{Request: Request{Verb: Move, VM: "web", Host: 2}, Status: 200, Got: Placement{ip, 2, 20}}
	probe := &Probe{From: 3, Address: ip, Sent: now, Reports: []Report{{Action: Forwarded, Host: 3, Next: 2}}}

	w, err := Create(dir)
	if err != nil {
		t.Fatal(err)
	}
	w.Fault(fault)
	w.Attempt(attempt)
	w.Probe(probe)
	if err := w.Close(run); err != nil {
		t.Fatal(err)
	}

	r, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	got := []any{r.Run, r.Faults}
	for a := range r.Attempts {
		got = append(got, a)
	}
	for p := range r.Probes {
		got = append(got, p)
	}
	if want := []any{run, []Fault{fault}, attempt, probe}; !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v\nwant %+v", got, want)
	}
}

func TestOthersFaultsMustBeInNanoseconds(t *testing.T) {
	now, path := Now(), filepath.Join(t.TempDir(), "faults.jsonl")
	for begin, ok := range map[Time]bool{now: true, now / 1e9: false} {
		if err := os.WriteFile(path, fmt.Appendf(nil, `{"begin":%d,"op":"heal"}`, begin), 0o644); err != nil {
			t.Fatal(err)
		}
		r := &Record{Run: Run{Began: now, Ended: now}}
		if err := r.AddFaults(path); (err == nil) != ok {
			t.Errorf("a fault at %d: %v", begin, err)
		}
	}
}
