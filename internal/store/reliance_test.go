package store

import (
	"errors"
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/internal/store/witness"
)

// refusal asks until the leader says yes or no.
func (c *cluster) refusal(via, name string) (err error) {
	c.Helper()
	c.until("the removal is decided", func() bool {
		_, err = c.node(via).RemoveMember(c.Context(), name)
		_, refused := errors.AsType[Refusal](err)
		return err == nil || refused
	})
	return err
}

// Bug 345.
func TestAServerThatCarriesTheOnlyDetourIsNotRemoved(t *testing.T) {
	t.Parallel()
	for name, cuts := range map[string]map[string][]string{
		"between servers":  {"c1": {"c2"}},
		"to the reflector": {"c1": {"r1"}, "c2": {"r1"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 1)
			c.write("c3", "whole")
			for server, others := range cuts {
				c.cut(server, others...)
			}
			for server, others := range cuts {
				c.until("the link is a detour", func() bool {
					l := c.node(server).mesh.Named(others[0])
					return !l.Direct().Up() && l.Up()
				})
			}
			c.write("c3", "cut")
			if err := c.refusal("c3", "c3"); err == nil {
				t.Fatal("c3 was removed")
			}
			c.write("c1", "refused")
			c.heal()
			c.remove("c3")
			c.write("c1", "healed")
		})
	}
}

// Bug 346.
func TestTheOnlyReflectorThatServesHostsIsNotRemoved(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 2)
	c.write("c1", "first")
	for _, protocol := range []string{"", "another version"} {
		c.speaks.Store("r2", witness.Service{Protocol: protocol})
		c.until("the removal is refused", func() bool {
			err := c.refusal("c1", "r1")
			if err == nil {
				t.Fatalf("r1 was removed, though r2 speaks %q", protocol)
			}
			return strings.Contains(err.Error(), "take the place of r1")
		})
	}
	c.speaks.Delete("r2")
	c.remove("r1")
}

// Bug 354.
func TestTheOnlyMemberThatOthersCanDialIsNotRemoved(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 2)
	c.write("c1", "first")
	members := c.rosterOf("c1")
	c2, _ := members.Find("c2")
	c3, _ := members.Find("c3")
	c.speaks.Store("r1", witness.Service{Protocol: "this version", Controls: []uint32{c3.ID}, Hosts: 5})
	c.speaks.Store("r2", witness.Service{Protocol: "this version", Controls: []uint32{c3.ID}})
	for _, name := range []string{"c3", "r1"} {
		c.until("the removal is refused", func() bool {
			err := c.refusal("c1", name)
			if err == nil {
				t.Fatalf("%s was removed", name)
			}
			return strings.Contains(err.Error(), "sessions with "+name+" alone")
		})
	}
	c.speaks.Store("r2", witness.Service{Protocol: "this version", Controls: []uint32{c2.ID, c3.ID}, Hosts: 5})
	c.remove("r1")
	c.remove("c3")
}
