package intent

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

var epoch = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func written(snap *Snapshot) []byte {
	var buf bytes.Buffer
	must(snap.WriteTo(&buf))
	return buf.Bytes()
}

func putHost(id int) api.Op {
	return api.Op{Verb: api.PutHost, Host: fmt.Sprint("host-", id), ID: uint32(id), Address: fmt.Sprintf("192.0.2.1:%d", id)}
}

func start(vm, host int) api.Op {
	return api.Op{Verb: api.Start, Tenant: "blue", VM: fmt.Sprint("vm-", vm), Host: fmt.Sprint("host-", host)}
}

func doAt(s *State, at time.Time, op api.Op) api.Result {
	return s.Apply(Command{At: at, ShareBits: 12, Ops: []Op{{Op: op}}}).Results[0]
}

func do(s *State, op api.Op) api.Result { return doAt(s, epoch, op) }

// cluster returns a state with some hosts and the tenant "blue".
func cluster(hosts int, cidr string) *State {
	s := New()
	for id := range hosts {
		do(s, putHost(id+1))
	}
	do(s, api.Op{Verb: api.PutTenant, Tenant: "blue", CIDR: cidr})
	return s
}

func TestFillsToTheLastAddress(t *testing.T) {
	for _, bits := range []int{29, 24, 21, 20, 16} {
		for _, hosts := range []int{1, 100, 5000} {
			cidr := netip.PrefixFrom(netip.MustParseAddr("10.0.0.0"), bits)
			s, left := cluster(hosts, cidr.String()), map[netip.Addr]bool{}
			s.vmsPerHost = 1 << 16 // so that only the addresses can run out
			for _, addr := range usable(cidr) {
				left[addr] = true
			}
			for vm := 0; len(left) > 0; vm++ {
				r := do(s, start(vm, 1+vm*vm%hosts))
				if r.Problem != nil || !left[r.VM.Address] {
					t.Fatalf("%s on %d hosts, with %d addresses left: got %+v, %v", cidr, hosts, len(left), r.VM, r.Err())
				}
				delete(left, r.VM.Address)
			}
			if err := do(s, start(1<<30, 1)).Err(); api.CodeOf(err) != api.CodeFull {
				t.Errorf("a start in a full %s got %v", cidr, err)
			}
		}
	}
}

func TestOverflowIsSpreadOverTheBlocks(t *testing.T) {
	s := cluster(4096, "10.0.0.0/16")
	for vm := range 4096 {
		do(s, start(vm, 1))
	}
	for host := 2; host <= 4096; host++ {
		if do(s, start(10_000+host, host)).VM.Fed {
			t.Fatalf("host-1's overflow left host-%d no address at home", host)
		}
	}
}

func TestTenantIDsAreNotReused(t *testing.T) {
	s := cluster(0, "10.0.0.0/8")
	old := do(s, api.Op{Verb: api.DeleteTenant, Tenant: "blue"}).Tenant
	s = must(Restore(bytes.NewReader(written(s.Snapshot()))))
	if again := do(s, api.Op{Verb: api.PutTenant, Tenant: "blue", CIDR: "10.0.0.0/8"}).Tenant; again.ID == old.ID {
		t.Errorf("id %d was used twice", old.ID)
	}
	s.tenantIDs.used = []idRange{{1, s.Epoch().LastTenant()}}
	if err := do(s, api.Op{Verb: api.PutTenant, Tenant: "red", CIDR: "10.0.0.0/8"}).Err(); api.CodeOf(err) != api.CodeFull {
		t.Errorf("with no id left, got %v", err)
	}
}

func TestDeletionComesBeforeItsReleases(t *testing.T) {
	s := cluster(1, "10.0.0.0/24")
	do(s, start(1, 1))
	stop := do(s, api.Op{Verb: api.Stop, Tenant: "blue", VM: "vm-1"})
	do(s, api.Op{Verb: api.DeleteTenant, Tenant: "blue"})
	changes, _ := s.Since(route.Seq(stop.VM.Seq), 10)
	if len(changes) != 2 || changes[0].Object == nil || changes[1].Effect != route.Remove {
		t.Errorf("got %+v, want the deletion and then one release", changes)
	}
}

func TestKeysLastUntilTheLeaderEndsThem(t *testing.T) {
	s, op := cluster(1, "10.0.0.0/16"), start(1, 1)
	op.Key = "once"
	first := do(s, op)
	s.Apply(Command{ForgetKeys: s.LastKey() - 1})
	if again := doAt(s, epoch.Add(time.Hour), op); again.VM == nil || *again.VM != *first.VM {
		t.Errorf("through a server whose clock is an hour ahead, the repeat got %+v", again)
	}
	viaLog(s, Command{ForgetKeys: s.LastKey()})
	if err := do(s, op).Err(); api.CodeOf(err) != api.CodeExists || s.Counts().Keys != 0 {
		t.Errorf("after the key's end the repeat got %v, and %d keys are kept", err, s.Counts().Keys)
	}
}

