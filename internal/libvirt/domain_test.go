package libvirt

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/api"
)

func TestADomainIsReadAsItWasPrinted(t *testing.T) {
	var text strings.Builder
	WriteXML(&text, []TicketedVM{{api.VM{Tenant: "blue", Name: "a'<b", Port: "perch-000000001", MAC: "52:54:00:00:00:01", Address: netip.MustParseAddr("10.0.0.1")}, "abc"}}, 1464)
	more := "<interface><target dev='vnet0'/></interface><interface><target dev='perch-000000002'/></interface><interface/></devices>"
	d, err := ParseDomain("<domain id='3'>" + strings.Replace(text.String(), "</devices>", more, 1) + "</domain>")
	want := []Interface{{Tenant: "blue", VM: "a'<b", Port: "perch-000000001", MAC: "52:54:00:00:00:01", Address: "10.0.0.1", Ticket: "abc"}}
	if err != nil || d.ID != 3 || !slices.Equal(d.Interfaces, want) || !slices.Equal(d.Unnamed, []string{"perch-000000002"}) {
		t.Errorf("got %+v: %v", d, err)
	}
	if _, err := ParseDomain("<domain>" + strings.Replace(text.String(), "blue/", "", 1) + "</domain>"); err == nil || !strings.Contains(err.Error(), "TENANT/VM") {
		t.Errorf("a name with no tenant got %v", err)
	}
}
