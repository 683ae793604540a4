package route

import (
	"math/rand/v2"
	"net/netip"
	"testing"

	"pgregory.net/rapid"
)

func TestTableAgreesWithAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table, twin := NewTable(0, rapid.Uint64().Draw(t, "seed")), map[Key]Route{}
		random, offsets := rand.New(rand.NewPCG(table.seed, 0)), rapid.Uint32Range(1, 5000).Draw(t, "offsets")
		for range rapid.IntRange(1, 30000).Draw(t, "steps") {
			r := Route{
				Key:   KeyOf(1+TenantID(random.IntN(3)), random.Uint32N(offsets)),
				Seq:   Seq(random.Uint64()) & MaxSeq,
				Host:  HostID(random.Uint32()) & MaxHost,
				State: State(random.IntN(4)),
			}
			table.Put(r)
			if twin[r.Key] = r; r.State == Removed {
				delete(twin, r.Key)
			}
		}
		var digest uint64
		for k, want := range twin {
			digest += want.Digest()
			if got, ok := table.Get(k); !ok || got != want {
				t.Fatalf("Get(%v) = %v, %v; want %v", k, got, ok, want)
			}
		}
		for r := range table.All() {
			if twin[r.Key] != r {
				t.Fatalf("the table has %v, and should not", r)
			}
		}
		if table.Len() != len(twin) || table.Digest() != digest {
			t.Fatalf("%d routes with digest %x; want %d with %x", table.Len(), table.Digest(), len(twin), digest)
		}
	})
}

func TestShares(t *testing.T) {
	for _, c := range []struct {
		cidr, addr string
		want       Share
	}{
		{"10.0.0.0/16", "10.0.0.15", 1},
		{"10.0.0.0/16", "10.0.0.16", 2},
		{"10.0.0.0/8", "10.255.255.254", 4096},
		{"10.0.0.0/20", "10.0.0.7", 8},
		{"10.0.0.0/21", "10.0.0.7", NoShare},
	} {
		tenant := Tenant{ID: 9, CIDR: netip.MustParsePrefix(c.cidr), ShareBits: 12}
		k, ok := tenant.Key(netip.MustParseAddr(c.addr))
		if !ok || tenant.Share(k) != c.want || tenant.Addr(k).String() != c.addr || k.Tenant() != 9 {
			t.Errorf("%s in %s: key %v, share %d; want share %d", c.addr, c.cidr, k, tenant.Share(k), c.want)
		}
	}
}
