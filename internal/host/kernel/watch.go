package kernel

import (
	"cmp"
	"errors"
	"math/bits"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// Event is news of a port, or of drift.
type Event struct {
	// Port came or went. One is present while it is up and in no bridge. If it
	// was present already, a part of its wiring was changed: wire it again.
	Port    route.Port
	Present bool
	// Drift says that another changed what is ours, or that news was lost. It is
	// said once, and again only after the next Setup or Read.
	Drift bool
	// Uplinks says that the host's routes to the underlay have changed, so FollowUplinks is due.
	Uplinks bool
}

// watch turns the kernel's notices into events.
type watch struct {
	self    netip.Addr // the host's address in the underlay
	events  chan Event
	drifted atomic.Bool
	done    chan struct{}
	running sync.WaitGroup

	routing, filter *socket // hear notices
	lister, poller  *socket // ask for the devices

	// mu guards devices, and keeps the events of a port in the order of its notices.
	mu sync.Mutex
	// devices are as the last notice of each had it.
	devices map[int32]device
}

// startWatch watches for all changes but those made through the sockets with these ids.
func startWatch(self netip.Addr, routingID, filterID uint32) (*watch, error) {
	w := &watch{self: self, events: make(chan Event, 256), done: make(chan struct{})}
	var errs [5]error
	w.routing, errs[0] = subscribe(unix.NETLINK_ROUTE, routingID, unix.RTNLGRP_LINK, unix.RTNLGRP_IPV4_ROUTE,
		unix.RTNLGRP_IPV4_RULE, unix.RTNLGRP_IPV4_IFADDR, unix.RTNLGRP_NEIGH, unix.RTNLGRP_IPV4_NETCONF, unix.RTNLGRP_TC)
	w.filter, errs[1] = subscribe(unix.NETLINK_NETFILTER, filterID, unix.NFNLGRP_NFTABLES)
	if w.lister, errs[2] = dial(unix.NETLINK_ROUTE); errs[2] == nil {
		w.devices, errs[3] = w.lister.devices()
	}
	w.poller, errs[4] = dial(unix.NETLINK_ROUTE)
	if err := errors.Join(errs[:]...); err != nil {
		w.stop()
		return nil, err
	}
	w.running.Go(func() { w.listen(w.routing, w.routingNotice, w.relist) })
	w.running.Go(func() { w.listen(w.filter, w.filterNotice, func() {}) })
	w.running.Go(func() { w.everySecond(w.pollDevices) })
	for _, s := range sysctls {
		if s.name != "rp_filter" { // of which Linux tells
			w.poll(s)
		}
	}
	return w, nil
}

// everySecond calls look until the watch stops.
func (w *watch) everySecond(look func()) {
	for ticks := time.Tick(time.Second); ; {
		select {
		case <-w.done:
			return
		case <-ticks:
			look()
		}
	}
}

// pollDevices is for a device's own settings, such as arp_ignore, of whose change Linux tells nothing.
func (w *watch) pollDevices() {
	devices, _ := w.poller.devices() // what this listing lacks, the next has
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, d := range devices {
		if d.altered() {
			w.meddled(d.index)
		}
	}
}

// poll tells of drift when a global setting comes to be in the way, or ceases to be.
func (w *watch) poll(s sysctl) {
	file, err := os.Open(s.path()) // which stays with this namespace
	if err != nil {
		return // Setup says so
	}
	inTheWay := func() bool {
		var text [16]byte
		n, _ := file.ReadAt(text[:], 0) // it ends before the buffer does
		return s.judge(text[:n]) != nil
	}
	was := inTheWay()
	w.running.Go(func() {
		defer file.Close()
		w.everySecond(func() {
			if now := inTheWay(); now != was {
				was = now
				w.drift()
			}
		})
	})
}

func (w *watch) stop() {
	close(w.done)
	for _, s := range []*socket{w.routing, w.filter, w.lister, w.poller} {
		if s != nil {
			_ = s.Close() // nothing was written that could be lost
		}
	}
	w.running.Wait()
}

// subscribe has the kernel discard the notices of our own changes before it queues
// them. Loading one tenant would overflow the socket, and that counts as drift.
func subscribe(family int, except uint32, groups ...uint32) (*socket, error) {
	s, err := dial(family)
	if err != nil {
		return nil, err
	}
	if native.Uint16([]byte{1, 0}) == 1 { // a socket's filter reads in network order
		except = bits.ReverseBytes32(except)
	}
	program, err := bpf.Assemble([]bpf.Instruction{
		bpf.LoadAbsolute{Off: 12, Size: 4}, // nlmsg_pid
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: except, SkipTrue: 1},
		bpf.RetConstant{Val: 1<<32 - 1},
		bpf.RetConstant{Val: 0},
	})
	err = cmp.Or(err, s.SetBPF(program), s.SetReadBuffer(1<<20))
	for _, group := range groups {
		err = cmp.Or(err, s.JoinGroup(group))
	}
	return s, err
}

