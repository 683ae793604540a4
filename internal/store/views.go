package store

import (
	"context"
	"crypto/sha256"

	"github.com/kestrel-mobile/perch/internal/store/link"
)

// Control servers ask each other for their views over the store's links. So two servers that
// can commit together can also do that, even if only by a detour. To the store a view is only bytes.

// AskView returns what Config.View returns on another server. last is that
// server's previous answer, or nil. A view that has not changed is not sent again.
func (s *Store) AskView(ctx context.Context, server string, last []byte) ([]byte, error) {
	view, err := link.Call[[]byte](ctx, s.mesh.Named(server), "View", sha256.Sum256(last))
	if err != nil || len(view) == 0 {
		return last, err
	}
	return view, nil
}

// View answers AskView.
func (v service) View(held [sha256.Size]byte, view *[]byte) error {
	if v.store.view == nil {
		return nil
	}
	if current := v.store.view(); sha256.Sum256(current) != held {
		*view = current
	}
	return nil
}
