package main

import (
	"encoding/xml"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestTheWorstRunDecides(t *testing.T) {
	const floor = `tick 20ms   hosts 1000  last host: p50 1.0 ms  p99 30.0 ms  max 1 ms
tick 20ms   hosts 1000  last host: p50 1.0 ms  p99 40.0 ms  max 1 ms
tick 0s     hosts 1000  last host: p50 1.0 ms  p99 50.0 ms  max 1 ms
`
	dir := t.TempDir()
	for name, text := range map[string]string{
		"peak-4000-1.peak.floor": floor,
		"peak-4000-2.peak.floor": floor,
		"peak-4000-1.json":       `{"experiments": [{"name": "peak", "hosts": 4000, "last_host_ms": {"p99": 44}}]}`,
		"peak-4000-2.json":       `{"experiments": [{"name": "peak", "hosts": 4000, "last_host_ms": {"p99": 84}}]}`,
		"peak-4000-3.failed":     "",
		"faults-4000-1.json": `{"experiments": [{"name": "leader-kill", "hosts": 4000, "figures": {"write_gap_ms": 600}},
			{"name": "heal", "hosts": 4000, "wrong": 1, "problems": ["a story"], "figures": {"current_ms": 5}}]}`,
		"bird-4000x30-1.peer": "bird 4000x30 cold: did not finish: 25.8% done (time limit); time=240.0s route_msgs=9\n",
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if err := report(dir); err != nil {
		t.Fatal(err)
	}
	page, _ := os.ReadFile(filepath.Join(dir, "README.md"))
	for _, want := range []string{
		"| 1.1 / 2.1 | 2 | 1.25 | **missed** |", "| 600 | 1000 | 500 | met |", "| 5 | 3000 | 1000 | **wrong answers** |",
		"| cold | did not finish: 25.8% done (time limit) | 240.0s |", "peak-4000-3 gave no result",
	} {
		if !strings.Contains(string(page), want) {
			t.Errorf("the page lacks %q:\n%s", want, page)
		}
	}
	picture, _ := os.ReadFile(filepath.Join(dir, "last-host.svg"))
	if err := xml.Unmarshal(picture, new(struct{})); err != nil || strings.Contains(string(picture), "NaN") {
		t.Errorf("%v in %s", err, picture)
	}
}
