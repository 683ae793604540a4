package kernel

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/kestrel-mobile/perch/internal/host/kernel/firewall"
	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// policyTables are the maps of security groups that only the agent writes.
type policyTables struct {
	sets  *audited[firewall.SetKey, firewall.Set]
	rules *audited[firewall.RuleKey, policy.Bitmap]

	setsOf   map[route.TenantID][]firewall.SetKey
	rulesOf  map[policy.Digest][]firewall.RuleKey
	complete map[policy.Digest]bool // the policies that have been compiled, and compared, since the maps were last read
	changed  bool                   // since dropUnused
}

func policyTablesOf(m firewall.Maps) *policyTables {
	return &policyTables{
		sets: audit(m.Sets), rules: audit(m.Rules),
		setsOf: map[route.TenantID][]firewall.SetKey{}, rulesOf: map[policy.Digest][]firewall.RuleKey{}, complete: map[policy.Digest]bool{},
	}
}

// set replaces all of a tenant's sets. Each goes from its old rules to its new ones in one write.
func (t *policyTables) set(tenant route.TenantID, sets mirror.GroupSets) error {
	t.changed = true
	wanted := make(map[firewall.SetKey]firewall.Set, len(sets))
	for id, s := range sets {
		entry := firewall.Set{Policy: s.Digest(tenant)}
		for i, group := range s.Groups {
			entry.Groups[i] = uint16(group)
		}
		wanted[firewall.KeyOfSet(tenant, id)] = entry
		if err := t.fill(entry.Policy, s.Policy); err != nil {
			return err
		}
	}
	return replace(t.sets, t.setsOf, tenant, wanted)
}

func (t *policyTables) fill(digest policy.Digest, p policy.Policy) error {
	if t.complete[digest] || len(p.Rules) == 0 {
		return nil
	}
	wanted := map[firewall.RuleKey]policy.Bitmap{}
	for match, rules := range p.Compile() {
		wanted[firewall.KeyOfRule(digest, match)] = rules
	}
	err := replace(t.rules, t.rulesOf, digest, wanted)
	t.complete[digest] = err == nil
	return err
}

// replace makes some entries the only ones that an owner has in a map.
func replace[Owner, K, V comparable](m *audited[K, V], keysOf map[Owner][]K, owner Owner, wanted map[K]V) error {
	var keys []K
	var values []V
	for key, value := range wanted {
		if had, ok := m.entries[key]; !ok || had != value {
			keys = append(keys, key)
			values = append(values, value)
		}
	}
	if len(keys) > 0 {
		if err := m.putAll(keys, values); err != nil {
			return err
		}
	}
	unwanted := slices.DeleteFunc(keysOf[owner], func(key K) bool { _, stays := wanted[key]; return stays })
	delete(keysOf, owner)
	if len(wanted) > 0 {
		keysOf[owner] = slices.Collect(maps.Keys(wanted))
	}
	return m.remove(unwanted...)
}

// dropUnused deletes the policies that no set has. It is left to a poll, as a packet may be using one that has only just been replaced.
func (t *policyTables) dropUnused() (err error) {
	if !t.changed {
		return nil
	}
	t.changed = false
	unused := maps.Clone(t.rulesOf)
	for _, set := range t.sets.entries {
		delete(unused, set.Policy)
	}
	for digest := range unused {
		delete(t.complete, digest)
		err = errors.Join(err, replace(t.rules, t.rulesOf, digest, nil))
	}
	return err
}

// read takes the copies from the kernel. The next plan sets every tenant's sets again, which mends what differs.
func (t *policyTables) read(s *mirror.State) error {
	err := errors.Join(t.sets.load(), t.rules.load())
	t.changed = true
	clear(t.complete)
	clear(t.setsOf)
	clear(t.rulesOf)
	for key := range t.sets.entries {
		t.setsOf[key.Tenant] = append(t.setsOf[key.Tenant], key)
		s.WithGroups[key.Tenant] = true
	}
	for key := range t.rules.entries {
		t.rulesOf[key.Policy] = append(t.rulesOf[key.Policy], key)
	}
	return err
}

// regroup gives a port other groups, if it is wired.
func (k *Kernel) regroup(w mirror.Wiring, groups route.Groups) error {
	port := k.wired[w.Port]
	entry, wired := k.ports.get(port.device)
	if port.Wiring != w || !wired {
		return nil
	}
	entry.Groups = groups
	if err := k.ports.replace(port.device, &entry); err != nil {
		return err
	}
	port.groups = groups
	k.wired[w.Port] = port
	return nil
}

// closeUnenforced unwires the ports that would go on with old groups or old rules, now that some steps could not be done.
func (k *Kernel) closeUnenforced(undone []mirror.Step) (err error) {
	for _, s := range undone {
		if port := k.wired[s.Wiring.Port]; s.Op == mirror.Regroup && port.Wiring == s.Wiring && port.groups != s.Groups {
			err = errors.Join(err, k.unwire(port))
		}
		if s.Op != mirror.SetGroupSets {
			continue
		}
		for _, port := range k.wired {
			id := port.groups.Set()
			if port.Tenant == s.Tenant && k.policies.sets.entries[firewall.KeyOfSet(s.Tenant, id)].Policy != (*s.GroupSets)[id].Digest(s.Tenant) {
				err = errors.Join(err, k.unwire(port))
			}
		}
	}
	return err
}

// Flows returns the table of the ports' flows, which any goroutine may use until Close.
func (k *Kernel) Flows() *firewall.FlowTable { return k.flows }

// SweepFlows frees the memory of flows that are no longer needed. One other goroutine may call it, until Close.
func (k *Kernel) SweepFlows() error {
	ports, err := k.ports.all()
	if err != nil {
		return err
	}
	inGroups := map[route.Port]bool{}
	for _, p := range ports {
		inGroups[p.Name] = p.Groups != 0
	}
	return k.flows.Sweep(inGroups)
}

func showGroups(w io.Writer, inspection *Inspection) {
	groups := inspection.State.PortGroups
	for _, v := range slices.SortedFunc(maps.Keys(groups), func(a, b mirror.Wiring) int { return cmp.Compare(a.Port, b.Port) }) {
		flows := fmt.Sprint("flows ", inspection.Flows[v.Port])
		if groups[v].Untracked() {
			flows = "untracked"
		}
		fmt.Fprintf(w, "tenant %d groups of %s set %d %s\n", v.Tenant, v.Port.Name(), groups[v].Set(), flows)
	}
}
