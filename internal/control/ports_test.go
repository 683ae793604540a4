package control

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/fleet/fleettest"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

func (r *rig) converges(op api.Op, seq route.Seq) bool {
	ctx, cancel := context.WithTimeout(r.Context(), 50*time.Millisecond)
	defer cancel()
	vm := &api.Change{VM: api.VM{Host: op.Host, Seq: uint64(seq)}}
	return r.writer.AwaitConverged(ctx, []api.Op{op}, intent.Reply{Seq: seq, Results: []api.Result{{VM: vm}}})
}

func TestAMissingPortIsSeenAndHoldsUpOnlyItsOwnWait(t *testing.T) {
	r, from := newRig(t, time.Hour), new(fleettest.Reflector)
	start := api.Op{Verb: api.Start, Host: "host-1"}
	r.curl("POST /v1/tenants/blue/vms", `{"name": "web", "host": "host-1"}`) // seq 4
	r.curl("POST /v1/tenants/blue/vms", `{"name": "db", "host": "host-1"}`)
	report := fleettest.Settled(5, 1, 2)
	report.Ports = []wire.HostPorts{{Host: 1, Ports: wire.Ports{Unwired: []route.Seq{4}}}, {Host: 2, Ports: wire.Ports{Unwired: []route.Seq{5}}}}
	from.Join(r.fleet)
	from.Send(fleettest.Verdicts(1, 2))
	from.Send(report)

	if r.converges(start, 4) || !r.converges(start, 5) {
		t.Error("only web should wait: what host-2 says of db means nothing")
	}
	if missing := r.health.NamePorts(r.fleet.Unwired(), 5); len(missing) != 1 || missing[0].VM != "web" || missing[0].Port != route.Port(4).Name() {
		t.Errorf("missing: %+v", missing)
	}
	want := "port " + route.Port(4).Name() + " has not appeared on host-1"
	if w := r.curl("GET /v1/trace?tenant=blue&address=web", ""); w.Code != http.StatusOK || !strings.Contains(w.Body.String(), want) {
		t.Errorf("the trace does not say %q: %s", want, w.Body)
	}

	time.AfterFunc(10*time.Millisecond, func() { from.Send(&wire.Report{Ports: []wire.HostPorts{{Host: 1}}}) })
	if !r.fleet.AwaitPorts(t.Context(), []route.Placement{{Host: 1, Seq: 4}}) {
		t.Error("the port's arrival did not end the wait")
	}
}

// Bug 1508. A host lists a VM that has no port by the seq of its last change.
func TestALaterChangeOnTheSameHostEndsNoWaitForAPort(t *testing.T) {
	t.Parallel()
	r, from := newRig(t, time.Hour), new(fleettest.Reflector)
	from.Join(r.fleet)
	from.Send(fleettest.Verdicts(1, 2))
	lacksPort := func(seq uint64) {
		report := fleettest.Settled(route.Seq(seq), 1, 2)
		report.Ports = []wire.HostPorts{{Host: 1, Ports: wire.Ports{Unwired: []route.Seq{route.Seq(seq)}}}}
		from.Send(report)
	}
	started := must(r.client.Start(t.Context(), "blue", "web", "host-1"))
	lacksPort(started.Seq)
	reply := intent.Reply{Seq: route.Seq(started.Seq), Results: []api.Result{{Status: http.StatusOK, VM: &started}}}
	ctx, giveUp := context.WithCancel(t.Context())
	status := make(chan int)
	go func() { status <- r.writer.AwaitResults(ctx, []api.Op{{Verb: api.Start}}, reply) }()

	lacksPort(must(r.client.Move(t.Context(), "blue", "web", "host-1")).Seq)
	time.AfterFunc(100*time.Millisecond, giveUp)
	if got := <-status; got != http.StatusAccepted || !started.PortMissing {
		t.Errorf("the wait got %d, and port_missing is %v", got, started.PortMissing)
	}
}

func TestAServerThatLacksAChangeDoesNotCallItConverged(t *testing.T) {
	r, from := newRig(t, time.Hour), new(fleettest.Reflector)
	r.fleet.Register(nil) // as before it has read its log
	from.Join(r.fleet)
	from.Send(fleettest.Verdicts(1, 2))
	if r.converges(api.Op{Verb: api.Stop}, 100) {
		t.Error("no host has reported")
	}
}

