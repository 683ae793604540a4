package intent

import (
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file decides which label a VM's packets carry. The rule that it keeps: whatever its cursor, a host
// reads a label as groups that the sender has had together with that host's rules. So it judges by a state that the intent has had.
//
// Each change of a VM's groups is fed to every host as a route.Label, by which a host that has the change reads the VM's old label as its new set.
// The VM goes on sending that old label until all hosts have the change, so one that lacks it still judges by the old state.

// A Reach says how far the hosts that a tenant's packets can reach are known to have come.
type Reach struct {
	Rules  route.Seq // each of them has all changes up to here
	Groups route.Seq // each has the changes of its own VMs' groups up to here
}

// labelOf returns the label of an address. Its Set and Sent mean something only if they differ, or Read has any.
func (s *State) labelOf(key route.Key) route.Label {
	o, _ := s.objects.Get(route.KindLabel, uint64(key))
	l, _ := o.Label()
	l.Key = key
	return l
}

func (s *State) putLabel(l route.Label) {
	o := l.Object()
	s.putObject(o.Kind, o.ID, o.Body)
}

// relabel comes just before the change that takes a VM from one set to another, or makes it tracked or untracked.
func (s *State) relabel(t *tenant, v vm, from, to route.Groups, reach Reach) {
	if s.level < level.L12 || from == to {
		return
	}
	l := s.labelOf(v.Key)
	if l.Sent == l.Set {
		l.Sent = from
	}
	l.OnlyUntracked = len(l.Read) == 0 && to == route.GroupsOf(from.Set(), true)
	if len(l.Read) == 0 {
		l.WasUntracked = from.Untracked()
	}
	if !slices.Contains(l.Read, l.Sent.Set()) {
		l.Read = append(l.Read, l.Sent.Set())
	}
	kept := []route.SetID{v.alias}
	if s.followsNothingUnheard(t, to.Set(), reach) && !l.MayBeMisread(to.Set()) && len(l.Read) < route.MaxLabels {
		l.Sent = to
	} else {
		kept = append(kept, l.Sent.Set())
	}
	l.Set = to
	l.NewAlias = l.NewAlias && l.Sent == to // a host that lacks the alias must not see the new set either
	s.keepBaselinesOfVM(t, from.Set(), to.Set(), reach, kept)
	s.putLabel(l)
}

// followsNothingUnheard reports whether every host has all the changes that a VM's entry into a set follows. The VM can then send its
// new label at once: to a host that lacks this one change, that is the very state which the change makes. So even a headless host enforces it.
func (s *State) followsNothingUnheard(t *tenant, to route.SetID, reach Reach) bool {
	if t.lastChanges.edited > reach.Rules || t.lastChanges.regrouped > reach.Groups || s.isInBatch(t) {
		return false
	}
	set := s.groups.withID(t.ID, to)
	return set == nil || set.since <= reach.Rules || !s.mattersToReceivers(set)
}

// labelNewVM comes just before a start. A host that is behind must not take the VM for the last one at its address.
// If it could, the VM sends a label that no set has, which is to that host a sender in no group.
func (s *State) labelNewVM(t *tenant, key route.Key, groups route.Groups) {
	last := s.labelOf(key)
	l := route.Label{Key: key, Set: groups, Sent: groups, Former: last.Former, WasUntracked: groups.Untracked()}
	for _, label := range last.Redefined() {
		if !l.MayBeMisread(label) {
			l.Former = append(l.Former, label)
		}
	}
	if l.MayBeMisread(groups.Set()) {
		l.Sent = route.GroupsOf(s.issueSetID(t), groups.Untracked())
		l.Read = []route.SetID{l.Sent.Set()}
	}
	s.putLabel(l)
}

// settleLabel takes a label one step towards its end, or deletes a baseline, if it is still as it was at a seq that every host has.
func (s *State) settleLabel(had route.Placement) {
	if o, exists := s.objects.Get(route.KindBaseline, uint64(had.Key)); exists && o.Seq == had.Seq {
		s.putObject(o.Kind, o.ID, "")
	}
	if o, exists := s.objects.Get(route.KindLabel, uint64(had.Key)); !exists || o.Seq != had.Seq {
		return
	}
	l := s.labelOf(had.Key)
	if len(l.Read) == 0 || l.Sent == l.Set && l.WasUntracked == l.Set.Untracked() {
		l.Former = l.Redefined()
		l.OnlyUntracked = l.OnlyUntracked && len(l.Read) > 0
		l.Read = nil
	} else {
		l.Former = nil
		l.Sent = l.Set
		l.WasUntracked = l.Set.Untracked()
	}
	l.NewAlias = false
	s.putLabel(l)
}

// isMisjudgedBehind reports whether a host that lacks a VM's last change may take some of its packets for those of another set.
func (s *State) isMisjudgedBehind(v vm) bool {
	l := s.labelOf(v.Key)
	return l.Sent != l.Set || l.MayBeMisread(v.Groups.Set()) || v.alias != 0 && !l.NewAlias
}

func (c *coder) reach(r *Reach) {
	if c.since(level.L12, *r != Reach{}) {
		number(c, &r.Rules)
		number(c, &r.Groups)
	}
}
