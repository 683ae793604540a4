package main

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/kestrel-mobile/perch/harness/bench"
)

// A plot has a dot for each run, and a line through each series' medians.
// Its y axis is logarithmic, since what it compares is often far apart.
type plot struct {
	file, title, xLabel string
	logX                bool
	names               []string
	series              map[string]map[float64][]float64 // the ys at each x
}

func (p *plot) add(name string, x, y float64) {
	if !(y > 0) || math.IsInf(y, 0) {
		return
	}
	if p.series == nil {
		p.series = map[string]map[float64][]float64{}
	}
	if p.series[name] == nil {
		p.names, p.series[name] = append(p.names, name), map[float64][]float64{}
	}
	p.series[name][x] = append(p.series[name][x], y)
}

func (r *results) plots() []*plot {
	latency := &plot{file: "last-host.svg", title: "Time to last host, p99, ms", xLabel: "hosts", logX: true}
	restart := &plot{file: "restart.svg", title: "From a restart of all reflectors until every host is current, ms", xLabel: "hosts", logX: true}
	soak := &plot{file: "soak.svg", title: "Private memory and disk under peak load, MiB", xLabel: "minutes"}
	for _, run := range r.runs {
		switch run.Name {
		case "peak":
			latency.add("Perch", float64(run.Hosts), p99(run))
			latency.add("the floor", float64(run.Hosts), floor(run))
		case "reflectors-down":
			restart.add("Perch", float64(run.Hosts), run.Figures["current_ms"])
		case "soak":
			for _, f := range run.Footprints {
				addFootprint(soak, f)
			}
		}
	}
	for _, p := range r.peers {
		if name := fmt.Sprintf("%s, %d a host", p.peer, p.routes); p.outcome == "finished" && p.phase == "restart" {
			restart.add(name, float64(p.hosts), 1000*number(p.figures["time"]))
		} else if p.phase == "churn" {
			latency.add(name, float64(p.hosts), number(p.figures["p99"]))
		}
	}
	return slices.DeleteFunc([]*plot{latency, restart, soak}, func(p *plot) bool { return len(p.names) == 0 })
}

func addFootprint(p *plot, f bench.Footprint) {
	minute := math.Round(f.Seconds) / 60
	p.add("one host", minute, f.HostMiB)
	p.add("reflectors", minute, f.ReflectorMiB)
	p.add("reflector disks", minute, f.ReflectorDiskMiB)
	p.add("control servers", minute, f.ControlMiB)
	p.add("control disks", minute, f.ControlDiskMiB)
}

// The picture's size, and the edges of its plotting area.
const (
	width, height            = 720, 360
	left, right, top, bottom = 70, 550, 45, 310
)

var colours = []string{"#0072b2", "#777777", "#d55e00", "#009e73", "#e69f00", "#cc79a7"}

func (p *plot) svg() []byte {
	var xs, ys []float64
	for _, points := range p.series {
		for x, values := range points {
			xs, ys = append(xs, x), append(ys, values...)
		}
	}
	slices.Sort(xs)
	xs = slices.Compact(xs)
	lowest, highest := math.Floor(math.Log10(slices.Min(ys))), math.Floor(math.Log10(slices.Max(ys)))+1
	toY := func(y float64) float64 { return bottom - (bottom-top)*(math.Log10(y)-lowest)/(highest-lowest) }
	toX := func(x float64) float64 {
		first, last := xs[0], xs[len(xs)-1]
		if p.logX {
			x, first, last = math.Log(x), math.Log(first), math.Log(last)
		}
		return left + 15 + (right-left-30)*(x-first)/max(last-first, 1e-9)
	}

	var out bytes.Buffer
	text := func(x, y float64, anchor, colour, s string) {
		fmt.Fprintf(&out, `<text x="%.0f" y="%.0f" text-anchor="%s" fill="%s">%s</text>`+"\n", x, y, anchor, colour, s)
	}
	fmt.Fprintf(&out, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="13">`+"\n", width, height)
	out.WriteString(`<rect width="100%" height="100%" fill="white"/>` + "\n")
	text(left, 24, "start", "black", p.title)
	text((left+right)/2, height-10, "middle", "black", p.xLabel)
	for power := lowest; power <= highest; power++ {
		y := math.Pow(10, power)
		fmt.Fprintf(&out, `<path d="M%d %.1fH%d" stroke="#ddd"/>`+"\n", left, toY(y), right)
		text(left-8, toY(y)+4, "end", "black", short(y))
	}
	for some := range slices.Chunk(xs, (len(xs)+5)/6) {
		text(toX(some[0]), bottom+20, "middle", "black", short(some[0]))
	}
	for i, name := range p.names {
		colour, line := colours[i%len(colours)], ""
		for _, x := range slices.Sorted(maps.Keys(p.series[name])) {
			values := slices.Sorted(slices.Values(p.series[name][x]))
			line += fmt.Sprintf("%.1f,%.1f ", toX(x), toY(values[len(values)/2]))
			for _, y := range values {
				fmt.Fprintf(&out, `<circle cx="%.1f" cy="%.1f" r="3" fill="%s"/>`+"\n", toX(x), toY(y), colour)
			}
		}
		fmt.Fprintf(&out, `<polyline points="%s" fill="none" stroke="%s" stroke-width="2"/>`+"\n", line, colour)
		text(right+15, float64(top+10+20*i), "start", colour, name)
	}
	out.WriteString("</svg>\n")
	return out.Bytes()
}
