package traffic

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/harness/lab"
)

func joinOp(vm api.VM, groups ...string) api.Op {
	return api.Op{Verb: api.SetGroups, Tenant: vm.Tenant, VM: vm.Name, Groups: api.ListOf(groups...)}
}

// A datagramPath leads from one socket to another.
type datagramPath struct{ from, to *net.UDPConn }

// arrivals sends so many datagrams along each path, one every 5 ms, and counts those that arrive.
func (w *world) arrivals(datagrams int, paths []datagramPath) []int {
	for range datagrams {
		for _, p := range paths {
			_, err := p.from.WriteTo([]byte("?"), p.to.LocalAddr())
			w.must(err)
		}
		time.Sleep(5 * time.Millisecond)
	}
	arrived := make([]int, len(paths))
	for i, p := range paths {
		for ; arrived[i] < datagrams; arrived[i]++ {
			w.must(p.to.SetReadDeadline(time.Now().Add(silence)))
			if _, err := p.to.Read(make([]byte, 1)); err != nil {
				break
			}
		}
	}
	return arrived
}

// Bug 1157. One atomic batch edits the receiver's rules and changes the sender's groups, while the agent of either stalls.
// The sender uses its own address, and one of a prefix.
func TestAnAtomicBatchMixesNoSendersNewGroupsWithOldRules(t *testing.T) {
	const datagrams = 40
	for name, c := range map[string]struct {
		from, to      []string
		before, after string
		arrive        int
	}{
		"both forbid":              {[]string{"a"}, []string{"b"}, "in from group b", "in from group a", 0},
		"both allow":               {[]string{"a"}, []string{"b"}, "in from group a", "in from group b", datagrams},
		"both forbid, to no group": {[]string{"mute"}, nil, "in", "out", 0},
		"both allow, from none":    {nil, []string{"to-db"}, "in", "in from group to-db", datagrams},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 2)
			w.setGroup("blue/a", "out")
			w.setGroup("blue/b", "out")
			w.setGroup("blue/mute")
			w.setGroup("blue/db")
			w.setGroup("blue/to-db", "out to group db")
			db, web := w.startIn("blue/db", "host-1", "db"), w.startIn("blue/web", "host-2", c.from...)
			w.setPrefix("blue/service", service.String()+"/32", "web")
			w.run(Name(web), "ip address add %v dev lo", service)
			var paths []datagramPath
			for i, source := range []netip.Addr{web.Address, service} {
				port := uint16(7000 + i)
				paths = append(paths, datagramPath{w.udpSocket(web, netip.AddrPortFrom(source, port)), w.udpSocket(db, netip.AddrPortFrom(db.Address, port))})
			}
			for _, stalled := range []string{"host-1", "host-2"} {
				w.putIn(web, c.from...)
				w.setGroup("blue/db", c.before)
				w.fault(lab.Pause, stalled)
				_, err := w.client.Atomic(t.Context(), []api.Op{joinOp(web, c.to...), w.groupOp("blue/db", c.after)})
				w.must(err)
				counted := make(chan []int)
				go func() { counted <- w.arrivals(datagrams, paths) }()
				time.Sleep(datagrams * 4 * time.Millisecond) // the last are sent while the agent catches up
				w.fault(lab.Resume, stalled)
				if got := <-counted; got[0] != c.arrive || got[1] != c.arrive {
					t.Errorf("with %s stalled, %d datagrams arrived from the VM's address and %d from the prefix, and not %d", stalled, got[0], got[1], c.arrive)
				}
			}
		})
	}
}

// withDB returns a world whose VM db, in the group of that name, is on host-1. The VM web is in the group web, which lets all out.
func withDB(t *testing.T, rules ...string) (w *world, db, web api.VM) {
	w = newWorld(t, 4)
	w.setGroup("blue/web", "out")
	w.setGroup("blue/more", "out")
	w.setGroup("blue/db", rules...)
	return w, w.startIn("blue/db", "host-1", "db"), w.startIn("blue/web", "host-2", "web")
}

// withHeadlessDB also cuts host-1 from the reflectors.
func withHeadlessDB(t *testing.T, rules ...string) (w *world, db, web api.VM) {
	w, db, web = withDB(t, rules...)
	w.behead("host-1")
	return w, db, web
}

// withAgentlessDB kills its agent instead, so that no helper can bring it anything.
func withAgentlessDB(t *testing.T, rules ...string) (w *world, db, web api.VM) {
	w, db, web = withDB(t, rules...)
	w.fault(lab.Kill, "host-1")
	w.within(patience, "host-1 was headless", func() bool { return w.state("host-1") == api.Headless })
	return w, db, web
}

