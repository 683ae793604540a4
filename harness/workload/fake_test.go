package workload

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/kestrel-mobile/perch/api"
)

// A fakeAPI keeps just enough of the API's rules to notice a replay that breaks its own.
type fakeAPI struct {
	// meddle runs before each op, unlocked. A status other than 0 replaces the
	// answer; the op is then saved only if that is 504.
	meddle func(api.Op) int

	mu      sync.Mutex
	seq     uint64
	vms     map[string]api.VM
	answers map[string]api.Result
}

func (f *fakeAPI) client(t *testing.T) *api.Client {
	f.vms, f.answers = map[string]api.VM{}, map[string]api.Result{}
	mux := http.NewServeMux()
	for pattern, verb := range map[string]api.Verb{
		"PUT /v1/tenants/{tenant}":                api.PutTenant,
		"POST /v1/tenants/{tenant}/vms":           api.Start,
		"POST /v1/tenants/{tenant}/vms/{vm}/move": api.Move,
		"DELETE /v1/tenants/{tenant}/vms/{vm}":    api.Stop,
	} {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			var body struct{ Name, Host, Address string }
			json.NewDecoder(r.Body).Decode(&body)
			match, _ := strconv.ParseUint(strings.Trim(r.Header.Get("If-Match"), `"`), 10, 64)
			result := f.do(api.Op{Verb: verb, Tenant: r.PathValue("tenant"), VM: r.PathValue("vm") + body.Name,
				Host: body.Host, Address: body.Address, Key: r.Header.Get("Idempotency-Key"), IfMatch: match})
			w.WriteHeader(result.Status)
			if result.Problem != nil {
				json.NewEncoder(w).Encode(result.Problem)
			} else {
				json.NewEncoder(w).Encode(result.VM)
			}
		})
	}
	mux.HandleFunc("POST /v1/batch", func(w http.ResponseWriter, r *http.Request) {
		var batch api.Batch
		var answer api.BatchResults
		json.NewDecoder(r.Body).Decode(&batch)
		for _, op := range batch.Ops {
			answer.Results = append(answer.Results, f.do(op))
		}
		json.NewEncoder(w).Encode(answer)
	})
	mux.HandleFunc("GET /v1/tenants/{tenant}/vms/{vm}", func(w http.ResponseWriter, r *http.Request) {
		f.mu.Lock()
		defer f.mu.Unlock()
		json.NewEncoder(w).Encode(f.vms[r.PathValue("vm")])
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	client, err := api.New(api.Config{Servers: []string{server.URL, server.URL}})
	if err != nil {
		t.Fatal(err)
	}
	return client
}

func refusal(status int, code string) api.Result {
	return api.Result{Status: status, Problem: &api.Problem{Status: status, Code: code}}
}

func (f *fakeAPI) do(op api.Op) api.Result {
	status := 0
	if f.meddle != nil {
		status = f.meddle(op)
	}
	if status == 0 {
		return f.apply(op)
	}
	if status == http.StatusGatewayTimeout {
		f.apply(op)
	}
	return refusal(status, "")
}

func (f *fakeAPI) apply(op api.Op) api.Result {
	f.mu.Lock()
	defer f.mu.Unlock()
	if answer, repeat := f.answers[op.Key]; repeat {
		return answer
	}
	vm, running := f.vms[op.VM]
	switch {
	case op.Verb == api.PutTenant:
		return api.Result{Status: 200}
	case op.Verb == api.Start && running:
		return refusal(409, api.CodeExists)
	case op.Verb == api.Start:
		vm = api.VM{Tenant: op.Tenant, Name: op.VM, Address: netip.AddrFrom4([4]byte{10, 0, byte(f.seq >> 8), byte(f.seq)})}
	case !running:
		return refusal(404, api.CodeNoVM)
	case op.IfMatch != vm.Seq:
		return refusal(412, api.CodeSeqMismatch)
	}
	if op.Address != "" {
		vm.Address = netip.MustParseAddr(op.Address)
		for _, other := range f.vms {
			if other.Address == vm.Address {
				return refusal(409, api.CodeAddressTaken)
			}
		}
	}
	f.seq++
	vm.Host, vm.Seq = op.Host, f.seq
	if f.vms[op.VM] = vm; op.Verb == api.Stop {
		delete(f.vms, op.VM)
	}
	f.answers[op.Key] = api.Result{Status: 200, VM: &api.Change{VM: vm}}
	return f.answers[op.Key]
}
