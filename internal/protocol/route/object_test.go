package route

import (
	"net/netip"
	"strings"
	"testing"
)

func TestTenantsAndHostsComeBackFromTheirObjects(t *testing.T) {
	for _, want := range []Tenant{{ID: MaxTenant, Seq: 5, CIDR: netip.MustParsePrefix("10.0.0.0/8"), ShareBits: MaxShareBits}, {ID: 1, Seq: 6}} {
		if got, ok := want.Object().Tenant(); got != want || !ok || !want.Object().Valid() {
			t.Errorf("%v came back as %v, %v", want, got, ok)
		}
	}
	for _, want := range []Host{
		{ID: MaxHost, Seq: 5, Addr: netip.MustParseAddrPort("192.0.2.1:4790"), Block: 1 << MaxShareBits},
		{ID: 2, Seq: 6, Addr: netip.MustParseAddrPort("[2001:db8::1]:65535")},
		{ID: 3, Seq: 7},
	} {
		if got, ok := want.Object().Host(); got != want || !ok || !want.Object().Valid() {
			t.Errorf("%v came back as %v, %v", want, got, ok)
		}
	}
}

func TestMalformedObjectsAreNotValid(t *testing.T) {
	for name, o := range map[string]Object{
		"no kind":                  {ID: 1, Body: "x"},
		"a body that is too long":  {Kind: 200, Body: strings.Repeat("x", MaxBody+1)},
		"tenant zero":              {Kind: KindTenant},
		"a tenant's id too high":   {Kind: KindTenant, ID: 1<<32 + 1},
		"a tenant cut short":       {Kind: KindTenant, ID: 1, Body: "\x0a\x00\x00\x00\x10"},
		"a /7":                     {Kind: KindTenant, ID: 1, Body: "\x0a\x00\x00\x00\x07\x04"},
		"a /33":                    {Kind: KindTenant, ID: 1, Body: "\x0a\x00\x00\x00\x21\x04"},
		"bits after the prefix":    {Kind: KindTenant, ID: 1, Body: "\x0a\x00\x00\x01\x10\x04"},
		"too many shares":          {Kind: KindTenant, ID: 1, Body: "\x0a\x00\x00\x00\x10\x7f"},
		"a host's id too high":     {Kind: KindHost, ID: uint64(MaxHost) + 1},
		"a host with no address":   {Kind: KindHost, ID: 1, Body: "\x00\x00\x00\x01\x12\xb6"},
		"a block that is too high": {Kind: KindHost, ID: 1, Body: "\x7f\x00\x00\x01\x12\xb6\xc0\x00\x02\x01"},
	} {
		if o.Valid() {
			t.Errorf("%s passes", name)
		}
	}
}
