package cli

import (
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
)

// regroupBesideARival changes a VM's groups, and has somebody else make it untracked just after each of its first 24 reads, or else just before the write.
func regroupBesideARival(t *testing.T, key string, l level.Level) error {
	var mu sync.Mutex
	vm := api.VM{Tenant: "blue", Name: "upf", Seq: 1}
	routes := http.NewServeMux()
	routes.HandleFunc("GET /v1/tenants/blue/vms/upf", func(w http.ResponseWriter, _ *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		json.NewEncoder(w).Encode(vm)
		vm.Seq, vm.Untracked = min(vm.Seq+1, 25), true
	})
	routes.HandleFunc("PUT /v1/tenants/blue/vms/upf/groups", func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		if seq := r.Header.Get("If-Match"); seq != "" && seq != fmt.Sprintf(`"%d"`, vm.Seq) {
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(http.StatusPreconditionFailed)
			json.NewEncoder(w).Encode(api.Problem{Status: http.StatusPreconditionFailed, Code: api.CodeSeqMismatch})
			return
		}
		var op api.Op
		json.NewDecoder(r.Body).Decode(&op)
		if op.KeepUntracked && l < level.L12 {
			w.WriteHeader(http.StatusConflict)
			json.NewEncoder(w).Encode(api.Problem{Status: http.StatusConflict, Code: api.CodeUpgradeUnfinished})
			return
		}
		vm.Groups, vm.Untracked = op.Groups, op.Untracked || op.KeepUntracked
		json.NewEncoder(w).Encode(vm)
	})
	server := httptest.NewUnstartedServer(routes)
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	client, err := api.New(api.Config{Servers: []string{server.URL}, CA: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	op := api.Op{Verb: api.SetGroups, Tenant: "blue", VM: "upf", Groups: Members("blue", []string{"n3"}), Key: key}
	changes, err := (&Cluster{Client: client}).ChangeGroupsOnly(t.Context(), op, false)
	if err != nil || changes[0].Groups != op.Groups {
		t.Fatalf("got %v, and %v", changes, err)
	}
	if !changes[0].Untracked {
		return errors.New("the rival's change was undone")
	}
	return nil
}

// Bug 1901.
func TestAChangeOfGroupsUndoesNoRivalsUntracked(t *testing.T) {
	if err := errors.Join(regroupBesideARival(t, "", level.L11), regroupBesideARival(t, "k", level.L12)); err != nil {
		t.Error(err)
	}
}

func TestAChangeOfGroupsWithAKeyUndoesNoRivalsUntracked(t *testing.T) {
	knownbug.Expect(t, knownbug.Bug{ID: "1901", Failure: "was undone"}, func() error { return regroupBesideARival(t, "k", level.L11) })
}
