package store

import "time"

// The keys under which Raft keeps its term and its vote.
const (
	keyTerm     = "CurrentTerm"
	keyVoteTerm = "LastVoteTerm"
	keyVoteFor  = "LastVoteCand"
)

// vote is what Raft keeps in its stable store.
type vote struct {
	Numbers map[string]uint64
	Names   map[string]string
	Stamp   int64 // not Raft's: see stamp.go
	// Unchecked is not Raft's either: see withhold.go.
	Unchecked uncheckedSkip `json:",omitzero"`
}

// abstainThrough makes Raft believe that it has voted in term, for no server.
// So it votes only in later terms, and follows no leader of an earlier one.
func (s *storage) abstainThrough(term uint64) error {
	return s.changeVote(func(v *vote) {
		v.Numbers[keyTerm], v.Numbers[keyVoteTerm], v.Names[keyVoteFor] = term, term, "(nobody)"
	})
}

func (s *storage) changeVote(change func(*vote)) error {
	s.voting.Lock()
	defer s.voting.Unlock()
	change(&s.vote)
	s.mu.Lock()
	before := s.mark.Term
	term := max(before, s.vote.Numbers[keyTerm])
	s.mark.Term = term
	s.mu.Unlock()
	if s.onNewTerm != nil && term > before && EpochOf(term) == EpochOf(before) {
		s.onNewTerm(term)
	}
	if s.unchecked != nil {
		s.vote.Unchecked = s.unchecked()
	}
	s.savingVote.Store(new(time.Now()))
	defer s.savingVote.Store(nil)
	return s.write(func() error { return s.cell.Store(s.vote) })
}

// SetUint64 hides a failure, at which Raft would panic. The node has stopped by
// then, so nobody hears of what was not saved.
//
// Only a new term waits for the disk. A vote need not: Raft saves its term first,
// and every start abstains through that term, whatever vote it finds.
func (s *storage) SetUint64(key []byte, value uint64) error {
	if old, _ := s.GetUint64(key); string(key) == keyTerm && value != old {
		_ = s.changeVote(func(v *vote) { v.Numbers[keyTerm] = value })
		return nil
	}
	s.voting.Lock()
	defer s.voting.Unlock()
	s.vote.Numbers[string(key)] = value
	return nil
}

func (s *storage) Set(key, value []byte) error {
	s.voting.Lock()
	defer s.voting.Unlock()
	s.vote.Names[string(key)] = string(value)
	return nil
}

func (s *storage) GetUint64(key []byte) (uint64, error) {
	s.voting.Lock()
	defer s.voting.Unlock()
	return s.vote.Numbers[string(key)], nil
}

func (s *storage) Get(key []byte) ([]byte, error) {
	s.voting.Lock()
	defer s.voting.Unlock()
	return []byte(s.vote.Names[string(key)]), nil
}
