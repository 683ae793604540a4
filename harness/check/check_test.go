package check

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/harness/lab/labtest"
	"github.com/kestrel-mobile/perch/harness/workload"
)

// The same record must pass with its faults, and fail without them.
func TestARealRecordIsJudgedByItsFaults(t *testing.T) {
	t.Parallel()
	scenario, err := FromTrace("testdata/crash.jsonl", workload.Fleet{})
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	if err := Record(t.Context(), scenario, Options{Dir: dir, Bin: labtest.Bin(t)}); err != nil {
		t.Fatal(err)
	}
	own, others := filepath.Join(dir, "faults.jsonl"), filepath.Join(dir, "by-other-means.jsonl")
	if err := os.Rename(own, others); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(own, nil, 0o644); err != nil {
		t.Fatal(err)
	}
	for faults, ok := range map[string]bool{others: true, "": false} {
		report, err := Judge(dir, faults, 0)
		if err != nil {
			t.Fatal(err)
		}
		if report.OK != ok {
			var text strings.Builder
			report.Print(&text)
			t.Errorf("with the faults in %q:\n%s", faults, &text)
		}
	}
}

func TestATraceMayEndWithEveryServerDown(t *testing.T) {
	t.Parallel()
	scenario, err := FromTrace("testdata/outage.jsonl", workload.Fleet{})
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	if err := Record(t.Context(), scenario, Options{Dir: dir, Bin: labtest.Bin(t)}); err != nil {
		t.Fatal(err)
	}
	report, err := Judge(dir, "", 0)
	if err != nil {
		t.Fatal(err)
	}
	if !report.OK {
		var text strings.Builder
		report.Print(&text)
		t.Error(&text)
	}
}

func TestEveryKeptTraceIsAScenario(t *testing.T) {
	files, err := traces.ReadDir("traces")
	if err != nil {
		t.Fatal(err)
	}
	for _, file := range files {
		if _, err := Find(strings.TrimSuffix(file.Name(), ".jsonl")); err != nil {
			t.Error(err)
		}
	}
}
