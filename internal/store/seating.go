package store

import (
	"encoding/json"
	"fmt"
	"hash/fnv"

	"github.com/hashicorp/raft"

	"github.com/kestrel-mobile/perch/internal/guard"
	"github.com/kestrel-mobile/perch/internal/pki"
	"github.com/kestrel-mobile/perch/internal/roster"
)

// The roster is Raft's configuration, so the two can never disagree. Whoever is
// or was a member is one of Raft's servers, with its seat for an address. Only
// the control servers that count have a vote.

// seat is one member's part of the roster. An entry changes one seat.
type seat struct {
	roster.Member
	Role    pki.Role `json:"role"`
	Removed bool     `json:"removed,omitempty"`
	Version uint64   `json:"version"` // of the roster in which the seat last changed
}

func (s seat) server() raft.Server {
	text, _ := json.Marshal(s) // it has only strings and numbers
	server := raft.Server{Suffrage: raft.Nonvoter, ID: raft.ServerID(s.Name), Address: raft.ServerAddress(text)}
	if s.Role == pki.Control && s.State != roster.Joining && !s.Removed {
		server.Suffrage = raft.Voter
	}
	return server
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
			seats = append(seats, seat{m, kind.Role, kind.Removed, r.Version})
		}
	}
	return seats
}

func configurationOf(r roster.Roster) (c raft.Configuration) {
	for _, s := range seatsOf(r) {
		c.Servers = append(c.Servers, s.server())
	}
	return c
}

func rosterOf(c raft.Configuration) (r roster.Roster) {
	for _, server := range c.Servers {
		var s seat
		_ = json.Unmarshal([]byte(server.Address), &s) // written by seat.server, and behind a checksum since
		if server.Suffrage != s.server().Suffrage {
			// Raft cannot take a vote away and change the address in one entry.
			s.Removed, s.Version = true, s.Version+1
		}
		if s.Removed {
			s.State = ""
		}
		*s.list(&r) = append(*s.list(&r), s.Member)
		r.Version = max(r.Version, s.Version)
	}
	return r
}

// fingerprint tells rosters apart. Versions cannot, until they are committed.
func fingerprint(r roster.Roster) uint64 {
	hash := fnv.New64a()
	fmt.Fprint(hash, seatsOf(r))
	return hash.Sum64()
}

// seating is a roster in the log. It need not be committed.
type seating struct {
	roster.Roster
	fingerprint uint64
	// at is its entry. If that is in a snapshot, the term is the snapshot's.
	at guard.Position
}

var noSeating = new(seating)

// seated returns the end of the log, and the roster that is in force there.
func (s *storage) seated() (guard.Mark, *seating) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.mark, s.lastSeating()
}

// loadSeatings finds the rosters on a disk that has just been opened, and returns
// the snapshot's, which is committed.
func (s *storage) loadSeatings() (committed roster.Roster) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var entry raft.Log
	if list, _ := s.snapshots.List(); len(list) > 0 {
		entry.Index = list[0].Index
		s.seat(guard.Position{Term: list[0].Term, Index: list[0].ConfigurationIndex}, list[0].Configuration)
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
		s.seat(guard.Position{Term: entry.Term, Index: entry.Index}, raft.DecodeConfiguration(entry.Data))
	}
}

func (s *storage) seat(at guard.Position, c raft.Configuration) {
	r := rosterOf(c)
	s.mark.Roster = fingerprint(r)
	s.seatings = append(s.seatings, &seating{r, s.mark.Roster, at})
}

// unseatFrom forgets the rosters in entries that have been replaced.
func (s *storage) unseatFrom(index uint64) {
	for len(s.seatings) > 0 && s.lastSeating().at.Index >= index {
		s.seatings = s.seatings[:len(s.seatings)-1]
		s.mark.Roster = s.lastSeating().fingerprint
	}
}
