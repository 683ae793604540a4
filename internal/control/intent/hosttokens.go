package intent

import (
	"cmp"
	"net/http"
	"net/netip"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/ticket"
)

// A host's token is for the program that runs VMs there. It may bring a VM that is meant for that host there, and park those that are on it.
// A VM is meant for a host if it is on it, was parked there, or if the request shows its ticket. Below level 12 every VM is.

// firstHostScope is above every tenant's id. A host's tokens have the idempotency keys of this scope plus its id.
const firstHostScope = route.MaxTenant + 1

// permitsOnHost is Permits for a host's token. Which VMs it may name depends on the state: see checkMeantForHost.
func (t *Token) permitsOnHost(op api.Op) bool {
	return op.Verb == api.Park || (op.Verb == api.Start || op.Verb == api.Move) && op.Host == t.Node
}

// ChecksTickets reports whether a token is kept to the VMs that are meant for its host.
func (s *State) ChecksTickets(t *Token) bool { return t.Role == api.OneHost && s.level >= level.L12 }

// CheckMeantFor refuses a host's token a VM that is not meant for its host. shown is the
// request's ticket for that name, if any. The refusal does not tell whether the VM or its tenant exists.
func (s *State) CheckMeantFor(token *Token, shown ticket.Ticket, tenant, name string) *api.Problem {
	if !s.ChecksTickets(token) {
		return nil
	}
	if t := s.tenants[tenant]; t != nil {
		v, exists := s.findVM(t, name)
		if exists && (v.Port == shown.Port || s.isOpenToHosts(v) || cmp.Or(v.Host, v.parkedOn) == s.HostID(token.Node)) {
			return nil
		}
	}
	return needsTicket(token, tenant, name)
}

// isOpenToHosts reports whether a VM is still under the rule of level 11. It may then have a domain with no ticket, which
// would be cut off at its next migration. That ends when a move shows the VM's ticket.
func (s *State) isOpenToHosts(v vm) bool { return s.hadHostTokens && !v.guarded }

func needsTicket(token *Token, tenant, name string) *api.Problem {
	return Refusal(http.StatusForbidden, api.CodeForbidden, "host %s has no VM %s/%s, so the token %s needs that VM's ticket: "+
		"put what 'perch libvirt xml %[2]s/%[3]s' prints in its domain, or use an admin's token", token.Node, tenant, name, token.Name)
}

// checkMeantForHost is CheckMeantFor for an op. A host's token starts only the very VM that its ticket is for.
func (s *State) checkMeantForHost(op Op) *api.Problem {
	if op.Verb != api.Start {
		return s.CheckMeantFor(s.author.Token, op.Ticket, op.Tenant, op.VM)
	}
	isTicketed := op.Ticket.Port != 0 && op.Port == s.PortMask.Flip(op.Ticket.Port).Name() &&
		(op.Address == "" || netip.MustParseAddr(op.Address).As4() == op.Ticket.Address)
	if s.ChecksTickets(s.author.Token) && !isTicketed {
		return needsTicket(s.author.Token, op.Tenant, op.VM)
	}
	return nil
}

// checkOwnHost refuses a host's token a VM that is on another host.
func (s *State) checkOwnHost(v vm) *api.Problem {
	if s.author.Role != api.OneHost || v.isParked() || v.Host == s.HostID(s.author.Node) {
		return nil
	}
	return Refusal(http.StatusForbidden, api.CodeForbidden, "VM %s is not on host %s, so the token %s may not park it", v.name, s.author.Node, s.author.Name)
}

// reportsArrival reports whether a start or a move is a host's word that the guest runs there already. To refuse that
// would only cut the guest off, so neither a drain nor the limit that an admin has set on hosts holds it back.
func (s *State) reportsArrival(op Op) bool {
	return s.ChecksTickets(s.author.Token) && (op.Ticket.Port != 0 || s.hostOfVM(op.Tenant, op.VM) == s.HostID(op.Host))
}

// startLostVM is start, for an op with a ticket. A restore may have brought back earlier VMs with the same name or address.
// The ticket proves that those had stopped in the history that was lost, so they are stopped again.
func (s *State) startLostVM(t *tenant, op Op) (receipt, *api.Problem) {
	earlier := s.supersededBy(t, op)
	isAlone := len(earlier) > 0 && s.savepoint == nil
	if isAlone {
		s.setSavepoint([]Op{op})
		s.noteTenant(t)
	}
	for _, name := range earlier {
		s.stop(t, Op{Op: api.Op{VM: name}}) // which is refused only for a VM that does not exist
	}
	r, problem := s.start(t, op)
	if !isAlone {
		return r, problem
	}
	if problem == nil {
		problem = s.checkLimitsAfterAll(op, r)
	}
	if problem != nil {
		s.rollBack()
		return receipt{}, problem
	}
	s.releaseSavepoint()
	return r, nil
}

// supersededBy returns the VMs that started before an op's ticket was issued, in an earlier epoch, and have the name or the address that it is for.
func (s *State) supersededBy(t *tenant, op Op) (names []string) {
	key, inside := t.Key(netip.AddrFrom4(op.Ticket.Address))
	_, nameTaken := s.findVM(t, op.VM)
	if op.Ticket.Seq.Epoch() >= s.Epoch() || !inside || !nameTaken && !t.running.has(key.Offset()) {
		return nil
	}
	s.vms.AscendGreaterOrEqual(vmNamed(t, ""), func(v vm) bool {
		if v.Key.Tenant() != t.ID {
			return false
		}
		if (v.name == op.VM || v.Key == key) && v.Port != op.Ticket.Port && cmp.Or(v.Started, route.Seq(v.Port)) < op.Ticket.Seq {
			names = append(names, v.name)
		}
		return true
	})
	return names
}

func (c *coder) ticket(t *ticket.Ticket) {
	if !c.since(level.L12, *t != ticket.Ticket{}) {
		return
	}
	number(c, &t.Port)
	number(c, &t.Seq)
	for i := range t.Address {
		number(c, &t.Address[i])
	}
}

func (c *coder) heldUp(millis *uint32) {
	if c.since(level.L12, *millis != 0) {
		number(c, millis)
	}
}
