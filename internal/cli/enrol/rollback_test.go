package enrol_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
	"github.com/kestrel-mobile/perch/harness/lab/labtest"
	"github.com/kestrel-mobile/perch/internal/store/disk"
	"github.com/kestrel-mobile/perch/probe"
)

// A cloud is a lab with four hosts, the tenant blue, and its VM web on host-1.
type cloud struct {
	*testing.T
	lab    *lab.Lab
	bin    string
	client *api.Client
	prober *probe.Client
	blue   api.Tenant
	web    api.Change
}

func newCloud(t *testing.T, servers int) *cloud {
	t.Parallel()
	c := &cloud{T: t, bin: labtest.RaceBin(t)}
	c.lab = must(lab.Up(t.Context(), lab.Options{Hosts: 4, Controls: servers, Reflectors: servers, Bin: c.bin}))
	c.client = must(c.lab.Client())
	c.prober = must(probe.NewClient(netip.Addr{}, c.lab.Key()))
	t.Cleanup(func() {
		for _, node := range c.lab.Nodes {
			log, _ := os.ReadFile(c.lab.LogFile(node))
			if t.Failed() || strings.Contains(string(log), "DATA RACE") {
				t.Errorf("%s:\n%s", node.Name, log)
			}
		}
		c.client.Close()
		must(0, errors.Join(c.prober.Close(), c.lab.Down()))
	})
	c.blue = must(c.client.PutTenant(t.Context(), "blue", "10.0.0.0/16"))
	c.web = must(c.client.Converged().Start(t.Context(), "blue", "web", "host-1"))
	return c
}

func (c *cloud) do(op string, nodes ...string) {
	must(c.lab.Apply(c.Context(), lab.Fault{Op: op, Nodes: nodes}))
}

func (c *cloud) nodeDir(name string) string {
	argv := must(c.lab.Select(name))[0].Argv
	return argv[slices.Index(argv, "--node-dir")+1]
}

// boot starts hosts that were killed, as if their machines had lost power.
func (c *cloud) boot(hosts ...string) {
	for _, node := range must(c.lab.Select(hosts...)) {
		must(0, os.RemoveAll(node.Argv[slices.Index(node.Argv, "--run-dir")+1]))
	}
	c.do(lab.Restart, hosts...)
}

func (c *cloud) servers() []*lab.Node { return slices.Concat(c.lab.Controls(), c.lab.Reflectors()) }

// snapshotOf copies a data directory, and returns what puts it back. Like a snapshot of
// the file system, that leaves the stamp file as it was, by which a server would recognise a copy.
func snapshotOf(t *testing.T, dir string) (putBack func()) {
	saved := t.TempDir()
	must(0, os.CopyFS(saved, os.DirFS(dir)))
	must(0, os.RemoveAll(filepath.Join(saved, "stamp")))
	return func() {
		for _, entry := range must(os.ReadDir(dir)) {
			if entry.Name() != "stamp" {
				must(0, os.RemoveAll(filepath.Join(dir, entry.Name())))
			}
		}
		must(0, os.CopyFS(dir, os.DirFS(saved)))
		for _, name := range []string{"committed", "witness"} { // these hold their own time of writing
			if _, err := os.Stat(filepath.Join(dir, name)); err == nil {
				var value json.RawMessage
				cell := must(disk.OpenCell(filepath.Join(dir, name), &value))
				must(0, errors.Join(cell.Store(value), cell.Close()))
			}
		}
	}
}

// snapshot keeps the disks of all servers at one instant, and returns what restarts them from there.
func (c *cloud) snapshot() (rollBack func()) {
	var disks []func()
	c.do(lab.Pause, "controls", "reflectors")
	for _, node := range c.servers() {
		disks = append(disks, snapshotOf(c.T, node.DataDir))
	}
	c.do(lab.Resume, "controls", "reflectors")
	return func() {
		c.do(lab.Kill, "controls", "reflectors")
		for _, putBack := range disks {
			putBack()
		}
		c.do(lab.Restart, "controls", "reflectors")
	}
}

// send returns the first report of a probe from a host, and the last.
func (c *cloud) send(from string, tenant api.Tenant, to netip.Addr) (first, last probe.Report) {
	ctx, cancel := context.WithTimeout(c.Context(), time.Second)
	defer cancel()
	path, _ := c.prober.Trace(ctx, netip.MustParseAddrPort(c.lab.Node(from).Probe), tenant.ID, to)
	if len(path) == 0 {
		return first, last
	}
	return path[0], path[len(path)-1]
}

func (c *cloud) delivers(from string, tenant api.Tenant, to netip.Addr, host uint32) bool {
	_, last := c.send(from, tenant, to)
	return last.Result == probe.Delivered && last.Host == host
}

