package main

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
)

// A target is one row of the main table. Limits are maxima, unless atLeast.
type target struct {
	what, experiment string
	figure           func(run) float64
	must, aim        float64 // a must of 0 means that the row is only reported
	atLeast          bool
}

func named(figure string) func(run) float64 {
	return func(r run) float64 {
		if x, ok := r.Figures[figure]; ok {
			return x
		}
		return math.NaN()
	}
}

func p99(r run) float64       { return r.LastHost.P99 }
func floor(r run) float64     { return cmp.Or(r.floor, math.NaN()) }
func overFloor(r run) float64 { return p99(r) / floor(r) }

var targets = []target{
	{what: "time to last host, p99, ms", experiment: "peak", figure: p99},
	{what: "… of the fed changes alone", experiment: "peak", figure: func(r run) float64 { return r.FedLastHost.P99 }},
	{what: "… the floor just before", experiment: "peak", figure: floor},
	{what: "… times the floor", experiment: "peak", figure: overFloor, must: 2, aim: 1.25},
	{what: "at ten times the rate, p99, ms", experiment: "tenfold", figure: p99},
	{what: "… the floor just before", experiment: "tenfold", figure: floor},
	{what: "… times the floor", experiment: "tenfold", figure: overFloor, must: 3, aim: 1.5},
	{"highest rate held with nothing later than 3 s, a second", "highest-rate", named("held_per_s"), 15_000, 30_000, true},
	{what: "0.1% of packets lost on every path: p99, ms", experiment: "loss", figure: p99, must: 150, aim: math.NaN()},
	{what: "… times the calm p99", experiment: "loss", figure: named("p99_ratio")},
	{"a reflector killed: worst change, ms", "reflector-kill", named("worst_change_ms"), 150, 100, false},
	{"a follower killed: worst change, ms", "follower-kill", named("worst_change_ms"), 250, math.NaN(), false},
	{"a reflector frozen: worst change, ms", "reflector-freeze", named("worst_change_ms"), 200, 120, false},
	{"the leader killed: gap in writes, ms", "leader-kill", named("write_gap_ms"), 1000, 500, false},
	{"the leader frozen: gap in writes, ms", "leader-freeze", named("write_gap_ms"), 1000, 500, false},
	{"routes sent because of a reflector's restart", "reflector-restart", named("routes"), 480_000, 200_000, false},
	{"… with no load", "reflector-restart", named("routes_at_rest"), 480_000, 200_000, false},
	{what: "… and the intent that it reloads", experiment: "reflector-restart", figure: named("intent_at_rest")},
	{"all reflectors down for 5 s: until every host is current, ms", "reflectors-down", named("current_ms"), 3000, 1000, false},
	{"a quarter of the hosts healed after 60 s: until all are current, ms", "heal", named("current_ms"), 3000, 1000, false},
	{"every agent with an empty table: until all are ready, ms", "cold-start", named("current_ms"), 10_000, 3000, false},
	{"a crashed host's routes gone everywhere, ms", "host-crash", named("withdrawn_ms"), 6000, 3000, false},
	{"probes lost for each move", "moves", named("lost_per_move"), 1, 0, false},
	{"private memory of a host agent, MiB", "peak", func(r run) float64 { return r.HostPrivateMiB }, 8, 4, false},
	{"all reflectors, cores", "peak", func(r run) float64 { return r.ReflectorCores }, 5, 3, false},
	{"all reflectors, MiB", "peak", func(r run) float64 { return r.ReflectorMiB }, 1536, math.NaN(), false},
	{"the others' p99 under a flood, times what it was", "flood", named("p99_ratio"), 2, math.NaN(), false},
	{"… under a flood of batches", "flood-batch", named("p99_ratio"), 2, math.NaN(), false},
	{what: "growth in the soak's last third: host memory, %", experiment: "soak", figure: named("host_memory_growth_percent")},
	{what: "… reflector memory", experiment: "soak", figure: named("reflector_memory_growth_percent")},
	{what: "… control memory", experiment: "soak", figure: named("control_memory_growth_percent")},
	{what: "… reflector disk", experiment: "soak", figure: named("reflector_disk_growth_percent")},
	{what: "… control disk", experiment: "soak", figure: named("control_disk_growth_percent")},
}

// verdict judges a target by its worst run.
func (t target) verdict(runs []run) string {
	all := func(limit float64) bool {
		return !slices.ContainsFunc(runs, func(r run) bool {
			x := t.figure(r)
			return !(t.atLeast && x >= limit || !t.atLeast && x <= limit) // a missing figure meets nothing
		})
	}
	switch {
	case len(runs) == 0:
		return "not run"
	case slices.ContainsFunc(runs, func(r run) bool { return r.Wrong > 0 }):
		return "**wrong answers**"
	case t.must == 0:
		return ""
	case all(t.aim):
		return "aim met"
	case all(t.must):
		return "met"
	}
	return "**missed**"
}

