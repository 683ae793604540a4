package kernel

import (
	"maps"
	"slices"

	"github.com/kestrel-mobile/perch/internal/host/kernel/firewall"
	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file keeps the maps of sets and rules. Nothing that a packet can reach there is ever changed. New rules come as a new
// version of all of a tenant's sets, which each port takes in one write. So one version judges all of a packet at a port.

// reclaimedPerPoll bounds the entries that one Poll deletes, as changes wait meanwhile.
const reclaimedPerPoll = 1 << 15

// A version names all the sets of a tenant, as they were at one moment.
//
// Number zero is the exception that does change: it is a copy of the newest. The last release's program reads only that,
// and the ports that are taken over from it begin there.
type version struct {
	tenant route.TenantID
	number firewall.Version
}

func (v version) key(id route.SetID) firewall.SetKey {
	return firewall.KeyOfSet(v.tenant, id).In(v.number)
}

// policyTables are the maps of security groups that only the agent writes.
type policyTables struct {
	sets  *audited[firewall.SetKey, firewall.Set]
	rules *audited[firewall.RuleKey, policy.Bitmap]

	setsOf   map[version][]firewall.SetKey
	newest   map[route.TenantID]firewall.Version // unless zero
	rulesOf  map[policy.Digest][]firewall.RuleKey
	complete map[policy.Digest]bool             // the policies that have been compiled, and compared, since the maps were last read
	awaited  map[route.TenantID][]policy.Digest // those that have been filled for the tenant's next version

	// A packet may still be using a version that its port has only just left. So a version
	// is idle from one poll to the next before it is garbage. A policy is garbage once no set has it.
	idle            map[version]bool
	garbageVersions map[version]bool
	garbagePolicies map[policy.Digest]bool
	changed         bool // a policy may have become garbage since the last poll
}

func policyTablesOf(m firewall.Maps) *policyTables {
	t := &policyTables{sets: audit(m.Sets), rules: audit(m.Rules)}
	t.forget()
	return t
}

func (t *policyTables) forget() {
	*t = policyTables{
		sets: t.sets, rules: t.rules, changed: true,
		setsOf: map[version][]firewall.SetKey{}, newest: map[route.TenantID]firewall.Version{},
		rulesOf: map[policy.Digest][]firewall.RuleKey{}, complete: map[policy.Digest]bool{}, awaited: map[route.TenantID][]policy.Digest{},
	}
}

// apply does FillPolicies or SetGroupSets steps.
func (t *policyTables) apply(steps []mirror.Step) error {
	for _, s := range steps {
		entries := len(t.sets.entries) + len(t.rules.entries)
		sets, err := t.fillAll(s.Tenant, *s.GroupSets)
		if err == nil && s.Op == mirror.SetGroupSets {
			err = t.addVersion(s.Tenant, sets)
		}
		if err == nil { // so that garbage goes as fast as it comes
			err = t.reclaim(len(t.sets.entries) + len(t.rules.entries) - entries)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// fillAll writes the policies of some sets, and returns the entries that the sets are to have.
func (t *policyTables) fillAll(tenant route.TenantID, sets mirror.GroupSets) (map[route.SetID]firewall.Set, error) {
	entries := make(map[route.SetID]firewall.Set, len(sets))
	for id, s := range sets {
		entry := firewall.Set{Policy: s.Digest(tenant)}
		if s.Unfilled {
			entry.Policy = firewall.Unfilled
		}
		for i, group := range s.Groups {
			entry.Groups[i] = uint16(group)
		}
		entries[id] = entry
		for _, p := range append(slices.Clip(s.Parts), policy.Part{Policy: s.Policy, Digest: entry.Policy}) {
			t.awaited[tenant] = append(t.awaited[tenant], p.Digest)
			if err := t.fill(p.Digest, p.Policy); err != nil {
				return nil, err
			}
		}
	}
	return entries, nil
}

func (t *policyTables) fill(digest policy.Digest, p policy.Policy) error {
	delete(t.garbagePolicies, digest)
	if t.complete[digest] || p.IsEmpty() {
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

// addVersion makes some sets a tenant's newest version, unless they are that already.
func (t *policyTables) addVersion(tenant route.TenantID, sets map[route.SetID]firewall.Set) error {
	t.changed = true
	delete(t.awaited, tenant)
	if v := (version{tenant, t.newest[tenant]}); len(sets) == 0 {
		delete(t.newest, tenant)
	} else if v.number == 0 || !t.has(v, sets) {
		for v.number == 0 || t.setsOf[v] != nil {
			v.number++
		}
		if err := t.write(v, sets); err != nil {
			return err
		}
		t.newest[tenant] = v.number
	}
	return t.write(version{tenant: tenant}, sets)
}

func (t *policyTables) has(v version, sets map[route.SetID]firewall.Set) bool {
	for id, want := range sets {
		if had, ok := t.sets.entries[v.key(id)]; !ok || had != want {
			return false
		}
	}
	return len(t.setsOf[v]) == len(sets)
}

func (t *policyTables) write(v version, sets map[route.SetID]firewall.Set) error {
	wanted := make(map[firewall.SetKey]firewall.Set, len(sets))
	for id, set := range sets {
		wanted[v.key(id)] = set
	}
	return replace(t.sets, t.setsOf, v, wanted)
}

// policyOf returns the policy that a port's groups have in a version.
func (t *policyTables) policyOf(p wiredPort, number firewall.Version) policy.Digest {
	return t.sets.entries[version{p.Tenant, number}.key(p.groups.Set())].Policy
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

// collect deletes some of the versions that no port has, and of the policies that no set has. Each Poll calls it.
func (t *policyTables) collect(wired map[route.Port]wiredPort) error {
	t.findIdleVersions(wired)
	if err := t.reclaim(reclaimedPerPoll); err != nil {
		return err
	}
	if t.changed {
		t.changed = false
		t.findGarbagePolicies()
	}
	return nil
}

// findIdleVersions relies on this: a port is only ever given its tenant's newest version, so one that is idle stays so.
func (t *policyTables) findIdleVersions(wired map[route.Port]wiredPort) {
	idle := map[version]bool{}
	for v := range t.setsOf {
		if v.number != 0 && v.number != t.newest[v.tenant] {
			idle[v] = true
		}
	}
	for _, p := range wired {
		delete(idle, version{p.Tenant, p.version})
	}
	t.garbageVersions = t.idle
	t.idle = idle
}

func (t *policyTables) findGarbagePolicies() {
	t.garbagePolicies = make(map[policy.Digest]bool, len(t.rulesOf))
	for digest := range t.rulesOf {
		t.garbagePolicies[digest] = true
	}
	for _, set := range t.sets.entries {
		delete(t.garbagePolicies, set.Policy)
		for n := 1; ; n++ {
			entry, isPart := t.rules.entries[firewall.KeyOfRule(set.Policy, policy.MatchOfPart(n))]
			if !isPart {
				break
			}
			delete(t.garbagePolicies, policy.PartIn(entry))
		}
	}
	for _, digests := range t.awaited {
		for _, digest := range digests {
			delete(t.garbagePolicies, digest)
		}
	}
}

// reclaim deletes about so many entries of garbage.
func (t *policyTables) reclaim(entries int) error {
	for v := range t.garbageVersions {
		if entries <= 0 {
			return nil
		}
		entries -= len(t.setsOf[v])
		t.changed = true
		delete(t.garbageVersions, v)
		delete(t.idle, v)
		if err := replace(t.sets, t.setsOf, v, nil); err != nil {
			return err
		}
	}
	for digest := range t.garbagePolicies {
		if entries <= 0 {
			return nil
		}
		entries -= len(t.rulesOf[digest])
		delete(t.garbagePolicies, digest)
		delete(t.complete, digest)
		if err := replace(t.rules, t.rulesOf, digest, nil); err != nil {
			return err
		}
	}
	return nil
}

// read takes the copies from the kernel. The next plans give every tenant a new version, which mends what differs.
func (t *policyTables) read(s *mirror.State) error {
	t.forget()
	if err := t.sets.load(); err != nil {
		return err
	}
	if err := t.rules.load(); err != nil {
		return err
	}
	for key := range t.sets.entries {
		v := version{key.Tenant, key.Version()}
		t.setsOf[v] = append(t.setsOf[v], key)
		s.WithGroups[key.Tenant] = true
	}
	for key := range t.rules.entries {
		t.rulesOf[key.Policy] = append(t.rulesOf[key.Policy], key)
	}
	return nil
}
