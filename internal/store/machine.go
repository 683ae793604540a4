package store

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"time"

	"github.com/hashicorp/raft"

	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/store/guard"
)

// Machine is the state that commands change. Its methods are called one at a
// time. It sees only commands that are final, each once, and never goes back.
type Machine interface {
	// Check returns an error if Apply could not read cmd. Unlike the other methods,
	// it may be called at any time, so it must not look at the state.
	Check(cmd []byte) error
	// Apply is given only commands that passed Check. It must be deterministic,
	// and must not change cmd. The term is that of the leader which appended it.
	Apply(term uint64, cmd []byte) []byte
	// Snapshot must be quick. What it returns is written out later, while
	// commands go on being applied.
	Snapshot() (io.WriterTo, error)
	// Restore replaces the whole state, or else leaves it as it was.
	Restore(io.Reader) error
	// BeginEpoch says that commands after the last one applied may have been
	// confirmed, and then given up.
	BeginEpoch(epoch uint64)
}

// envelope goes before each command in the log.
type envelope struct {
	term       uint64 // the entry is void if it is appended in any other
	origin, id uint64 // the attempt that waits for it
}

const envelopeSize = 24

// blank returns an entry with no command, and with a checksum like no other's.
func blank(term uint64) []byte { return seal(envelope{term: term, id: rand.Uint64()}, nil) }

func seal(env envelope, cmd []byte) []byte {
	entry := make([]byte, 0, envelopeSize+len(cmd))
	for _, word := range [...]uint64{env.term, env.origin, env.id} {
		entry = binary.BigEndian.AppendUint64(entry, word)
	}
	return append(entry, cmd...)
}

func unseal(entry []byte) (env envelope, cmd []byte, ok bool) {
	if len(entry) < envelopeSize {
		return env, nil, false
	}
	word := binary.BigEndian.Uint64
	return envelope{word(entry), word(entry[8:]), word(entry[16:])}, entry[envelopeSize:], true
}

// replica feeds Raft's entries to the machine, and tells this server's attempts
// what became of theirs. It outlives the nodes that drive it.
type replica struct {
	machine Machine
	publish func(roster.Roster)
	stop    func(error) // stops the server for good
	origin  uint64      // names this process in envelopes

	withholding withholding
	// withholdsRoster, if not nil, is [Store.withholdsRoster].
	withholdsRoster func() bool
	// replayed is Config.Replayed, for the entries up to replayEnd.
	replayed  func()
	replayEnd uint64

	mu       monitor
	applied  guard.Position // only grows; changed by Raft's one applying goroutine
	sum      uint64         // of that entry, unless it came in a snapshot
	lastID   uint64
	expected map[uint64]expectation // by id; every term is at least applied.Term
}

type expectation struct {
	term    uint64
	outcome chan Outcome
}

func newReplica(machine Machine, publish func(roster.Roster), stop func(error)) *replica {
	return &replica{machine: machine, publish: publish, stop: stop, origin: rand.Uint64(), expected: map[uint64]expectation{}}
}

// expect names an attempt in a term. The channel tells its fate, if the log does.
func (r *replica) expect(term uint64) (id uint64, outcome <-chan Outcome) {
	r.mu.Lock()
	defer r.mu.Unlock()
	e := expectation{term, make(chan Outcome, 1)}
	// A process that is resumed from a snapshot of its memory would count through the same
	// ids again, and take entries that it made in its lost life for those of new attempts.
	r.lastID = max(r.lastID+1, uint64(time.Now().UnixNano()))
	if term < r.applied.Term {
		e.outcome <- Outcome{Fate: superseded}
	} else {
		r.expected[r.lastID] = e
	}
	return r.lastID, e.outcome
}

func (r *replica) forget(id uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.expected, id)
}

// refuse settles an attempt whose entry can no longer come, unless it has come,
// or a snapshot may hide it.
func (r *replica) refuse(id uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.settle(id, Outcome{Fate: refused})
}

func (r *replica) position() guard.Position {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.applied
}

