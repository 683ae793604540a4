package store

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/hashicorp/raft"
)

func TestTheLeaderRefusesACommandThatItCannotRead(t *testing.T) {
	t.Parallel()
	c := planCluster(t, 3, 1)
	c.unreadable = map[string]string{"c1": "v2", "c2": "v2", "c3": "v2"}
	c.start(c.everyone()...)
	c.write("c1", "first")
	c.settle()
	for _, name := range c.controls {
		_, err := c.propose(name, "v2-write")
		if !errors.Is(err, ErrRejected) {
			t.Errorf("%s answered %v", name, err)
		}
	}
	c.write("c1", "second")
	for _, name := range c.controls {
		if got := c.read(name); !slices.Equal(got, []string{"first", "second"}) {
			t.Errorf("%s has %v", name, got)
		}
	}
}

func TestAServerStopsAtWhatItCannotRead(t *testing.T) {
	for _, where := range []string{"the leader's log", "the leader's snapshot", "its own snapshot"} {
		t.Run(where, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 1)
			leader, followers := c.roles()
			odd := followers[0]
			if where != "its own snapshot" {
				c.kill(odd)
			}
			c.write(leader, "v2-write")
			c.write(leader, "last")
			c.settle()
			if where != "the leader's log" {
				c.dropLogs()
			}

			c.unreadable = map[string]string{odd: "v2"}
			c.restart(odd, "kept")
			ctx, cancel := context.WithTimeout(t.Context(), eventually)
			defer cancel()
			err := c.node(odd).Wait(ctx)
			if !errors.Is(err, ErrUnreadable) || !errors.Is(err, errOtherVersion) {
				t.Fatalf("got %v, want it to stop and say why", err)
			}
			if got := c.node(odd).history.list(); slices.Contains(got, "last") {
				t.Errorf("it went on past the command: %v", got)
			}

			c.write(leader, "without-it")
			c.unreadable = nil
			c.restart(odd, "kept")
			if got, want := c.read(odd), c.read(leader); !slices.Equal(got, want) {
				t.Errorf("with the right version it has %v, and the leader %v", got, want)
			}
		})
	}
}

func (n *node) keepNoLog() { n.tune(func(config *raft.ReloadableConfig) { config.TrailingLogs = 0 }) }

// dropLogs has every running server take a snapshot, and delete the log before it.
func (c *cluster) dropLogs() {
	for _, name := range c.controls {
		if n := c.node(name); n != nil {
			n.running().keepNoLog()
			must(0, n.running().raft.Snapshot().Error())
		}
	}
}

func TestEntriesThatTheStoreItselfCannotRead(t *testing.T) {
	configuration := func(servers ...raft.Server) *raft.Log {
		return &raft.Log{Type: raft.LogConfiguration, Data: raft.EncodeConfiguration(raft.Configuration{Servers: servers})}
	}
	for name, entry := range map[string]*raft.Log{
		"no envelope":      {Type: raft.LogCommand, Data: []byte("short")},
		"unknown type":     {Type: 99},
		"no roster":        configuration(raft.Server{ID: "c1", Address: "c1"}),
		"malformed roster": configuration(raft.Server{ID: rosterID, Address: `{"version": "two"}`}),
	} {
		if err := checkEntry(new(history), entry); !errors.Is(err, ErrUnreadable) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
