package enrol_test

import (
	"errors"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/harness/lab"
)

// A revocation takes no seq, and no route changes with it.
func TestHostsShowTheLossOfARevocation(t *testing.T) {
	c := newCloud(t, 1)
	_, _, err := c.client.CreateToken(t.Context(), "leaked", api.Grant{Role: api.Reader})
	must(0, err)
	rollBack := c.snapshot()
	must(c.client.RevokeToken(t.Context(), "leaked"))
	time.Sleep(3 * time.Second) // by when every host has any change
	rollBack()
	c.haltsWithoutAWrite(0)
}

// The hosts are frozen, so only control-3 can tell. It need do so only once.
func TestAServerThatRanOnHaltsTheTwoThatWentBack(t *testing.T) {
	c := newCloud(t, 3)
	var disks []func()
	c.do(lab.Pause, "controls", "reflectors")
	for _, node := range append(c.lab.Reflectors()[:3:3], c.lab.Controls()[:2]...) {
		disks = append(disks, snapshotOf(t, node.DataDir))
	}
	c.do(lab.Resume, "controls", "reflectors")
	c.putTenant("green")
	c.eventually("control-3 has the write", func() bool {
		_, err := c.client.On(2).Tenant(t.Context(), "green")
		return err == nil
	})

	c.do(lab.Pause, "hosts", "control-3")
	c.do(lab.Kill, "control-1", "control-2", "reflectors")
	for _, putBack := range disks {
		putBack()
	}
	c.do(lab.Restart, "control-1", "control-2", "reflectors")
	c.eventually("the two go on, as nobody can tell them", func() bool {
		_, err := c.client.On(0).PutTenant(t.Context(), "red", "10.0.0.0/16")
		return err == nil
	})
	c.do(lab.Resume, "control-3")
	c.eventually("control-1 halts", func() bool {
		if _, err := c.client.On(2).PutTenant(t.Context(), "intruder", "10.0.0.0/16"); err == nil {
			t.Fatal("control-3 confirmed a write on the older history")
		}
		_, err := c.client.On(0).VM(t.Context(), "blue", "web")
		return err != nil && strings.Contains(err.Error(), "halted")
	})
	c.do(lab.Kill, "controls")
	c.do(lab.Restart, "control-1", "control-2")
	c.haltsWithoutAWrite(1)
}

// Bug 132. The server cannot tell this from having been resumed from a snapshot.
func TestWithNoReflectorNoVMIsReadAndTheClusterCanBeMended(t *testing.T) {
	c := newCloud(t, 1)
	_, secret, err := c.client.CreateToken(t.Context(), "viewer", api.Grant{Role: api.Reader})
	must(0, err)
	viewer := must(api.New(api.Config{Servers: c.lab.API, CAFile: c.lab.CA, Token: secret}))
	defer viewer.Close()
	must(viewer.Search(t.Context(), "web"))
	c.do(lab.Kill, "reflectors")
	c.eventually("a read is refused for want of a reflector", func() bool {
		_, err := c.client.On(0).VM(t.Context(), "blue", "web")
		if err == nil {
			t.Fatal("a VM was read that no reflector had vouched for")
		}
		return api.CodeOf(err) == api.CodeNoMajority && strings.Contains(err.Error(), "start a reflector")
	})
	must(c.client.Status(t.Context()))
	if _, err := c.client.On(0).Backup(t.Context()); api.CodeOf(err) != api.CodeNoMajority {
		t.Errorf("a backup that no reflector had vouched for got the error %v", err)
	}
	if _, err := viewer.On(0).Search(t.Context(), "web"); api.CodeOf(err) != api.CodeNoMajority {
		t.Errorf("a search by a token that no reflector had vouched for got the error %v", err)
	}
	if _, err := c.client.On(0).RemoveMember(t.Context(), "control-1"); api.CodeOf(err) != api.CodeNoMajority {
		t.Errorf("a control server's removal, by a token that no reflector had vouched for, got the error %v", err)
	}
	_, _, err = c.client.CreateToken(t.Context(), "next", api.Grant{Role: api.Invited, Joins: "reflector", TTLSeconds: 60})
	must(0, err)
	c.do(lab.Restart, "reflectors")
	c.eventually("the VM can be read", func() bool {
		_, err := c.client.VM(t.Context(), "blue", "web")
		return err == nil
	})
}

