package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-mobile/perch/harness/bench"
)

// results is all that a directory holds.
type results struct {
	runs   []run
	peers  []peerPhase
	failed []string // the runs that gave no result
}

// A run is one round of Perch.
type run struct {
	bench.Result
	stem  string  // of its file
	floor float64 // the p99 in ms of the floor that ran just before, if one did
}

// A peerPhase is one line of what bench/peers prints.
type peerPhase struct {
	peer, phase   string
	hosts, routes int
	outcome       string // "finished", or how far it got
	figures       map[string]string
}

func read(dir string) (*results, error) {
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	r := new(results)
	for _, file := range files {
		ext := filepath.Ext(file.Name())
		stem := strings.TrimSuffix(file.Name(), ext)
		text, err := os.ReadFile(filepath.Join(dir, file.Name()))
		if err != nil {
			return nil, err
		}
		switch ext {
		case ".failed":
			r.failed = append(r.failed, stem)
		case ".peer":
			r.peers = append(r.peers, parsePeer(string(text))...)
		case ".json":
			var document struct {
				bench.Result
				Experiments []bench.Result
			}
			if err := json.Unmarshal(text, &document); err != nil {
				return nil, fmt.Errorf("%s: %w", file.Name(), err)
			}
			if document.Experiments == nil {
				document.Experiments = []bench.Result{document.Result}
			}
			for _, result := range document.Experiments {
				floor, _ := os.ReadFile(filepath.Join(dir, stem+"."+result.Name+".floor")) // most have none
				r.runs = append(r.runs, run{result, stem, parseFloor(string(floor))})
			}
		}
	}
	return r, nil
}

var floorLine = regexp.MustCompile(`(?m)^tick (\S+) .* p99 ([0-9.]+) ms`)

// parseFloor returns the worst sender's p99 at the best pace, or 0.
func parseFloor(text string) (best float64) {
	worst := map[string]float64{}
	for _, match := range floorLine.FindAllStringSubmatch(text, -1) {
		worst[match[1]] = max(worst[match[1]], number(match[2]))
	}
	for _, p99 := range worst {
		if best == 0 || p99 < best {
			best = p99
		}
	}
	return best
}

var peerLine = regexp.MustCompile(`(?m)^(\w+) (\d+)x(\d+) (\w+): (.*); (.*)$`)

func parsePeer(text string) (phases []peerPhase) {
	for _, m := range peerLine.FindAllStringSubmatch(text, -1) {
		p := peerPhase{peer: m[1], hosts: int(number(m[2])), routes: int(number(m[3])), phase: m[4], outcome: m[5], figures: map[string]string{}}
		for field := range strings.FieldsSeq(m[6]) {
			name, value, _ := strings.Cut(field, "=")
			p.figures[name] = value
		}
		phases = append(phases, p)
	}
	return phases
}

// number reads a figure such as 12.5 or 40ms, without its unit.
func number(text string) float64 {
	x, _ := strconv.ParseFloat(strings.TrimRight(text, "ms"), 64)
	return x
}

// of returns the runs of one experiment at one size.
func (r *results) of(name string, hosts int) []run {
	return slices.DeleteFunc(slices.Clone(r.runs), func(run run) bool { return run.Name != name || run.Hosts != hosts })
}

// sizes returns the fleets that were measured, smallest first.
func (r *results) sizes() (hosts []int) {
	for _, run := range r.runs {
		hosts = append(hosts, run.Hosts)
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}
