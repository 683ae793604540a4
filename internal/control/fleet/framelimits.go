package fleet

import (
	"fmt"

	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// These bound the memory that one message from a reflector can take, in case its key is stolen.
const (
	// The first frame is read before the roster is looked at, so a removed reflector can send it too.
	largestFirstFrame = 64 << 10
	// A reflector passes on a host's answer, of up to 32 MB.
	largestReflectorFrame = 40 << 20
)

// limitReflector has a session refuse what no honest reflector sends, before it takes memory.
// One that the roster does not list gets no further than small frames.
// It calls expect when a frame of a MiB or more begins to arrive.
func limitReflector(conn *session.Conn, listed bool, expect func(mib int)) {
	conn.MaxItems = wire.MaxReportItems
	limit := largestFirstFrame
	conn.Screen = func(header []byte) error {
		size := wire.FrameSize(header)
		if size > limit {
			return fmt.Errorf("%w: a frame of %d bytes, from a reflector", wire.ErrMalformed, size)
		}
		if listed { // or else its session is about to be ended, but what it has sent is still read
			limit = largestReflectorFrame
		}
		if mib := size >> 20; mib > 0 {
			expect(mib)
		}
		return nil
	}
}
