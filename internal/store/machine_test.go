package store

import (
	"bytes"
	"testing"
)

func FuzzEnvelope(f *testing.F) {
	f.Add(seal(envelope{1, 2, 3}, []byte("command")))
	f.Fuzz(func(t *testing.T, entry []byte) {
		if env, cmd, ok := unseal(entry); ok && !bytes.Equal(seal(env, cmd), entry) {
			t.Errorf("%x was read as %+v and %x", entry, env, cmd)
		}
	})
}
