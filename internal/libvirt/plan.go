package libvirt

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	virt "github.com/digitalocean/go-libvirt"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/ticket"
)

// This file says who may take a VM, and when.
//
//   - Each arrival of a domain permits one claim: a start or a move. So does a new epoch, for a VM that this host had.
//   - A claim gives way to a move, a park or a stop that came after the arrival, unless a host has parked the VM.
//   - With no claim to make, a host only parks those of its own VMs that no guest here is attached to.

// A presence says what a domain's state means for its VMs.
type presence uint8

const (
	undecided presence = iota // it is on its way in or out
	here                      // it runs on this host, or is paused here
	left                      // it has migrated away, and the host where it is now should take its VMs
	off                       // it runs on no host, as far as this one knows
)

func presenceOf(state virt.DomainState, reason int32) presence {
	switch state {
	case virt.DomainRunning, virt.DomainBlocked, virt.DomainPmsuspended:
		return here
	case virt.DomainPaused:
		switch virt.DomainPausedReason(reason) {
		case virt.DomainPausedMigration, virt.DomainPausedStartingUp, virt.DomainPausedPostcopy, virt.DomainPausedPostcopyFailed:
			return undecided
		}
		return here
	case virt.DomainShutoff:
		if virt.DomainShutoffReason(reason) == virt.DomainShutoffMigrated {
			return left
		}
		return off
	}
	return undecided
}

// promptly is how long after an arrival a claim gives way to nothing. So a claim that
// nothing has held up does not depend on the control servers' clocks, which give a change its age.
const promptly = time.Second

// A verdict is what becomes of a claim on a VM that Perch has.
type verdict uint8

const (
	take   verdict = iota
	giveUp         // the VM is here already, or an operator has put it elsewhere since the arrival
	wait           // another host has taken the VM since, and parks it if its own domain is gone
)

func (r *record) verdict(host string) verdict {
	vm, byHost := r.vm(), r.reading.ByHost
	switch {
	case r.Claim == guard && vm.Host != host, vm.Host == host && r.Claim != arrival && r.Claim != guard:
		return giveUp
	case vm.Host == host, vm.Parked && byHost:
		return take
	case r.placedSinceArrival() && !byHost:
		return giveUp
	case r.placedSinceArrival() || r.Overtaken:
		return wait
	}
	return take
}

// placedSinceArrival reports whether the VM's last start, move, park or stop came after the domain's arrival.
func (r *record) placedSinceArrival() bool {
	age := r.reading.AgeMillis
	if r.Claim == restored && r.reading.Inherited { // The host had the VM after that.
		return false
	}
	if r.vm() == nil && r.reading.ByHost && r.lastKnownIn() < r.reading.epoch() && r.reading.VM != nil && r.reading.VM.Parked {
		return false // The reading is of the backup's VM of that name, which this host has parked again for an earlier domain.
	}
	if r.Claim == found || r.Claim == undated { // Any park may have. An earlier service would have taken the VM of a domain that is found.
		return r.isOnNoHost() && age != nil || r.reading.ByHost && r.Claim == found
	}
	hadItSince := r.reading.Inherited && !r.Behind // in the history that a restore has given up
	if r.Claim == arrival && r.Resumed && !hadItSince && (r.isOnNoHost() || !r.reading.ByHost) && age != nil {
		return true
	}
	waited := r.reading.asked - r.Arrived + r.Doubt
	if age == nil { // A backup of level 11 has no times.
		return waited > promptly && r.Behind
	}
	return waited > promptly && time.Duration(*age)*time.Millisecond < waited
}

// lastKnownIn returns the latest epoch that is known to have had the VM.
func (r *record) lastKnownIn() route.Epoch {
	issued, _ := ticket.Parse(r.Ticket)
	return max(r.Seen.Epoch, issued.Seq.Epoch())
}

// claimOp returns the write for a claim whose verdict is take, or whose VM Perch lacks. A move is for the very VM that
// was read, so a reading that is out of date can only be refused. The domain must have been seen here after the
// reading: a host that saw its domain running, and then read that another has moved the VM, would otherwise take it back.
func (r *record) claimOp(host string) (api.Op, error) {
	op := api.Op{Tenant: r.Tenant, VM: r.VM, Host: host}
	if vm := r.vm(); vm != nil {
		op.Verb = api.Move
		op.IfMatch = vm.Seq
		return op, nil
	}
	if r.reading.refusal != nil {
		return op, r.reading.refusal
	}
	op.Verb = api.Start
	op.Port, op.MAC, op.Address = r.Port, r.MAC, r.Address
	lastKnownIn := r.lastKnownIn()
	switch {
	case r.reading.LastOpen || !r.reading.LastGroups.IsZero(): // this epoch's history has its stop
		op.Groups, op.Untracked = r.reading.LastGroups, r.reading.LastUntracked
	case lastKnownIn >= r.reading.epoch(): // it was stopped, and no restore has lost it
		op.Groups, op.Untracked = r.Groups, r.Untracked
	case r.Seen.Epoch == lastKnownIn && r.Seen.Held && !r.Seen.Outdated:
		op.Groups, op.Untracked = r.Seen.Groups, r.Seen.Untracked
	default:
		return op, fmt.Errorf("%v was stopped before a restore, or was lost by it, and this host cannot tell which security groups it was in by then: "+
			"have an admin run 'perch vm start %[1]v %s --port %s --mac %s --address %s', with its --groups", r.Interface, host, r.Port, r.MAC, cmp.Or(r.Address, "ADDRESS"))
	}
	return op, nil
}

// claims returns the writes for the claims of a domain that is here, and the records that they are for. They are all or none.
func claims(host string, records []*record) (ops []api.Op, of []*record, problems error) {
	for _, r := range records {
		if r.Claim == noClaim || r.vm() != nil && r.verdict(host) != take {
			continue
		}
		op, problem := r.claimOp(host)
		ops = append(ops, op)
		of = append(of, r)
		problems = errors.Join(problems, problem)
	}
	if problems != nil {
		return nil, nil, problems
	}
	return ops, of, nil
}

// handoverLimit is how long a VM stays on the host that its domain has left. Until
// it is parked, the host that takes it also gets its flows, and relays keep its packets.
const handoverLimit = 30 * time.Second

// isAbandoned reports whether a domain has no use for a VM on this host. waited is for how long a domain that has left has had its VMs here.
func (r *record) isAbandoned(p presence, waited time.Duration) bool {
	switch p {
	case here:
		return r.Unplugged
	case left: // A claim that was saved too late may be in the way of the host where the domain is now.
		return r.Sent || waited >= handoverLimit
	}
	return p == off
}
