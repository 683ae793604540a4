package intent

import (
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file estimates the work of ops before they are applied, so that admission can bound it.
// An op of a few bytes can rewrite thousands of prefixes, and may do so only to be rolled back.

// Work is what an op may cost, saved or refused. Its unit is a byte that every host is sent.
// A control server's time counts as about 8 bytes a microsecond.
type Work int

const (
	// ordinaryWork is that of a start, a move or a stop. Admission bounds it by counting ops.
	ordinaryWork Work = 64

	objectWork    Work = 24 // for any change of an object, apart from its body
	memberWork    Work = 4  // for each VM of a prefix that is written or removed
	ruleWork      Work = 24 // to parse a rule and send it
	portWork      Work = 6  // for each further item of a rule's ports, which also repeats the rule's CIDR
	groupWork     Work = 8  // for each group of a VM
	dependentWork Work = 16 // for each combination or group that refers to a group which is set or deleted
	entryWork     Work = 1  // for each rule that hosts compile for a combination, and each id that issueSetID may pass
	labelWork     Work = 1  // for each label or alias that stands for a set of a group which is set
	addressWork   Work = 17 // for an IPv6 address or CIDR
)

// The most work of a batch. A single op has no limit but those on its tenant's objects.
const (
	largestBatch  Work = 1280 << 10 // what admission lets through in one request, however slow the links are
	largestAtomic Work = 768 << 10
)

// Weigh sets the Work of a command's ops, by the state as it is now. It leaves all that takes time to finish, for which writes need not wait.
// If the ops are too much for one batch, finish stops there, and returns a refusal for the proposer to give.
func (s *State) Weigh(ops []Op, atomic bool) (finish func() *api.Problem) {
	return s.weigh(ops, atomic, nil)
}

// WeighRepeat is Weigh for a token's ops, of which an earlier request may have saved some. Those are only read again.
func (s *State) WeighRepeat(token *Token, ops []Op, atomic bool) (finish func() *api.Problem) {
	answered := map[int]bool{}
	for i := range ops {
		if s.IsRepeat(token, nil, ops[i:i+1]) {
			answered[i] = true
		}
	}
	return s.weigh(ops, atomic, answered)
}

func (s *State) weigh(ops []Op, atomic bool, answered map[int]bool) (finish func() *api.Problem) {
	if !slices.ContainsFunc(ops, s.mayBeHeavy) {
		return func() *api.Problem { return nil }
	}
	e := estimator{
		view:     &State{header: s.header, PortMask: s.PortMask, prefixes: s.prefixes.clone(), groups: s.groups.clone(), readings: s.readings.clone()},
		tenants:  map[string]*tenant{},
		atomic:   atomic,
		answered: answered,
		ofVM:     map[nameInTenant]Work{},
		ofGroup:  map[nameInTenant]Work{},
		counted:  map[counted]bool{},

		deletedGroups: map[string]int{},
	}
	vms := make([]vm, len(ops))
	for i, op := range ops {
		t := s.tenants[op.Tenant]
		if t != nil && (op.Verb == api.Stop || op.Verb == api.SetGroups) {
			vms[i], _ = s.findVM(t, op.VM)
		}
		if t != nil && e.tenants[op.Tenant] == nil {
			e.tenants[op.Tenant] = &tenant{name: t.name, Tenant: t.Tenant, usage: t.usage}
		}
	}
	return func() *api.Problem { return e.weigh(ops, vms) }
}

func (e *estimator) weigh(ops []Op, vms []vm) *api.Problem {
	left, kind := largestBatch, "a"
	if e.atomic {
		left, kind = largestAtomic, "an atomic"
	}
	outcome := "Nothing was saved"
	if len(e.answered) > 0 {
		outcome = "Some of its keys were used before, and nothing more was saved"
	}
	for i := range ops {
		if e.answered[i] {
			ops[i].Work = max(workToRead(ops[i].Op)-ordinaryWork, 0)
		} else {
			ops[i].Work = max(e.workOf(ops[i].Op, vms[i])-ordinaryWork, 0)
		}
		left -= ops[i].Work
		if left < 0 && len(ops) > 1 {
			return Refusal(http.StatusRequestEntityTooLarge, api.CodeInvalid,
				"the batch would rewrite more prefixes and rules than %s batch may, as a stop rewrites each prefix of its VM. %s: split it, before ops[%d] at the latest",
				kind, outcome, max(i, 1))
		}
	}
	return nil
}

func (s *State) mayBeHeavy(op Op) bool {
	switch op.Verb {
	case api.Start:
		return !op.Groups.IsZero() || op.Port != "" && len(s.lostPorts.ports) > 0
	case api.Stop:
		t := s.tenants[op.Tenant]
		return t != nil && t.memberships+t.security.combinations > 0
	case api.PutPrefix, api.DeletePrefix, api.PutGroup, api.DeleteGroup, api.SetGroups, api.PutDHCP, api.DeleteTenant:
		return true
	}
	return false
}

// An estimator goes through the ops of one command in order. It errs on the high side, as it takes every op to get as far as it can.
type estimator struct {
	view     *State             // has only the header, the mask, the prefixes, the groups and the readings
	tenants  map[string]*tenant // copies, with no bitmaps
	atomic   bool
	answered map[int]bool // the indexes of the ops whose keys have answers

	// ofVM has what the prefixes of earlier ops add to a VM's stop.
	ofVM map[nameInTenant]Work
	// ofGroup has what a group's dependents add to each change of it, with those that earlier ops make.
	ofGroup map[nameInTenant]Work
	counted map[counted]bool

	deletedGroups map[string]int // by tenant
}

type nameInTenant struct{ tenant, name string }

// counted names work that a command does only once, however many of its ops ask for it.
type counted struct {
	nameInTenant
	what string
}

func (e *estimator) isFirst(what string, t *tenant, name string) bool {
	key := counted{nameInTenant{t.name, name}, what}
	first := !e.counted[key]
	e.counted[key] = true
	return first
}

// workOf takes an op, and its VM if that exists.
func (e *estimator) workOf(op api.Op, v vm) Work {
	t := e.tenants[op.Tenant]
	if t == nil { // an earlier op may create it
		t = &tenant{name: op.Tenant}
	}
	switch op.Verb {
	case api.Start, api.SetGroups:
		return e.joinSet(t, op) + e.leaveSet(t, v) + e.checkNoMoreOpen(op)
	case api.Stop:
		return e.leavePrefixes(t, op.VM, v) + e.leaveSet(t, v)
	case api.PutPrefix, api.DeletePrefix:
		return e.replacePrefix(t, op)
	case api.PutGroup, api.DeleteGroup:
		return e.replaceGroup(t, op) + e.giveAllAliases(t, op.Verb)
	case api.PutDHCP:
		return objectWork + addressWork*Work(len(op.DNS.Items()))
	case api.DeleteTenant:
		return objectWork*Work(t.prefixes+t.security.groups+t.security.combinations) + memberWork*Work(t.memberships)
	}
	return 0
}

func workToRead(op api.Op) Work {
	work := memberWork*Work(len(op.Via.Items())+len(op.Standby.Items())) + groupWork*Work(len(op.Groups.Items()))
	for _, rule := range op.Rules.Items() {
		work += workOfRule(rule)
	}
	return work
}

func prefixWork(members int) Work { return objectWork + memberWork*Work(members) }

func (e *estimator) replacePrefix(t *tenant, op api.Op) Work {
	members := slices.Concat(op.Via.Items(), op.Standby.Items())
	work := prefixWork(len(members))
	for _, name := range members {
		e.ofVM[nameInTenant{t.name, name}] += work
	}
	if t.prefixes > 0 {
		if old, exists := e.view.prefixes.byName.Get(prefixNamed(t, op.Name)); exists {
			work += memberWork * Work(len(old.via)+len(old.standby))
		}
	}
	return work
}

func (e *estimator) leavePrefixes(t *tenant, name string, v vm) Work {
	work := e.ofVM[nameInTenant{t.name, name}]
	delete(e.ofVM, nameInTenant{t.name, name})
	if v.Key != 0 && e.isFirst("stop", t, name) {
		for _, p := range e.view.prefixes.ofVM(v.Key) {
			work += prefixWork(len(p.via) + len(p.standby))
		}
	}
	return work
}

func (e *estimator) joinSet(t *tenant, op api.Op) Work {
	names := op.Groups.Items()
	work := groupWork * Work(len(names))
	if len(names) < 2 || !e.isFirst("combination", t, op.Groups.String()) {
		return work
	}
	set, _ := e.view.findSet(t, op, nil)
	if set != nil && set.ID != 0 {
		return work
	}
	for _, name := range names {
		e.ofGroup[nameInTenant{t.name, name}] += dependentWork
	}
	if set != nil {
		work += entryWork * Work(set.size.cost)
	}
	return work + e.issueSetID(t)
}

func (e *estimator) leaveSet(t *tenant, v vm) Work {
	if set := e.view.groups.withID(t.ID, v.Groups.Set()); set != nil {
		return groupWork * Work(len(set.Groups()))
	}
	return 0
}

func (e *estimator) checkNoMoreOpen(op api.Op) Work {
	masked, _ := route.PortNamed(op.Port)
	rules, _ := e.view.lostPorts.rulesOf(e.view.PortMask.Flip(masked))
	return Work(len(rules.body))
}

// issueSetID counts only in an atomic batch. Any other passes each id once, but a rollback lets that be done again and again.
func (e *estimator) issueSetID(t *tenant) Work {
	if !e.atomic || !e.isFirst("ids", t, "") {
		return 0
	}
	return entryWork * Work(t.security.groups+t.security.combinations)
}

func (e *estimator) replaceGroup(t *tenant, op api.Op) Work {
	own := nameInTenant{t.name, op.Name}
	work := objectWork
	for _, rule := range op.Rules.Items() {
		work += workOfRule(rule)
		if peer := (nameInTenant{t.name, rule.Group}); rule.Group != "" && e.isFirst("rule of "+op.Name, t, rule.Group) {
			e.ofGroup[peer] += dependentWork
		}
	}
	old, exists := e.view.groups.byName.Get(groupNamed(t.ID, op.Name))
	if !exists {
		return work + e.ofGroup[own] + e.issueSetID(t)
	}
	if e.isFirst("dependents", t, op.Name) {
		dependents := 0
		e.view.groups.references.AscendRange(reference{t.ID, old.ID, 0}, reference{t.ID, old.ID + 1, 0}, func(reference) bool {
			dependents++
			return true
		})
		e.ofGroup[own] += dependentWork*Work(dependents) + e.keepBaselinesOfGroup(old)
		usualRules := t.security.cost / (t.security.groups + t.security.combinations)
		work += entryWork * Work(min(min(dependents, t.security.combinations)*max(old.size.cost, usualRules), t.security.cost))
	}
	return work + e.ofGroup[own] + entryWork*Work(old.size.each[route.In]+old.size.each[route.Out])
}

// giveAllAliases counts for a group that may be its tenant's only one.
func (e *estimator) giveAllAliases(t *tenant, verb api.Verb) Work {
	if verb == api.DeleteGroup {
		e.deletedGroups[t.name]++
		return 0
	}
	deleted := e.deletedGroups[t.name]
	if deleted < t.security.groups || !e.isFirst("aliases", t, strconv.Itoa(deleted)) {
		return 0
	}
	return labelWork * Work(t.memberships)
}

func (e *estimator) keepBaselinesOfGroup(g *groupSet) (work Work) {
	for _, set := range e.view.groups.setsWith(g) {
		for range e.view.readings.labelsOf(set) {
			work += labelWork
		}
	}
	return work
}

func workOfRule(rule api.Rule) Work {
	each := portWork + 2 // with a group's id
	if strings.Contains(rule.CIDR, ":") {
		each = portWork + addressWork
	} else if rule.CIDR != "" {
		each = portWork + 5
	}
	return ruleWork + each*Work(strings.Count(rule.Ports, ","))
}
