package auth

import (
	"context"
	"time"

	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/replica"
)

// A server whose disk is full passes no barrier, and still forwards writes. So it takes the leader's word for a token
// that is newer than its state. It asks at every request, and the log checks the token of each write again.

type leadersToken struct {
	token *intent.Token
	heard time.Time
}

// TokenFinder returns the leader's side: it encodes a token, or returns nil for one that the machine does not know.
func TokenFinder(machine *replica.Machine) func(hash [32]byte) []byte {
	return func(hash [32]byte) []byte {
		t := machine.Keyring().Find(hash)
		if t == nil {
			return nil
		}
		return intent.Reply{Token: &t.Token}.Encode()
	}
}

// askLeaderFor reports whether the leader knows a token.
func (a *Authenticator) askLeaderFor(ctx context.Context, hash intent.Hash) bool {
	if a.shared.waiting.Load() >= maxBarrierWaiters { // a flood of unknown tokens is not passed on
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, replica.BarrierLimit)
	defer cancel()
	answer, err := a.replica.Log.FindTokenAtLeader(ctx, hash)
	if err != nil || len(answer) == 0 {
		return false
	}
	reply, err := intent.DecodeReply(answer)
	if err != nil || reply.Token == nil {
		return false
	}
	a.fromLeader.Store(hash, leadersToken{&intent.Token{Token: *reply.Token, Hash: hash}, time.Now()})
	return true
}

// foundAtLeader returns nil once a later barrier has passed: if the state lacks the token then, an override has given it up.
func (a *Authenticator) foundAtLeader(hash intent.Hash) *intent.Token {
	found, ok := a.fromLeader.Load(hash)
	if !ok || a.replica.CaughtUpSince(found.(leadersToken).heard) {
		return nil
	}
	return found.(leadersToken).token
}
