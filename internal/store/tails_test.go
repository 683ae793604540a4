package store

import (
	"slices"
	"strings"
	"testing"

	"github.com/hashicorp/raft"
)

// tailCommand is about the size of each command in a tail.
const tailCommand = 200

// leaveTail kills the leader as if it had just taken a flood of commands that reached nobody else.
func (c *cluster) leaveTail(leader, cmd string) {
	c.kill(leader)
	s := must(openStorage(c.path(leader), quiet, func(error) {}))
	defer s.close()
	last := s.current().Last
	tail := make([]*raft.Log, maxWaitingCommands)
	for i := range tail {
		data := seal(envelope{term: last.Term}, []byte(cmd+" "+strings.Repeat("x", tailCommand)))
		tail[i] = &raft.Log{Index: last.Index + 1 + uint64(i), Term: last.Term, Type: raft.LogCommand, Data: data}
	}
	must(0, s.StoreLogs(tail))
	must(0, s.stamp())
}

// Two leaders in turn took a flood and committed none of it. They are now the
// majority, so nothing is saved until they have found where their logs part.
func TestLogsWithLongUnconfirmedEndsAreMatchedAtOnce(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3)
	first, others := c.roles()
	c.write(first, "before")
	c.leaveTail(first, "dropped")
	c.write(others[0], "between")
	second, third := c.roles()
	c.write(second, "last")
	c.kill(third...)
	c.leaveTail(second, "kept")

	// Each refusal costs a full message. So the bytes show how many there were, on a machine of any speed.
	limit := c.carried.Load() + 20*maxWaitingCommands*tailCommand
	c.start(first, second)
	c.until("a write is saved", func() bool {
		_, err := c.propose(first, "after")
		if c.carried.Load() > limit {
			t.Fatal("the leader has sent twenty times what the follower lacked")
		}
		return err == nil
	})
	for _, cmd := range []string{"before", "between", "last", "after"} {
		c.expect(cmd, first, second)
	}
	if slices.Contains(c.read(first), "dropped") {
		t.Error("a command of the earlier leader's end was applied")
	}
}