func TestAnOverrideOutlivesEveryReflector(t *testing.T) {
	c := newCloud(t, 3)
	c.do(lab.Kill, "controls", "reflectors")
	c.do(lab.Restart, "control-1", "control-2")
	for i, server := range c.lab.Controls()[:2] {
		c.eventually(server.Name+" waits", func() bool {
			status, err := c.client.On(i).Status(t.Context())
			return err == nil && strings.Contains(status.Waiting, "cannot tell")
		})
	}
	for _, server := range c.lab.Controls()[:2] {
		out, err := exec.Command(filepath.Join(c.bin, "perch"), "control", "override", "--accept-data-loss", "--data-dir", server.DataDir).CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	c.eventually("the VM can be read", func() bool {
		_, err := c.client.On(0).VM(t.Context(), "blue", "web")
		return err == nil
	})
}

// The hosts' machines have not booted, so their new agents know what the last ones held.
func TestAgentsThatRestartStillShowARollback(t *testing.T) {
	c := newCloud(t, 1)
	rollBack := c.snapshot()
	must(c.client.Converged().Move(t.Context(), "blue", "web", "host-2"))
	c.do(lab.Kill, "hosts")
	rollBack()
	c.do(lab.Restart, "hosts")
	c.staysHalted(4500*time.Millisecond, func() {
		if c.delivers("host-3", c.blue, c.web.Address, 1) {
			t.Fatal("host-3 has gone back, and delivers at the host that web had left")
		}
	})
	c.override()
	c.eventually("the hosts are back at the snapshot", func() bool { return c.delivers("host-3", c.blue, c.web.Address, 1) })
}

// Bug P3. The hosts have booted, but their disks have not gone back.
func TestHostsThatHaveBootedStillShowARollback(t *testing.T) {
	c := newCloud(t, 1)
	rollBack := c.snapshot()
	moved := must(c.client.Converged().Move(t.Context(), "blue", "web", "host-2"))
	c.eventually("host-3 has saved the checkpoint", func() bool {
		return uint64(savedCheckpoint(c.nodeDir("host-3")).Seq) >= moved.Seq
	})
	c.do(lab.Kill, "hosts")
	rollBack()
	c.boot("hosts")
	c.staysHalted(4500*time.Millisecond, func() {
		if c.delivers("host-3", c.blue, c.web.Address, 1) {
			t.Fatal("host-3 has gone back, and delivers at the host that web had left")
		}
	})
	c.override()
	c.eventually("the hosts are back at the snapshot", func() bool { return c.delivers("host-3", c.blue, c.web.Address, 1) })
}

// Every node that knew of the write has gone back, as no host was running. What is left is, bit for bit,
// the cluster before the write after a loss of power, which must go on: see journal/bugs/P3-nobody-knows.md.
func TestAWriteSurvivesTheRollbackOfEveryNode(t *testing.T) {
	c := newCloud(t, 1)
	rollBack := c.snapshot()
	c.do(lab.Kill, "hosts")
	c.putTenant("green")
	rollBack()
	c.boot("hosts")
	knownbug.Expect(t, knownbug.Bug{ID: "P3", Failure: "the confirmed tenant is gone"}, func() (lost error) {
		c.eventually("the server answers, or halts", func() bool {
			_, err := c.client.Tenant(t.Context(), "green")
			if problem, ok := errors.AsType[*api.Problem](err); ok && problem.Code == api.CodeNoTenant {
				lost = errors.New("the confirmed tenant is gone")
			}
			return lost != nil || err == nil || strings.Contains(err.Error(), "halted")
		})
		return lost
	})
}
