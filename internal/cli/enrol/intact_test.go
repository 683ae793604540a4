package enrol_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
	"github.com/kestrel-mobile/perch/internal/protocol/lineage"
)

// control-2 and every reflector go back to a snapshot, control-3 was down during a
// write, and control-1, which has it, returns only after the others have halted.
func TestTheOneServerThatKeptItsDiskEndsAHaltWithNothingLost(t *testing.T) {
	c := newCloud(t, 3)
	c.do(lab.Kill, "control-3")
	var disks []func()
	c.do(lab.Pause, "control-2", "reflectors")
	for _, node := range c.servers()[1:] {
		disks = append(disks, snapshotOf(t, node.DataDir))
	}
	c.do(lab.Resume, "control-2", "reflectors")
	green := c.putTenant("green")
	db := must(c.client.Converged().Start(t.Context(), "green", "db", "host-2"))

	c.do(lab.Kill, "control-1", "control-2", "reflectors")
	for _, putBack := range disks {
		putBack()
	}
	c.do(lab.Restart, "control-2", "control-3", "reflectors")
	c.eventually("the others halt", func() bool {
		_, err := c.client.On(1).VM(t.Context(), "blue", "web")
		return err != nil && strings.Contains(err.Error(), "halted")
	})
	c.do(lab.Restart, "control-1")
	c.eventually("control-1 says that it has more", func() bool {
		status, err := c.client.On(0).Status(t.Context())
		return err == nil && strings.Contains(status.Waiting, "the leader lacks confirmed writes")
	})

	// The steps in docs/rollback.md.
	c.do(lab.Kill, "controls")
	c.do(lab.Restart, "control-1")
	must(c.lab.Apply(t.Context(), lab.Fault{Op: lab.Restart, Nodes: []string{"control-2", "control-3"}, Disk: "empty"}))
	for _, server := range c.lab.Controls()[:2] {
		out, err := exec.Command(filepath.Join(c.bin, "perch"), "control", "override", "--accept-data-loss", "--data-dir", server.DataDir).CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	c.putTenant("red")
	c.eventually("the VM is there, and reachable", func() bool {
		_, err := c.client.VM(t.Context(), "green", "db")
		return err == nil && c.delivers("host-1", green, db.Address, uint32(c.lab.Node("host-2").ID))
	})
}

// control-3 lags but never restarts, and elects a leader with control-2, which has
// gone back together with the reflectors. The hosts take a moment to show it.
func TestAServerThatNeverRestartedWaitsForTheHostsToo(t *testing.T) {
	c := newCloud(t, 3)
	var disks []func()
	c.do(lab.Pause, "control-2", "control-3", "reflectors")
	for _, node := range append(c.lab.Reflectors()[:3:3], c.lab.Node("control-2")) {
		disks = append(disks, snapshotOf(t, node.DataDir))
	}
	c.do(lab.Resume, "control-2", "reflectors")
	c.putTenant("green") // which may still reach control-3, from its socket's buffer
	must(c.client.On(0).Converged().Start(t.Context(), "green", "db", "host-2"))

	c.do(lab.Pause, "hosts")
	c.do(lab.Kill, "control-1", "control-2", "reflectors")
	for _, putBack := range disks {
		putBack()
	}
	c.do(lab.Resume, "control-3")
	c.do(lab.Restart, "control-2", "reflectors")
	resume := time.AfterFunc(1000*time.Millisecond, func() { c.do(lab.Resume, "hosts") })
	defer resume.Stop()
	var readers sync.WaitGroup
	defer readers.Wait()
	control3 := c.client.On(2)
	halted := func(err error) bool { return err != nil && strings.Contains(err.Error(), "halted") }
	readers.Go(func() {
		if _, err := control3.VM(t.Context(), "blue", "web"); err == nil {
			t.Error("control-3 answered a read from the older history")
		}
	})
	c.eventually("control-3 halts", func() bool {
		_, err := control3.PutTenant(t.Context(), "intruder", "10.0.0.0/16")
		if err == nil {
			t.Fatal("control-3 confirmed a write on the older history")
		}
		return halted(err)
	})
}

// The same, but both of the other servers go back. All three answer each survey, so none rests on a reflector.
func TestAServerThatNeverRestartedWaitsWhenBothOthersWentBack(t *testing.T) {
	c := newCloud(t, 3)
	var disks []func()
	c.do(lab.Pause, "controls", "reflectors")
	for _, node := range append(c.lab.Reflectors()[:3:3], c.lab.Controls()[:2]...) {
		disks = append(disks, snapshotOf(t, node.DataDir))
	}
	must(c.lab.Apply(t.Context(), lab.Fault{Op: lab.Cut, Nodes: []string{"control-3"}, From: []string{"control-1", "control-2"}}))
	c.do(lab.Resume, "controls", "reflectors")
	// A killed leader's kernel goes on sending all that is in its connection to control-3. The write would arrive when the cut heals, and not be lost.
	c.eventually("the other two have given up their connections to control-3", func() bool {
		health, err := c.client.On(0).Health(t.Context())
		return err == nil && !slices.ContainsFunc(health.Controls, func(s api.ControlHealth) bool {
			return s.Name != "control-3" && !slices.Contains(s.Unreached, "control-3")
		})
	})
	c.eventually("the other two save a write", func() bool {
		_, err := c.client.On(0).Converged().Start(t.Context(), "blue", "db", "host-2")
		return err == nil
	})

	c.do(lab.Pause, "hosts")
	c.do(lab.Kill, "control-1", "control-2", "reflectors")
	for _, putBack := range disks {
		putBack()
	}
	c.do(lab.Heal)
	c.do(lab.Restart, "control-1", "control-2", "reflectors")
	resume := time.AfterFunc(1500*time.Millisecond, func() { c.do(lab.Resume, "hosts") })
	defer resume.Stop()
	c.haltsWithoutAWrite(2)
}

// control-3 takes no part in Raft, so nothing tells it that the others have restarted.
func TestAServerWithAFailedDiskWaitsWhenBothOthersWentBack(t *testing.T) {
	c := newCloud(t, 3)
	failing := c.lab.Controls()[2]
	c.eventually("control-3 has passed its check", func() bool {
		_, err := c.client.On(2).VM(t.Context(), "blue", "web")
		return err == nil
	})
	var disks []func()
	c.do(lab.Pause, "controls", "reflectors")
	for _, node := range append(c.lab.Reflectors()[:3:3], c.lab.Controls()[:2]...) {
		disks = append(disks, snapshotOf(t, node.DataDir))
	}
	// It can write to no open file, and cannot open its log again.
	must(0, unix.Prlimit(failing.PID, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
	log := filepath.Join(failing.DataDir, "log")
	must(0, os.Rename(log, log+".away"))
	must(0, os.WriteFile(log, nil, 0o600))
	c.do(lab.Resume, "controls", "reflectors")
	c.eventually("the other two save a write", func() bool {
		_, err := c.client.On(0).Converged().Start(t.Context(), "blue", "db", "host-2")
		return err == nil
	})

	c.do(lab.Pause, "hosts")
	c.do(lab.Kill, "control-1", "control-2", "reflectors")
	for _, putBack := range disks {
		putBack()
	}
	restarted := time.Now()
	c.do(lab.Restart, "control-1", "control-2", "reflectors")
	c.eventually("control-3 confirms a write, as no host shows the rollback", func() bool {
		_, err := c.client.On(2).PutTenant(t.Context(), "green", "10.0.0.0/16")
		return err == nil
	})
	if waited := time.Since(restarted); waited < lineage.ListenTime {
		t.Errorf("the hosts had only %v to show the rollback", waited)
	}
}

// The leader is cut off with writes in its log that nobody else has. The others give the
// same seqs to another write, and lose it. The old leader's log then wins.
func TestAFormerLeadersUnconfirmedWritesHideNoRollback(t *testing.T) {
	c := newCloud(t, 3)
	leader := must(c.client.Status(t.Context())).Leader
	old := slices.IndexFunc(c.lab.Controls(), func(n *lab.Node) bool { return n.Name == leader })
	goesBack := c.lab.Controls()[(old+1)%3]
	dies := c.lab.Controls()[(old+2)%3]
	var disks []func()
	c.do(lab.Pause, goesBack.Name, "reflectors")
	for _, node := range append(c.lab.Reflectors()[:3:3], goesBack) {
		disks = append(disks, snapshotOf(t, node.DataDir))
	}
	c.do(lab.Resume, goesBack.Name, "reflectors")

	must(c.client.On(old).VM(t.Context(), "blue", "web")) // so that the connection is open
	must(c.lab.Apply(t.Context(), lab.Fault{Op: lab.Cut, Nodes: []string{leader}, From: []string{goesBack.Name, dies.Name}}))
	_, err := c.client.On(old).Start(t.Context(), "blue", "unconfirmed", "host-3")
	if err == nil {
		t.Fatal("a leader that was cut off confirmed a write")
	}
	t.Log("the old leader answered:", err)
	must(c.client.On((old+1)%3).Converged().Start(t.Context(), "blue", "db", "host-2"))

	c.do(lab.Kill, goesBack.Name, dies.Name, "reflectors")
	for _, putBack := range disks {
		putBack()
	}
	c.do(lab.Heal)
	c.do(lab.Restart, goesBack.Name, "reflectors")
	c.haltsWithoutAWrite(old)
}

// haltsWithoutAWrite sends writes to one server until it says that the cluster has halted.
func (c *cloud) haltsWithoutAWrite(server int) {
	c.Helper()
	c.eventually("the server halts", func() bool {
		_, err := c.client.On(server).PutTenant(c.Context(), "intruder", "10.0.0.0/16")
		if err == nil {
			c.Fatalf("control-%d confirmed a write on the older history", server+1)
		}
		return strings.Contains(err.Error(), "halted")
	})
}