// listen handles notices until the socket is closed.
func (w *watch) listen(s *socket, notice func(syscall.NetlinkMessage), catchUp func()) {
	_ = s.raw.Read(func(fd uintptr) (done bool) { // its error says that the socket was closed
		for s.drain(int(fd), notice) != nil {
			catchUp()
			w.drift()
		}
		return false
	})
}

// relist keeps the old list if it can get no new one: the Read that follows drift has the truth.
func (w *watch) relist() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if devices, err := w.lister.devices(); err == nil {
		w.devices = devices
	}
}

func (w *watch) filterNotice(m syscall.NetlinkMessage) {
	const sizeofNfgenmsg = 4
	if parse(m.Data[sizeofNfgenmsg:]).text(unix.NFTA_TABLE_NAME) == tableName { // every object names its table by this number
		w.drift()
	}
}

func (w *watch) routingNotice(m syscall.NetlinkMessage) {
	w.mu.Lock()
	defer w.mu.Unlock()
	// What Linux does by itself, as when a port goes, it does in nobody's name.
	byHand := m.Header.Pid != 0
	switch m.Header.Type {
	case unix.RTM_NEWLINK, unix.RTM_DELLINK:
		if m.Data[0] == unix.AF_UNSPEC { // a bridge tells of its members in the same way
			w.deviceNotice(parseDevice(m.Data), m.Header.Type == unix.RTM_DELLINK)
		}
	case unix.RTM_NEWROUTE, unix.RTM_DELROUTE:
		if _, inOurTables := parseEntry(m.Data); inOurTables && byHand {
			w.drift()
		}
		if _, toUnderlay := parseUnderlayRoute(m.Data, w.self); toUnderlay {
			w.send(Event{Uplinks: true})
		}
	case unix.RTM_NEWRULE, unix.RTM_DELRULE:
		w.drift() // rare, and the place of another's rule can matter
	case unix.RTM_DELADDR:
		// With a device's last address Linux deletes its routes, and tells nothing of those.
		if addr, index := parseAddress(m.Data); addr == Gateway && byHand || w.devices[index].name == Tunnel {
			w.meddled(index)
		}
	case unix.RTM_NEWNEIGH:
		if n, _ := parseNeighbour(m.Data); byHand {
			w.meddled(n.device)
		}
	case unix.RTM_DELNEIGH:
		// Linux flushes them when a device's MAC is set, even to what it was. One that we delete is no longer permanent here.
		if n, permanent := parseNeighbour(m.Data); permanent && m.Data[0] == unix.AF_INET {
			w.meddled(n.device)
		}
	case unix.RTM_NEWTFILTER, unix.RTM_DELTFILTER, unix.RTM_DELQDISC:
		ofIngress := native.Uint32(m.Data[12:])&ingressHandle == ingressHandle
		if _, isPort := w.devices[int32(native.Uint32(m.Data[4:]))].port(); isPort && ofIngress && byHand {
			w.drift()
		}
	case unix.RTM_NEWNETCONF:
		w.settingNotice(parse(m.Data[4:]))
	}
}

// noticed are the settings of whose changes Linux tells, by their numbers in linux/netconf.h.
var noticed = map[uint16]setting{2: forwarding, 3: rpFilter, 5: proxyARP}

// settingNotice cannot tell who made a change, so it looks at the value.
func (w *watch) settingNotice(attrs attributes) {
	const ifindex = 1
	if len(attrs) != 2 { // a new device lists all its settings
		return
	}
	if s, ok := noticed[attrs[1].Type]; ok && attrs.number(attrs[1].Type) != settings[s] {
		const allDevices = -1
		if index := int32(attrs.number(ifindex)); index != allDevices {
			w.meddled(index)
		} else if s == rpFilter {
			w.drift()
		}
	}
}

func (w *watch) deviceNotice(now device, gone bool) {
	before := w.devices[now.index]
	if w.devices[now.index] = now; gone {
		delete(w.devices, now.index)
		now = device{}
	}
	if before.name == now.name && before.usable() == now.usable() {
		if slices.Equal(before.mac, GatewayMAC) && !slices.Equal(now.mac, GatewayMAC) {
			w.meddled(now.index)
		}
		if before.isTunnel() && (before.group != now.group && now.group != ours || now.refusesGPE()) {
			w.drift()
		}
		return
	}
	p, wasPort := before.port()
	if before.usable() && (before.name == Tunnel || wasPort && now.usable()) { // a port that is renamed keeps its route
		w.drift()
	}
	if wasPort && before.usable() {
		w.send(Event{Port: p})
	}
	if p, ok := now.port(); ok && now.usable() {
		w.send(Event{Port: p, Present: true})
	}
}

// meddled tells of a change to a device, if it is one that we care for.
func (w *watch) meddled(index int32) {
	d := w.devices[index]
	if p, ok := d.port(); ok && d.usable() {
		w.send(Event{Port: p, Present: true})
	} else if d.name == Tunnel {
		w.drift()
	}
}

func (w *watch) drift() {
	if !w.drifted.Swap(true) {
		w.send(Event{Drift: true})
	}
}

func (w *watch) send(e Event) {
	select {
	case w.events <- e:
	case <-w.done:
	}
}
