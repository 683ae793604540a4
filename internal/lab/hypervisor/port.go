package hypervisor

import (
	"errors"
	"net"
	"net/netip"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/lab/netns"
)

// What docs/linux.md asks of a guest.
var gateway = netip.MustParseAddr("169.254.0.1")

const guestMTU = underlayMTU - 36

// nowhere is the host of a port that is on none. It waits in the router's
// namespace, where it is down.
const nowhere = ""

// A port is a VM's veth, as it really is. One end stays in the guest for good,
// so the guest keeps its address and its sockets. The other goes from host to
// host, where it is just like a tap that is deleted on one and created on the next.
type port struct {
	network *network
	journal *journal

	guest *netns.Namespace // nil before the first attempt
	made  bool             // the veth exists
	host  string           // where its outer end is
}

func (p *port) namespace(host string) *netns.Namespace {
	if host == nowhere {
		return p.network.router
	}
	return p.network.hosts[host]
}

// bring puts the port on a host, and up. After an error it may be called again.
func (p *port) bring(vm api.VM, host string) error {
	if p.made && p.host == host {
		return nil
	}
	if p.made {
		there := p.namespace(host)
		err := p.leave(vm, func(link netlink.Link) error { return netlink.LinkSetNsFd(link, int(there.Fd())) })
		if err != nil {
			return err
		}
	}
	var err error
	if p.host = host; !p.made {
		err = p.create(vm)
	}
	if err == nil && host != nowhere {
		if err = p.with(vm, netlink.LinkSetUp); err == nil {
			p.journal.note(time.Now(), Arrived, vm, host)
		}
	}
	if err != nil && p.made { // rather none than half of one
		p.made = p.with(vm, netlink.LinkDel) != nil && !isGone(err)
	}
	return err
}

// leave takes the port from its host. If someone has deleted it, that is done already.
func (p *port) leave(vm api.VM, how func(netlink.Link) error) error {
	began := time.Now()
	if err := p.with(vm, how); isGone(err) {
		p.made = false
	} else if err != nil {
		return err
	}
	if p.host != nowhere {
		p.journal.note(began, Left, vm, p.host)
	}
	return nil
}

// with acts on the outer end.
func (p *port) with(vm api.VM, act func(netlink.Link) error) error {
	return p.namespace(p.host).Do(func() error {
		link, err := netlink.LinkByName(vm.Port)
		if err != nil {
			return err
		}
		return act(link)
	})
}

// create makes the veth, with the guest's end ready for use.
func (p *port) create(vm api.VM) error {
	mac, err := net.ParseMAC(vm.MAC)
	if err == nil && p.guest == nil {
		p.guest, err = newMachine()
	}
	if err != nil {
		return err
	}
	return p.guest.Do(func() error {
		link := newVeth(nic, vm.Port, p.namespace(p.host), guestMTU)
		link.HardwareAddr = mac
		if err := netlink.LinkAdd(link); err != nil {
			return err
		}
		p.made = true
		// A real guest does not see its link go down as it migrates. This one does,
		// and would forget the gateway, ask too early, and not ask again for a second.
		return errors.Join(netns.Sysctl("ipv4/conf/"+nic+"/arp_evict_nocarrier", "0"),
			configure(link, vm.Address, netip.PrefixFrom(netip.IPv4Unspecified(), 0), gateway))
	})
}

// remove deletes the veth.
func (p *port) remove(vm api.VM) error {
	if !p.made {
		return nil
	}
	return p.leave(vm, netlink.LinkDel)
}

// powerOff ends the guest. Looking for its programs means reading all of /proc,
// which is spared if it can have none.
func (p *port) powerOff(entered bool) {
	if p.guest == nil {
		return
	}
	if entered {
		netns.Evict(p.guest)
	}
	p.guest.Close()
}
