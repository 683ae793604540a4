package hypervisor_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
	"github.com/kestrel-mobile/perch/harness/lab/hypervisor"
)

func TestPorts(t *testing.T) {
	shared := newRig(t)
	for name, test := range map[string]func(*rig){
		"a socket survives moves":          socketSurvivesMoves,
		"quick moves end on the last host": quickMoves,
		"a port is held back":              heldBack,
		"a stop ends the programs":         stopEndsPrograms,
		"a port was deleted by hand":       deletedByHand,
		"a VM visits a stand-in":           visitsStandIn,
	} {
		t.Run(name, func(t *testing.T) {
			r := *shared
			r.TB = t
			test(&r)
		})
	}
}

func socketSurvivesMoves(r *rig) {
	vm := r.await(r.write(api.Start, "web", "host-3"))
	var guest net.Conn
	r.inside("blue/web", func() (err error) {
		if nic, err := net.InterfaceByName("eth0"); err != nil || nic.HardwareAddr.String() != vm.MAC || nic.MTU != 1464 {
			r.Errorf("the guest's device is %+v (%v), want the MAC %s", nic, err, vm.MAC)
		}
		guest, err = net.DialUDP("udp", nil, &net.UDPAddr{IP: gateway, Port: 7})
		return err
	})
	defer guest.Close()

	for _, host := range hosts {
		r.wire(r.await(r.write(api.Move, "web", host)))
		var echo net.PacketConn
		r.inside(host, func() (err error) { echo, err = net.ListenPacket("udp4", ":7"); return err })
		defer echo.Close()
		// One packet each way must do: a port that has arrived loses none.
		deadline, packet := time.Now().Add(10*time.Second), make([]byte, 1464-28)
		_, _ = echo.SetDeadline(deadline), guest.SetDeadline(deadline)
		_, err := guest.Write(packet)
		r.must(err)
		_, from, err := echo.ReadFrom(packet)
		r.must(err)
		_, err = echo.WriteTo(packet, from)
		r.must(err)
		_, err = guest.Read(packet)
		r.must(err)
	}
}

func quickMoves(r *rig) {
	last := make(map[string]api.VM)
	at := make([]int, 40)
	for round := range 6 {
		var ops []api.Op
		for i := range at {
			at[i] = (at[i] + 1 + rand.N(2)) % len(hosts)
			ops = append(ops, api.Op{Verb: api.Move, Tenant: "blue", VM: fmt.Sprint("quick-", i), Host: hosts[at[i]]})
			if round == 0 {
				ops[i].Verb = api.Start
			}
		}
		results, err := r.api.Batch(r.Context(), ops)
		r.must(err)
		for _, result := range results {
			r.must(result.Err())
			last[result.VM.Port] = result.VM.VM
		}
	}
	for _, vm := range last {
		r.await(vm)
	}

	events, err := hypervisor.ReadJournal(r.Dir)
	r.must(err)
	before := make(map[string]hypervisor.Event)
	for _, e := range events {
		b := before[e.Port]
		if (e.Event == hypervisor.Left) != (b.Event == hypervisor.Arrived) || e.Event == hypervisor.Left && e.Host != b.Host || e.At.Before(b.At) {
			r.Errorf("%+v cannot follow %+v", e, b)
		}
		before[e.Port] = e
	}
	for port, vm := range last {
		if e := before[port]; e.Event != hypervisor.Arrived || e.Host != vm.Host {
			r.Errorf("the journal's last word on %+v is %+v", vm, e)
		}
	}
}

func heldBack(r *rig) {
	isHeld := func(vm api.VM) {
		r.Helper()
		r.eventually("the port has left", func() bool { return r.where(vm) == "" })
		r.inside("blue/slow", func() error { return nil }) // the guest is there all the same
		ctx, cancel := context.WithTimeout(r.Context(), 200*time.Millisecond)
		defer cancel()
		if r.Await(ctx, vm) == nil || r.where(vm) != "" {
			r.Fatal("a port that is held has arrived")
		}
		r.must(r.Release(r.Context(), "blue/slow"))
		r.await(vm)
	}
	r.must(r.Hold(r.Context(), "blue/slow"))
	isHeld(r.write(api.Start, "slow", "host-1"))
	r.must(r.Hold(r.Context(), "blue/slow"))
	isHeld(r.write(api.Move, "slow", "host-2"))
}

