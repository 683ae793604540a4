package lab_test

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/vishvananda/netlink"

	"github.com/kestrel-mobile/perch/harness/lab"
	"github.com/kestrel-mobile/perch/harness/lab/labtest"
)

func TestLinuxLabs(t *testing.T) {
	labtest.NeedLinux(t)
	bin := labtest.Bin(t)
	for name, test := range map[string]func(desk){
		"exec passes all through":     execPassesAllThrough,
		"faults reach the namespaces": faultsReachTheNamespaces,
		"labs keep to themselves":     labsKeepToThemselves,
		"the owner is killed":         ownerIsKilled,
		"the hypervisor is killed":    hypervisorIsKilled,
		"a start fails":               startFails,
		"in a user namespace":         inUserNamespace,
		"rights are missing":          withoutRights,
	} {
		t.Run(name, func(t *testing.T) {
			d := desk{t, bin, t.TempDir()}
			t.Cleanup(d.isClean)
			test(d)
		})
	}
}

func execPassesAllThrough(d desk) {
	l := d.up("lab", lab.Options{Hosts: 1})
	vm := d.start(l, "host-1")
	cmd := l.Command(d.Context(), "blue/web", "sh", "-c", "cat; cat /proc/net/fib_trie; echo sorry >&2; exit 7")
	cmd.Stdin = strings.NewReader("hello")
	out, err := cmd.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 7 || string(exit.Stderr) != "sorry\n" ||
		!strings.HasPrefix(string(out), "hello") || !strings.Contains(string(out), vm.Address.String()) {
		d.Errorf("got %v, and:\n%s", err, out)
	}

	cmd = l.Command(d.Context(), "host-1", "sh", "-c", "trap 'exit 9' USR1; echo; while sleep 0.01; do :; done")
	d.awaitLine(cmd, "")
	d.must(cmd.Process.Signal(syscall.SIGUSR1))
	if err := cmd.Wait(); cmd.ProcessState.ExitCode() != 9 {
		d.Errorf("after a signal: %v", err)
	}

	d.refuses(l.Command(d.Context(), "host-2", "true"), `no node "host-2"`)
	d.refuses(l.Command(d.Context(), "host-1", "no-such-program"), "not found")
	d.refuses(d.perch("lab", "exec", "--dir", l.Dir(), "host-1", "true"), "usage:")
	d.refuses(d.perch("lab", "exec", "--dir", d.dir, "host-1", "--", "true"), "--dataplane linux")
}

func faultsReachTheNamespaces(d desk) {
	l := d.up("lab", lab.Options{Hosts: 3, LinuxHosts: 2})
	d.start(l, "host-1")
	for _, cut := range [][2]string{{"host-1", "host-2"}, {"host-1", "reflector-1"}, {"control-1", "host-2"}, {"host-3", "control-1"}, {"host-3", "host-1"}} {
		d.apply(l, lab.Fault{Op: lab.Cut, Nodes: cut[:1], From: cut[1:], OneWay: true})
		if d.hears(l, cut[0], cut[1]) || !d.hears(l, cut[1], cut[0]) {
			d.Errorf("a cut from %s to %s should hold one way", cut[0], cut[1])
		}
		d.apply(l, lab.Fault{Op: lab.Heal})
		if !d.hears(l, cut[0], cut[1]) {
			d.Errorf("the cut from %s to %s has not healed", cut[0], cut[1])
		}
	}

	// Anyone may restart a node from its Argv, and the lab still knows it.
	d.apply(l, lab.Fault{Op: lab.Kill, Nodes: []string{"all"}})
	for _, node := range l.Nodes {
		cmd := exec.Command(node.Argv[0], node.Argv[1:]...)
		d.must(cmd.Start())
		go cmd.Wait()
	}
	works := func() bool {
		return d.perch("status", "--lab", l.Dir()).Run() == nil && d.perch("ping", "blue/web", "--from", "host-2", "--lab", l.Dir()).Run() == nil
	}
	d.eventually("the lab works again", works)
	d.apply(l, lab.Fault{Op: lab.Pause, Nodes: []string{"host-2"}})
	d.apply(l, lab.Fault{Op: lab.Restart, Nodes: []string{"hosts"}})
	d.eventually("the lab works once more", works)
}

