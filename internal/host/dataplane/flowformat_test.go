package dataplane

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-mobile/perch/internal/host/kernel/firewall"
)

func TestFlowsAreDecodedAsTheyWereEncoded(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var flows []firewall.Flow
	var encoded encodedFlow
	for range 2000 {
		for range random.IntN(1 << random.IntN(10)) {
			encoded[random.IntN(len(encoded))] = byte(random.Int())
		}
		flows = append(flows, firewall.DecodeFlow(&encoded))
	}
	owner := firewall.Owner{VM: firewall.VM{Tenant: 7}, HandedOver: true}
	for _, format := range []flowFormat{plainFlows, packedFlows} {
		for left := flows; len(left) > 0; {
			body, rest := format.encode(owner, left)
			want := append([]firewall.Flow{owner.Record()}, left[:len(left)-len(rest)]...)
			if len(body) > bodySize || len(want) < 2 || !slices.Equal(format.decode(body), want) {
				t.Fatalf("%v: %d flows became %x", format, len(want), body)
			}
			if got := format.decode(body[:random.IntN(len(body))]); len(got) >= len(want) || !slices.Equal(got, want[:len(got)]) {
				t.Fatalf("%v: a part of %x gave %v", format, body, got)
			}
			left = rest
		}
	}
}
