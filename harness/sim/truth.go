package sim

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// truth is the agreed history, kept naively.
type truth struct {
	log     []intent.Command
	objects route.ObjectSet
	state   *intent.State
	rosters []listing
	owners  map[route.Share][]route.HostID // all that a block has had, in turn

	addresses []*address
	table     map[route.Key]route.Route
	digests   []uint64 // of the table, by seq
	announced map[route.Placement]bool
	regrouped map[route.Seq]route.Seq // each change of a VM's groups, and the change of that VM before it
	steady    bool                    // the untouched hosts have found each other
}

// An address is one that has had a VM.
type address struct {
	key     route.Key
	ip      netip.Addr
	share   route.Share
	history []version // the first is from before its first use
}

func (a *address) String() string {
	return fmt.Sprintf("address %v (share %d, versions %v)", a.key, a.share, a.history)
}

// A version is where an address led, from one change to the next.
type version struct {
	seq     route.Seq
	host    route.HostID // zero while no VM has the address
	byBlock bool         // no exception or marker hides the block
	home    route.HostID // the host that has its block, or zero
	vacant  bool         // its marker has been released
}

func newTruth() truth {
	return truth{state: intent.New(), owners: map[route.Share][]route.HostID{}, table: map[route.Key]route.Route{}, digests: []uint64{0}, announced: map[route.Placement]bool{},
		regrouped: map[route.Seq]route.Seq{}}
}

func (t *truth) commit(cmd intent.Command) []route.Change {
	before := t.state.Seq()
	t.log = append(t.log, cmd)
	t.state.Apply(cmd)
	changes, _ := t.state.Since(before, route.HistoryLimit)
	for _, c := range changes {
		if r, ok := c.Route(); ok && r.State == route.Removed {
			delete(t.table, c.Key)
		} else if ok {
			t.table[c.Key] = r
		}
		if tenant, ok := c.Tenant(); ok && c.Object.Deleted() {
			maps.DeleteFunc(t.table, func(k route.Key, r route.Route) bool { return k.Tenant() == tenant.ID && r.State == route.Vacant })
		}
		if c.Object != nil {
			t.objects.Put(*c.Object)
		}
		digest := t.objects.Digest()
		var vacant route.Vacancies
		for _, r := range t.table {
			if r.State == route.Vacant {
				vacant.Add(r.Key)
			} else {
				digest += r.Digest()
			}
		}
		t.digests = append(t.digests, digest+vacant.Digest())
		if c.Key != 0 {
			_, hidden := t.table[c.Key]
			a := t.address(c.Key)
			if c.To != 0 && c.To == c.From && t.verbAt(c.Seq) == api.SetGroups {
				t.regrouped[c.Seq] = a.history[len(a.history)-1].seq
			}
			a.history = append(a.history, version{c.Seq, c.To, !hidden, a.history[len(a.history)-1].home, c.Effect == route.SetVacant})
		}
		if h, ok := c.Host(); ok && h.Block != route.NoShare {
			t.giveBlock(h)
		}
	}
	return changes
}

func (t *truth) verbAt(seq route.Seq) api.Verb {
	records, _, _ := t.state.Records(&intent.Token{}, "", seq-1, 1)
	return records[0].Verb
}

// isAnnounced reports whether a host has announced a VM. A change of groups leaves the VM where it was, and needs no new announcement.
func (t *truth) isAnnounced(p route.Placement) bool {
	for ; p.Seq != 0; p.Seq = t.regrouped[p.Seq] {
		if t.announced[p] {
			return true
		}
	}
	return false
}

// giveBlock gives each address in a block a version with its new home.
func (t *truth) giveBlock(h route.Host) {
	t.owners[h.Block] = append(t.owners[h.Block], h.ID)
	for _, a := range t.addresses {
		if v := a.history[len(a.history)-1]; a.share == h.Block {
			v.home = h.ID
			a.history = append(a.history, v)
		}
	}
}

func (t *truth) address(k route.Key) *address {
	if i := slices.IndexFunc(t.addresses, func(a *address) bool { return a.key == k }); i >= 0 {
		return t.addresses[i]
	}
	tenant, _ := t.state.TenantByID(k.Tenant())
	a := &address{key: k, ip: tenant.Addr(k), share: tenant.Share(k)}
	for _, home := range t.owners[a.share] {
		a.history = append(a.history, version{byBlock: true, home: home})
	}
	if a.history == nil {
		a.history = []version{{byBlock: true}}
	}
	t.addresses = append(t.addresses, a)
	return a
}