func labsKeepToThemselves(d desk) {
	// Of 172.16.0.0/12, this leaves only 172.31.0.0/16.
	for _, taken := range []string{"172.16.0.0/13", "172.24.0.0/14", "172.28.0.0/15", "172.30.5.0/24"} {
		_, prefix, _ := net.ParseCIDR(taken)
		route := &netlink.Route{Dst: prefix, Type: syscall.RTN_BLACKHOLE, Table: 52}
		d.must(netlink.RouteAdd(route))
		defer netlink.RouteDel(route)
	}
	d.must(os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0)) // of the tests' own network
	defer os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("0"), 0)
	a, b := d.up("a", lab.Options{Hosts: 1, Detach: true}), d.up("b", lab.Options{Hosts: 1, Detach: true})
	if a.Underlay.String() != "172.31.0.0/16" || !netip.MustParsePrefix("10.128.0.0/9").Overlaps(b.Underlay) {
		d.Fatalf("the labs have %v and %v", a.Underlay, b.Underlay)
	}

	for _, name := range []string{"host-1", "control-1", lab.Router} {
		d.must(a.Inside(d.Context(), name, func() error {
			if routes, err := netlink.RouteGet(net.ParseIP(b.Node("host-1").IP)); err == nil {
				d.Errorf("%s has a way out: %v", name, routes)
			}
			return nil
		}))
	}
	if forwards, err := os.ReadFile("/proc/sys/net/ipv4/conf/lab-172-31/forwarding"); string(forwards) != "0\n" {
		d.Errorf("the caller's end forwards: %q, %v", forwards, err)
	}
	d.must(a.Down())
	d.must(d.perch("status", "--lab", b.Dir()).Run())
}

func ownerIsKilled(d desk) {
	dir := filepath.Join(d.dir, "lab")
	owner := d.perch("lab", "up", "--dir", dir, "--hosts", "1", "--controls", "1", "--reflectors", "1", "--dataplane", "linux")
	d.awaitLine(owner, "the lab is up")
	l, err := lab.Open(dir)
	d.must(err)
	d.start(l, "host-1")
	for _, name := range []string{"blue/web", "host-1"} {
		program := l.Command(d.Context(), name, "sh", "-c", "echo; while sleep 1; do :; done", dir)
		d.awaitLine(program, "")
		go program.Wait()
	}
	d.must(owner.Process.Kill())
	_ = owner.Wait()
	d.isClean()
}

func hypervisorIsKilled(d desk) {
	l := d.up("lab", lab.Options{Hosts: 1, Detach: true})
	d.must(syscall.Kill(l.Hypervisor.PID, syscall.SIGKILL))
	d.must(l.Down())
	if left := d.traces(); left != nil {
		d.Errorf("down left %q", left)
	}

	// With every node dead the lab counts as stopped, and the next one sweeps up.
	l = d.up("lab", lab.Options{Hosts: 1, Detach: true})
	d.apply(l, lab.Fault{Op: lab.Kill, Nodes: []string{"all"}})
	if next := d.up("lab", lab.Options{Hosts: 1}); next.Underlay != l.Underlay {
		d.Errorf("the old lab still has %v", l.Underlay)
	}
}

func startFails(d desk) {
	d.must(os.Link(filepath.Join(d.bin, "perch"), filepath.Join(d.dir, "perch")))
	d.must(os.Link(filepath.Join(d.bin, "perch-lab"), filepath.Join(d.dir, "perch-lab")))
	d.must(os.WriteFile(filepath.Join(d.dir, "perch-host"), []byte("#!/bin/sh\necho out of cheese\n"), 0o755))
	_, err := lab.Up(d.Context(), lab.Options{Dir: filepath.Join(d.dir, "lab"), Bin: d.dir, Hosts: 2, Dataplane: lab.Linux, Detach: true})
	if left := d.traces(); err == nil || !strings.Contains(err.Error(), "out of cheese") || left != nil {
		d.Errorf("got %v, which left %q", err, left)
	}
}

func withoutRights(d desk) {
	dir := filepath.Join(d.dir, "lab")
	// In a user namespace with no network of its own, 1000 is any user, and 0 is
	// what 'unshare -Ur' gives: every capability, but none over the network.
	for id, want := range map[int]string{1000: "needs CAP_SYS_ADMIN and CAP_NET_ADMIN", 0: "may not move between network namespaces"} {
		cmd := d.perch("lab", "up", "--dir", dir, "--hosts", "1", "--dataplane", "linux")
		mapping := []syscall.SysProcIDMap{{ContainerID: id, HostID: 0, Size: 1}}
		cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWUSER, UidMappings: mapping, GidMappings: mapping}
		d.refuses(cmd, want, "sudo unshare -nm")
	}
	if _, err := os.Stat(dir); err == nil {
		d.Error("the lab's directory was made")
	}
}

// Kernels differ on what a user namespace may do. The lab works, or says why not before it begins.
func inUserNamespace(d desk) {
	dir := filepath.Join(d.dir, "lab")
	const script = `"$0" lab up --dir "$1" --hosts 1 --controls 1 --reflectors 1 --dataplane linux --detach && "$0" lab down --dir "$1"`
	cmd := exec.Command(labtest.Need(d, "unshare", "util-linux"), "-Urnm", "sh", "-c", script, filepath.Join(d.bin, "perch"), dir)
	out, err := cmd.CombinedOutput()
	if _, absent := os.Stat(dir); err != nil && (absent == nil || !strings.Contains(string(out), "needs real root")) {
		d.Errorf("%v: %s", err, out)
	}
}
