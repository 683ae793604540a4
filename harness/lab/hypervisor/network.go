package hypervisor

import (
	"errors"
	"fmt"
	"net"
	"net/netip"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/harness/lab/netns"
)

// The underlay is a star, with a router in the middle:
//
//	the caller's namespace          lab-172-20 ---- uplink   +--------+
//	host-1                                eth0 ---- host-1   |        |
//	host-2                                eth0 ---- host-2   | router |
//	control servers, reflectors           eth0 ---- servers  |        |
//	  and stand-ins                                          +--------+
//
// Nobody has a default route, and the caller's end forwards nothing, so there
// is no way out. Every neighbour is fixed: ARP's table is the whole machine's,
// and holds only 1,024 unless that is raised.

const (
	// nic is the name of a host's device, and of a VM's.
	nic         = "eth0"
	underlayMTU = 1500
)

// The ends of every link have the same two addresses.
var (
	routerMAC = net.HardwareAddr{0x0e, 0, 0, 0, 0, 1}
	leafMAC   = net.HardwareAddr{0x0e, 0, 0, 0, 0, 2}
)

// The namespaces that are not a node's own, by the names that Client.Open takes.
const (
	Router  = "router"
	Servers = "servers"
)

// What is no node has an address in the third /24 of the underlay.
const (
	routerAddress  = 1
	callerAddress  = 2
	serversAddress = 3 // for sockets that are bound to no node's, which no cut touches
)

func (n *network) reserved(last byte) netip.Addr {
	first := n.underlay.Addr().As4()
	return netip.AddrFrom4([4]byte{first[0], first[1], 2, last})
}

// A network does not change once it is built.
type network struct {
	underlay        netip.Prefix
	router, servers *netns.Namespace
	// backstage has the far ends of the VMs' veths. With no address and no
	// route, it drops whatever a VM sends while it has no port.
	backstage *netns.Namespace
	hosts     map[string]*netns.Namespace // of the nodes that run VMs
	named     map[string]*netns.Namespace // of every node, Router and Servers
}

// buildNetwork does not clean up after a failure, which ends the process.
func buildNetwork(config Config) (_ *network, err error) {
	n := &network{underlay: config.Underlay, hosts: make(map[string]*netns.Namespace)}
	for _, namespace := range []**netns.Namespace{&n.router, &n.servers, &n.backstage} {
		if *namespace, err = newMachine(); err != nil {
			return nil, err
		}
	}
	n.named = map[string]*netns.Namespace{Router: n.router, Servers: n.servers}
	err = errors.Join(
		n.router.Do(func() error {
			return errors.Join(netns.Sysctl("ipv4/ip_forward", "1"), netlink.AddrAdd(loopback, single(n.reserved(routerAddress))))
		}),
		n.servers.Do(func() error { return n.connect(nic, Servers, n.reserved(serversAddress), nil) }),
		n.router.Do(func() error { // whatever is not found elsewhere
			return netlink.RouteAdd(&netlink.Route{Dst: ipNet(n.underlay), Gw: n.reserved(serversAddress).AsSlice()})
		}),
		n.backstage.Do(func() error {
			return errors.Join(netns.Sysctl("ipv6/conf/default/disable_ipv6", "1"), netlink.LinkSetDown(loopback))
		}))
	if err != nil {
		return nil, err
	}
	for _, node := range config.Nodes {
		if err := n.add(node); err != nil {
			return nil, fmt.Errorf("%s: %w", node.Name, err)
		}
	}
	return n, n.connect(uplinkName(n.underlay), "uplink", n.reserved(callerAddress), func(link netlink.Link) error {
		return errors.Join(netlink.LinkSetAlias(link, uplinkAlias(config.Dir)), netns.Sysctl("ipv4/conf/"+link.Attrs().Name+"/forwarding", "0"))
	})
}

func (n *network) add(node Node) error {
	if !node.RunsVMs {
		n.named[node.Name] = n.servers
		// A local route is as good as an address, and thousands are added much sooner.
		return n.servers.Do(func() error {
			return netlink.RouteAdd(&netlink.Route{
				Table: unix.RT_TABLE_LOCAL, Type: unix.RTN_LOCAL, Scope: netlink.SCOPE_HOST, LinkIndex: loopback.Index,
				Dst: netlink.NewIPNet(node.Address.AsSlice()), Src: n.reserved(serversAddress).AsSlice(),
			})
		})
	}
	host, err := newMachine()
	if err != nil {
		return err
	}
	n.hosts[node.Name], n.named[node.Name] = host, host
	return host.Do(func() error { return n.connect(nic, node.Name, node.Address, nil) })
}

// connect links the calling thread's namespace to the router. If there is a
// prepare, it gets the near end before that is up.
func (n *network) connect(near, far string, address netip.Addr, prepare func(netlink.Link) error) error {
	link := newVeth(near, far, n.router, underlayMTU)
	link.HardwareAddr, link.PeerHardwareAddr = leafMAC, routerMAC
	if err := netlink.LinkAdd(link); err != nil {
		return fmt.Errorf("creating the device %s: %w", near, err)
	}
	if prepare != nil {
		if err := prepare(link); err != nil {
			return err
		}
	}
	gateway := n.reserved(routerAddress)
	return errors.Join(
		netns.Sysctl("ipv6/conf/"+near+"/disable_ipv6", "1"),
		configure(link, address, n.underlay, gateway),
		fixNeighbour(link, gateway, routerMAC),
		n.router.Do(func() error {
			link, err := netlink.LinkByName(far)
			if err != nil {
				return err
			}
			route := &netlink.Route{LinkIndex: link.Attrs().Index, Dst: netlink.NewIPNet(address.AsSlice()), Scope: netlink.SCOPE_LINK}
			return errors.Join(netns.Sysctl("ipv6/conf/"+far+"/disable_ipv6", "1"),
				netlink.LinkSetUp(link), netlink.RouteAdd(route), fixNeighbour(link, address, leafMAC))
		}))
}

func (n *network) namespaces() []*netns.Namespace {
	all := []*netns.Namespace{n.router, n.servers, n.backstage}
	for _, host := range n.hosts {
		all = append(all, host)
	}
	return all
}
