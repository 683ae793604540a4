package store

import (
	"bytes"
	"testing"

	"github.com/hashicorp/raft"
)

func FuzzEnvelope(f *testing.F) {
	f.Add(seal(envelope{1, 2, 3}, []byte("command")))
	f.Fuzz(func(t *testing.T, entry []byte) {
		if env, cmd, ok := unseal(entry); ok && !bytes.Equal(seal(env, cmd), entry) {
			t.Errorf("%x was read as %+v and %x", entry, env, cmd)
		}
	})
}

// Bug 256.
func TestOnlyWhatWasOnTheDiskCountsAsReplayed(t *testing.T) {
	t.Parallel()
	r, calls := newReplica(new(history), nil, nil), 0
	r.replayed, r.replayEnd = func() { calls++ }, 2
	for index := range uint64(4) {
		r.Apply(&raft.Log{Index: index + 1, Term: 1, Type: raft.LogCommand, Data: blank(1)})
	}
	if calls != 2 {
		t.Errorf("%d entries counted as replayed, and the disk had 2", calls)
	}
}
