package witness

import (
	"context"

	"github.com/kestrel-mobile/perch/internal/store/link"
)

// HostService is the Protocol of every reflector that serves hosts. It is the same in this release and the previous one,
// so that a reflector of either may take the other's place.
const HostService = "perch-host/11"

// A Service is a reflector's part in bringing changes to the hosts.
type Service struct {
	// Protocol is what it speaks to hosts. That is "" while it has no session with a control server, and so no news for them.
	Protocol string
	Controls []uint32 // the ids of the servers that it has sessions with
	Hosts    int      // that have sessions with it
}

// Serves asks a witness about its reflector.
func Serves(ctx context.Context, l *link.Link) (Service, error) {
	return link.Call[Service](ctx, l, "Serves", false)
}

// Serves answers the function of that name.
func (w *witness) Serves(_ bool, s *Service) error {
	*s = w.reflector.Serves()
	return nil
}