// startUnconverged starts a VM on host-2, and returns once it runs there.
func (w *world) startUnconverged(name string, groups ...string) api.VM {
	w.Helper()
	start := op(api.Start, name, "host-2")
	start.Groups = api.ListOf(groups...)
	vm := w.save(start)
	w.within(patience, name+" had its address", func() bool { return w.pings(vm, vm.Address) })
	w.saveEach()
	return vm
}

func (w *world) behead(host string) {
	w.Helper()
	w.cutFromReflectors(host)
	w.within(patience, host+" was headless", func() bool { return w.state(host) == api.Headless })
}

// saveUnconverged requires that an op's wait gets 202.
func (w *world) saveUnconverged(op api.Op) {
	w.Helper()
	if result, err := w.client.On(0).Converged().Do(w.Context(), op); err != nil || result.Status != http.StatusAccepted {
		w.Errorf("the wait for a %s got %d, %v", op.Verb, result.Status, err)
	}
}

// saveEach returns once the connected hosts have some ops.
func (w *world) saveEach(ops ...api.Op) {
	w.Helper()
	for _, op := range ops {
		_, err := w.client.Do(w.Context(), op)
		w.must(err)
	}
	w.tenant(fmt.Sprint("unrelated-", time.Now().UnixNano()), "10.9.0.0/16")
}

// Bug 891.
func TestASenderThatGainsAGroupStillReachesAHeadlessHost(t *testing.T) {
	w, db, web := withHeadlessDB(t, "in from group web")
	second := w.startIn("blue/second", "host-2", "web") // in a set that host-1 has, so the wait leaves that host out
	w.within(convergence, "both reached db", func() bool { return w.pings(web, db.Address) && w.pings(second, db.Address) })
	pinger := w.pinger(web, db)
	w.saveUnconverged(joinOp(web, "web", "more"))
	w.answered(pinger, time.Now())
	w.lostNothing(pinger)

	w.putIn(second, "more")
	if w.pings(second, db.Address) {
		t.Error("a VM that has left the group web still reaches the headless host")
	}
	w.fault(lab.Heal)
	w.within(patience, "host-1 was up", func() bool { return w.state("host-1") == api.Up })
	w.putIn(web, "web", "more")
	w.within(convergence, "web still reached db", func() bool { return w.pings(web, db.Address) })
}

// Bug 891.
func TestAVMThatStartsInANewCombinationReachesAHeadlessHost(t *testing.T) {
	w, db, _ := withHeadlessDB(t, "in from group web")
	long := w.groupOp("blue/long", slices.Repeat([]string{"in tcp 80 from 2001:db8::/32"}, 200)...) // which takes many datagrams
	w.saveEach(long)
	vm := w.startUnconverged("blue/new", "web", "long")
	w.within(convergence, "the new VM reached db", func() bool { return w.pings(vm, db.Address) })
	stranger := w.startUnconverged("blue/stranger", "more", "long")
	pinger := w.pinger(vm, db)
	w.fault(lab.Heal)
	w.within(patience, "host-1 was up", func() bool {
		if w.pings(stranger, db.Address) {
			t.Fatal("a VM that is not in web reaches db")
		}
		return w.state("host-1") == api.Up
	})
	w.answered(pinger, time.Now())
	w.lostNothing(pinger)
	w.setGroup("blue/db")
	if w.pings(vm, db.Address) {
		t.Error("host-1 is back, and still goes by the groups that it was brought")
	}
}

// Bug 1440.
func TestAnUntrackedVMOnAHeadlessHostGetsRepliesByANewRuleForItsGroup(t *testing.T) {
	w, gateway, server := withDB(t, "in", "out")
	untrack := joinOp(gateway, "db")
	untrack.Untracked = true
	w.converge(untrack)
	w.setGroup("blue/web")
	w.behead("host-1")
	w.saveEach(w.groupOp("blue/web", "in from group db"))
	w.within(convergence, "the gateway got replies", func() bool { return w.pings(gateway, server.Address) })
}

// Bug 891.
func TestAVMThatStartsInANewCombinationReachesAHostWithNoAgent(t *testing.T) {
	w, db, _ := withAgentlessDB(t, "in from group web")
	vm := w.startUnconverged("blue/new", "web", "more")
	desk := w.start("blue/desk", "host-3")
	w.within(convergence, "the new VM reached a connected host", func() bool { return w.pings(vm, desk.Address) })
	knownbug.Expect(t, knownbug.Bug{ID: "891", Failure: "does not reach"}, func() error {
		if !w.pings(vm, db.Address) {
			return errors.New("the new VM does not reach db")
		}
		return nil
	})
}

