package store

import (
	"encoding/json"
	"fmt"
	"hash/fnv"
	"slices"

	"github.com/hashicorp/raft"

	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/store/guard"
)

// The roster is part of Raft's configuration, so the two cannot disagree, and
// Raft keeps it through snapshots and changes of leader. It is the address of a
// server that has no vote and does not exist. The others are the control servers.
const rosterID = "(roster)"

func configurationOf(r roster.Roster) raft.Configuration {
	c := raft.Configuration{Servers: []raft.Server{{Suffrage: raft.Nonvoter, ID: rosterID, Address: rosterAddress(r)}}}
	for _, m := range r.Controls {
		server := raft.Server{Suffrage: raft.Voter, ID: raft.ServerID(m.Name), Address: raft.ServerAddress(m.Name)}
		if m.State == roster.Joining {
			server.Suffrage = raft.Nonvoter
		}
		c.Servers = append(c.Servers, server)
	}
	return c
}

func rosterAddress(r roster.Roster) raft.ServerAddress {
	return raft.ServerAddress(r.Statement()) // no signature: the founders' first entries must be equal
}

// rosterOf reads the roster in a configuration. An entry changes only one of
// Raft's servers, so one that gives or takes a vote is a step of the roster too.
// Two such steps can follow each other, but only in this order: after a server
// has got its vote, the next entry writes the whole roster.
func rosterOf(c raft.Configuration) (r roster.Roster) {
	_ = json.Unmarshal([]byte(c.Servers[0].Address), &r) // it passed checkConfiguration
	votes := func(m roster.Member) bool {
		i := indexOf(c, m.Name)
		return i >= 0 && c.Servers[i].Suffrage == raft.Voter
	}
	written := r.Controls
	for _, m := range written {
		if m.State == roster.Leaving && !votes(m) {
			r = with(r, seat{Member: m, Role: pki.Control, Removed: true})
		}
	}
	for _, m := range written {
		if m.State == roster.Joining && votes(m) {
			m.State = roster.Entering
			r = with(r, seat{Member: m, Role: pki.Control})
		}
	}
	return r
}

func indexOf(c raft.Configuration, name string) int {
	return slices.IndexFunc(c.Servers, func(s raft.Server) bool { return string(s.ID) == name })
}

// seat is one member's part of the roster.
type seat struct {
	roster.Member
	Role    pki.Role
	Removed bool
}

// list returns the part of a roster that the seat belongs in.
func (s seat) list(r *roster.Roster) *roster.Members {
	switch {
	case s.Role == pki.Control && s.Removed:
		return &r.RemovedControls
	case s.Role == pki.Control:
		return &r.Controls
	case s.Removed:
		return &r.RemovedReflectors
	default:
		return &r.Reflectors
	}
}

func seatsOf(r roster.Roster) (seats []seat) {
	for _, kind := range []seat{{Role: pki.Control}, {Role: pki.Reflector}, {Role: pki.Control, Removed: true}, {Role: pki.Reflector, Removed: true}} {
		for _, m := range *kind.list(&r) {
			seats = append(seats, seat{m, kind.Role, kind.Removed})
		}
	}
	return seats
}

// with returns the next version of a roster, which has one seat changed or added.
func with(r roster.Roster, changed seat) roster.Roster {
	if changed.Removed {
		changed.State = ""
	}
	seats, next := seatsOf(r), roster.Roster{Version: r.Version + 1}
	if i := slices.IndexFunc(seats, func(s seat) bool { return s.Name == changed.Name }); i >= 0 {
		seats[i] = changed
	} else {
		seats = append(seats, changed)
	}
	for _, s := range seats {
		*s.list(&next) = append(*s.list(&next), s.Member)
	}
	return next
}

// fingerprint tells rosters apart. Versions cannot, until they are committed.
func fingerprint(r roster.Roster) uint64 {
	hash := fnv.New64a()
	fmt.Fprint(hash, r.Version, seatsOf(r))
	return hash.Sum64()
}

// seating is a roster in the log. It need not be committed.
type seating struct {
	roster.Roster
	configuration raft.Configuration
	fingerprint   uint64
	index         uint64 // of its entry
}

var noSeating = new(seating)

// seated returns the end of the log, and the roster that is in force there.
func (s *storage) seated() (guard.Mark, *seating) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.mark, s.lastSeating()
}

// seatedAt is seated as if the log ended at an entry that it holds, or were
// empty if that entry's roster is no longer known.
func (s *storage) seatedAt(last guard.Position) (guard.Mark, *seating) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, seating := range slices.Backward(s.seatings) {
		if seating.index <= last.Index {
			return guard.Mark{Term: s.mark.Term, Last: last, Roster: seating.fingerprint}, seating
		}
	}
	return guard.Mark{Term: s.mark.Term}, noSeating
}

// loadSeatings finds the rosters on a disk that has just been opened, and returns
// the snapshot's, which is committed.
func (s *storage) loadSeatings() (committed roster.Roster) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var entry raft.Log
	if list, _ := s.snapshots.List(); len(list) > 0 {
		entry.Index = list[0].Index
		s.seat(list[0].ConfigurationIndex, list[0].Configuration)
	}
	committed = s.lastSeating().Roster
	for s.GetLog(entry.Index+1, &entry) == nil {
		s.seatEntry(&entry)
	}
	return committed
}

// The rest need s.mu.

func (s *storage) lastSeating() *seating {
	if len(s.seatings) == 0 {
		return noSeating
	}
	return s.seatings[len(s.seatings)-1]
}

func (s *storage) seatEntry(entry *raft.Log) {
	if entry.Type == raft.LogConfiguration {
		s.seat(entry.Index, raft.DecodeConfiguration(entry.Data))
	}
}

func (s *storage) seat(index uint64, c raft.Configuration) {
	r := rosterOf(c)
	s.mark.Roster = fingerprint(r)
	s.seatings = append(s.seatings, &seating{r, c, s.mark.Roster, index})
}

// unseatFrom forgets the rosters in entries that have been replaced.
func (s *storage) unseatFrom(index uint64) {
	for len(s.seatings) > 0 && s.lastSeating().index >= index {
		s.seatings = s.seatings[:len(s.seatings)-1]
		s.mark.Roster = s.lastSeating().fingerprint
	}
}
