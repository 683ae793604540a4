package libvirt

import (
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/ticket"
)

// A record is what the service remembers of one interface of a domain. It outlasts the service, and the interface itself
// until that one's VM has left this host. Its times count from the boot.
type record struct {
	Interface
	Attachment attachment // the last in which the domain was seen to be here
	Seen       seen

	Claim   claim         // that the service may still make for that attachment
	Arrived time.Duration // when the attachment began, or was first seen
	Doubt   time.Duration // how much earlier it may have begun, if neither the service nor the agent saw that
	// Sent says that the claim may have been saved, and that the domain has not been seen here since.
	Sent bool
	// Overtaken says that another host has taken the VM since the arrival. The claim then waits for that host to park it.
	Overtaken bool
	// Migrating says that the domain was paused for a migration, while this host had the VM.
	Migrating bool
	// Resumed says that the arrival is only the failure of that migration. It then gives way to any operator's move, park or stop.
	Resumed bool
	// Behind says that the claim is from before a restore, whose backup may have changes of the VM that this host never heard of.
	Behind bool
	// Departed says that the record had ended, and a new epoch has brought it back. PutBack says that its VM is then to be left where it is.
	Departed, PutBack bool

	named   bool     // the domain's metadata names the interface
	reading *reading // from the last comparison. For a domain that migrates here, that is when the migration began
}

// An attachment tells one stay of a guest on a port from the next, with no need to hear of the end of the first.
// No field is enough alone: libvirt uses ids again after it restarts, and a tap that was made beforehand keeps its index.
type attachment struct {
	Boot       string
	DomainID   int32
	LinkIndex  int32
	CarrierUps uint32
}

// follows reports whether a guest has attached since an earlier attachment was seen. A device that was deleted shows no such thing.
func (a attachment) follows(earlier attachment) bool {
	return a.Boot != earlier.Boot || a.DomainID != earlier.DomainID || a.LinkIndex != 0 && a != earlier
}

// A claim is a reason to take a VM.
type claim uint8

const (
	noClaim claim = iota
	// arrival is for a domain that has started or migrated here. Its VM is moved even if it is on this host.
	// That gives it a new seq, and so ends any write that is still on its way from where the domain was before.
	arrival
	// found is for a domain that was here when the service first ran on this host, and before the agent started.
	found
	// undated is for one that was here when the service first ran, if the agent does not tell since when.
	undated
	// restored is for a domain whose VM was on this host in a history that has been given up.
	restored
	// guard moves a VM that is on this host, only to show its ticket. From then on other hosts need that too.
	guard
)

// seen is the VM as Perch last had it. Its zero value says that the service has never seen it.
type seen struct {
	Epoch     route.Epoch
	Seq       route.Seq
	Held      bool // it was on this host
	Groups    api.List
	Untracked bool
	// Outdated says that the VM changed again before its epoch ended, so that its groups are not known.
	Outdated bool
}

// A reading is Perch's answer about an interface's VM.
type reading struct {
	api.Placement
	asked time.Duration
	// refusal is set if the token may not read the VM, or no VM can have its name. It is then not on this host.
	refusal error
}

func (r *reading) epoch() route.Epoch { return route.Epoch(r.Epoch) }

// hasKept reports whether a change of an earlier epoch is known not to have been lost.
func (r *reading) hasKept(seq route.Seq) bool {
	return slices.ContainsFunc(r.EpochEnds, func(end uint64) bool { return route.Seq(end).Epoch() == seq.Epoch() && route.Seq(end) >= seq })
}

// vm returns the interface's VM as it was last read, or nil if Perch lacks it. Another VM may have its name.
func (r *record) vm() *api.VM {
	if r.reading == nil || r.reading.VM == nil || r.reading.VM.Port != r.Port {
		return nil
	}
	return r.reading.VM
}

func (r *record) isOn(host string) bool { return r.vm() != nil && r.vm().Host == host }

func (r *record) isOnNoHost() bool { return r.vm() == nil || r.vm().Parked }

func (r *record) beginClaim(c claim, arrived time.Duration) {
	r.Claim = c
	r.Arrived = arrived
	r.Doubt = 0
	r.Overtaken = false
	r.Migrating = false
	r.Resumed = false
	r.Behind = false
}

func (r *record) endClaim() {
	r.Claim = noClaim
	r.Sent = false
	r.Overtaken = false
}

// learn takes a reading. lastList returns the agent's last list of an epoch.
func (r *record) learn(host string, answer reading, lastList func(route.Epoch) node.HostVMs) {
	r.reading = &answer
	newEpoch := answer.epoch() > r.Seen.Epoch
	if newEpoch && r.Departed {
		r.PutBack = r.outlastsDeparture()
	} else if newEpoch {
		r.recall(answer.epoch(), lastList)
	}
	if vm := r.vm(); vm != nil {
		r.Seen = seen{Epoch: answer.epoch(), Seq: route.Seq(vm.Seq), Held: vm.Host == host, Groups: vm.Groups, Untracked: vm.Untracked}
	} else if !newEpoch { // or else it was lost, and is to come back as it was last seen
		r.Seen.Held = false
	}
}

// recall works out how the VM was when the history that it was last seen in ended.
func (r *record) recall(now route.Epoch, lastList func(route.Epoch) node.HostVMs) {
	// The metadata has the VM as it was when its ticket was issued, which may be later than the service saw it.
	if issued, _ := ticket.Parse(r.Ticket); issued.Seq > r.Seen.Seq && issued.Seq.Epoch() < now {
		if listed := lastList(issued.Seq.Epoch()).Seqs[r.Port]; listed > r.Seen.Seq && listed <= issued.Seq {
			r.Seen = seen{Epoch: listed.Epoch(), Seq: listed, Held: true, Groups: r.Groups, Untracked: r.Untracked}
		}
	}
	if r.Seen.Seq == 0 {
		return
	}
	list := lastList(r.Seen.Epoch)
	if r.differsFrom(list) {
		r.Seen.Held = list.Seqs[r.Port] != 0
		r.Seen.Outdated = !r.Sent // or else the change is the claim, whose answer was lost with the servers
	}
	// If the last change that this host knows of was kept, it is the host that is behind.
	if r.reading.hasKept(max(r.Seen.Seq, list.Seqs[r.Port])) {
		r.Behind = r.Behind || r.Seen.Held && r.Claim == arrival
		r.Seen.Held = false
	}
	if r.Seen.Held && (r.Claim == noClaim || r.Claim == guard) {
		r.Claim = restored
	}
}

// differsFrom reports whether the agent knows of a later change of the VM than the service does.
func (r *record) differsFrom(list node.HostVMs) bool {
	listed := list.Seqs[r.Port]
	return listed > r.Seen.Seq || r.Seen.Held && listed == 0 && list.Through > r.Seen.Seq
}
