// Package api is Perch's HTTP API as Go sees it: the documents that cross the
// wire, and a client that rides out the loss of a control server.
// docs/api.md describes the API itself.
package api

import "net/netip"

// Every answer names the server that gave it and the leader that it follows,
// so that a client can save its writes a hop.
const (
	ServerHeader = "Perch-Server"
	LeaderHeader = "Perch-Leader"
)

// A Tenant is a private network. Tenants may use the same addresses.
type Tenant struct {
	Name string       `json:"name"`
	ID   uint32       `json:"id" doc:"Tags the tenant's packets. Never reused."`
	CIDR netip.Prefix `json:"cidr"`

	CIDR6 netip.Prefix `json:"cidr6,omitzero" required:"false" doc:"Its IPv6 /64, if it has one."`

	// NotConverged is set by the client, for 202: the change is saved, but the wait for it ran out.
	NotConverged bool `json:"-"`
}

// Address6 returns the IPv6 address of the tenant's VM that has an IPv4 one, or the zero Addr if the tenant has no IPv6.
func (t Tenant) Address6(vm netip.Addr) netip.Addr {
	if !t.CIDR6.IsValid() {
		return netip.Addr{}
	}
	addr := t.CIDR6.Addr().As16()
	copy(addr[12:], vm.AsSlice())
	return netip.AddrFrom16(addr)
}

// A VM is an address of a tenant, placed on a host or parked.
type VM struct {
	Tenant  string     `json:"tenant"`
	Name    string     `json:"name"`
	Address netip.Addr `json:"address"`
	Host    string     `json:"host" doc:"Empty while the VM is parked."`
	Seq     uint64     `json:"seq" doc:"Numbers the VM's last change in the one history of the cluster."`
	Port    string     `json:"port" doc:"What to name the VM's tap or veth on its host. It stays the same across moves, and Perch never chooses it for another VM."`
	MAC     string     `json:"mac" doc:"The address to give the VM's own interface. It stays the same across moves."`
	Parked  bool       `json:"parked,omitempty" doc:"It is switched off, and keeps its address, port and MAC until a move brings it back."`

	Address6 netip.Addr `json:"address6,omitzero" required:"false" doc:"If the tenant has a cidr6: that, with the IPv4 address as its last 32 bits."`

	Groups    List `json:"groups,omitzero" required:"false" doc:"Its security groups, by name. Absent if it is open within its tenant."`
	Untracked bool `json:"untracked,omitempty" doc:"Its host remembers none of its flows, so replies need rules too."`
}

// A Change is a VM as a start, a move, a park or a stop left it.
type Change struct {
	VM
	Fed bool `json:"fed" doc:"Whether other hosts must learn a route. False if the host's block says it all."`

	PortMissing bool   `json:"port_missing,omitempty" doc:"Only with 202: the wait ran out while the VM's host had no usable port for it."`
	NoCarrier   bool   `json:"no_carrier,omitempty" doc:"Only with 202: the VM's port has lost its carrier, as a tap does when its QEMU dies."`
	HostFault   string `json:"host_fault,omitempty" doc:"Only with 202: the fault of the VM's host, if it has one."`

	// NotConverged is set by the client, for 202: the change is saved, but the wait for it ran out.
	NotConverged bool `json:"-"`
}

// HostsCutApart is the code of a finding, and a Change's HostFault, if the tunnel fails between only some pairs of hosts.
const HostsCutApart = "hosts_cut_apart"

// The states of a host.
const (
	Up       = "up"
	Headless = "headless" // other hosts reach it, but it takes no changes from a reflector
	Down     = "down"
)

// A Registration is what the cluster has saved about a host.
type Registration struct {
	Name    string         `json:"name"`
	ID      uint32         `json:"id" doc:"The id in the host's certificate."`
	Address netip.AddrPort `json:"address" doc:"Where other hosts send it packets."`
	Share   int            `json:"share" doc:"Its block: this share of every tenant's CIDR, counting from 1. 0 if none was left."`
	Drained bool           `json:"drained,omitempty" doc:"No VM can start on it or move to it."`
	Pod     string         `json:"pod,omitempty" doc:"The pod through whose edges it reaches the reflectors. Absent if it dials them itself."`

	// NotConverged is set by the client, for 202: the change is saved, but the wait for it ran out.
	NotConverged bool `json:"-"`
}

