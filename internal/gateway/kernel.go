package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// Linux's routing tables. deploy/gateway/perch-gateway-rules says which packets use which.
const (
	forwardingTable = 112 // the routers' routes, from BIRD, and the tenant's, from this package
	announcedTable  = 113 // what BIRD is to announce; no packet uses it
	routersTable    = 114 // the routers' routes alone, from BIRD
)

const (
	// ownProtocol tells this package's routes from all others.
	ownProtocol = 112
	// ownMetric is below BIRD's 32, so that a router's route never replaces the tenant's own.
	ownMetric = 16
	// throwMetric is above BIRD's, so that a router's route for just that prefix is used.
	throwMetric = 64
	// lastResortHops is the hop limit by which BIRD knows a route that it is to announce as a last resort.
	lastResortHops = 255
	// apiMark is on the packets that go to the API, which so use routersTable.
	apiMark = 112
	// mainTableMark is on those that use the machine's own routes instead, even a default one.
	mainTableMark = 113
)

// AvoidTenant returns a Control function for the connections to the API. It keeps them out of the tenant's routes.
// Otherwise a prefix that covers a server's address would cut the gateway off, even from the news of its deletion.
//
// A router and a management network may each give a default route, and nothing says which leads to the API. So the dials of a server take turns.
func AvoidTenant() func(network, address string, socket syscall.RawConn) error {
	var mu sync.Mutex
	dials := map[string]int{}
	return func(_, address string, socket syscall.RawConn) (err error) {
		mu.Lock()
		dials[address]++
		isSecond := dials[address]%2 == 0
		mu.Unlock()
		mark := apiMark
		if isSecond && hasOwnRouteTo(address) {
			mark = mainTableMark
		}
		closed := socket.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_MARK, mark) })
		return cmp.Or(closed, err)
	}
}

// hasOwnRouteTo reports whether the main table leads to an ip:port, other than through Perch.
func hasOwnRouteTo(address string) bool {
	server, err := netip.ParseAddrPort(address)
	if err != nil {
		return false
	}
	routes, _ := netlink.RouteGetWithOptions(server.Addr().AsSlice(), &netlink.RouteGetOptions{Mark: mainTableMark}) // it fails if there is none
	return slices.ContainsFunc(routes, func(r netlink.Route) bool {
		return r.Table == unix.RT_TABLE_MAIN && !r.Gw.Equal(ipv4.nextHop.AsSlice()) && !r.Gw.Equal(ipv6.nextHop.AsSlice())
	})
}

// mayChangeRoutes finds that out by deleting a route that does not exist.
func mayChangeRoutes() error {
	none := &table{id: announcedTable}
	if err := netlink.RouteDel(none.route(netip.PrefixFrom(netip.IPv4Unspecified(), 32))); errors.Is(err, unix.EPERM) {
		return errors.New("a gateway changes this machine's routes: run it as root, or with CAP_NET_ADMIN as perch-gateway.service does")
	}
	return nil
}

// A table is this package's routes of one family in one of Linux's tables. They outlast the process.
type table struct {
	id      int
	family  family
	nextHop netip.Addr // zero for routes that name only the device
	throws  bool       // the routes lead nowhere, and have Linux go on with its next rule

	known  bool // Linux was given just these routes, by this device.
	device int
	cidrs  []netip.Prefix

	lastResort bool
	marked     bool // All of Linux's routes agree with lastResort.
}

// setLastResort takes effect at the next call of set.
func (t *table) setLastResort(is bool) {
	t.marked = t.marked && t.lastResort == is
	t.lastResort = is
}

// set makes the table have just these routes, by the device with this index. It reports whether it may have changed any.
func (t *table) set(device int, cidrs []netip.Prefix) (changed bool, err error) {
	t.known = t.known && t.device == device && t.isIntact()
	if t.known && t.marked && slices.Equal(cidrs, t.cidrs) {
		return false, nil
	}
	t.device = device
	err = t.write(cidrs)
	t.known = err == nil
	t.marked = err == nil
	t.cidrs = cidrs
	if err != nil {
		err = fmt.Errorf("changing the routes of table %d: %w", t.id, err)
	}
	return true, err
}

// isIntact looks at one route for all, as Linux deletes them all, and tells nobody, when their device goes down.
func (t *table) isIntact() bool {
	return len(t.cidrs) == 0 || errors.Is(netlink.RouteAdd(t.route(t.cidrs[0])), unix.EEXIST)
}

func (t *table) write(cidrs []netip.Prefix) error {
	linux, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	if err != nil {
		return err
	}
	defer linux.Close()
	have, err := t.read(linux)
	if err != nil {
		return err
	}
	for _, cidr := range cidrs {
		if have[cidr] != t.device || !t.marked {
			route := t.route(cidr)
			if t.lastResort {
				route.Hoplimit = lastResortHops
			}
			if err := linux.RouteReplace(route); err != nil {
				return err
			}
		}
		delete(have, cidr)
	}
	for cidr, device := range have {
		route := t.route(cidr)
		if !t.throws {
			route.LinkIndex = device
		}
		if err := linux.RouteDel(route); err != nil && !errors.Is(err, unix.ESRCH) {
			return err
		}
	}
	return nil
}

// read returns the device of each route. It asks Linux only if it must, as a router may have given millions of others.
func (t *table) read(linux *netlink.Handle) (map[netip.Prefix]int, error) {
	have := map[netip.Prefix]int{}
	if t.known {
		for _, cidr := range t.cidrs {
			have[cidr] = t.device
		}
		return have, nil
	}
	own := &netlink.Route{Table: t.id, Protocol: ownProtocol}
	err := linux.RouteListFilteredIter(t.family.number, own, netlink.RT_FILTER_TABLE|netlink.RT_FILTER_PROTOCOL, func(r netlink.Route) bool {
		if cidr, err := netip.ParsePrefix(r.Dst.String()); err == nil && t.throws == (r.Type == unix.RTN_THROW) {
			have[cidr] = r.LinkIndex
		}
		return true
	})
	return have, err
}

func (t *table) route(cidr netip.Prefix) *netlink.Route {
	r := &netlink.Route{Table: t.id, Protocol: ownProtocol, Priority: ownMetric, LinkIndex: t.device, Dst: ipNet(cidr)}
	if t.throws {
		r.Type = unix.RTN_THROW
		r.Priority = throwMetric
		r.LinkIndex = 0
	}
	if t.nextHop.IsValid() {
		r.Gw = t.nextHop.AsSlice()
		r.SetFlag(netlink.FLAG_ONLINK)
	}
	return r
}

func ipNet(cidr netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: cidr.Addr().AsSlice(), Mask: net.CIDRMask(cidr.Bits(), cidr.Addr().BitLen())}
}

var errDeviceDown = errors.New("the VM's interface is down")

// deviceWith returns the index of the interface that has an address, if that interface can carry packets.
func deviceWith(addr netip.Addr) (int, error) {
	devices, err := net.Interfaces()
	if err != nil {
		return 0, err
	}
	for _, d := range devices {
		addrs, _ := d.Addrs() // none if it has gone
		for _, a := range addrs {
			if p, err := netip.ParsePrefix(a.String()); err != nil || p.Addr() != addr {
				continue
			}
			if d.Flags&net.FlagRunning == 0 {
				return 0, fmt.Errorf("%w: %s", errDeviceDown, d.Name)
			}
			return d.Index, nil
		}
	}
	return 0, fmt.Errorf("no interface here has the VM's address, %v: run this inside that VM", addr)
}
