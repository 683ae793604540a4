package renew

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/lineage"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A stolen host must not have a restore revoke every token.
func TestOnlyALaterCheckpointWithAProofShowsAnEdit(t *testing.T) {
	prover, key := lineage.Prover("secret"), []byte("key")
	for name, c := range map[string]struct {
		edits  route.Seq
		prover lineage.Prover
		shows  bool
	}{"later": {6, prover, true}, "the same": {5, prover, false}, "forged": {6, lineage.Prover("guess"), false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			held := route.Checkpoint{Seq: 9, Edits: c.edits}
			held.Proof = c.prover.Proof(held)
			conn := must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
			defer conn.Close()
			go func() {
				for in := make([]byte, pollSize); ; {
					n, from, err := conn.ReadFromUDPAddrPort(in)
					if err != nil {
						return
					}
					if _, ok := ReadEditsPoll(in[:n], key); ok {
						AnswerEditsPoll(conn, 0, held, from) // whatever the restore knows
					}
				}
			}()
			at := conn.LocalAddr().(*net.UDPAddr).AddrPort()
			hosts := []netip.AddrPort{netip.AddrPortFrom(at.Addr(), at.Port()-1)}
			shows := HostsHoldEditsAfter(t.Context(), hosts, 5, key, prover)
			for began := time.Now(); c.shows && !shows && time.Since(began) < time.Minute; {
				shows = HostsHoldEditsAfter(t.Context(), hosts, 5, key, prover)
			}
			if shows != c.shows {
				t.Errorf("it shows an edit: %v", shows)
			}
		})
	}
}
