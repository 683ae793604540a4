package store

import "context"

// A write enters the log only if a server that takes part in the leader's term has passed
// its check for a rollback: the one that forwards the write, or else the leader. Any other
// server, such as one whose disk has failed, may have missed a skip of terms.
//
// Reads need no such rule. A server confirms one only after applying an entry of that term.

// checkedIn reports whether this server's check for a rollback holds for a leader's term.
func (s *Store) checkedIn(term uint64) bool {
	n := s.running()
	takesPart := n != nil && (n.leads(term) || n.disk.current().Last.Term == term)
	// The check is read last. By then any skip that led to the term has been counted.
	return takesPart && (s.checked == nil || s.checked())
}

// ProposeForCheck is [Store.Propose] for the commands of the check itself, which cannot wait for it.
func (s *Store) ProposeForCheck(ctx context.Context, cmd []byte) ([]byte, error) {
	return s.propose(ctx, proposal{cmd: cmd})
}

// appendIfChecked is the leader's side of an attempt that rests on the leader's own check.
func (s *Store) appendIfChecked(entry []byte) Outcome {
	env, _, ok := unseal(entry)
	if !ok || !s.checkedIn(env.term) {
		return Outcome{Fate: refused}
	}
	return s.append(entry)
}

func (v service) ProposeIfChecked(f Forwarded, out *Outcome) error {
	*out = v.store.takeForwarded(f, v.store.appendIfChecked)
	return nil
}
