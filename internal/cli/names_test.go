package cli

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/transport/resolve"
)

// Bug 448.
func TestStatusOutlastsADeadNameserver(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(api.Health{Verdict: api.Healthy})
	}))
	defer server.Close()
	defer resolve.UseLookUp(func(context.Context, string) ([]netip.Addr, error) {
		time.Sleep(surveyLimit + 500*time.Millisecond)
		return []netip.Addr{netip.MustParseAddr("127.0.0.1")}, nil
	})()
	servers := []string{strings.Replace(server.URL, "127.0.0.1", "example.com", 1)} // a name in that server's certificate
	client, err := api.New(api.Config{Servers: servers, CA: pki.CertificatePEM(server.Certificate()), Token: "secret"})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	if status, err := (&Cluster{Client: client, servers: servers}).Survey(t.Context()); err != nil || status.Verdict != api.Healthy {
		t.Errorf("the verdict is %q: %v", status.Verdict, err)
	}
}
