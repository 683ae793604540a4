// Package intent is what the cluster has agreed on: its tenants, its hosts, and
// where each VM should run. It is the state machine behind the Raft log. It has
// no clock and does no I/O, so the same commands give every server the same
// answers and the same history of changes.
package intent

import (
	"cmp"
	"net/netip"
	"time"

	"github.com/google/btree"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// State is the intent at one seq. It is not safe for concurrent use; a
// Snapshot of it is.
type State struct {
	header

	// PortMask gives ports their names in requests and answers. It is the same on every server, and is not saved.
	PortMask route.PortMask

	tenants     map[string]*tenant
	tenantByID  map[route.TenantID]*tenant
	hosts       []host // in order of joining; snapshots share it, so an element is changed only in a copy
	hostByName  map[string]int
	hostByID    map[route.HostID]int // unlike the other two, with those that were removed
	hostByAddr  map[netip.AddrPort]int
	vmsOnHost   map[route.HostID]int  // under zero, those that are parked
	vms         *btree.BTreeG[vm]     // by tenant and name
	markers     *btree.BTreeG[marker] // by key; no running VM has a marker's address
	markerQueue *btree.BTreeG[marker] // the same markers, oldest first

	ports ports

	drained         route.HostSet // holds no host that was removed
	drainedAndEmpty route.HostSet

	// vacant has the addresses whose markers were released, until VMs take them again.
	vacant route.Vacancies

	// unconfirmed has, by key, the stops at home and the returns home that the block's
	// host is not known to have carried out. Each is the last change of its address.
	unconfirmed *btree.BTreeG[route.Placement]

	owners       map[route.Share]route.HostID
	blocks       bitmap      // the shares that hosts have
	lastShare    route.Share // no host has ever had a higher one
	hostsChanged route.Seq

	objects  route.ObjectSet // all but tenants, hosts, prefixes and security groups: see objects.go
	readings readingIndex    // of objects
	prefixes prefixStore
	groups   groupStore

	nodeKeys map[nodeName]Hash // the key that each node joined with; a removed host has none

	keyring *Keyring
	author  author // of the command that is being applied

	vmOnHost  map[route.HostID]vm // lasts for one command: see exampleVM
	widenings map[setChange]bool  // likewise: see letsMoreOut
	headless  route.HostSet       // see Command.Headless
	down      route.HostSet       // see Command.Down
	ownsHosts bool                // this command has copied hosts, so nothing shares it

	savepoint *savepoint // nil unless an atomic batch is being applied

	receipts receipts
	history  queue[entry] // indexed by seq; ends with the last change
	// bulkReleases counts the entries of the history that its limit does not: see emitBulkRelease.
	bulkReleases int
}

// header is the part of the state that is not a collection.
type header struct {
	level level.Level // a snapshot holds it as its version

	now        instant // the latest time in any command, so it never goes back
	shareBits  uint8   // zero until the first tenant or host, and then fixed
	vmsPerHost uint32  // the limit on each host
	lastKey    uint64  // see State.LastKey
	revision   uint64  // see Revision

	beatCount uint64     // see beats.go
	forgotAt  uint64     // the beatCount when keys last ended
	beats     []Progress // at each of the latest, oldest first

	absence route.Absence
	pods    pods

	lostPorts lostPorts

	hadHostTokens bool // when the cluster was raised to level 12: see isOpenToHosts

	// epochEnds is for api.Placement, and is never changed in place. No snapshot below level 12 has it, so servers can differ, and no command may depend on it.
	epochEnds []route.Seq

	tenantIDs tenantIDs
	hostIDs   hostIDs
	branches  route.Branches // of this epoch, after any that endMarker has made
	sums      route.Sums     // of this epoch
	oldSums   oldSums        // likewise
	edits     route.Seq      // see [route.Checkpoint]
	// lost is a checkpoint that some node holds and this history lacks, or zero.
	// While there is one the cluster is halted: only a new epoch goes on.
	lost route.Checkpoint
}

// An instant is a time in Unix milliseconds.
type instant uint64

func instantOf(t time.Time) instant { return instant(max(t.UnixMilli(), 0)) }

func (i instant) time() time.Time { return time.UnixMilli(int64(i)).UTC() }

type tenant struct {
	name string
	route.Tenant

	usage
	// Both sets also hold the CIDR's first and last address, so that no search finds them.
	running  bitmap // offsets that a VM has
	occupied bitmap // offsets that a VM or a marker has
}

// usage is what a tenant has, and may have.
type usage struct {
	vms         int     // parked ones too
	quota       *uint32 // the most VMs that it may have, or nil; replaced, never changed in place
	prefixes    int
	memberships int
	security    groupUsage
	lastChanges groupChanges
}

type vm struct {
	name string
	route.VM
	parkedOn route.HostID // the host that it was on, while it is parked; zero if that was below level 12
	guarded  bool         // it was started at level 12, or a move has shown its ticket: see isOpenToHosts
	placed   placing
	alias    route.SetID // see aliases.go
}

// A marker keeps the block hidden for an address whose VM stopped away from home.
type marker struct {
	key route.Key
	seq route.Seq
}

const treeDegree = 16

// New returns the state of a cluster in which nothing has happened.
func New() *State {
	return &State{
		header:     header{level: firstVersion, vmsPerHost: api.DefaultVMsPerHost},
		vmsOnHost:  map[route.HostID]int{},
		tenants:    map[string]*tenant{},
		tenantByID: map[route.TenantID]*tenant{},
		hostByName: map[string]int{},
		hostByID:   map[route.HostID]int{},
		hostByAddr: map[netip.AddrPort]int{},
		blocks:     bitmap{},
		vms: btree.NewG(treeDegree, func(a, b vm) bool {
			if order := cmp.Compare(a.Key.Tenant(), b.Key.Tenant()); order != 0 {
				return order < 0
			}
			return a.name < b.name
		}),
		markers:     btree.NewG(treeDegree, func(a, b marker) bool { return a.key < b.key }),
		markerQueue: btree.NewG(treeDegree, func(a, b marker) bool { return a.seq < b.seq }),
		unconfirmed: btree.NewG(treeDegree, func(a, b route.Placement) bool { return a.Key < b.Key }),
		owners:      map[route.Share]route.HostID{},
		nodeKeys:    map[nodeName]Hash{},
		keyring:     newKeyring(nil),
		receipts:    newReceipts(),
		readings:    newReadingIndex(),
		prefixes:    newPrefixStore(),
		groups:      newGroupStore(),
		ports:       newPorts(),
		history:     queue[entry]{first: 1, next: 1},
	}
}

// Seq returns the seq of the last change.
func (s *State) Seq() route.Seq { return route.Seq(s.history.next - 1) }

func (s *State) nextSeq() route.Seq { return route.Seq(s.history.next) }

// atHome reports whether a host's block covers a key of this tenant.
func atHome(t route.Tenant, key route.Key, h route.Host) bool {
	return h.Block != route.NoShare && t.Share(key) == h.Block
}

// The functions below, those in hosts.go and indexVMs are the only ones that add to or take from the
// collections, so that the indexes and the bitmaps stay in step with them.

func (s *State) addTenant(name string, rt route.Tenant) {
	t := &tenant{name: name, Tenant: rt, running: bitmap{}, occupied: bitmap{}}
	for _, offset := range []uint32{0, t.Size() - 1} {
		t.running.set(offset)
		t.occupied.set(offset)
	}
	s.tenants[name], s.tenantByID[t.ID] = t, t
}

func (s *State) removeTenant(t *tenant) {
	delete(s.tenants, t.name)
	delete(s.tenantByID, t.ID)
	s.vacant.RemoveTenant(t.ID)
}

func (s *State) addVM(t *tenant, v vm) {
	s.noteAddress(t, v.Key)
	s.notePort(v.Port)
	s.vacant.Remove(v.Key)
	s.vms.ReplaceOrInsert(v)
	s.ports.inUse[v.Port] = t.ID
	t.vms++
	s.countVMs(v.Host, 1)
	t.running.set(v.Key.Offset())
	t.occupied.set(v.Key.Offset())
}

// place puts a VM on a host, or with zero on none, by the next change.
func (s *State) place(v vm, to route.HostID) {
	s.notePort(v.Port)
	s.countVMs(v.Host, -1)
	s.countVMs(to, 1)
	v.Seq = s.nextSeq()
	if to != 0 {
		v.parkedOn = 0
	} else if s.level >= level.L12 {
		v.parkedOn = cmp.Or(v.Host, v.parkedOn)
	}
	v.Host = to
	s.vms.ReplaceOrInsert(v)
}

func (s *State) removeVM(t *tenant, v vm) {
	s.noteAddress(t, v.Key)
	s.notePort(v.Port)
	s.vms.Delete(v)
	delete(s.ports.inUse, v.Port)
	t.vms--
	s.countVMs(v.Host, -1)
	t.running.clear(v.Key.Offset())
	t.occupied.clear(v.Key.Offset())
}

func (s *State) addMarker(t *tenant, m marker) {
	s.noteAddress(t, m.key)
	s.markers.ReplaceOrInsert(m)
	s.markerQueue.ReplaceOrInsert(m)
	t.occupied.set(m.key.Offset())
}

// removeMarker reports whether the key, which no VM has, had a marker.
func (s *State) removeMarker(t *tenant, key route.Key) bool {
	if !t.occupied.has(key.Offset()) {
		return false
	}
	s.noteAddress(t, key)
	m, _ := s.markers.Delete(marker{key: key})
	s.markerQueue.Delete(m)
	t.occupied.clear(key.Offset())
	return true
}

func (s *State) findVM(t *tenant, name string) (vm, bool) { return s.vms.Get(vmNamed(t, name)) }

// vmNamed returns what to look for in State.vms.
func vmNamed(t *tenant, name string) vm {
	return vm{name: name, VM: route.VM{Placement: route.Placement{Key: route.KeyOf(t.ID, 0)}}}
}

func (s *State) hostWithID(id route.HostID) host { return s.hosts[s.hostByID[id]] }
