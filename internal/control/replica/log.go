package replica

import (
	"context"
	"time"

	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
)

// A Log is the replicated log. *store.Store implements it, and documents the methods.
type Log interface {
	Propose(ctx context.Context, cmd []byte) ([]byte, error)
	ProposeToBringReflector(ctx context.Context, cmd []byte) ([]byte, error)
	ProposeForCheck(ctx context.Context, cmd []byte) ([]byte, error)
	Barrier(ctx context.Context) error
	VouchedBarrier(ctx context.Context) error
	AddMember(context.Context, pki.Role, roster.Member) (roster.Member, roster.Roster, error)
	RemoveMember(ctx context.Context, name string) (roster.Roster, error)
	RestartWaitsFor() []string
	TakeNoNotes() []string
	AwaitsConsent() []string
	DoesWithoutReflectors() bool
	Leader() string
	IsLeader() bool
	Waiting() string
	WhyRefused() error
	Unreached() []string
	UnreachedWitnesses() []string
	AskView(ctx context.Context, server string, last []byte) ([]byte, error)
	AwaitAtLeader(ctx context.Context, what []byte) (bool, error)
	FindTokenAtLeader(ctx context.Context, hash [32]byte) ([]byte, error)
	HandOver()
	RoundTrip() time.Duration
}

// A CheckedLog is a Log that takes no request until the server has ruled out a rollback: see package rollback.
type CheckedLog interface {
	Log
	Checked() bool
}