func (c *cloud) eventually(what string, holds func() bool) {
	c.Helper()
	(&site{T: c.T}).eventually(what, holds)
}

// staysHalted tries writes and reads on every server for some time, and calls check meanwhile.
func (c *cloud) staysHalted(length time.Duration, check func()) {
	c.Helper()
	ctx, cancel := context.WithTimeout(c.Context(), length)
	defer cancel()
	var callers sync.WaitGroup
	repeat := func(what string, try func(*api.Client) error) {
		for server := range c.lab.API {
			callers.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
					if try(c.client.On(server)) == nil {
						c.Errorf("control-%d answered %s from the older history", server+1, what)
						return
					}
				}
			})
		}
	}
	repeat("a write", func(client *api.Client) error {
		_, err := client.PutTenant(ctx, "intruder", "10.0.0.0/16")
		return err
	})
	repeat("a read", func(client *api.Client) error {
		_, err := client.VM(ctx, "blue", "web")
		return err
	})
	repeat("a search", func(client *api.Client) error {
		_, err := client.Search(ctx, "web")
		return err
	})
	for ; ctx.Err() == nil && !c.Failed(); time.Sleep(50 * time.Millisecond) {
		check()
	}
	callers.Wait()
	if c.Failed() {
		c.FailNow()
	}
}

// override does what perch status advises.
func (c *cloud) override() {
	c.Helper()
	perch := filepath.Join(c.bin, "perch")
	status, _ := exec.Command(perch, "status", "--lab", c.lab.Dir()).CombinedOutput()
	c.Logf("%s", status)
	// If the roster has changed since the snapshot, each server finds its disk old before it hears any host.
	if !regexp.MustCompile(`(?s)^FAILING.*(rolled back|its disk is old).*perch control override`).Match(status) {
		c.Fatal("perch status does not say what has happened, and how to go on")
	}
	overridden := c.lab.Controls()[:1]
	if bytes.Contains(status, []byte("its disk is old")) {
		overridden = c.lab.Controls()
	}
	for i, server := range overridden {
		out, err := exec.Command(perch, "control", "override", "--accept-data-loss", "--data-dir", server.DataDir).CombinedOutput()
		// Once a majority goes on, the others may follow it before they are asked.
		followed := 2*i > len(overridden) && bytes.Contains(out, []byte("is not waiting"))
		if err != nil && !followed {
			c.Fatalf("%v: %s", err, out)
		}
	}
	c.eventually("the cluster works again", func() bool {
		health, err := c.client.Health(c.Context())
		lags := func(s api.ControlHealth) bool { return s.State != api.Current }
		return err == nil && health.Verdict != api.Failing && (len(overridden) == 1 || !slices.ContainsFunc(health.Controls, lags))
	})
}

// putTenant keeps trying, as the servers may have just started.
func (c *cloud) putTenant(name string) (tenant api.Tenant) {
	c.Helper()
	c.eventually("a write succeeds", func() bool {
		var err error
		tenant, err = c.client.PutTenant(c.Context(), name, "10.0.0.0/16")
		return err == nil
	})
	return tenant
}

func TestARollbackOfEveryServerHaltsTheCluster(t *testing.T) {
	t.Parallel()
	for _, servers := range []int{1, 3} {
		t.Run(fmt.Sprint(servers, " of each"), func(t *testing.T) {
			c := newCloud(t, servers)
			rollBack := c.snapshot()
			var issued []uint32
			for range 2 { // the second time, the hosts hold the epoch of the first override
				lost := c.putTenant("lost")
				if slices.Contains(issued, lost.ID) {
					t.Errorf("the tenant id %d was issued twice", lost.ID)
				}
				issued = append(issued, lost.ID)
				must(c.client.Converged().Move(t.Context(), "blue", "web", "host-2"))
				hostsStandStill := func() {
					if !c.delivers("host-3", c.blue, c.web.Address, 2) {
						t.Error("host-3 no longer reaches web where it was moved to")
					}
				}

				rollBack()
				c.staysHalted(4500*time.Millisecond, hostsStandStill)
				c.override()
				c.eventually("the hosts are back at the snapshot", func() bool { return c.delivers("host-3", c.blue, c.web.Address, 1) })
			}
		})
	}
}

// One change is enough, although it is a start at home, for which no route is sent.
// And the halt outlasts every process that knew of it.
func TestOnlyAnOperatorEndsAHalt(t *testing.T) {
	c := newCloud(t, 3)
	rollBack := c.snapshot()
	must(c.client.Converged().Start(t.Context(), "blue", "db", "host-4"))
	c.do(lab.Kill, "host-1..host-3")
	rollBack()
	c.staysHalted(3*time.Second, func() {})

	c.do(lab.Kill, "hosts", "controls", "reflectors")
	c.do(lab.Restart, "controls", "reflectors")
	c.boot("hosts")
	c.staysHalted(4*time.Second, func() {
		if first, _ := c.send("host-4", c.blue, c.web.Address); first.Result == probe.Forwarded {
			t.Error("a host that restarted has taken the older history")
		}
	})
	c.override()
	c.putTenant("red")
}