func TestKeysLastAMillionWrites(t *testing.T) {
	rs := newReceipts()
	for key := range uint64(1 + keysAtLevel10) {
		rs.add(0, receipt{key: key, seq: 1}, level.L10)
	}
	if _, ok := rs.find(0, 0); !ok {
		t.Error("a key was forgotten too soon")
	}
	rs.add(0, receipt{key: 1 + keysAtLevel10, seq: 1}, level.L10)
	if _, ok := rs.find(0, 0); ok || len(rs.scopes[0].byHalfKey) != rs.len() {
		t.Error("a key was kept too long")
	}
}

// The race detector sees to it that the snapshot shares nothing that changes.
func TestSnapshotStandsStillAndHistoryIsBounded(t *testing.T) {
	s := cluster(2, "10.0.0.0/16")
	for vm := range 100 {
		do(s, start(vm, 1))
	}
	snap := s.Snapshot()
	before, during := written(snap), make(chan []byte)
	go func() { during <- written(snap) }()
	for i := range route.HistoryLimit {
		do(s, api.Op{Verb: api.Move, Tenant: "blue", VM: fmt.Sprint("vm-", i%100), Host: "host-2"})
	}
	if !bytes.Equal(before, <-during) || !bytes.Equal(before, written(snap)) {
		t.Error("later writes changed a snapshot")
	}

	s = must(Restore(bytes.NewReader(written(s.Snapshot()))))
	oldest := s.Seq() - route.HistoryLimit
	if changes, ok := s.Since(oldest, 1); !ok || changes[0].Seq != oldest+1 {
		t.Errorf("the history does not go back to %d", oldest)
	}
	if _, ok := s.Since(oldest-1, 1); ok {
		t.Error("the history is longer than its limit")
	}
}

func TestPages(t *testing.T) {
	s := cluster(1, "10.0.0.0/16")
	do(s, api.Op{Verb: api.PutTenant, Tenant: "red", CIDR: "10.0.0.0/16"})
	do(s, api.Op{Verb: api.Start, Tenant: "red", VM: "a", Host: "host-1"})
	var want, got []string
	for vm := range 12 {
		want = append(want, do(s, start(vm, 1)).VM.Name)
	}
	for after := ""; len(got) == 0 || after != ""; {
		list, _ := s.VMs("blue")
		page := list.Page(after, 4)
		for _, vm := range page.Items {
			got = append(got, vm.Name)
		}
		after = page.Next
	}
	if slices.Sort(want); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	if first, last := s.Tenants("", 1), s.Tenants("blue", 1); first.Next != "blue" || last.Items[0].Name != "red" || last.Next != "" {
		t.Errorf("the tenants' pages are %+v and %+v", first, last)
	}
}

func TestBitmapAgainstSlice(t *testing.T) {
	const size = 3 * 64 * 64
	rapid.Check(t, func(t *rapid.T) {
		b, plain := bitmap{}, make([]bool, size+1)
		for range 10 {
			from := rapid.Uint32Range(0, size).Draw(t, "from")
			to, set := rapid.Uint32Range(from, size).Draw(t, "to"), rapid.Bool().Draw(t, "set")
			for i := from; i < to; i++ {
				if plain[i] = set; set {
					b.set(i)
				} else {
					b.clear(i)
				}
			}
			at := rapid.Uint32Range(0, size).Draw(t, "at")
			if got, _ := b.firstAbsent(at, size); got != at+uint32(slices.Index(plain[at:], false)) {
				t.Fatalf("the first absent from %d is not %d", at, got)
			}
		}
		for i := range uint32(size) {
			b.clear(i)
		}
		if len(b) != 0 {
			t.Fatalf("an empty set keeps %d words", len(b))
		}
	})
}

// Bug 360: version 8 has a batch's ops under other keys, so a repeat would be done again.
func TestAStateWithTheOldKeysOfBatchesIsRefused(t *testing.T) {
	if _, err := Restore(bytes.NewReader([]byte{8})); !errors.Is(err, ErrVersion) {
		t.Errorf("got %v", err)
	}
}

func TestNewerVersionIsRefused(t *testing.T) {
	if _, err := Restore(bytes.NewReader([]byte{byte(level.Highest + 1)})); !errors.Is(err, ErrVersion) {
		t.Errorf("got %v", err)
	}
}

func FuzzDecoders(f *testing.F) {
	s := cluster(2, "10.0.0.0/28")
	cmd := Command{At: epoch, Ops: []Op{{Op: start(1, 1)}, {Op: start(2, 2)}, {Op: api.Op{Verb: api.Stop, Tenant: "blue", VM: "vm-1", Key: "k"}}}}
	f.Add(cmd.Encode())
	f.Add(s.Apply(cmd).Encode())
	f.Add(written(s.Snapshot()))
	f.Fuzz(func(t *testing.T, data []byte) {
		DecodeReply(data)
		if cmd, err := DecodeCommand(data); err == nil {
			cluster(2, "10.0.0.0/28").Apply(cmd)
		}
		if s, err := Restore(bytes.NewReader(data)); err == nil {
			s.Snapshot().Image()
		}
	})
}
