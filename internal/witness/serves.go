package witness

import (
	"context"

	"github.com/kestrel-mobile/perch/internal/link"
)

// Serves asks a witness which protocol its reflector speaks to hosts. That is ""
// while the reflector has no session with a control server, and so no news for them.
func Serves(ctx context.Context, l *link.Link) (protocol string, err error) {
	return link.Call[string](ctx, l, "Serves", false)
}

// Serves answers the function of that name.
func (w *witness) Serves(_ bool, protocol *string) error {
	*protocol = w.serves()
	return nil
}
