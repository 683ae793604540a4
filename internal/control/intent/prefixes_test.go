package intent

import (
	"bytes"
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

func setPrefix(name, cidr, via, standby string) api.Op {
	return api.Op{Verb: api.PutPrefix, Tenant: "blue", Name: name, CIDR: cidr, Via: api.ListOf(strings.Fields(via)...), Standby: api.ListOf(strings.Fields(standby)...)}
}

func vmOp(verb api.Verb, vm int, host string) api.Op {
	return api.Op{Verb: verb, Tenant: "blue", VM: fmt.Sprint("vm-", vm), Host: host}
}

// withVMs returns a state at level 11 in which each host runs the VM of its number.
func withVMs(hosts int) *State {
	s := cluster(hosts, "10.0.0.0/16")
	raise(s, level.L11)
	for n := 1; n <= hosts; n++ {
		do(s, start(n, n))
	}
	return s
}

// changesAfter words the records after a seq, as a restored snapshot has them.
func changesAfter(s *State, seq route.Seq) (lines []string) {
	records, _, _ := must(Restore(bytes.NewReader(written(s.Snapshot())))).Records(theServer, "blue", seq, 100)
	for _, r := range records {
		lines = append(lines, strings.Join(strings.Fields(fmt.Sprintln(r.Verb, r.VM, r.Name, r.From, r.Host, r.Via, r.Standby, r.DNS)), " "))
	}
	return lines
}

func TestWhatAPrefixMayNotBe(t *testing.T) {
	s := withVMs(2)
	do(s, api.Op{Verb: api.PutTenant, Tenant: "red", CIDR: "10.0.0.0/16"})
	do(s, api.Op{Verb: api.Start, Tenant: "red", VM: "stranger", Host: "host-1"})
	pool := do(s, setPrefix("pool", "100.64.0.0/16", "vm-1", "")).Prefix
	stale := setPrefix("pool", "100.64.0.0/16", "vm-2", "")
	stale.IfMatch = pool.Seq - 1
	for _, c := range []struct {
		op         api.Op
		code, says string
	}{
		{setPrefix("p", "10.0.5.0/24", "vm-1", ""), api.CodeAddressUnfit, "inside 10.0.0.0/16"},
		{setPrefix("p", "10.0.0.0/16", "vm-1", ""), api.CodeAddressUnfit, "inside 10.0.0.0/16"},
		{setPrefix("p", "192.0.2.7/24", "vm-1", ""), api.CodeInvalid, "write 192.0.2.0/24"},
		{setPrefix("p", "192.0.2.7", "vm-1", ""), api.CodeInvalid, "/32"},
		{setPrefix("p", "2001:db8::/64", "vm-1", ""), api.CodeInvalid, "IPv4"},
		{setPrefix("p", "169.254.169.254/32", "vm-1", ""), api.CodeInvalid, "link-local"},
		{setPrefix("p", "192.0.2.0/24", "vm-1", "vm-1"), api.CodeInvalid, "twice"},
		{setPrefix("p", "192.0.2.0/24", strings.Repeat("x ", 49), ""), api.CodeInvalid, "at most 48"},
		{setPrefix("p", "192.0.2.0/24", "vm-1", "vm-9"), api.CodeNoVM, "vm-9"},
		{setPrefix("p", "192.0.2.0/24", "stranger", ""), api.CodeNoVM, "own tenant"},
		{setPrefix("p", "192.0.2.0/24", "red/stranger", ""), api.CodeInvalid, "own tenant"},
		{setPrefix("p", "100.64.0.0/16", "vm-1", ""), api.CodeExists, "as prefix pool"},
		{setPrefix("pool", "100.65.0.0/16", "vm-1", ""), api.CodeExists, "cannot change"},
		{stale, api.CodeSeqMismatch, "read it again"},
		{api.Op{Verb: api.DeletePrefix, Tenant: "red", Name: "pool"}, api.CodeNoPrefix, "pool"},
		{api.Op{Verb: api.PutDHCP, Tenant: "blue", DNS: api.ListOf("10.0.0.53:53")}, api.CodeInvalid, "no port"},
		{api.Op{Verb: api.PutDHCP, Tenant: "blue", DNS: api.ListOf("127.0.0.53")}, api.CodeInvalid, "loopback"},
	} {
		if err := do(s, c.op).Err(); api.CodeOf(err) != c.code || !strings.Contains(err.Error(), c.says) {
			t.Errorf("%+v got %v", c.op, err)
		}
	}
	if again := do(s, setPrefix("pool", "100.64.0.0/16", "vm-1", "")).Prefix; !reflect.DeepEqual(again, pool) || s.Seq() != route.Seq(pool.Seq) {
		t.Errorf("refusals and a repeat took the seq to %d, and gave %+v", s.Seq(), again)
	}
	for _, around := range []string{"0.0.0.0/0", "10.0.0.0/8"} {
		if err := do(s, setPrefix(fmt.Sprint("p", len(around)), around, "vm-1", "")).Err(); err != nil {
			t.Errorf("%s got %v", around, err)
		}
	}
}

func TestAStopLeavesItsPrefixesFirstAndNoOtherChangeDoes(t *testing.T) {
	s := withVMs(3)
	before := s.Seq()
	for _, op := range []api.Op{
		setPrefix("pool", "100.64.0.0/16", "vm-1 vm-2", "vm-3"), setPrefix("vip", "192.0.2.7/32", "vm-1", ""),
		{Verb: api.PutDHCP, Tenant: "blue", DNS: api.ListOf("10.0.0.53", "192.0.2.53")},
		vmOp(api.Move, 1, "host-2"), vmOp(api.Park, 1, ""), vmOp(api.Move, 1, "host-1"), vmOp(api.Stop, 1, ""), start(1, 1),
		vmOp(api.Park, 3, ""), vmOp(api.Stop, 3, ""), vmOp(api.Stop, 1, ""), vmOp(api.Stop, 2, ""),
		{Verb: api.DeleteTenant, Tenant: "blue"},
	} {
		if err := do(s, op).Err(); err != nil {
			t.Fatalf("%+v got %v", op, err)
		}
	}
	want := []string{
		"put_prefix pool vm-1,vm-2 vm-3", "put_prefix vip vm-1", "put_dhcp 10.0.0.53,192.0.2.53",
		"move vm-1 host-1 host-2", "park vm-1 host-2", "move vm-1 host-1",
		"put_prefix pool vm-2 vm-3", "put_prefix vip", "stop vm-1 host-1", "start vm-1 host-1",
		"park vm-3 host-3", "put_prefix pool vm-2", "stop vm-3", "stop vm-1 host-1", "put_prefix pool", "stop vm-2 host-2",
		"delete_prefix pool", "delete_prefix vip", "delete_dhcp", "delete_tenant",
	}
	if got := changesAfter(s, before); !slices.Equal(got[:len(want)], want) {
		t.Errorf("the changes are\n%s", strings.Join(got, "\n"))
	}
	if left := s.Snapshot().Image().Objects; len(left) != 3 {
		t.Errorf("besides the hosts, the image has %v", left)
	}
}

func TestAParkedVMKeepsWhatIsItsOwn(t *testing.T) {
	s := withVMs(2)
	do(s, setPrefix("pool", "100.64.0.0/16", "vm-1", ""))
	running, _ := s.VM("blue", "vm-1")
	parked := do(s, vmOp(api.Park, 1, "")).VM
	if again := do(s, vmOp(api.Park, 1, "")).VM; *again != *parked || parked.Host != "" || !parked.Parked {
		t.Errorf("a park gave %+v, and then %+v", parked, again)
	}
	for n := range 40 {
		if other := do(s, start(100+n, 1)).VM; other.Address == running.Address {
			t.Fatalf("%+v has the parked VM's address", other)
		}
		do(s, vmOp(api.Move, 100+n, "host-2"))
	}
	for _, thief := range []api.Op{start(1, 2), {Verb: api.Start, Tenant: "blue", VM: "x", Host: "host-2", Address: running.Address.String()}, {Verb: api.Start, Tenant: "blue", VM: "x", Host: "host-2", Port: running.Port}} {
		if status := do(s, thief).Status; status != 409 {
			t.Errorf("%+v got %d", thief, status)
		}
	}
	if err := do(s, api.Op{Verb: api.DeleteHost, Host: "host-1"}).Err(); err != nil {
		t.Fatal(err)
	}

	s = must(Restore(bytes.NewReader(written(s.Snapshot().WithoutPast()))))
	s.BeginRestoredEpoch(1)
	at, _ := s.Locate("blue", "vm-1")
	isItsMarker := func(v route.VM) bool { return v.Key == at.Key && v.Host == 0 && v.Seq.Epoch() == 1 }
	if !slices.ContainsFunc(s.Snapshot().Image().Away, isItsMarker) || len(s.DueMarkers(s.Seq(), func(route.HostID) route.Seq { return route.MaxSeq }, 10)) > 0 {
		t.Error("after a restore, its address is not covered for good")
	}
	back := do(s, vmOp(api.Move, 1, "host-2")).VM
	running.Host, running.Seq = "host-2", back.Seq
	if pool, _ := s.Prefix("blue", "pool"); back.VM != running || !slices.Equal(pool.Via, []string{"vm-1"}) {
		t.Errorf("it came back as %+v, and the prefix is %+v", back, pool)
	}
}

func TestATenantHasOnlySoManyPrefixes(t *testing.T) {
	s := withVMs(5)
	nth := func(n int, via string) api.Op {
		return setPrefix(fmt.Sprint("p", n), fmt.Sprintf("100.64.%d.%d/32", n/256, n%256), via, "")
	}
	for n := range api.MaxTenantPrefixes {
		if err := do(s, nth(n, "vm-1 vm-2 vm-3 vm-4")).Err(); err != nil {
			t.Fatal(err)
		}
	}
	for _, op := range []api.Op{nth(api.MaxTenantPrefixes, "vm-1"), nth(0, "vm-1 vm-2 vm-3 vm-4 vm-5")} {
		if err := do(s, op).Err(); api.CodeOf(err) != api.CodeOverQuota {
			t.Errorf("%+v got %v", op, err)
		}
		if err := atomically(s, op, vmOp(api.Park, 1, ""))[0].Err(); api.CodeOf(err) != api.CodeOverQuota {
			t.Errorf("in an atomic batch, %+v got %v", op, err)
		}
	}
	if err := atomically(s, nth(api.MaxTenantPrefixes, "vm-5"), api.Op{Verb: api.DeletePrefix, Tenant: "blue", Name: "p1"})[0].Err(); err != nil {
		t.Errorf("one prefix in place of another got %v", err)
	}
	list, _ := s.Prefixes("blue")
	if page := list.Page("p0", 2); page.Items[0].Name != "p10" || page.Next != "p100" {
		t.Errorf("the page is %+v", page)
	}
}

// Bug 762.
func TestParkedVMsAreBounded(t *testing.T) {
	s := twoTenants()
	const most = 2 * api.DefaultVMsPerHost
	park := func(vm int) api.Op { return api.Op{Verb: api.Park, Tenant: "blue", VM: start(vm, 1).VM} }
	do(s, startWith("blue", most, "", ""))
	for vm := range most {
		do(s, startWith("blue", vm, "", ""))
		do(s, park(vm))
	}
	if err := do(s, startWith("blue", most+1, "", "")).Err(); api.CodeOf(err) != api.CodeFull {
		t.Fatalf("beside %d parked VMs, a start got %v", s.Counts().Parked, err)
	}
	for _, op := range []api.Op{park(most), move(0, 1), stop(1), startWith("blue", most+1, "", "")} {
		if err := do(s, op).Err(); err != nil {
			t.Errorf("%s of %s got %v", op.Verb, op.VM, err)
		}
	}
}

// Bug 1262.
func TestAPrefixIsTracedAtAnAddressThatFollowsIt(t *testing.T) {
	s := withVMs(1)
	do(s, api.Op{Verb: api.PutTenant, Tenant: "blue", CIDR: "10.0.0.0/16", CIDR6: "fd00::/64"})
	wanted := map[string]string{
		"100.64.0.0/10": "100.65.0.0", "100.64.0.0/16": "100.64.0.0", "10.0.0.0/8": "10.1.0.0", "0.0.0.0/0": "1.0.0.0",
		"::/0": "0:1::", "fd00::/48": "fd00:0:0:1::",
		"192.0.2.0/31": api.CodeAddressUnfit, "192.0.2.0/32": "192.0.2.0", "192.0.2.1/32": "192.0.2.1",
	}
	for cidr := range wanted {
		do(s, setPrefix("p"+strings.NewReplacer(".", "-", ":", "-", "/", "-").Replace(cidr), cidr, "vm-1", ""))
	}
	wanted["198.51.100.0/24"] = api.CodeNoPrefix
	for cidr, want := range wanted {
		addr, problem := s.AddressOf("blue", netip.MustParsePrefix(cidr))
		got := addr.String()
		if problem != nil {
			got = problem.Code
		}
		if got != want {
			t.Errorf("%s: got %s, want %s", cidr, got, want)
		}
	}
}

// Bug 1555.
func TestAVMReturnsToAPrefixOnlyWhileItsHostStaysAbsent(t *testing.T) {
	setAbsent := func(s *State, hosts ...route.HostID) {
		next := route.Absence{Number: s.absence.Number + 1}
		for _, h := range hosts {
			next.Hosts.Add(h)
		}
		s.Apply(Command{Absence: next})
	}
	via := func(vms string) api.Op { return setPrefix("pool", "100.64.0.0/16", vms, "") }
	for name, c := range map[string]struct {
		meanwhile      func(*State)
		isDown, isBack bool
	}{
		"nothing happens":   {meanwhile: func(*State) {}, isBack: true},
		"another host goes": {meanwhile: func(s *State) { setAbsent(s, 1, 3) }, isBack: true},
		"the host is down":  {meanwhile: func(*State) {}, isDown: true},
		"the host was back": {meanwhile: func(s *State) { setAbsent(s); setAbsent(s, 1) }},
		"the VM has moved":  {meanwhile: func(s *State) { do(s, vmOp(api.Move, 1, "host-3")); setAbsent(s, 1, 3) }},
		"a new epoch began": {meanwhile: func(s *State) { s.BeginEpoch(1); setAbsent(s, 1) }},
	} {
		s := withVMs(3)
		raise(s, level.L12)
		do(s, via("vm-1 vm-2"))
		setAbsent(s, 1)
		do(s, via("vm-2"))
		c.meanwhile(s)
		s = must(Restore(bytes.NewReader(written(s.Snapshot()))))
		back := Command{Ops: []Op{{Op: via("vm-1 vm-2")}}}
		back.Ops[0].DespiteHeadless = true
		if c.isDown {
			back.Down.Add(1)
		}
		if err := s.Apply(back).Results[0].Err(); c.isBack && err != nil || !c.isBack && api.CodeOf(err) != api.CodeHostDown {
			t.Errorf("%s: the put got %v", name, err)
		}
	}
}

// Bug 1666.
func TestAChangeOfAParkedVMNeedsTheHostThatItLeft(t *testing.T) {
	for _, next := range []api.Op{vmOp(api.Stop, 1, ""), vmOp(api.Move, 1, "host-3")} {
		s := withVMs(3)
		park := route.Seq(do(s, vmOp(api.Park, 1, "")).VM.Seq)
		do(s, vmOp(api.Park, 2, ""))
		left := s.HostsLeft([]route.Seq{route.Seq(do(s, next).VM.Seq)})()
		if !slices.Equal(left, []route.Placement{{Host: 1, Seq: park}}) {
			t.Errorf("a wait for a %s needs %v", next.Verb, left)
		}
	}
}

// Bug 2065.
func TestALaterChangeOfAnAddressNeedsTheHostThatHasMissedItsDeparture(t *testing.T) {
	successor := start(9, 3)
	for _, steps := range [][]api.Op{
		{vmOp(api.Stop, 1, "")}, {vmOp(api.Park, 1, "")}, {vmOp(api.Move, 1, "host-2")}, {vmOp(api.Move, 1, "host-3")}, {vmOp(api.Stop, 1, ""), successor},
	} {
		s := withVMs(3)
		first := do(s, vmOp(api.Move, 1, "host-2")).VM
		moved := route.Seq(first.Seq)
		other := route.Seq(do(s, vmOp(api.Move, 2, "host-3")).VM.Seq)
		var last route.Seq
		for _, op := range steps {
			if op.Verb == api.Start {
				op.Address = first.Address.String()
			}
			last = route.Seq(do(s, op).VM.Seq)
		}
		needs := func(change, has route.Seq) []route.Placement {
			return s.MissedDepartures([]route.Seq{change}, map[route.HostID]route.Seq{1: has})()
		}
		if left := needs(last, moved-1); !slices.Equal(left, []route.Placement{{Host: 1, Seq: moved}}) {
			t.Errorf("a wait for %v needs %v", steps, left)
		}
		if left := append(needs(last, moved), needs(other, 0)...); len(left) > 0 {
			t.Errorf("a wait needs %v, which has the move or never had the VM", left)
		}
	}
}

// Bug 1667.
func TestAWaitNeedsTheAbsentHostThatAMemberLeftInTwoSteps(t *testing.T) {
	move, park := vmOp(api.Move, 2, "host-2"), vmOp(api.Park, 2, "")
	for _, steps := range [][2]api.Op{{move, vmOp(api.Stop, 2, "")}, {park, move}, {move, park}, {move, move}, {move, vmOp(api.Move, 2, "host-3")}} {
		s := withVMs(3)
		do(s, vmOp(api.Move, 2, "host-1"))
		do(s, setPrefix("pool", "100.64.0.0/16", "vm-1 vm-2", ""))
		s.Apply(Command{Absence: route.Absence{Number: 1, Hosts: route.HostSet{0b10}}})
		do(s, steps[0])
		if needed := s.PrefixHosts(do(s, steps[1])); len(needed) != 1 || needed[0].Host != 1 {
			t.Errorf("a wait for a %s after a %s needs %v", steps[1].Verb, steps[0].Verb, needed)
		}
	}
}

// Bug 1828.
func TestAPrefixTellsWhoseStopEmptiedItUntilTheNextPut(t *testing.T) {
	emptied := func(l level.Level) *State {
		s := withVMs(2)
		raise(s, l)
		do(s, setPrefix("pool", "100.64.0.0/16", "vm-1", "vm-2"))
		do(s, vmOp(api.Stop, 1, ""))
		do(s, vmOp(api.Stop, 2, ""))
		do(s, start(2, 2))
		return s
	}
	restarted := func(s *State) *State { return must(Restore(bytes.NewReader(written(s.Snapshot())))) }
	for _, s := range []*State{emptied(level.L11), restarted(emptied(level.L12))} {
		before, _ := s.Prefix("blue", "pool")
		do(s, setPrefix("pool", "100.64.0.0/16", "", ""))
		after, _ := s.Prefix("blue", "pool")
		if before.EmptiedBy != "vm-2" || after.EmptiedBy != "" || (after.Seq > before.Seq) != (s.Level() == level.L12) {
			t.Errorf("at level %d, a put made %+v of %+v", s.Level(), after, before)
		}
	}
	one, other := emptied(level.L11), restarted(emptied(level.L11))
	for _, s := range []*State{one, other} {
		raise(s, level.L12)
		do(s, setPrefix("pool", "100.64.0.0/16", "", ""))
	}
	if one.Seq() != other.Seq() {
		t.Errorf("a server that restarted at level 11 is at seq %d, and another at %d", other.Seq(), one.Seq())
	}
}

// Bug 2101.
func TestAWaitLooksOnceForAMemberOfManyPrefixes(t *testing.T) {
	s := withVMs(2)
	mustDo(t, s, manyPrefixes(1000, "vm-1 vm-2")...)
	moved := do(s, vmOp(api.Move, 1, "host-2"))
	s.absence.Hosts.Add(2)
	var needed []route.Placement
	if allocations := testing.AllocsPerRun(2, func() { needed = s.PrefixHosts(moved) }); allocations > 1500 || len(needed) != 1 {
		t.Errorf("it allocates %v times, and waits for %v", allocations, needed)
	}
}
