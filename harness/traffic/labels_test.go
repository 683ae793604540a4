package traffic

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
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

// withHeadlessDB returns a world whose VM db, in the group of that name, is on a headless host. The VM web is in the group web, which lets all out.
func withHeadlessDB(t *testing.T, rules ...string) (w *world, db, web api.VM) {
	w = newWorld(t, 4)
	w.setGroup("blue/web", "out")
	w.setGroup("blue/more", "out")
	w.setGroup("blue/db", rules...)
	db, web = w.startIn("blue/db", "host-1", "db"), w.startIn("blue/web", "host-2", "web")
	w.behead("host-1")
	return w, db, web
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
	start := op(api.Start, "blue/new", "host-2")
	start.Groups = api.ListOf("web", "more")
	vm := w.save(start)
	desk := w.start("blue/desk", "host-3")
	w.within(convergence, "the new VM reached a connected host", func() bool { return w.pings(vm, desk.Address) })
	knownbug.Expect(t, knownbug.Bug{ID: "891", Failure: "does not reach"}, func() error {
		if !w.pings(vm, db.Address) {
			return errors.New("the new VM does not reach db")
		}
		return nil
	})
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

// Bug 1441.
func TestANewSetsWiderRuleOutMeetsNoFormerRuleInOfAHeadlessHost(t *testing.T) {
	w, db, web := withHeadlessDB(t, "in")
	desk := w.start("blue/desk", "host-3")
	w.setGroup("blue/new")
	w.putIn(web, "new")
	w.saveEach(w.groupOp("blue/db"), w.groupOp("blue/new", "out"))
	w.within(convergence, "web reached a connected host", func() bool { return w.pings(web, desk.Address) })
	knownbug.Expect(t, knownbug.Bug{ID: "1441", Failure: "no state"}, func() error {
		for range 5 {
			if w.pings(web, db.Address) {
				return errors.New("web reaches db, which no state has allowed")
			}
		}
		return nil
	})
}
