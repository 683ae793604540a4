package monitor

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/settings"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
)

// ContentType is that of a Page.
const ContentType = "text/plain; version=0.0.4; charset=utf-8"

// A Page is metrics in Prometheus's text format. docs/monitoring.md lists them.
type Page []byte

var started = time.Now()

// NewPage returns a page with the metrics that every role has.
func NewPage(self *node.Dir, ready bool) *Page {
	p := new(make(Page, 0, 4<<10))
	p.Family("perch_node_info", "gauge", "Who this node is, and what it runs.")
	p.Sample(fmt.Sprintf("perch_node_info{name=%q,role=%q,version=%q}", self.Name, self.Role, settings.Version()), 1)
	p.Flag("perch_ready", "Whether /readyz answers 200.", ready)
	p.Gauge("perch_certificate_expiry_timestamp_seconds", "When this node's certificate expires.", float64(self.Expires().Unix()))
	p.Gauge("perch_certificate_renewal_timestamp_seconds", "When this node begins to ask for a new one.", float64(self.RenewAt().Unix()))
	members, _ := self.Roster()
	p.Family("perch_members", "gauge", "How many have finished joining, as far as this node knows.")
	p.Sample(`perch_members{role="control"}`, float64(len(members.Controls.Counted())))
	p.Sample(`perch_members{role="reflector"}`, float64(len(members.Reflectors.Counted())))

	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // fails only for a bad argument
	p.Counter("process_cpu_seconds_total", "Processor time used.", time.Duration(used.Utime.Nano()+used.Stime.Nano()).Seconds())
	p.Gauge("process_resident_memory_bytes", "Memory in use, with what other processes share.", resident())
	p.Gauge("process_start_time_seconds", "When the process started.", float64(started.Unix()))
	p.Gauge("go_goroutines", "Goroutines that exist.", float64(runtime.NumGoroutine()))
	return p
}

// ClusterLevel adds the cluster's level, which each role learns in its own way.
func (p *Page) ClusterLevel(l level.Level) {
	p.Gauge("perch_cluster_level", "The cluster's level, as far as this node knows.", float64(l))
}

// resident returns zero if /proc does not say.
func resident() float64 {
	statm, _ := os.ReadFile("/proc/self/statm")
	var size, pages int
	_, _ = fmt.Fscan(strings.NewReader(string(statm)), &size, &pages)
	return float64(pages * os.Getpagesize())
}

// Family begins a metric, whose samples must follow.
func (p *Page) Family(name, kind, help string) {
	*p = fmt.Appendf(*p, "# HELP %s %s\n# TYPE %[1]s %[3]s\n", name, help, kind)
}

// Sample adds one value, under a name with its labels.
func (p *Page) Sample(series string, value float64) {
	*p = append(append(*p, series...), ' ')
	*p = append(strconv.AppendFloat(*p, value, 'f', -1, 64), '\n')
}

// Write adds samples that are written already.
func (p *Page) Write(text []byte) (int, error) {
	*p = append(*p, text...)
	return len(text), nil
}

// Gauge adds a metric with one value, which may go up and down.
func (p *Page) Gauge(name, help string, value float64) {
	p.Family(name, "gauge", help)
	p.Sample(name, value)
}

// Counter adds a metric with one value, which only grows.
func (p *Page) Counter(name, help string, value float64) {
	p.Family(name, "counter", help)
	p.Sample(name, value)
}

// Flag adds a gauge that is 1 or 0.
func (p *Page) Flag(name, help string, on bool) {
	value := 0.0
	if on {
		value = 1
	}
	p.Gauge(name, help, value)
}
