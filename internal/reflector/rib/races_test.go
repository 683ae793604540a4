package rib

import (
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/scripttest"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// A script is the real intent, one RIB that follows it, and one session that the RIB feeds.
type script struct {
	*world
	rib  *RIB
	down route.HostSet
}

// TestRaces plays each file in testdata. There are three hosts and a tenant, so the
// first change has seq 5. VM "a" has an address in host 1's block, and "b" in host 2's.
// A line is a step and, after an arrow, what it must give.
//
//	Changes, which give their seqs:
//	  start VM HOST    move VM HOST    stop VM    release    remove-host HOST    delete-tenant
//	From hosts and peers:
//	  announce VM SEQ HOST    withdraw VM SEQ HOST    unwired HOST SEQ...
//	  summary CURSOR OWED...  peer-excuses SEQ...     excused-elsewhere VM
//	To hosts and peers:
//	  feed    snapshot    resume CURSOR    greeting HOST HAS    refresh VM SEQ HOST    own-summary
//	Others:
//	  wait MS    down HOST    restart    pending    excuses-changed
func TestRaces(t *testing.T) {
	scripttest.Run(t, func(t *testing.T) func(string) string {
		s := &script{world: newWorld()}
		s.rib = s.ribs[0]
		return func(step string) string { return s.play(t, strings.Fields(step)) }
	})
}

func (s *script) play(t *testing.T, words []string) string {
	var n []route.Seq
	var vm string
	for _, word := range words[1:] {
		x, err := strconv.Atoi(word)
		if err != nil {
			vm = word
		} else {
			n = append(n, route.Seq(x))
		}
	}
	addr := map[string]netip.Addr{"a": s.addresses[0].addr, "b": s.addresses[1].addr}[vm]
	key, _ := s.tenant.Key(addr)
	placement := func() route.Placement { return route.Placement{Key: key, Seq: n[0], Host: route.HostID(n[1])} }
	r := s.rib

	switch words[0] {
	case "start":
		return s.change(api.Op{Verb: api.Start, Tenant: "blue", VM: vm, Host: fmt.Sprint("h", n[0]), Address: addr.String()})
	case "move":
		return s.change(api.Op{Verb: api.Move, Tenant: "blue", VM: vm, Host: fmt.Sprint("h", n[0])})
	case "regroup": // into a new group
		group := fmt.Sprint("g", r.Intent())
		s.apply(intent.Command{Raise: level.L11})
		s.change(api.Op{Verb: api.PutGroup, Tenant: "blue", Name: group})
		return s.change(api.Op{Verb: api.SetGroups, Tenant: "blue", VM: vm, Groups: api.ListOf(group)})
	case "stop":
		return s.change(api.Op{Verb: api.Stop, Tenant: "blue", VM: vm})
	case "remove-host":
		return s.change(api.Op{Verb: api.DeleteHost, Host: fmt.Sprint("h", n[0])})
	case "delete-tenant":
		return s.change(api.Op{Verb: api.DeleteTenant, Tenant: "blue"})
	case "release": // all that the leader would, if every host had settled everything
		settled := func(route.HostID) route.Seq { return route.MaxSeq }
		s.apply(intent.Command{Release: append(s.intent.Confirmations(settled, 9), s.intent.DueMarkers(route.MaxSeq, settled, 9)...)})
		s.follow(r, 9)
		return fmt.Sprint(r.Intent())

	case "announce":
		return []string{"known", "accepted", "early", "forged"}[r.Announce(placement(), s.now)]
	case "withdraw":
		r.Withdraw(placement())
	case "unwired":
		r.SetUnwired(route.HostID(n[0]), n[1:])
	case "summary":
		before := slices.Collect(r.pending.all(nil))
		waiting, ok := r.TakeSummary(&wire.Summary{Cursor: n[0], Owed: n[1:]}, s.now)
		if !ok {
			return "too early"
		}
		var vouched []route.Placement
		for _, rt := range before {
			if r.pending.index(rt.Placement()) < 0 {
				vouched = append(vouched, rt.Placement())
			}
		}
		vouched = append(vouched, waiting...)
		return listed(vouched, func(p route.Placement) string { return fmt.Sprintf("%s@%d host %d", vmOf(p.Key), p.Seq, p.Host) })
	case "peer-excuses":
		r.TakeExcuses(&wire.Summary{Excused: n})
	case "excused-elsewhere":
		r.ExcuseDown([]route.Placement{{Key: key}}, s.down.Has)

	case "feed":
		r.Publish(s.down.Has, Wait/4, s.now)
		u, news := r.Since(s.position), r.HasNews(s.position)
		s.position = r.End()
		if !news {
			return fmt.Sprintf("%d: no news", u.To)
		}
		return fmt.Sprintf("%d: %s", u.To, routesOf(u))
	case "snapshot":
		u := r.Snapshot()
		return fmt.Sprintf("%d hosts, %d tenants: %s", route.CountKind(u.Objects, route.KindHost), route.CountKind(u.Objects, route.KindTenant), routesOf(u))
	case "resume":
		s.position = r.Resume(n[0])
	case "greeting":
		m := r.Greeting(route.HostID(n[0]), n[1])
		return map[bool]string{true: "whole: "}[m.Whole] + listed(m.VMs, func(a wire.Assignment) string {
			return fmt.Sprintf("%s %s@%d", []string{"run", "leave", "stop"}[a.Action], vmOf(a.Key), a.Seq)
		})
	case "refresh":
		return routesOf(r.Confirmed([]route.Placement{placement()}))
	case "own-summary":
		m := r.Summary()
		return fmt.Sprintf("%d: owed %v, excused %v", m.Cursor, m.Owed, m.Excused)

	case "wait":
		s.now += time.Duration(n[0]) * time.Millisecond
	case "down":
		s.down.Add(route.HostID(n[0]))
	case "restart":
		s.rib = New(s.intent.Snapshot().Image(), 0)
		s.position = s.rib.Resume(s.position.Cursor)
	case "pending":
		return strconv.Itoa(r.Owed())
	case "excuses-changed":
		return fmt.Sprint(r.ExcusesChanged())
	default:
		t.Fatalf("no such step: %s", words[0])
	}
	return ""
}

func (s *script) change(op api.Op) string {
	s.write(op)
	s.follow(s.rib, 9)
	return fmt.Sprint(s.rib.Intent())
}

func vmOf(k route.Key) string { return map[uint32]string{1: "a", 17: "b"}[k.Offset()] }

func routesOf(u *wire.Update) string {
	return listed(slices.Collect(u.Routes.All()), func(r route.Route) string {
		if r.Host == 0 || r.State == route.Removed {
			return fmt.Sprintf("%s@%d %v", vmOf(r.Key), r.Seq, r.State)
		}
		return fmt.Sprintf("%s@%d %v %d", vmOf(r.Key), r.Seq, r.State, r.Host)
	})
}

func listed[T any](items []T, describe func(T) string) string {
	if len(items) == 0 {
		return "nothing"
	}
	var words []string
	for _, item := range items {
		words = append(words, describe(item))
	}
	return strings.Join(words, ", ")
}
