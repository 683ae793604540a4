package sim

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file adds security groups to a world's load. A port must have only rights that its VM had after some
// write, never go back to earlier ones, and have the latest once a wait ends. No two rules name the same service,
// so a mix of one state's groups with another's rules shows.

var groupNames = []string{"web", "db", "ops"}

// rights are what a VM's groups allow.
type rights struct {
	open, untracked bool
	services        string
}

func rightsOf(open, untracked bool, services []int) rights {
	slices.Sort(services)
	return rights{open, untracked, fmt.Sprint(services)}
}

// groupTruth has each VM's rights, by the API's reads alone. A VM is known by its port.
type groupTruth struct {
	ports       []route.Port // oldest first
	history     map[route.Port][]rightsSince
	lastService int
}

type rightsSince struct {
	seq route.Seq
	rights
}

// withGroups gives every host a kernel with a firewall, and the load groups.
func (w *world) withGroups() *world {
	w.groups = &groupTruth{history: map[route.Port][]rightsSince{}}
	w.amend = w.amendWithGroups
	w.slowestKernel = slowestKernel
	for _, h := range w.hosts {
		h.kernel = newKernel()
		h.kernel.firewall = newFirewall()
	}
	return w
}

// amendWithGroups starts VMs in groups, and turns some of the load's other writes into parks, edits, deletions and changes of groups.
// Now and then an atomic batch goes first, which edits a group and changes a VM's groups.
func (w *world) amendWithGroups(op *api.Op) {
	regroup := api.Op{Verb: api.SetGroups, Tenant: op.Tenant, VM: op.VM, Groups: w.someGroups(op.Tenant)}
	regroup.Untracked = !regroup.Groups.IsZero() && w.IntN(4) == 0
	w.groups.lastService++
	edit := api.Op{Verb: api.PutGroup, Tenant: op.Tenant, Name: groupNames[w.IntN(len(groupNames))],
		Rules: api.RulesOf(api.Rule{Direction: "in", Protocol: "tcp", Ports: strconv.Itoa(w.groups.lastService)})}
	switch draw := w.IntN(16); {
	case draw < 4:
		*op = edit
	case op.Verb == api.Start:
		op.Groups, op.Untracked = regroup.Groups, regroup.Untracked
	case draw < 8:
		*op = regroup
	case draw == 8:
		*op = api.Op{Verb: api.DeleteGroup, Tenant: op.Tenant, Name: edit.Name}
	case draw == 9 && op.Verb == api.Move:
		op.Verb, op.Host = api.Park, ""
	case draw == 10:
		w.agree(intent.Command{Atomic: true, Ops: []intent.Op{{Op: edit}, {Op: regroup}}})
	case draw == 11:
		w.agree(intent.Command{Atomic: true, Ops: []intent.Op{{Op: regroup}, {Op: edit}}})
	}
}

func (w *world) someGroups(tenant string) api.List {
	var names []string
	for _, name := range groupNames {
		if _, missing := w.truth.state.Group(tenant, name); missing == nil && w.IntN(2) == 0 {
			names = append(names, name)
		}
	}
	return api.ListOf(names...)
}

// noteRights follows a command that has just been committed.
func (w *world) noteRights(changes []route.Change) {
	if w.groups == nil {
		return
	}
	for _, c := range changes {
		if c.To != 0 && !slices.Contains(w.groups.ports, c.Port) {
			w.groups.ports = append(w.groups.ports, c.Port)
		}
	}
	for n := range len(cidrs) * vmsPerTenant {
		vm, missing := w.truth.state.VM(fmt.Sprint("t", n/vmsPerTenant), fmt.Sprint("vm", n%vmsPerTenant))
		if missing != nil {
			continue
		}
		port := w.groups.ports[slices.IndexFunc(w.groups.ports, func(p route.Port) bool { return p.Name() == vm.Port })]
		history, now := w.groups.history[port], w.rightsOf(vm)
		if len(history) == 0 || history[len(history)-1].rights != now {
			w.groups.history[port] = append(history, rightsSince{w.truth.state.Seq(), now})
		}
	}
}

func (w *world) rightsOf(vm api.VM) rights {
	var services []int
	for _, name := range vm.Groups.Items() {
		group, missing := w.truth.state.Group(vm.Tenant, name)
		if missing != nil {
			w.failf("%s/%s is in %s, which has been deleted", vm.Tenant, vm.Name, name)
		}
		for _, rule := range group.Rules.Items() {
			service, _ := strconv.Atoi(rule.Ports)
			services = append(services, service)
		}
	}
	return rightsOf(vm.Groups.IsZero(), vm.Untracked, services)
}

// checkRules runs after each plan that a kernel takes.
func (h *host) checkRules() {
	f := h.kernel.firewall
	for w, port := range f.ports {
		history, has := h.groups.history[w.Port], port.rights()
		ahead := slices.IndexFunc(history[f.reached[w.Port]:], func(r rightsSince) bool { return r.rights == has })
		if ahead < 0 {
			h.failf("%s gives %s the rights %+v, though it had reached entry %d of %+v", h.name, w.Port.Name(), has, f.reached[w.Port], history)
			return
		}
		f.reached[w.Port] += ahead
	}
}

// checkEnforced fails unless each of a host's ports has the rights that its VM had at a seq, or later ones.
func (h *host) checkEnforced(seq route.Seq, claimant string) {
	for w, port := range h.kernel.firewall.ports {
		history, has := h.groups.history[w.Port], port.rights()
		for len(history) > 1 && history[1].seq <= seq {
			history = history[1:]
		}
		if !slices.ContainsFunc(history, func(r rightsSince) bool { return r.rights == has }) {
			h.failf("%s says that seq %d has converged, but %s gives %s the rights %+v, and none of %+v", claimant, seq, h.name, w.Port.Name(), has, history)
		}
	}
}

// checkRuleWaits judges the waits that a control server would now answer with 200.
func (c *control) checkRuleWaits() {
	for _, h := range c.hosts {
		if c.groups != nil && c.tally.Up().Has(h.id) {
			h.checkEnforced(c.tally.Converged(), c.name)
		}
	}
}