// Bug 423. A guest of the first cluster may still run when the second has taken over its host.
func TestTwoClustersNameNoPortAlike(t *testing.T) {
	t.Parallel()
	names := map[string]bool{}
	for range 2 {
		r := newRig(t, 0)
		// A server that begins from a snapshot of the rig's has the cluster's own mask, which the rig does without.
		var saved bytes.Buffer
		started := r.curl("POST /v1/tenants/blue/vms", `{"name":"web","host":"host-1"}`, "Idempotency-Key: k")
		var plain api.VM
		if _, err := r.machine.IntentSnapshot().WriteTo(&saved); err != nil || json.Unmarshal(started.Body.Bytes(), &plain) != nil {
			t.Fatal(err, started.Body)
		}
		names[plain.Port] = true // as an older Perch named it
		s := newServer(r.cfg)
		if err := s.machine.Restore(&saved); err != nil {
			t.Fatal(err)
		}
		var state *intent.State
		s.machine.Read(func(restored *intent.State) { state = restored }) // nothing else uses it
		admin := &intent.Token{}
		vm, _ := state.VM("blue", "web")
		if names[vm.Port] || vm.MAC == plain.MAC {
			t.Errorf("a VM gets the port %s with %s, which another cluster has given out", vm.Port, vm.MAC)
		}
		names[vm.Port] = true

		list, _ := state.VMs("blue")
		past, _ := state.Past("blue")
		history, _ := past.Of(admin, vm.Address, 1)
		records, _, _ := state.Records(admin, "", route.Seq(vm.Seq-1), 1)
		moved := state.Apply(intent.Command{Ops: []intent.Op{{Op: api.Op{Verb: api.Move, Tenant: "blue", VM: "web", Host: "host-2"}}}})
		for _, answer := range []any{list.Page("", 1), history, records, moved.Results, state.Snapshot().Search("web")} {
			if text := string(must(json.Marshal(answer))); !strings.Contains(text, vm.Port) || !strings.Contains(text, vm.MAC) {
				t.Errorf("the VM has %s with %s, and another answer says %s", vm.Port, vm.MAC, text)
			}
		}
	}
}

// A restarted server may hear of a write's seq, read its disk, and hear from
// reflectors in any order. No step but the last may end the wait.
func TestARestartedServerWaitsForEveryHostsReport(t *testing.T) {
	r, from := newRig(t, time.Hour), new(fleettest.Reflector)
	var disk bytes.Buffer
	r.machine.IntentSnapshot().WriteTo(&disk)
	seq := r.machine.Seq()

	for _, order := range [][]int{{0, 1, 2, 3}, {1, 0, 2, 3}, {1, 2, 3, 0}, {2, 1, 0, 3}, {0, 2, 1, 3}} {
		restarted := newServer(r.cfg)
		restarted.attach(&memoryLog{machine: restarted.machine}, session.Dialer{})
		from.Join(restarted.fleet)
		from.Send(fleettest.Settled(seq-1, 2))
		steps := []func(){
			func() { restarted.machine.Restore(bytes.NewReader(disk.Bytes())) },
			func() { from.Send(fleettest.Verdicts(1, 2)) },
			func() { from.Send(fleettest.Settled(seq, 1)) },
			func() { from.Send(fleettest.Settled(seq, 2)) },
		}
		for i, step := range order {
			steps[step]()
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
			if got := restarted.writer.AwaitConverged(ctx, nil, intent.Reply{Seq: seq}); got != (i == len(order)-1) {
				t.Errorf("after steps %v, converged is %v", order[:i+1], got)
			}
			cancel()
		}
	}
}

func TestAWaitRestsOnWhatHostsKnowOfTheVMsHost(t *testing.T) {
	t.Parallel()
	r, from := newRig(t, 0), new(fleettest.Reflector)
	start := api.Op{Verb: api.Start, Host: "host-1"}
	must(r.client.Start(t.Context(), "blue", "web", "host-1")) // seq 4
	from.Join(r.fleet)
	say := func(number, believed uint64, up ...route.HostID) {
		v, report := fleettest.Verdicts(up...), fleettest.Settled(4, up...)
		v.Number = number
		for i := range report.Hosts {
			report.Hosts[i].Believed = believed
		}
		from.Send(v)
		from.Send(report)
	}
	if say(1, 1, 2); r.converges(start, 4) {
		t.Error("it has converged, although the VM's host is down")
	}
	if !r.converges(api.Op{Verb: api.Stop, Host: "host-1"}, 4) {
		t.Error("a stop waits for a host that is down")
	}
	if say(2, 1, 1, 2); r.converges(start, 4) {
		t.Error("it has converged, although host-2 has not heard that the VM's host is back")
	}
	if say(2, 2, 1, 2); !r.converges(start, 4) {
		t.Error("every host has confirmed it, and it has not converged")
	}
}