func (r *replica) lastApplied() guard.Entry {
	r.mu.Lock()
	defer r.mu.Unlock()
	return guard.Entry{Position: r.applied, Sum: r.sum}
}

// awaitApplied goes by the term too, as a history that was given up has the same indexes.
func (r *replica) awaitApplied(ctx context.Context, at guard.Position) bool {
	return r.mu.await(ctx, func() bool { return !r.applied.Before(at) })
}

// Apply returns an [Outcome].
func (r *replica) Apply(entry *raft.Log) any {
	if entry.Index <= r.position().Index {
		return Outcome{} // a new node is replaying what an earlier one applied
	}
	r.withholding.before(entry.Index)
	if epoch := EpochOf(entry.Term); epoch > EpochOf(r.position().Term) {
		r.machine.BeginEpoch(epoch)
	}
	out := Outcome{Fate: refused}
	env, cmd, _ := unseal(entry.Data) // it passed checkEntry
	if env.term == entry.Term {
		out = Outcome{Fate: saved, At: guard.Position{Term: entry.Term, Index: entry.Index}}
		if len(cmd) > 0 {
			out.Result = r.machine.Apply(entry.Term, cmd)
		}
	}
	last := identify(entry)
	r.mu.update(func() {
		if entry.Term > r.applied.Term {
			for id, e := range r.expected {
				if e.term < entry.Term {
					r.settle(id, Outcome{Fate: superseded})
				}
			}
		}
		if env.origin == r.origin {
			r.settle(env.id, out)
		}
		r.applied, r.sum = last.Position, last.Sum
	})
	r.noteReplay()
	return out
}

func (r *replica) noteReplay() {
	if r.replayed != nil && r.position().Index <= r.replayEnd {
		r.replayed()
	}
}

// StoreConfiguration publishes a roster before any later command is shown to a reflector.
func (r *replica) StoreConfiguration(index uint64, c raft.Configuration) {
	r.withholding.commitRoster(index, rosterOf(c), r.publish)
}

func (r *replica) settle(id uint64, out Outcome) {
	if e, ok := r.expected[id]; ok {
		e.outcome <- out
		delete(r.expected, id)
	}
}

// Snapshot captures the machine behind its position, which may be past the one
// that Raft has in mind while a new node replays.
//
// It fails while a roster is withheld, because whoever loads a snapshot publishes the roster in it.
func (r *replica) Snapshot() (raft.FSMSnapshot, error) {
	if r.withholdsRoster != nil && r.withholdsRoster() {
		return nil, errors.New("a change of members waits for the check for a rollback")
	}
	state, err := r.machine.Snapshot()
	return snapshot{r.position(), state}, err
}

// Restore stops the server at a snapshot that it cannot read. Raft would hide the
// reason, and leave the server running on its old state.
func (r *replica) Restore(from io.ReadCloser) error {
	err := r.restore(from)
	if err == nil {
		r.noteReplay()
	}
	_, diskFailed := errors.AsType[*fs.PathError](err) // that may pass, so it is tried again
	if err != nil && !diskFailed {
		r.stop(unreadable("a snapshot", err))
	}
	return err
}

// restore takes a snapshot that is ahead of the machine.
func (r *replica) restore(from io.Reader) error {
	var at guard.Position
	if err := binary.Read(from, binary.BigEndian, &at); err != nil || at.Index <= r.position().Index {
		return err
	}
	r.withholding.before(at.Index)
	if err := r.machine.Restore(bufio.NewReader(from)); err != nil {
		return err
	}
	r.mu.update(func() {
		r.applied, r.sum = at, 0
		clear(r.expected) // their entries may be among those skipped: only the leader can tell
	})
	return nil
}

type snapshot struct {
	at    guard.Position
	state io.WriterTo
}

func (s snapshot) Persist(sink raft.SnapshotSink) error {
	if err := binary.Write(sink, binary.BigEndian, s.at); err != nil {
		return err
	}
	_, err := s.state.WriteTo(sink)
	return err
}

func (snapshot) Release() {}
