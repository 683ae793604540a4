package libvirt

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/ticket"
)

// compare makes the writes that a domain's state calls for.
func (f *follower) compare(ctx context.Context) error {
	defer f.save()
	f.recallDepartures()
	if err := f.observe(); err != nil {
		return err
	}
	// A guest that has just migrated here is cut off until its move is saved. So that goes first, by the readings at hand.
	// That of a parked VM is no use, since a second park leaves its seq as it is.
	if f.presence == here && !slices.ContainsFunc(f.records, func(r *record) bool { return r.Claim != noClaim && r.isOnNoHost() }) {
		_ = f.claim(ctx) // what follows makes up for a failure
	}

	f.save()
	if err := f.read(ctx); err != nil {
		return err
	}
	if err := f.observe(); err != nil {
		return err
	}
	if slices.ContainsFunc(f.records, func(r *record) bool { return r.reading == nil }) { // the domain has just gained an interface
		return f.compare(ctx)
	}
	var err error
	if f.presence == here {
		f.weighClaims()
		err = f.claim(ctx)
	}
	if f.presence == left && f.leftAt == 0 {
		f.leftAt = f.now()
	}
	if err := errors.Join(err, f.park(ctx)); err != nil {
		return err
	}
	f.endRecords()
	return nil
}

func (f *follower) save() { f.memory.save(f.domain, f.records) }

// read renews the readings of all records.
func (f *follower) read(ctx context.Context) error {
	for _, r := range f.records {
		answer, err := f.ask(ctx, r)
		// The age in a slow answer cannot be set against the time of an arrival.
		if err == nil && r.Claim != noClaim && f.now()-answer.asked > promptly {
			answer, err = f.ask(ctx, r)
		}
		if err != nil {
			return err
		}
		r.learn(f.host, answer, f.lastList)
	}
	return nil
}

func (f *follower) ask(ctx context.Context, r *record) (answer reading, err error) {
	answer.asked = f.now()
	answer.Placement, err = f.cluster.placement(ctx, r.Interface)
	if code := api.CodeOf(err); code == api.CodeForbidden || code == api.CodeInvalid {
		answer.refusal = err
		return answer, nil
	}
	return answer, err
}

// weighClaims ends the claims that are given up, notes those that must wait, and begins those that guard a VM.
func (f *follower) weighClaims() {
	for _, r := range f.records {
		// An arrival may start a VM, but not one that was stopped since, or was stopped or lost while another copy of the domain had it.
		if r.Claim != noClaim && r.vm() == nil && (r.Overtaken || r.Claim == guard || r.placedSinceArrival()) {
			r.endClaim()
		}
		if r.Claim == noClaim || r.vm() == nil {
			continue
		}
		v := r.verdict(f.host)
		if v != take && !r.isOn(f.host) && !r.Overtaken {
			f.log.Warn("leaving the VM where it is, as it was put there after the domain came here: if this domain is to have it, run 'perch vm move'", "vm", r.Interface.String(), "host", r.vm().Host)
		}
		if v == giveUp {
			r.endClaim()
		}
		r.Overtaken = v == wait
	}
	for _, r := range f.records {
		if _, hasTicket := ticket.Parse(r.Ticket); r.Claim == noClaim && hasTicket && !r.Unplugged && r.isOn(f.host) && r.reading.OpenToHosts {
			r.Claim = guard
		}
	}
}

// claim takes the VMs that a domain which is here may take, all or none.
func (f *follower) claim(ctx context.Context) error {
	ops, claimed, problems := claims(f.host, f.records)
	if len(ops) == 0 {
		return problems
	}
	before := make([]record, len(claimed))
	for i, r := range claimed {
		before[i] = *r
		r.Sent = true
	}
	f.save()
	err := f.write(ctx, ops, claimed)
	if api.Refused(err) {
		for i, r := range claimed {
			r.Sent = before[i].Sent
		}
	}
	if code := api.CodeOf(err); code == api.CodeExists || code == api.CodeAddressTaken {
		return fmt.Errorf("%w. If a restore has brought back an earlier VM with the name or the address, stop that one. Otherwise mend the domain with 'perch libvirt xml'", err)
	} else if err != nil {
		return err
	}
	if err := f.observe(); err != nil {
		return err
	}
	for i, r := range claimed {
		if f.presence == here && r.Arrived == before[i].Arrived {
			r.endClaim()
		}
	}
	return nil
}

// abandoned returns the records whose VMs are to be parked.
func (f *follower) abandoned() (abandoned []*record, err error) {
	waited := f.now() - f.leftAt
	if f.leftAt == 0 {
		waited = 0
	}
	for _, r := range f.records {
		if !r.isOn(f.host) || r.PutBack || !r.isAbandoned(f.presence, waited) {
			continue
		}
		l, err := f.link(r.Port)
		if err != nil {
			return nil, err
		}
		if !l.carrier { // or else another domain has the port, or this one's QEMU has yet to end
			abandoned = append(abandoned, r)
		}
	}
	return abandoned, nil
}

// park parks the VMs that the domain has no use for, all or none.
func (f *follower) park(ctx context.Context) error {
	abandoned, err := f.abandoned()
	if len(abandoned) == 0 {
		return err
	}
	var ops []api.Op
	for _, r := range abandoned {
		ops = append(ops, api.Op{Verb: api.Park, Tenant: r.Tenant, VM: r.VM, IfMatch: r.vm().Seq})
	}
	return f.write(ctx, ops, abandoned)
}

// write saves an op for each of some records, and takes the answers as their readings.
func (f *follower) write(ctx context.Context, ops []api.Op, records []*record) error {
	var interfaces []Interface
	var arrived time.Duration
	for _, r := range records {
		arrived = max(arrived, r.Arrived)
		interfaces = append(interfaces, r.Interface)
	}
	results, err := f.cluster.atomic(ctx, ops, interfaces, f.now()-arrived)
	if err != nil {
		return err
	}
	if len(results) != len(ops) || slices.ContainsFunc(results, func(r api.Result) bool { return r.VM == nil }) {
		return errors.New("the server's answer lacks a VM")
	}
	for i, r := range records {
		vm := results[i].VM.VM
		f.log.Info("saved", "op", ops[i].Verb, "vm", r.Interface.String(), "seq", vm.Seq)
		r.learn(f.host, reading{Placement: api.Placement{VM: &vm, Epoch: r.reading.Epoch, ByHost: true}, asked: f.now()}, f.lastList)
	}
	return nil
}
