package kernel

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/cilium/ebpf"
	"github.com/google/nftables"
	"golang.org/x/sys/unix"
)

// Check says all that keeps the agent from programming this kernel, and what to
// do about each. It changes nothing: it asks for things in ways that must fail,
// and sees whether they fail for want of support.
func Check(cfg Config) error {
	if addr := cfg.Listen.Addr(); !addr.Is4() || addr.IsUnspecified() || addr.IsLoopback() {
		return fmt.Errorf("the Linux data plane cannot listen on %v: give this host's IPv4 address in the underlay", addr)
	}
	k, err := connect(cfg)
	if err != nil {
		return err
	}
	defer k.Close()
	if err := k.filter.permitted(); err != nil {
		return err
	}
	return errors.Join(checkBPF(), k.pins.check(), k.checkTunnel(), k.checkRouting(), k.checkFilter())
}

func (f *filter) permitted() error {
	const listTables = unix.NFNL_SUBSYS_NFTABLES<<8 | unix.NFT_MSG_GETTABLE
	switch err := f.dump(listTables, make([]byte, 4), func([]byte) {}); {
	case errors.Is(err, unix.EPERM):
		return errors.New("the Linux data plane needs CAP_NET_ADMIN: run as root, or set AmbientCapabilities=CAP_NET_ADMIN in the service")
	case err != nil:
		return lacking("nftables", "CONFIG_NF_TABLES", err)
	}
	return nil
}

func lacking(what, options string, err error) error {
	return fmt.Errorf("this kernel lacks %s (%w): load the modules, or use a kernel with %s", what, err, options)
}

func (k *Kernel) checkTunnel() error {
	d, err := k.routing.device(Tunnel)
	switch {
	case err != nil:
		return err
	case d.index != 0 && !d.isTunnel():
		return errForeignTunnel
	case d.index == 0:
		if err := k.routing.do(newTunnel()); !errors.Is(err, unix.EINVAL) { // it has no details
			return lacking("VXLAN", "CONFIG_VXLAN", err)
		}
	}
	listen := k.Listen
	if d.up && d.has(tunnelDetails(k.Listen.Port())) { // the port is taken, by us
		listen = netip.AddrPortFrom(listen.Addr(), 0)
	}
	conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(listen))
	if err != nil {
		return fmt.Errorf("the tunnel cannot use %v (%w): give an address that this host has, and stop what holds the port", k.Listen, err)
	}
	return conn.Close()
}

var errSkippedARelease = errors.New("this kernel still forwards by the routes of release 9c4be32: " +
	"run the agent of 87a1b11d until 'ip rule' no longer names " + Tunnel + ", or boot the host")

func (k *Kernel) checkRouting() error {
	rules, err := k.routing.rules()
	if err != nil || len(rules) == 0 {
		return lacking("policy routing", "CONFIG_IP_MULTIPLE_TABLES", cmp.Or(err, error(unix.EOPNOTSUPP)))
	}
	if slices.ContainsFunc(rules, func(l listedRule) bool { return l.ours && l.iif == Tunnel }) {
		return errSkippedARelease
	}
	return nil
}

var errUserNamespace = errors.New("this kernel does not let nftables rewrite packets in a user namespace, " +
	"and a host must mark those that it relays: run as the machine's own root, as with sudo")

// checkFilter makes the filter under another name, and deletes it in the same transaction.
// A table that is there already has shown that it can be, so a restart writes nothing.
func (k *Kernel) checkFilter() (err error) {
	for _, t := range k.ruleset() {
		if chains, err := k.filter.chains(t); err == nil && k.filter.intact(t, chains) {
			continue
		}
		t.Table = &nftables.Table{Name: tableName + "-check", Family: t.Family}
		err = cmp.Or(err, k.filter.fill(t))
		k.filter.nft.DelTable(t.Table)
	}
	switch err := cmp.Or(err, k.filter.commit()); {
	case errors.Is(err, unix.EPERM):
		return errUserNamespace
	case err != nil:
		first, _, _ := strings.Cut(err.Error(), "\n")
		return lacking("a part of nftables", "CONFIG_NF_TABLES_IPV4, _IPV6 and _ARP, CONFIG_NFT_CT, CONFIG_NFT_DUP_IPV4 and CONFIG_NFT_LOG", errors.New(first))
	}
	return nil
}

// checkBPF asks for a map, which takes the same right as a program, and for the programs at tcx of the loopback device.
func checkBPF() error {
	const loopback = 1
	m, err := ebpf.NewMap(&ebpf.MapSpec{Type: ebpf.LPMTrie, KeySize: 8, ValueSize: 1, MaxEntries: 1, Flags: unix.BPF_F_NO_PREALLOC})
	if errors.Is(err, unix.EPERM) {
		return errNoBPF
	} else if err != nil {
		return lacking("eBPF", "CONFIG_BPF_SYSCALL", err)
	}
	defer m.Close()
	if _, err := programsOn(loopback); err != nil {
		return fmt.Errorf("this kernel lacks tcx (%w): the Linux data plane needs Linux 6.6 or later, with CONFIG_NET_XGRESS", err)
	}
	return nil
}

var errNoBPF = errors.New("the Linux data plane needs Linux 6.6 or later and CAP_BPF, outside any user namespace: " +
	"run as root, or install this release's perch-host.service")