func (r *results) targets(w io.Writer) {
	if len(r.runs) == 0 {
		return
	}
	hosts := slices.Max(r.sizes())
	heading(w, fmt.Sprintf("The targets, at %d hosts", hosts), "What", "Measured", "Must reach", "Aim for", "By the worst run")
	for _, t := range targets {
		runs := r.of(t.experiment, hosts)
		var must, aim string
		if t.must != 0 {
			must, aim = short(t.must), short(t.aim)
		}
		row(w, t.what, each(runs, t.figure), must, aim, t.verdict(runs))
	}
}

func (r *results) growth(w io.Writer) {
	heading(w, "As the fleet grows", "Hosts", "Floor p99, ms", "p99, ms", "Reflector cores", "Host cores, all", "Sent, MiB/s", "All reflectors down: current, ms")
	for _, hosts := range r.sizes() {
		runs := r.of("peak", hosts)
		row(w, fmt.Sprint(hosts), each(runs, floor), each(runs, p99),
			each(runs, func(r run) float64 { return r.ReflectorCores }),
			each(runs, func(r run) float64 { return r.HostCores }),
			each(runs, func(r run) float64 { return r.ReflectorSentMiB / r.Seconds }),
			each(r.of("reflectors-down", hosts), named("current_ms")))
	}
}

func (r *results) peerTable(w io.Writer) {
	if len(r.peers) == 0 {
		return
	}
	heading(w, "BIRD and FRR on the same machine", "Peer", "Hosts x routes", "Phase", "Outcome", "Time", "p99", "Routes sent")
	slices.SortStableFunc(r.peers, func(a, b peerPhase) int { return cmp.Or(cmp.Compare(a.hosts, b.hosts), cmp.Compare(a.peer, b.peer)) })
	for _, p := range r.peers {
		row(w, p.peer, fmt.Sprintf("%d x %d", p.hosts, p.routes), p.phase, p.outcome, p.figures["time"], p.figures["p99"], p.figures["route_msgs"])
	}
}

func (r *results) baseline(w io.Writer) {
	versions := map[string][]run{}
	for _, run := range r.runs {
		version, _, _ := strings.Cut(run.stem, "-")
		versions[version] = append(versions[version], run)
	}
	if len(versions["baseline"]) == 0 {
		return
	}
	heading(w, "Against the baseline, in turn on one trace", "Version", "p50, ms", "p99, ms", "Max, ms", "Reflector cores", "Host MiB")
	for _, version := range []string{"baseline", "current"} {
		runs := versions[version]
		row(w, version, each(runs, func(r run) float64 { return r.LastHost.P50 }), each(runs, p99),
			each(runs, func(r run) float64 { return r.LastHost.Max }),
			each(runs, func(r run) float64 { return r.ReflectorCores }),
			each(runs, func(r run) float64 { return r.HostPrivateMiB }))
	}
}

func (r *results) checks(w io.Writer) {
	var changes, late, wrong int
	for _, run := range r.runs {
		changes, late, wrong = changes+run.Changes, late+run.Late, wrong+run.Wrong
	}
	fmt.Fprintf(w, "\n## Checks\n\nIn these %d rounds, with %d changes, %d answers were wrong and %d changes later than 3 s.\n",
		len(r.runs), changes, wrong, late)
	for _, run := range r.runs {
		if run.Wrong > 0 {
			fmt.Fprintf(w, "\n- %s, %s: %s\n", run.stem, run.Name, run.Problems[0])
		}
	}
	for _, stem := range r.failed {
		fmt.Fprintf(w, "\n- %s gave no result.\n", stem)
	}
}

func heading(w io.Writer, title string, columns ...string) {
	fmt.Fprintf(w, "\n## %s\n\n", title)
	row(w, columns...)
	fmt.Fprintln(w, strings.Repeat("|---", len(columns))+"|")
}

func row(w io.Writer, cells ...string) { fmt.Fprintln(w, "| "+strings.Join(cells, " | ")+" |") }

func each(runs []run, figure func(run) float64) string {
	var cells []string
	for _, r := range runs {
		cells = append(cells, short(figure(r)))
	}
	return strings.Join(cells, " / ")
}

// short keeps three digits, or all of a whole number's.
func short(x float64) string {
	switch {
	case math.IsNaN(x):
		return "-"
	case math.Abs(x) >= 100:
		return fmt.Sprintf("%.0f", x)
	}
	return fmt.Sprintf("%.3g", x)
}
