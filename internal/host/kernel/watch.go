package kernel

import (
	"cmp"
	"errors"
	"math/bits"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// Event is news of a port, or of drift.
type Event struct {
	// Port came or went. One is present while it is up and in no bridge. If it
	// was present already, it has been given a tc filter or another MTU. FollowPort is due either way.
	Port    route.Port
	Present bool
	// OnlyFilters says that a port which is present has not changed but for its tc filters, so it need not be wired again.
	OnlyFilters bool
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

	carriers carriers

	routing, filter *socket // hear notices
	lister          *socket // asks for the devices

	// devices are as the last notice of each had it. They belong to the goroutine that hears routing's notices.
	devices map[int32]device
	whole   bool // the listing that they began with was not interrupted
	// blocks has the shared tc block that each device's ingress last had, if any. It belongs to the same goroutine.
	blocks map[int32]uint32
}

// startWatch watches for all changes but those made through the sockets with these ids.
func startWatch(self netip.Addr, routingID, filterID uint32) (*watch, error) {
	w := &watch{self: self, events: make(chan Event, 256), done: make(chan struct{}), blocks: map[int32]uint32{}}
	var errs [4]error
	w.routing, errs[0] = subscribe(unix.NETLINK_ROUTE, routingID, unix.RTNLGRP_LINK, unix.RTNLGRP_IPV4_ROUTE,
		unix.RTNLGRP_IPV4_RULE, unix.RTNLGRP_TC)
	w.filter, errs[1] = subscribe(unix.NETLINK_NETFILTER, filterID, unix.NFNLGRP_NFTABLES)
	if w.lister, errs[2] = dial(unix.NETLINK_ROUTE); errs[2] == nil {
		w.devices, w.whole, errs[3] = w.lister.listDevices()
	}
	if err := errors.Join(errs[:]...); err != nil {
		w.stop()
		return nil, err
	}
	w.carriers.noteAll(w.devices)
	w.listBlocks()
	w.running.Go(func() { w.listen(w.routing, w.routingNotice, w.relist) })
	w.running.Go(func() { w.listen(w.filter, w.filterNotice, func() {}) })
	return w, nil
}

func (w *watch) stop() {
	close(w.done)
	for _, s := range []*socket{w.routing, w.filter, w.lister} {
		if s != nil {
			_ = s.Close() // nothing was written that could be lost
		}
	}
	w.running.Wait()
}

// subscribe has the kernel discard the notices of our own changes before it queues
// them. Adding a fleet of peers would overflow the socket, and that counts as drift.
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
	if devices, whole, err := w.lister.listDevices(); err == nil {
		w.devices, w.whole = devices, whole
		w.carriers.noteAll(devices)
	}
	w.listBlocks()
}

func (w *watch) listBlocks() {
	_ = w.lister.dump(unix.RTM_GETQDISC, device{}.tcHeader(0, 0, 0), func(b []byte) { w.noteBlock(b) }) // a kernel may have no qdiscs at all
}

// noteBlock takes a qdisc, and reports whether its ingress filters are those of a shared block.
func (w *watch) noteBlock(qdisc []byte) (shared bool) {
	block := parse(qdisc[sizeofTcHeader:]).number(ingressBlock)
	if block != 0 {
		w.blocks[int32(native.Uint32(qdisc[4:]))] = block
	}
	return block != 0
}

// filtersChanged tells of a device that may need a detour, if it is a port.
func (w *watch) filtersChanged(index int32) {
	d := w.devices[index]
	if p, isPort := d.port(); isPort && d.usable() {
		w.send(Event{Port: p, Present: true, OnlyFilters: true})
	}
}

func (w *watch) filterNotice(m syscall.NetlinkMessage) {
	const sizeofNfgenmsg = 4
	if parse(m.Data[sizeofNfgenmsg:]).text(unix.NFTA_TABLE_NAME) == tableName { // every object names its table by this number
		w.drift()
	}
}

func (w *watch) routingNotice(m syscall.NetlinkMessage) {
	switch m.Header.Type {
	case unix.RTM_NEWLINK, unix.RTM_DELLINK:
		if m.Data[0] == unix.AF_UNSPEC { // a bridge tells of its members in the same way
			w.deviceNotice(parseDevice(m.Data), m.Header.Type == unix.RTM_DELLINK)
		}
	case unix.RTM_NEWROUTE, unix.RTM_DELROUTE:
		if _, toUnderlay := parseUnderlayRoute(m.Data, w.self); toUnderlay {
			w.send(Event{Uplinks: true})
		}
	case unix.RTM_NEWRULE, unix.RTM_DELRULE:
		if parseRule(m.Data).ours {
			w.drift()
		}
	case unix.RTM_NEWQDISC:
		if w.devices[int32(native.Uint32(m.Data[4:]))].isTunnel() && native.Uint32(m.Data[12:]) == rootQdisc {
			w.drift()
		}
		if w.noteBlock(m.Data) {
			w.filtersChanged(int32(native.Uint32(m.Data[4:])))
		}
	case unix.RTM_NEWTFILTER:
		if index := int32(native.Uint32(m.Data[4:])); index != indexOfBlocks {
			w.filtersChanged(index)
			return
		}
		for index, block := range w.blocks {
			if block == native.Uint32(m.Data[12:]) {
				w.filtersChanged(index)
			}
		}
	}
}

func (w *watch) deviceNotice(now device, gone bool) {
	w.carriers.note(now, gone)
	before, known := w.devices[now.index]
	w.carriers.noteAttachment(before, now, gone)
	if !known && !w.whole && (gone || !now.usable()) { // the listing may have missed it, so it may have been in use
		before = device{name: now.name, up: true}
	}
	w.devices[now.index] = now
	if gone {
		delete(w.devices, now.index)
		delete(w.blocks, now.index)
		now = device{}
	}
	if before.name == now.name && before.usable() == now.usable() {
		if before.isTunnel() && (before.group != now.group && now.group != ours || now.refusesGPE() || now.protoDown) {
			w.drift()
		}
		if p, isPort := now.port(); isPort && now.usable() && before.mtu != now.mtu {
			w.send(Event{Port: p, Present: true})
		}
		return
	}
	if before.usable() && before.name == Tunnel {
		w.drift()
	}
	if p, wasPort := before.port(); wasPort && before.usable() {
		w.send(Event{Port: p})
	}
	if p, isPort := now.port(); isPort && now.usable() {
		w.send(Event{Port: p, Present: true})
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
