package intent

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

func raise(s *State, to level.Level) Reply { return s.Apply(Command{At: epoch, Raise: to}) }

func TestALevelIsRaisedOnceAndKept(t *testing.T) {
	s := cluster(2, "10.0.0.0/24")
	if s.Level() != level.L10 || written(s.Snapshot())[0] != 10 {
		t.Fatalf("a log that raised no level is at %d", s.Level())
	}
	before := s.Lineage()
	raise(s, level.L11)
	raised := s.Lineage().Checkpoint
	if before.Contains(raised) {
		t.Error("a host's checkpoint could not show that the raise was rolled back")
	}
	raise(s, level.L11)
	raise(s, level.L10)
	if s.Level() != level.L11 || s.Lineage().Checkpoint != raised {
		t.Errorf("a repeat and a lower level gave level %d and %+v", s.Level(), s.Lineage().Checkpoint)
	}
	restored := must(Restore(bytes.NewReader(written(s.Snapshot().WithoutPast()))))
	restored.BeginRestoredEpoch(1)
	if restored.Level() != level.L11 {
		t.Errorf("a restore is at level %d", restored.Level())
	}
}

func TestAClusterIsFoundedAtItsLevel(t *testing.T) {
	s := New()
	if !s.IsBlank() {
		t.Fatal("a new state is not blank")
	}
	s.Apply(Command{At: epoch, Branch: &NewBranch{ID: 1}, Raise: level.Highest})
	if s.IsBlank() || s.Level() != level.Highest || s.Lineage().Step() != 0 {
		t.Errorf("after the first command: blank %v, level %d, step %d", s.IsBlank(), s.Level(), s.Lineage().Step())
	}
}

func TestAHaltedClusterKeepsItsLevel(t *testing.T) {
	s := cluster(1, "10.0.0.0/24")
	s.Apply(Command{At: epoch, Claim: &route.Checkpoint{Seq: 99, Branch: 7}})
	if reply := raise(s, level.L11); reply.Problem == nil || s.Level() != level.L10 {
		t.Errorf("it is at level %d, and answered %v", s.Level(), reply.Problem)
	}
}

func TestAVerbIsRefusedBelowItsLevel(t *testing.T) {
	verbsAdded[api.SetQuota] = level.L11
	defer delete(verbsAdded, api.SetQuota)
	s := cluster(1, "10.0.0.0/24")
	cmd := Command{At: epoch, Ops: []Op{{Op: api.Op{Verb: api.SetQuota, Tenant: "blue", MaxVMs: 5}}, {Op: start(1, 1)}}}
	if cmd.Needs() != level.L11 || cmd.Encode()[0] != 11 {
		t.Errorf("it needs level %d, and is written at %d", cmd.Needs(), cmd.Encode()[0])
	}
	for i, r := range s.Apply(cmd).Results {
		if r.Problem == nil || r.Problem.Code != api.CodeUpgradeUnfinished {
			t.Errorf("at level 10, op %d got %+v", i, r)
		}
	}
	raise(s, level.L11)
	for i, r := range s.Apply(cmd).Results {
		if r.Problem != nil {
			t.Errorf("at level 11, op %d got %v", i, r.Problem)
		}
	}
}

// A field that is left out of the condition of its coder.since would be dropped when it is the only new one in use.
func TestEachFieldOfACommandIsCodedByItself(t *testing.T) {
	cmd := Command{At: time.UnixMilli(0)}
	fields := 0
	setEachField(t, reflect.ValueOf(&cmd).Elem(), "Command", func(path string) {
		fields++
		if path == "Command.Term" || path == "Command.Ops[0].Work" || path == "Command.Ops[0].ReturnsInGroups" || path == "Command.Ops[0].DownID" { // the first three are never encoded, and the last only with HostDown
			return
		}
		if got, err := DecodeCommand(cmd.Encode()); err != nil || !reflect.DeepEqual(got, cmd) {
			t.Errorf("with only %s set, %+v came back as %+v: %v", path, cmd, got, err)
		}
	})
	if fields < 40 {
		t.Errorf("only %d fields were tried", fields)
	}
}

// setEachField gives each field within v in turn a value that is not zero, calls check, and puts the old value back.
func setEachField(t *testing.T, v reflect.Value, path string, check func(path string)) {
	defer v.Set(reflect.ValueOf(v.Interface()))
	switch {
	case v.Type() == reflect.TypeFor[time.Time]():
		v.Set(reflect.ValueOf(time.UnixMilli(1)))
	case v.Type() == reflect.TypeFor[api.List]():
		v.Set(reflect.ValueOf(api.ListOf("x")))
	case v.Kind() == reflect.Struct:
		for field, value := range v.Fields() {
			setEachField(t, value, path+"."+field.Name, check)
		}
		return
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		setEachField(t, v.Elem(), path, check)
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		setEachField(t, v.Index(0), path+"[0]", check)
	case v.Kind() == reflect.Array:
		setEachField(t, v.Index(0), path+"[0]", check)
	case v.Kind() == reflect.String:
		v.SetString("x")
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	case v.CanUint():
		v.SetUint(1)
	case v.CanInt():
		v.SetInt(1)
	default:
		t.Fatalf("teach this test to set %s, a %s", path, v.Type())
	}
	check(path)
}