// Bug 212: the repeat has its first seq, and the hosts know the VM by its new one.
func TestARepeatAfterAnOverrideWaitsForThePort(t *testing.T) {
	r, from := newRig(t, time.Hour), new(fleettest.Reflector)
	ops := []api.Op{{Verb: api.Start, Tenant: "blue", VM: "web", Host: "host-1", Key: "once"}}
	results := must(r.client.Batch(t.Context(), ops))
	r.machine.BeginEpoch(1)
	report := fleettest.Settled(r.machine.Seq(), 1, 2)
	report.Ports = []wire.HostPorts{{Host: 1, Ports: wire.Ports{Unwired: []route.Seq{route.Seq(must(r.client.VM(t.Context(), "blue", "web")).Seq)}}}}
	from.Join(r.fleet)
	from.Send(fleettest.Verdicts(1, 2))
	from.Send(report)

	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if r.writer.AwaitResults(ctx, ops, intent.Reply{Seq: r.machine.Seq(), Results: results}) != http.StatusAccepted {
		t.Error("it has converged, although the VM has no port")
	}
	if !results[0].VM.PortMissing {
		t.Error("the answer does not say that the port is missing")
	}
}

// Bug 215.
func TestEachOpOfABatchSaysWhetherItHasConverged(t *testing.T) {
	t.Parallel()
	r, from := newRig(t, time.Hour), new(fleettest.Reflector)
	var ops []api.Op
	for _, vm := range []string{"portless", "wired", "wired"} { // seqs 4 and 5, and a refusal
		ops = append(ops, api.Op{Verb: api.Start, Tenant: "blue", VM: vm, Host: "host-1", Key: fmt.Sprint(len(ops))})
	}
	must(r.client.Batch(t.Context(), ops))
	report := fleettest.Settled(5, 1, 2)
	report.Ports = []wire.HostPorts{{Host: 1, Ports: wire.Ports{Unwired: []route.Seq{4}}}}
	from.Join(r.fleet)
	from.Send(fleettest.Verdicts(1, 2))
	from.Send(report)

	got := must(r.client.Converged().Batch(t.Context(), ops))
	if got[0].Status != 202 || !got[0].VM.PortMissing || !got[0].VM.NotConverged || got[1].Status != 200 || got[1].VM.NotConverged || got[2].Status != 409 {
		t.Errorf("the ops got %d %+v, %d %+v and %d", got[0].Status, got[0].VM, got[1].Status, got[1].VM, got[2].Status)
	}
}

// Bug 436.
func TestAStopOnAHostThatHasJustGoneWaitsUntilTheOthersKnowThat(t *testing.T) {
	r, from := newRig(t, time.Hour), new(fleettest.Reflector)
	must(r.client.Start(t.Context(), "blue", "web", "host-2"))
	stop := must(r.client.Stop(t.Context(), "blue", "web"))
	seq := route.Seq(stop.Seq)
	hear := func(v *wire.Verdicts, number, believed uint64) {
		v.Number = number
		from.Send(v)
		report := fleettest.Settled(seq, 1)
		report.Hosts[0].Believed = believed
		from.Send(report)
	}
	from.Join(r.fleet)
	hear(fleettest.Verdicts(1, 2), 1, 1)
	hear(fleettest.Verdicts(1), 2, 1)
	if r.converges(api.Op{Verb: api.Stop}, seq) {
		t.Error("the stop has converged, while host-1 takes host-2 to be up")
	}
	hear(fleettest.Verdicts(1), 3, 2)
	if !r.converges(api.Op{Verb: api.Stop}, seq) {
		t.Error("host-1 knows, and the stop has not converged")
	}
}

func TestARepeatMaySpellItsMACDifferently(t *testing.T) {
	t.Parallel()
	r := newStillRig(t).atLevel11()
	start := func(mac string) string {
		return r.curl("POST /v1/tenants/blue/vms", `{"name": "web", "host": "host-1", "mac": "`+mac+`"}`, "Idempotency-Key: k").Body.String()
	}
	if first, again := start("52-54-00-AB-CD-EF"), start("52:54:00:ab:cd:ef"); first != again || !strings.Contains(first, `"52:54:00:ab:cd:ef"`) {
		t.Errorf("the start got %s, and its repeat %s", first, again)
	}
}

func TestStartsInABatchNamePortsAndMACs(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0).atLevel11()
	op := api.Op{Verb: api.Start, Tenant: "blue", VM: "web", Host: "host-1", Port: "perch-7ogep7pd6", MAC: "52:54:00:ab:cd:ef"}
	if got := must(r.client.Batch(t.Context(), []api.Op{op}))[0]; got.VM == nil || got.VM.Port != op.Port || got.VM.MAC != op.MAC {
		t.Errorf("got %+v, %v", got.VM, got.Err())
	}
	for _, field := range []string{"mac", "port"} {
		w := r.curl("POST /v1/batch", `{"ops": [{"op": "start", "tenant": "blue", "vm": "db", "host": "host-1", "`+field+`": ""}]}`)
		if !strings.Contains(w.Body.String(), "the "+field+" is empty") {
			t.Errorf("an empty %s got %s", field, w.Body)
		}
	}
}
