package explore

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A sessionRule is a rule of relay or speaker that the model can leave out. The rules of
// intent, rib and fib are left out of the real code instead, by package planted.
type sessionRule string

const (
	assignmentsFirst      sessionRule = "assignments come before any route that passes them"
	floor                 sessionRule = "a host that starts waits for its floor"
	noPreviousAfterStart  sessionRule = "a host that starts uses no route from before a pending one"
	refreshes             sessionRule = "a host asks for its pending routes"
	announceAllAtGreeting sessionRule = "a host announces all its VMs to a greeting"
)

func (m routes) String() string {
	name := fmt.Sprintf("reflectors=%d real=%v addresses=%d vm-on=%d changes=%d faults=%d", m.reflectors, m.real, m.addresses, m.vmOn, m.changes, m.faults)
	if m.removal {
		name += " removal"
	}
	return name
}

func (m routes) explore() result {
	m.parts = newParts()
	return explore(&m)
}

func hosts(ids ...route.HostID) []route.HostID { return ids }

// eachHost returns a world once for each part that the host with the real table can play.
// It has the block or not. At the start there is no VM, or one at home, on that host, or on another.
func eachHost(m routes) (worlds []routes) {
	for _, c := range []struct{ real, vmOn route.HostID }{{2, 2}, {2, 3}, {2, 1}, {2, 0}, {1, 2}, {1, 1}, {1, 0}} {
		m.real = hosts(c.real)
		m.vmOn = c.vmOn
		worlds = append(worlds, m)
	}
	return worlds
}

func TestNoRouteIsWrong(t *testing.T) {
	worlds := slices.Concat(
		eachHost(routes{reflectors: 1, addresses: 1, changes: 2, faults: 1}),
		eachHost(routes{reflectors: 1, addresses: 1, changes: 3}),
		eachHost(routes{reflectors: 2, addresses: 1, changes: 2}),
		eachHost(routes{reflectors: 2, addresses: 1, changes: 1, faults: 1}),
		[]routes{
			{reflectors: 2, real: hosts(1), addresses: 1, vmOn: 0, changes: 2, faults: 1},
			{reflectors: 2, real: hosts(1), addresses: 1, vmOn: 1, changes: 1, faults: 2},
			{reflectors: 2, real: hosts(1, 2, 3), addresses: 1, vmOn: 2, changes: 1},
			{reflectors: 1, real: hosts(1, 2, 3), addresses: 1, vmOn: 2, changes: 2},
			{reflectors: 1, real: hosts(2), addresses: 2, vmOn: 2, changes: 2},
			{reflectors: 1, real: hosts(2), addresses: 1, vmOn: 2, changes: 2, removal: true},
			{reflectors: 1, real: hosts(4), addresses: 1, vmOn: 1, changes: 2, faults: 1, removal: true},
		},
	)
	if *deep {
		worlds = slices.Concat(
			eachHost(routes{reflectors: 2, addresses: 1, changes: 2, faults: 1}),
			eachHost(routes{reflectors: 2, addresses: 1, changes: 1, faults: 2}),
			eachHost(routes{reflectors: 1, addresses: 1, changes: 2, faults: 2}),
			eachHost(routes{reflectors: 1, addresses: 1, changes: 3, faults: 1}),
			eachHost(routes{reflectors: 1, addresses: 1, changes: 4}),
			eachHost(routes{reflectors: 1, addresses: 2, changes: 2, faults: 1}),
			eachHost(routes{reflectors: 1, addresses: 1, changes: 2, faults: 1, removal: true}),
			[]routes{
				{reflectors: 2, real: hosts(1, 2, 3), addresses: 1, vmOn: 2, changes: 1, faults: 1},
				{reflectors: 2, real: hosts(1, 2, 3), addresses: 1, vmOn: 1, changes: 2},
				{reflectors: 1, real: hosts(1, 2, 3), addresses: 1, vmOn: 0, changes: 3},
				{reflectors: 2, real: hosts(2), addresses: 1, vmOn: 1, changes: 2, removal: true},
			},
		)
	}
	exploreAll(t, worlds)
}

func TestEveryRuleOfSessionsIsNeeded(t *testing.T) {
	for _, c := range []struct {
		world  routes
		breaks string
	}{
		{routes{without: assignmentsFirst, reflectors: 1, real: hosts(2), vmOn: 2, changes: 1}, deliversToStopped},
		{routes{without: floor, reflectors: 2, real: hosts(2), vmOn: 1, changes: 1, faults: 1}, reverts},
		{routes{without: noPreviousAfterStart, reflectors: 2, real: hosts(2), vmOn: 1, changes: 1, faults: 1}, reverts},
		{routes{without: refreshes, reflectors: 1, real: hosts(2), vmOn: 1, changes: 1, faults: 1}, stuck},
		{routes{without: announceAllAtGreeting, reflectors: 1, real: hosts(2), vmOn: 2, faults: 1}, stuck},
	} {
		t.Run(string(c.world.without), func(t *testing.T) {
			t.Parallel()
			c.world.addresses = 1
			found := c.world.explore()
			t.Logf("without it, %s (%d states):\n%s", found.broken, found.states, found.story)
			if found.broken != c.breaks {
				t.Errorf("want that %s", c.breaks)
			}
		})
	}
}