func stopEndsPrograms(r *rig) {
	first := r.write(api.Start, "brief", "host-1")
	program := exec.CommandContext(r.Context(), "sleep", "20")
	r.inside("blue/brief", program.Start)
	r.write(api.Stop, "brief", "")
	second := r.await(r.write(api.Start, "brief", "host-1"))
	if err := program.Wait(); err == nil {
		r.Error("a program outlived its VM")
	}
	if second.Port == first.Port || r.where(first) != "" {
		r.Errorf("the stopped VM's port is on [%s]", r.where(first))
	}
}

func deletedByHand(r *rig) {
	vm := r.await(r.write(api.Start, "lost", "host-1"))
	r.inside("host-1", func() error { return netlink.LinkDel(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: vm.Port}}) })
	r.await(r.write(api.Move, "lost", "host-2"))
}

func visitsStandIn(r *rig) {
	r.write(api.Start, "roamer", "host-4")
	ctx, cancel := context.WithTimeout(r.Context(), 200*time.Millisecond)
	defer cancel()
	if _, err := r.Open(ctx, "blue/roamer"); err == nil || !strings.Contains(err.Error(), "perch vm start blue/roamer") {
		r.Errorf("opening a VM on a stand-in: %v", err)
	}
	vm := r.await(r.write(api.Move, "roamer", "host-1"))
	r.write(api.Move, "roamer", "host-4")
	r.eventually("the port has left", func() bool { return r.where(vm) == "" })
	r.await(r.write(api.Move, "roamer", "host-2"))
}

func TestOutlivesTheControlServers(t *testing.T) {
	r, dir := newRig(t), t.TempDir()
	perch := func(args ...string) *exec.Cmd {
		cmd := exec.CommandContext(t.Context(), filepath.Join(r.bin, "perch"), args...)
		cmd.Dir, cmd.Stderr = dir, t.Output()
		return cmd
	}
	fault := func(op, nodes string) {
		_, err := r.lab.Apply(t.Context(), lab.Fault{Op: op, Nodes: []string{nodes}})
		r.must(err)
	}
	moved, stopped := r.await(r.write(api.Start, "moved", "host-1")), r.await(r.write(api.Start, "stopped", "host-1"))
	program := exec.CommandContext(t.Context(), "sleep", "3600")
	r.inside("blue/moved", program.Start)
	r.must(perch("backup", "then.backup", "--lab", r.lab.Dir()).Run())

	fault(lab.Kill, "controls")
	r.await(moved)
	fault(lab.Restart, "controls")
	r.await(r.write(api.Move, "moved", "host-2"))
	r.write(api.Stop, "stopped", "")
	later := r.await(r.write(api.Start, "later", "host-3"))
	r.eventually("the stopped VM's port is gone", func() bool { return r.where(stopped) == "" })

	fault(lab.Kill, "controls")
	dirs := []string{"--node-dir", "node", "--data-dir", "data"}
	r.must(perch(append([]string{"restore", "then.backup", "--keep-tokens", "--name", "control-9", "--address", r.lab.Node("control-2").IP, "--config", "client.json"}, dirs...)...).Run())
	restored := perch(append([]string{"control", "--log-level", "error"}, dirs...)...)
	r.must(restored.Start())
	t.Cleanup(func() { _ = restored.Wait() })
	r.eventually("the ports are as in the backup", func() bool {
		return r.where(moved) == "host-1" && r.where(stopped) == "host-1" && r.where(later) == ""
	})
	r.await(r.write(api.Move, "moved", "host-3"))
	_ = program.Process.Signal(syscall.SIGTERM)
	if err := program.Wait(); err == nil || err.Error() != "signal: terminated" {
		t.Errorf("a VM that was in the backup should have run throughout, but its program had ended: %v", err)
	}
}