// A Host is a server that runs VMs, as the reflectors last saw it.
type Host struct {
	Registration
	State  string `json:"state" enum:"up,headless,down,unknown" doc:"Up once the host is heard and ready. Headless if it is not, but other hosts reach it: its VMs keep their traffic, and it gets no new ones. Unknown if this server cannot tell: it hears no sound reflector, they have just started, or no host is up that could ping this one."`
	Cursor uint64 `json:"cursor" doc:"Its table holds every change up to this seq."`
	Routes int    `json:"routes" doc:"Blocks, exceptions and markers in its table."`
	Fault  string `json:"fault,omitempty" enum:"input_blocked,output_blocked,tunnel_unanswered,kernel_refuses,kernel_drops" doc:"Present if the host has found that it exchanges no tenants' packets with other hosts. Give it no VMs."`
	Program
}

// Status is the cluster as one control server sees it. It needs no majority.
type Status struct {
	Server       string     `json:"server" doc:"The control server that answered."`
	Leader       string     `json:"leader" doc:"Empty while there is none."`
	Waiting      string     `json:"waiting,omitempty" doc:"Why this server takes no part in the cluster yet, if so."`
	Seq          uint64     `json:"seq" doc:"The last change that this server has applied."`
	ConvergedSeq uint64     `json:"converged_seq" doc:"Every host that is up has every change up to this seq."`
	Hosts        HostCounts `json:"hosts"`
	Reflectors   []string   `json:"reflectors" doc:"The reflectors that this server hears."`
	Tenants      int        `json:"tenants"`
	VMs          int        `json:"vms" doc:"Those that run."`
	Parked       int        `json:"parked,omitempty" doc:"VMs that are on no host."`
	Prefixes     int        `json:"prefixes,omitempty"`
	Markers      int        `json:"markers" doc:"Addresses whose VM stopped away from home, not yet released."`
	ShareBits    int        `json:"share_bits" doc:"Every CIDR is cut into 2^share_bits shares. 0 until the first tenant or host."`

	RestartWaitsFor []string `json:"restart_waits_for,omitempty" doc:"Reflectors that are down, and that writes would wait for if one more control server restarted. Start them."`
	TakeNoNotes     []string `json:"take_no_notes,omitempty" doc:"Reflectors that run, but have not written the leader's note for 2 s, as with a full disk, or that this server cannot dial. For writes they count as down."`

	Rollback *Rollback `json:"rollback,omitempty" doc:"Present while the cluster is halted, because the servers have lost saved changes."`
}

// Rollback says that a host or a reflector holds a saved change that the control
// servers lack. They take no write and answer no read of a VM until an operator
// overrides or restores.
type Rollback struct {
	Seq     uint64 `json:"seq" doc:"Where the servers' history ends."`
	LostSeq uint64 `json:"lost_seq" doc:"The highest seq that another node is known to hold of the history that was lost."`
}

// HostCounts counts the registered hosts by state.
type HostCounts struct {
	Up       int `json:"up"`
	Headless int `json:"headless"`
	Down     int `json:"down"`
	Unknown  int `json:"unknown,omitempty" doc:"Those of which this server cannot tell. They may all be running."`
	Drained  int `json:"drained,omitempty" doc:"Hosts that are drained, have no VMs, and are not up. No other field counts them."`
}

// MaxPage is the most items that one page of a list holds.
const MaxPage = 10000

// A Page is part of a list that is ordered by name.
type Page[T any] struct {
	Items []T    `json:"items"`
	Next  string `json:"next,omitempty" doc:"Pass this as ?after= for the next page. Absent from the last."`
}
