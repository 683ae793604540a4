package bench

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/kestrel-mobile/perch/internal/lab"
	"github.com/kestrel-mobile/perch/internal/workload"
)

const (
	mib = 1 << 20
	// A round of at least longRound gets this many footprints.
	longRound  = time.Minute
	footprints = 30
)

// A meter reads what the nodes use during a round. Of a lab on other machines
// it can read nothing, and leaves the figures out.
type meter struct {
	lab   *lab.Lab
	usage Usage
	err   error

	mu       sync.Mutex
	cpu      map[string]*odometer // by role
	counters map[string]*odometer // by the reflectors' name for it
}

// An odometer adds up the rises of counters which a restart sets back to zero.
type odometer struct {
	last  map[*lab.Node]float64
	total float64
}

func note(odometers map[string]*odometer, name string, node *lab.Node, value float64) {
	o := odometers[name]
	if o == nil {
		o = &odometer{last: map[*lab.Node]float64{}}
		odometers[name] = o
	}
	o.total += max(0, value-o.last[node])
	o.last[node] = value
}

func newMeter(l *lab.Lab) *meter {
	return &meter{lab: l, cpu: map[string]*odometer{}, counters: map[string]*odometer{}}
}

// start takes the readings that the round is measured from.
func (m *meter) start() {
	m.read(m.lab.Nodes)
	for _, odometers := range []map[string]*odometer{m.cpu, m.counters} {
		for _, o := range odometers {
			o.total = 0
		}
	}
}

// around applies a fault, and keeps what the nodes that it ends had counted.
func (m *meter) around(s workload.Step, apply func()) {
	nodes, err := m.lab.Select(s.Nodes...)
	if err != nil { // it names the leader
		nodes = m.lab.Controls()
	}
	if s.Op != workload.Kill && s.Op != workload.Restart {
		apply()
		return
	}
	m.read(nodes)
	apply()
	m.read(nodes) // a counter that fell is a new process's, and has hardly begun
}

// run reads the nodes until the timed part ends.
func (m *meter) run(ctx context.Context, began time.Time, length time.Duration) {
	if m.lab.Spread || length == 0 {
		return
	}
	if length >= longRound {
		// Reading the memory of thousands of processes would itself be a load.
		hosts := m.lab.Hosts()
		hosts = hosts[:min(len(hosts), 40)]
		for i := range time.Duration(footprints) {
			workload.SleepUntil(ctx, began.Add(length*i/footprints))
			m.usage.Footprints = append(m.usage.Footprints, m.footprint(began, hosts))
		}
	}
	workload.SleepUntil(ctx, began.Add(length))
	m.read(m.lab.Nodes)

	m.mu.Lock()
	defer m.mu.Unlock()
	cores := func(role string) float64 { return round3(m.cpu[role].total / length.Seconds()) }
	m.usage.ControlCores, m.usage.ReflectorCores, m.usage.HostCores = cores(lab.Control), cores(lab.Reflector), cores(lab.Host)
	m.usage.RoutesSent = map[string]int64{}
	for name, o := range m.counters {
		if name == "" {
			m.usage.ReflectorSentMiB = round3(o.total / mib)
		} else {
			m.usage.RoutesSent[name] = int64(o.total)
		}
	}
}

// finish reads the nodes' memory, before looking into their tables adds to it.
func (m *meter) finish() error {
	if m.lab.Spread {
		return nil
	}
	f := m.footprint(time.Now(), m.lab.Hosts())
	m.usage.HostPrivateMiB, m.usage.ReflectorMiB, m.usage.ControlMiB = f.HostMiB, f.ReflectorMiB, f.ControlMiB
	return m.err
}

func (m *meter) footprint(began time.Time, hosts []*lab.Node) Footprint {
	memory := func(nodes []*lab.Node) float64 {
		bytes, err := m.lab.PrivateMemory(nodes...)
		m.err = errors.Join(m.err, err)
		return float64(bytes) / mib
	}
	return Footprint{
		Seconds:          round3(time.Since(began).Seconds()),
		ControlMiB:       round3(memory(m.lab.Controls())),
		ReflectorMiB:     round3(memory(m.lab.Reflectors())),
		HostMiB:          round3(memory(hosts) / float64(len(hosts))),
		ControlDiskMiB:   diskMiB(m.lab.Controls()),
		ReflectorDiskMiB: diskMiB(m.lab.Reflectors()),
	}
}

func (m *meter) read(nodes []*lab.Node) {
	if m.lab.Spread {
		return
	}
	stopped := m.lab.Stopped()
	for _, node := range nodes {
		var used time.Duration
		var counters map[string]float64
		runs := !slices.Contains(stopped, node)
		if runs {
			used, _ = m.lab.CPU(node) // it fails only for a spread lab
		}
		if runs && node.Role == lab.Reflector {
			counters = scrape(node)
		}
		m.mu.Lock()
		note(m.cpu, node.Role, node, used.Seconds())
		for name, value := range counters {
			note(m.counters, name, node, value)
		}
		m.mu.Unlock()
	}
}

var counterLine = regexp.MustCompile(`(?m)^perch_reflector_(?:sent_bytes_total|routes_total\{kind="(\w+)"\}) (\S+)$`)

// scrape returns a reflector's counts of routes by kind, and of bytes under
// the empty name. One that is frozen, or not yet listening, gives none.
func scrape(reflector *lab.Node) map[string]float64 {
	client := http.Client{Timeout: 500 * time.Millisecond}
	answer, err := client.Get("http://" + flagOf(reflector, "--metrics") + "/metrics")
	if err != nil {
		return nil
	}
	defer answer.Body.Close()
	text, _ := io.ReadAll(answer.Body)
	counters := map[string]float64{}
	for _, match := range counterLine.FindAllStringSubmatch(string(text), -1) {
		counters[match[1]], _ = strconv.ParseFloat(match[2], 64)
	}
	return counters
}

// diskMiB is the space that the nodes' data directories take.
func diskMiB(nodes []*lab.Node) float64 {
	var bytes int64
	for _, node := range nodes {
		// Files come and go while a node runs, so errors are expected.
		_ = filepath.Walk(node.DataDir, func(_ string, info fs.FileInfo, err error) error {
			if err == nil {
				bytes += info.Sys().(*syscall.Stat_t).Blocks * 512
			}
			return nil
		})
	}
	return round3(float64(bytes) / mib)
}
