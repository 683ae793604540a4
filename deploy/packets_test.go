package deploy_test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab/labtest"
	"github.com/kestrel-mobile/perch/harness/lab/netns"
)

// A lan gives each machine of the guide a network namespace, on one bridge with the operator's desk.
type lan struct {
	*testing.T
	nsenter    string
	namespaces map[string]string // the path of each machine's and VM's
}

func newLAN(t *testing.T) *lan {
	labtest.Need(t, "ip", "iproute2")
	labtest.NeedLinux(t)
	l := &lan{T: t, nsenter: labtest.Need(t, "nsenter", "util-linux"), namespaces: map[string]string{}}
	run(t, "link add lan up type bridge\naddress add 10.0.0.254/16 dev lan", "ip", "-batch", "-")
	t.Cleanup(func() { run(t, "", "ip", "link", "del", "lan") })
	return l
}

// add makes a namespace, and returns its path.
func (l *lan) add(name string) string {
	namespace, err := netns.New()
	must(l.T, err)
	l.Cleanup(func() { namespace.Close() })
	l.namespaces[name] = fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), namespace.Fd())
	l.sh(name, "ip link set lo up; echo 0 >/proc/sys/net/ipv4/conf/all/rp_filter") // that is inherited from this machine
	return l.namespaces[name]
}

func (l *lan) sh(where, format string, args ...any) {
	l.Helper()
	run(l.T, "", l.nsenter, "--net="+l.namespaces[where], "sh", "-ec", fmt.Sprintf(format, args...))
}

// moveInto has a command run on a machine, which is plugged in when it is first used.
func (l *lan) moveInto(cmd *exec.Cmd, machine, address string) {
	if l.namespaces[machine] == "" {
		run(l.T, "", "ip", "link", "add", machine, "up", "master", "lan", "type", "veth", "peer", "name", "eth0", "index", "999", "netns", l.add(machine))
		l.sh(machine, "ip address add %s/16 dev eth0; ip link set eth0 up", address)
	}
	cmd.Path = l.nsenter
	cmd.Args = append([]string{l.nsenter, "--net=" + l.namespaces[machine]}, cmd.Args...)
}

// boot makes a namespace that stands for a VM, and sets it up as docs/linux.md says.
func (l *lan) boot(vm api.VM) {
	l.sh(vm.Host, "ip link add %s mtu 1464 up type veth peer name eth0 index 999 address %s netns %s", vm.Port, vm.MAC, l.add(vm.Name))
	l.sh(vm.Name, "ip link set eth0 mtu 1464 up; ip address add %s/32 dev eth0; ip route add default via 169.254.0.1 dev eth0 onlink", vm.Address)
}

// Nothing is set here but what the guide and the shipped units set.
func TestVMsCanTalkOnTheClusterOfTheGuide(t *testing.T) {
	labtest.Need(t, "ping", "iputils-ping")
	s := &site{T: t, dir: t.TempDir(), bin: labtest.Bin(t), units: map[string]*exec.Cmd{}, lan: newLAN(t)}
	defer s.close()
	g := readGuide(s)
	g.follow("Make a cluster")
	g.follow("Run VMs")

	c := &cloud{site: s}
	c.connect()
	var vms []api.VM
	for _, host := range []string{"host-3", "host-4"} {
		result, err := c.client.Do(t.Context(), api.Op{Verb: api.Start, Tenant: "blue", VM: "on-" + host, Host: host})
		must(t, err)
		s.lan.boot(result.VM.VM)
		vms = append(vms, result.VM.VM)
	}
	s.lan.sh(vms[0].Name, "ping -n -c 1 -w 3 %s", vms[1].Address)

	status, _, err := s.try(desk, "perch status")
	if err != nil || strings.Contains(status, "stand-in") {
		t.Errorf("%v:\n%s", err, status)
	}
}
