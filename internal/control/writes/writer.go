// Package writes is the write path: validation, admission, the commit, and the wait for convergence.
package writes

import (
	"context"
	"log/slog"
	"runtime"
	"time"

	"github.com/kestrel-mobile/perch/internal/control/admission"
	"github.com/kestrel-mobile/perch/internal/control/fleet"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/replica"
	"github.com/kestrel-mobile/perch/internal/control/wake"
	"github.com/kestrel-mobile/perch/internal/node/monitor"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/ticket"
)

// Config is a Writer's settings.
type Config struct {
	Rosters    roster.Holder
	FirstToken intent.Hash // a write by this token also adds it to the state, if it is not there yet
	ShareBits  uint8       // counts only until the cluster has a tenant or a host
	Logger     *slog.Logger
}

// A Writer takes clients' writes through their checks, admission and the log.
type Writer struct {
	cfg       Config
	replica   *replica.Replica
	machine   *replica.Machine
	fleet     *fleet.Fleet
	admission *admission.Gate
}

// New returns a Writer. Its admission window moves only while Run runs.
func New(local *replica.Replica, hosts *fleet.Fleet, gate *admission.Gate, cfg Config) *Writer {
	return &Writer{cfg: cfg, replica: local, machine: local.Machine, fleet: hosts, admission: gate}
}

// An Author is who asked for a write, and how long ago that can have been.
type Author struct {
	Token    *intent.Token
	LastBeat uint64 // see intent.Command.LastBeat
	// TicketFor returns the request's good ticket for a VM, or the zero one. It is set if the token is a host's.
	TicketFor func(tenant, vm string) ticket.Ticket
	// GuestArrived is when a host's request says that its guest came there, or else zero.
	GuestArrived time.Time
}

// Propose commits a command in its author's name. It bypasses admission.
func (w *Writer) Propose(ctx context.Context, by Author, cmd intent.Command) (intent.Reply, error) {
	cmd.At = time.Now()
	cmd.ShareBits = w.cfg.ShareBits
	cmd.By = by.Token.Hash
	cmd.Seed = cmd.By == w.cfg.FirstToken
	cmd.LastBeat = by.LastBeat
	if bringsReflector(by, cmd) {
		return w.replica.ProposeToBringReflector(ctx, cmd)
	}
	return w.replica.Propose(ctx, cmd)
}

// bringsReflector reports whether a command invites a reflector, or lets one join.
func bringsReflector(by Author, cmd intent.Command) bool {
	if cmd.Join != nil {
		return pki.Role(by.Token.Joins) == pki.Reflector
	}
	return cmd.Token != nil && cmd.Token.Grant != nil && pki.Role(cmd.Token.Grant.Joins) == pki.Reflector
}

// Run keeps telling admission how far the hosts have come, until ctx ends.
func (w *Writer) Run(ctx context.Context) {
	var gauge admission.Gauge
	wake.Every(ctx, admission.TickEvery, func() {
		yielded := time.Now()
		runtime.Gosched() // a timer jumps the scheduler's queue, so its own lateness would not show that
		w.admission.NoteRunDelay(time.Since(yielded))
		w.admission.SetRoundTrip(w.replica.Log.RoundTrip())
		seq := w.machine.Seq()
		if hurry := w.admission.Tick(seq, gauge.Read(seq, w.fleet.Cursors())); hurry {
			w.fleet.Watch(seq)
		}
	})
}

// WriteMetrics adds the gauges of admission to a page.
func (w *Writer) WriteMetrics(p *monitor.Page) {
	unconfirmed, window := w.admission.Backlog()
	p.Gauge("perch_unconfirmed_changes", "Changes that the fleet has yet to confirm.", float64(unconfirmed))
	var seqsLeft uint64
	w.machine.Read(func(state *intent.State) { seqsLeft = state.SeqsLeft() })
	p.Gauge("perch_seqs_left", "Changes that this epoch still has room for. At zero, only stops and removals are taken.", float64(seqsLeft))
	p.Gauge("perch_admission_window", "How many may be unconfirmed before writes get 429.", float64(window))
}
