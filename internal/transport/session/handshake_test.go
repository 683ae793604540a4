package session

import (
	"testing"

	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// BenchmarkHandshake has both ends. Run it with -cpu 1.
func BenchmarkHandshake(b *testing.B) {
	member, listener := listening(b)
	caller := dialer(authority, pki.Host)
	for b.Loop() {
		near := must(caller.Dial(b.Context(), member, pki.Reflector, wire.HostProtocol))
		must(listener.Accept()).Close()
		near.Close()
	}
}
