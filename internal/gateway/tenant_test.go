package gateway

import (
	"encoding/json"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"path"
	"sync"
	"testing"

	"github.com/kestrel-mobile/perch/api"
)

// Bug 791. The next VM at a gateway's address must not be able to tell the others that they are out.
func TestAGatewayThatWasStoppedIsNoLongerHeard(t *testing.T) {
	addrs := map[string]string{"self": "127.0.0.1", "stopped": "10.0.0.2", "out": "10.0.0.3"}
	var mu sync.Mutex
	via := []string{"self", "stopped", "out"}
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		var answer any
		switch name := path.Base(r.URL.Path); {
		case name == "blue":
			answer = api.Tenant{CIDR: netip.MustParsePrefix("10.0.0.0/16")}
		case name == "prefixes":
			answer = map[string]any{"items": []api.Prefix{{Name: "default", Via: via}}}
		case addrs[name] != "":
			answer = api.VM{Address: netip.MustParseAddr(addrs[name])}
		default:
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(http.StatusNotFound)
			answer = map[string]any{"status": http.StatusNotFound, "code": "not_found"}
		}
		json.NewEncoder(w).Encode(answer)
	}))
	defer server.Close()
	client, err := api.New(api.Config{Servers: []string{server.URL}, CA: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	g := newGateway(client, nil, Config{Tenant: "blue", VM: "self", Prefix: "default", StateDir: t.TempDir()}, ipv4)
	g.peers = &peers{heard: make(chan message, 1)}
	isHeard := func(from string) bool {
		t.Helper()
		if err := g.read(t.Context()); err != nil {
			t.Fatal(err)
		}
		g.peers.heard <- message{from: netip.MustParseAddr(from), word: left}
		g.hearPeers()
		return !g.tenant.lists("self")
	}
	if !isHeard("10.0.0.2") {
		t.Fatal("a gateway in the prefix is not heard")
	}
	mu.Lock()
	via = []string{"self"}
	delete(addrs, "stopped")
	mu.Unlock()
	if isHeard("10.0.0.2") {
		t.Error("the address of a gateway that was stopped is still heard")
	}
	if !isHeard("10.0.0.3") {
		t.Error("a gateway that is only out of the prefix is not heard")
	}
}