func TestServersThatAreAllEmptiedAreNoNewCluster(t *testing.T) {
	c := newCloud(t, 3)
	must(c.lab.Apply(t.Context(), lab.Fault{Op: lab.Restart, Nodes: []string{"controls", "reflectors"}, Disk: lab.DiskEmpty}))
	c.staysHalted(4500*time.Millisecond, func() {
		if !c.delivers("host-3", c.blue, c.web.Address, 1) {
			t.Error("host-3 no longer reaches web")
		}
	})
}

// The hosts that hold the lost changes are cut off, and the others lost power before they had saved them,
// so the servers cannot know. They find out when the cut heals.
func TestAHostThatReturnsLateMixesNoHistories(t *testing.T) {
	c := newCloud(t, 3)
	ctx := t.Context()
	rollBack := c.snapshot()
	lost := c.putTenant("lost")
	must(c.client.Converged().Move(ctx, "blue", "web", "host-4"))
	must(c.lab.Apply(ctx, lab.Fault{Op: lab.Cut, Nodes: []string{"host-3", "host-4"}, From: []string{"reflectors"}}))
	c.do(lab.Kill, "host-1", "host-2")
	rollBack()
	for _, host := range []string{"host-1", "host-2"} {
		must(0, os.RemoveAll(filepath.Join(c.nodeDir(host), "edits.json")))
	}
	c.boot("host-1", "host-2")

	red := c.putTenant("red")
	if red.ID == lost.ID {
		t.Errorf("the tenant id %d was issued twice", red.ID)
	}
	var late api.Change
	c.eventually("host-2 takes a VM", func() bool {
		var err error
		late, err = c.client.Start(ctx, "blue", "late", "host-2")
		return err == nil
	})
	for n := range 21 { // the log grows past the cursors of the hosts that are away
		must(c.client.Move(ctx, "blue", "late", fmt.Sprint("host-", 1+n%2)))
	}

	holdsOneHistory := func() {
		if first, _ := c.send("host-3", c.blue, late.Address); first.Result == probe.Forwarded && first.Next == 1 {
			t.Error("host-3 has a route of the new history")
		}
		if !c.delivers("host-3", c.blue, c.web.Address, 4) {
			t.Error("host-3 no longer reaches web where the lost history put it")
		}
	}
	c.do(lab.Heal)
	for healed := time.Now(); time.Since(healed) < 3*time.Second && !t.Failed(); time.Sleep(50 * time.Millisecond) {
		holdsOneHistory()
	}
	c.staysHalted(2*time.Second, holdsOneHistory)

	c.override()
	c.eventually("host-3 follows the history that was kept", func() bool {
		return c.delivers("host-3", c.blue, c.web.Address, 1) && c.delivers("host-3", c.blue, late.Address, 1)
	})
}

func TestTheNewerDisksOrABackupEndAHalt(t *testing.T) {
	s := newSite(t)
	client, blue := s.inhabit("")
	web := must(client.Start(t.Context(), "blue", "web", "host-1"))
	servers := []string{"control-1", "reflector-1", "reflector-2"}
	restartWith := func(disks []func()) (replaced []func()) {
		for _, name := range servers {
			s.stop(name)
		}
		for _, name := range servers {
			replaced = append(replaced, snapshotOf(t, filepath.Join(s.dir, name+"-data")))
		}
		for _, putBack := range disks {
			putBack()
		}
		for _, name := range servers {
			s.start(name, s.advice[name], "")
		}
		return replaced
	}
	awaitHalt := func() {
		s.eventually("the cluster has halted", func() bool {
			_, err := s.try("perch status")
			return err != nil && strings.Contains(err.Error(), "rolled back")
		})
	}

	older := restartWith(nil)
	s.run("perch status --wait 30s")
	must(client.Move(t.Context(), "blue", "web", "host-2"))
	newer := restartWith(older)
	awaitHalt()
	restartWith(newer)
	s.run("perch status --wait 30s")
	s.goesTo(blue, web, 2, 1, 2, 3)

	s.run("perch backup backup")
	must(client.Move(t.Context(), "blue", "web", "host-3"))
	restartWith(older)
	awaitHalt()
	s.goesTo(blue, web, 3, 1, 2, 3)
	s.stop("control-1")
	s.restore(2, "epoch 2")
	s.goesTo(blue, web, 2, 1, 2, 3)
	s.run("perch vm move blue/web host-1 --wait")
}
