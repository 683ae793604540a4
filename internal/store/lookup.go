package store

import (
	"context"

	"github.com/kestrel-mobile/perch/internal/store/link"
)

// A server that cannot apply the log still forwards writes. It asks the leader about the tokens that are newer than its state.

// FindTokenAtLeader returns what Config.FindToken returns on the leader. A leader of the previous release gives an error.
func (s *Store) FindTokenAtLeader(ctx context.Context, hash [32]byte) ([]byte, error) {
	return link.Call[[]byte](ctx, s.mesh.Named(s.Leader()), "FindToken", hash)
}

// FindToken answers FindTokenAtLeader.
func (v service) FindToken(hash [32]byte, token *[]byte) error {
	if v.store.findToken != nil {
		*token = v.store.findToken(hash)
	}
	return nil
}
