package kernel

import (
	"errors"
	"fmt"
	"net/netip"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/internal/host/mirror"
)

func (h *host) check() string {
	return fmt.Sprint(h.Do(func() error { return Check(h.config()) }))
}

func TestCheckChangesNothing(t *testing.T) {
	t.Parallel()
	h := newSite(t, 0).newHost(1)
	for range 2 {
		before := h.everything()
		if got := h.check(); got != "<nil>" {
			t.Error(got)
		}
		if h.open(); h.everything() != before {
			t.Errorf("before:\n%s\nafter:\n%s", before, h.everything())
		}
		h.setup()
	}
}

func TestCheckSaysAllThatIsWrong(t *testing.T) {
	t.Parallel()
	h := newSite(t, 0).newHost(1)
	h.listen(4790)
	h.sh("cd /proc/sys/net/ipv4/conf/all; echo 2 >rp_filter; echo 2 >arp_ignore")
	mustContain(t, h.check(), "192.0.2.1:4790", "address already in use", "all.rp_filter is 2", "all.arp_ignore is 2")

	// A thread has rights of its own, and ends with a goroutine that does not let go of it.
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		var none [2]unix.CapUserData
		if err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &none[0]); err != nil {
			t.Error(err)
		}
		result <- Check(h.config())
	}()
	mustContain(t, fmt.Sprint(<-result), "CAP_NET_ADMIN")
}

func TestADeviceWithOurNameIsLeftAlone(t *testing.T) {
	t.Parallel()
	h := newSite(t, 0).newHost(1)
	h.sh("ip link add perch0 type vxlan external gpe dstport 4790")
	before := h.sh("ip -d link")
	mustContain(t, h.check(), "Perch did not make it")
	h.open()
	_, err := h.kernel.Setup()
	mustContain(t, fmt.Sprint(err), "Perch did not make it")
	must(t, h.Do(Remove))
	if after := h.sh("ip -d link"); after != before {
		t.Errorf("before:\n%s\nafter:\n%s", before, after)
	}
}

func TestWhatIsNotOursIsReportedAndKeptAndAllElseIsRemoved(t *testing.T) {
	t.Parallel()
	h := newSite(t, 0).newHost(1)
	v := h.plug(blue, "10.0.0.1")
	twin := mirror.Route{Tenant: blue, Layer: mirror.Block, Prefix: netip.MustParsePrefix("10.0.1.0/28"), Via: router}
	h.sh(`ip route add 10.0.1.0/28 table 100000000 metric %d dev eth0; ip route add 10.9.0.0/16 proto 112 dev eth0
		ip rule add priority 101 iif eth0 lookup 100000001; ip link set %v address %v; `+trackConnections,
		placeOf(twin).metric, v.Port, GatewayMAC)
	before := h.everything()

	h.open()
	h.setup()
	h.read()
	h.point(blue, v.Addr, nil)
	h.point(red, v.Addr, h)
	h.apply(mirror.Step{Op: mirror.SetRoute, Route: twin}, mirror.Step{Op: mirror.DeleteRoute, Route: twin}, mirror.Step{Op: mirror.Wire, Wiring: v.Wiring})
	h.read()
	mustContain(t, h.log.String(), "rule 101")
	if n := strings.Count(h.log.String(), "\n") - strings.Count(h.log.String(), "this kernel lacks"); n != 1 {
		t.Errorf("want it reported once, and nothing else:\n%s", &h.log)
	}

	for range 2 {
		must(t, h.Do(Remove))
		if after := h.everything(); after != before {
			t.Errorf("before:\n%s\nafter:\n%s", before, after)
		}
	}
}

// This is the price of TestWhatLeadsToAnotherTenantIsDeleted.
func TestAnOperatorsRouteInATenantsTableIsKept(t *testing.T) {
	t.Parallel()
	h := newSite(t, 1).hosts[0]
	h.sh("ip route add blackhole 10.0.99.1 proto static table 100000001")
	knownbug.Expect(t, knownbug.Bug{ID: "22", Failure: "was deleted"}, func() error {
		if h.read(); !strings.Contains(h.everything(), "10.0.99.1") {
			return errors.New("an operator's route in a tenant's table was deleted")
		}
		return nil
	})
}

func TestAHostsIPsecPolicyLeavesTenantsAlone(t *testing.T) {
	t.Parallel()
	for _, direction := range []string{"fwd", "out"} {
		t.Run(direction, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 2)
			h := s.hosts[0]
			a, b, far := h.start(blue, "10.0.0.1"), h.start(blue, "10.0.0.2"), s.hosts[1].start(blue, "10.0.0.3")
			const policy = "ip xfrm policy add src 10.0.0.0/8 dst 10.0.0.0/8 dir %s tmpl src 192.0.2.9 dst 192.0.2.1 proto esp mode tunnel"
			if out := h.sh(policy+" || true", direction); strings.Contains(out, "not supported") {
				t.Log("this kernel has no IPsec, so no policy can be in the way")
			} else if out != "" {
				t.Fatal(out)
			}
			if !a.reaches(b) || !a.reaches(far) || !far.reaches(b) {
				t.Error("the VMs do not reach each other")
			}
		})
	}
}

func TestAGlobalARPSettingIsNoticedWhileTheAgentRuns(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"arp_ignore", "arp_filter"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newSite(t, 1).hosts[0]
			for _, value := range []int{2, 0} {
				h.sh("echo %d >/proc/sys/net/ipv4/conf/all/%s", value, name)
				select {
				case <-h.kernel.Events():
				case <-time.After(10 * time.Second):
					t.Fatalf("the watch did not see it become %d", value)
				}
				if err := h.Do(func() error { _, err := h.kernel.Setup(); return err }); errors.Is(err, ErrSetting) != (value != 0) {
					t.Errorf("with %d, got %v", value, err)
				}
			}
		})
	}
}
