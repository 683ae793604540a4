package store

import (
	"context"
	"errors"

	"github.com/kestrel-mobile/perch/internal/pki"
	"github.com/kestrel-mobile/perch/internal/roster"
)

// A Refusal says why the roster was not changed, and what to do instead.
type Refusal string

func (r Refusal) Error() string { return string(r) }

// AddMember puts a control server or a reflector on the roster, as joining. It
// returns the member, with an id if it had none, and a roster that has it. A
// repeat is harmless. The error is a [Refusal], or one of Propose's.
func (s *Store) AddMember(context.Context, pki.Role, roster.Member) (roster.Member, roster.Roster, error) {
	return roster.Member{}, roster.Roster{}, errors.ErrUnsupported
}

// RemoveMember takes a member off the roster for good. A repeat is harmless.
// The error is a [Refusal], or one of Propose's.
func (s *Store) RemoveMember(context.Context, string) (roster.Roster, error) {
	return roster.Roster{}, errors.ErrUnsupported
}
