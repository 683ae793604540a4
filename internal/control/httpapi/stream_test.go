package httpapi

import (
	"fmt"
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
)

func TestTenantsLeaveStreamsForOthers(t *testing.T) {
	var s streams
	as := func(role api.Role, tenant string) *intent.Token {
		return &intent.Token{Token: api.Token{Role: role, Tenant: tenant}}
	}
	for tenant := range maxStreams {
		opened := 0
		for s.open(as(api.OneTenant, fmt.Sprint(tenant))) {
			opened++
		}
		if want := min(maxTenantStreams, max(0, maxStreams-tenant*maxTenantStreams)); opened != want {
			t.Fatalf("tenant %d opened %d streams, want %d", tenant, opened, want)
		}
	}
	for s.open(as(api.Reader, "")) {
	}
	s.close(as(api.OneTenant, "0"))
	if !s.open(as(api.Admin, "")) || !s.open(as(api.OneTenant, "late")) {
		t.Error("an operator was shut out, or a closed stream still counts")
	}
}