// Bug 891. If host-1 had the last VM's change, it would take web's label from that address for more.
func TestTheVMThatReplacesARegroupedOneReachesAHostWithNoAgent(t *testing.T) {
	w, db, web := withAgentlessDB(t, "in from group web")
	w.saveEach(joinOp(web, "more"), op(api.Stop, Name(web), ""))
	next := w.startUnconverged("blue/next", "web")
	w.within(convergence, "the next VM reached db", func() bool { return w.pings(next, db.Address) })
}

// Bug 1157.
func TestAVMThatJoinsAGroupGetsNoRightThatOnlyAHeadlessHostStillGivesIt(t *testing.T) {
	w, db, web := withHeadlessDB(t, "in from group more")
	w.saveEach(w.groupOp("blue/db"))
	w.saveUnconverged(joinOp(web, "more"))
	if w.pings(web, db.Address) {
		t.Error("web reaches db, which no state has allowed")
	}
}

// Bug 1157.
func TestAHostThatWasDownDuringAChangeOfGroupsMixesNoStates(t *testing.T) {
	w, db, web := withAgentlessDB(t, "in from group more")
	member := w.startIn("blue/member", "host-2", "more")
	w.fault(lab.Cut, "host-1")
	w.within(patience, "host-1 was down", func() bool { return w.state("host-1") == api.Down })
	w.saveEach(w.groupOp("blue/db"), joinOp(web, "more"))
	w.fault(lab.Heal)
	w.within(patience, "host-1 took packets by its old rules", func() bool { return w.pings(member, db.Address) })
	if w.pings(web, db.Address) {
		t.Error("web reaches db, which no state has allowed")
	}
}

// Bug 1441. The sender has a label that db's host lacks, and may send to only one port. Then db loses all other ports, and the sender gains them.
func TestANewSetsWiderRuleOutMeetsNoFormerRuleInOfAHeadlessHost(t *testing.T) {
	t.Run("cut off", func(t *testing.T) { widenANewSet(withHeadlessDB(t, "in")) })
	t.Run("no agent", func(t *testing.T) { widenANewSet(withAgentlessDB(t, "in")) })
}

func widenANewSet(w *world, db, web api.VM) {
	const datagrams = 10
	w.setGroup("blue/new", "out udp 7000")
	w.setGroup("blue/other", "out udp 7000")
	w.putIn(web, "new")
	joiner := w.startUnconverged("blue/joiner", "other")
	w.saveEach(w.groupOp("blue/db", "in udp 7000"), w.groupOp("blue/new", "out"), joinOp(joiner, "more"))
	always, never := w.udpSocket(db, netip.AddrPortFrom(db.Address, 7000)), w.udpSocket(db, netip.AddrPortFrom(db.Address, 7001))
	desk := w.start("blue/desk", "host-3")
	elsewhere := w.udpSocket(desk, netip.AddrPortFrom(desk.Address, 7001))
	for _, vm := range []api.VM{web, joiner} {
		from := w.udpSocket(vm, netip.AddrPortFrom(vm.Address, 5000))
		got := w.arrivals(datagrams, []datagramPath{{from, always}, {from, never}, {from, elsewhere}})
		if !slices.Equal(got, []int{datagrams, 0, datagrams}) {
			w.Errorf("from %s, db got %d that every state allows and %d that none does, and a connected host got %d", vm.Name, got[0], got[1], got[2])
		}
	}
}

// Bug 1600. While db's agent stalls, the group of a parked VM loses its right, and the VM returns.
func TestAParkedVMReturnsToNoRightThatItsGroupHasLost(t *testing.T) {
	w, db, web := withDB(t)
	receiver := w.udpSocket(db, netip.AddrPortFrom(db.Address, 7000))
	for range 10 {
		w.converge(op(api.Park, Name(web), ""))
		w.setGroup("blue/db", "in from group web")
		w.fault(lab.Pause, "host-1")
		began, saved := time.Now(), make(chan error, 1)
		go func() {
			_, err := w.client.Batch(t.Context(), []api.Op{w.groupOp("blue/db"), op(api.Move, Name(web), "host-2")})
			saved <- err
		}()
		time.Sleep(500 * time.Millisecond)
		isEarly := len(saved) > 0
		isInTime := time.Since(began) < time.Second // a request waits no longer, and a busy machine can spoil that
		if isEarly && isInTime {
			sender := w.udpSocket(web, netip.AddrPortFrom(web.Address, 7000))
			t.Fatal("web is back before db's host has the edit. Of 10 datagrams these arrived:", w.arrivals(10, []datagramPath{{sender, receiver}}))
		}
		w.fault(lab.Resume, "host-1")
		w.must(<-saved)
		if isInTime {
			return
		}
	}
	t.Fatal("each try took a second or more")
}
