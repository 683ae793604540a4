package kernel

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"strconv"
	"strings"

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
	return errors.Join(k.checkTunnel(), k.checkRouting(), k.checkFilter(), errors.Join(checkSysctls()...))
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

func (k *Kernel) checkRouting() error {
	if rules, err := k.routing.rules(); err != nil || len(rules) == 0 {
		return lacking("policy routing", "CONFIG_IP_MULTIPLE_TABLES", cmp.Or(err, error(unix.EOPNOTSUPP)))
	}
	absent := entry{place: place{table: tableOf(0), prefix: netip.PrefixFrom(Gateway, 32)}}.remove()
	absent.body = body(absent.body, ipEncap)
	if err := k.routing.do(absent); err != nil {
		return lacking("routes with an encapsulation", "CONFIG_LWTUNNEL", err)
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

// A sysctl is a global setting that overrides those of our devices if it is above most.
type sysctl struct {
	name string
	most int
}

var sysctls = []sysctl{{"rp_filter", 0}, {"arp_filter", 0}, {"arp_ignore", 1}}

func (s sysctl) path() string { return "/proc/sys/net/ipv4/conf/all/" + s.name }

// judge returns what is wrong with a value, as its file has it.
func (s sysctl) judge(text []byte) error {
	if value, _ := strconv.Atoi(strings.TrimSpace(string(text))); value > s.most {
		return fmt.Errorf("net.ipv4.conf.all.%s is %d, which would drop tenants' packets: "+
			"set it to 0, and to %[2]d on each device that needs it", s.name, value)
	}
	return nil
}

func checkSysctls() (problems []error) {
	for _, s := range sysctls {
		if text, err := os.ReadFile(s.path()); err != nil {
			problems = append(problems, fmt.Errorf("cannot check a setting (%w): let the agent read /proc/sys/net", err))
		} else if err := s.judge(text); err != nil {
			problems = append(problems, err)
		}
	}
	return problems
}
