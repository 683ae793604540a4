package enrol_test

import (
	"encoding/binary"
	"encoding/json"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/store/disk"
)

// lastEntry returns the end of a stopped control server's log.
func lastEntry(server *lab.Node) (last raft.Log) {
	log := must(disk.OpenLog(filepath.Join(server.DataDir, "log")))
	defer log.Close()
	_, end := log.Bounds()
	must(0, log.GetLog(end, &last))
	return last
}

// byEndOfLog sorts stopped control servers, with the one that has come furthest first.
func byEndOfLog(servers []*lab.Node) []*lab.Node {
	return slices.SortedFunc(slices.Values(servers), func(a, b *lab.Node) int {
		p, q := lastEntry(a), lastEntry(b)
		return slices.Compare([]uint64{q.Term, q.Index}, []uint64{p.Term, p.Index})
	})
}

// leaveInFlight adds a write to a stopped server's log, as if it had led, and died before it could pass that on.
func leaveInFlight(server *lab.Node, op api.Op) {
	last := lastEntry(server)
	envelope := append(binary.BigEndian.AppendUint64(nil, last.Term), make([]byte, 16)...)
	cmd := intent.Command{At: time.Now(), Ops: []intent.Op{{Op: op}}}
	log := must(disk.OpenLog(filepath.Join(server.DataDir, "log")))
	defer log.Close()
	entry := &raft.Log{Index: last.Index + 1, Term: last.Term, Type: raft.LogCommand, Data: append(envelope, cmd.Encode()...)}
	must(0, log.StoreLog(entry))
}

// Bug 152. The snapshot has a move that the cluster went on without. The rollback commits it, and
// host-4, which has been away since before the snapshot, could take it, and show it to the newer disks.
// Bug 244. It also has the start of a removal, whose roster every node would save in its node directory.
func TestTheNewerDisksEndAHaltThoughTheSnapshotHadAWriteInFlight(t *testing.T) {
	c := newCloud(t, 3)
	c.do(lab.Pause, "host-4")
	c.do(lab.Kill, "controls", "reflectors")
	controls := byEndOfLog(c.lab.Controls())
	goBack := []string{controls[0].Name, controls[1].Name, "reflectors"}
	keepDisks := func() (putBack func()) {
		var disks []func()
		for _, node := range must(c.lab.Select(goBack...)) {
			disks = append(disks, snapshotOf(t, node.DataDir))
		}
		return func() {
			for _, putBack := range disks {
				putBack()
			}
		}
	}
	withoutTheMove := keepDisks()
	leaveInFlight(controls[0], api.Op{Verb: api.Move, Tenant: "blue", VM: "web", Host: "host-3"})
	leaveRemovalInFlight(controls[0])
	older := keepDisks()
	withoutTheMove()
	c.do(lab.Restart, "controls", "reflectors")
	c.eventually("web is moved", func() bool {
		_, err := c.client.Move(t.Context(), "blue", "web", "host-2")
		return err == nil && c.delivers("host-1", c.blue, c.web.Address, 2)
	})

	c.do(lab.Kill, "controls", "reflectors")
	newer := keepDisks()
	older()
	c.do(lab.Resume, "host-4")
	for range 2 { // after a restart, the servers' commit records have the move too
		c.do(lab.Restart, goBack...)
		c.haltsWithoutAWrite(slices.Index(c.lab.Controls(), controls[0]))
		c.staysHalted(time.Second, func() {
			if first, _ := c.send("host-4", c.blue, c.web.Address); first.Next == 3 {
				t.Error("host-4 has taken a move that only the rollback has brought back")
			}
		})
		c.do(lab.Kill, goBack...)
	}

	newer()
	c.do(lab.Restart, "controls", "reflectors")
	c.eventually("host-4 has caught up", func() bool { return c.delivers("host-4", c.blue, c.web.Address, 2) })
	c.putTenant("red")
}

// leaveRemovalInFlight is leaveInFlight, for the first step of the last reflector's removal.
func leaveRemovalInFlight(server *lab.Node) {
	last := lastEntry(server)
	log := must(disk.OpenLog(filepath.Join(server.DataDir, "log")))
	defer log.Close()
	var first raft.Log // which has a lab's only roster
	must(0, log.GetLog(1, &first))
	configuration := raft.DecodeConfiguration(first.Data)
	var members roster.Roster
	must(0, json.Unmarshal([]byte(configuration.Servers[0].Address), &members))
	members.Version++
	members.Reflectors[len(members.Reflectors)-1].State = roster.Leaving
	configuration.Servers[0].Address = raft.ServerAddress(members.Statement())
	must(0, log.StoreLog(&raft.Log{Index: last.Index + 1, Term: last.Term, Type: raft.LogConfiguration, Data: raft.EncodeConfiguration(configuration)}))
}

// The other side of bug 244: with no rollback, the roster is only late.
func TestARemovalThatWasInFlightAtALossOfPowerIsFinished(t *testing.T) {
	c := newCloud(t, 3)
	c.do(lab.Kill, "controls", "reflectors")
	controls := byEndOfLog(c.lab.Controls())
	leaveRemovalInFlight(controls[0])
	c.do(lab.Restart, controls[0].Name, controls[1].Name, "reflectors")
	c.eventually("the reflector is removed", func() bool {
		members, err := c.client.Members(t.Context())
		return err == nil && !slices.ContainsFunc(members.Items, func(m api.Member) bool { return m.Name == "reflector-3" })
	})
	c.putTenant("red")
}
