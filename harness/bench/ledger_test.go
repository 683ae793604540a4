package bench

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/workload"
)

func TestTheLedgerCatchesWrongAnswers(t *testing.T) {
	type writes = []*workload.Write
	for want, spoil := range map[string]func(w writes){
		"":                   func(writes) {},
		"another VM or host": func(w writes) { w[1].Result.VM.Host = "host-3" },
		"seq was taken":      func(w writes) { w[2].Result.VM.Seq = 2 },
		"do not allow":       func(w writes) { w[0].Result.VM.Seq = 9 },
		"its address was":    func(w writes) { w[2].Result.VM.Address = atHome1.Next() },
		"not usable":         func(w writes) { w[0].Result.VM.Address = netip.MustParseAddr("10.0.0.255") },
		"it asked for":       func(w writes) { w[0].Address = "10.0.0.9" },
		"as not fed":         func(w writes) { w[1].Result.VM.Fed = false },
		"empty answer":       func(w writes) { w[2].Result.VM = nil },
		"a running VM has":   func(w writes) { w[2].Op, w[2].VM, w[2].Result.VM.Name = workload.Start, "b", "b" },
	} {
		l, w := testLedger(), story()
		spoil(w)
		l.take(w, scheduleOf())
		wantProblem(t, l.problems, want)
	}
}

func TestOnlyAnInvalidWriteMayGoUnsaved(t *testing.T) {
	const never = "never saved"
	for _, c := range []struct {
		vm, code string
		faults   *schedule
		want     string
	}{
		{"a", api.CodeOverloaded, scheduleOf(), never},
		{"a", api.CodeUnknown, scheduleOf(), never},
		{"a", api.CodeSeqMismatch, scheduleOf(), never},
		{"a", api.CodeFull, scheduleOf(), never},
		{"a", api.CodeHostFull, scheduleOf(), never},
		{"a", api.CodeNoVM, scheduleOf(), never},
		{"b", api.CodeNoVM, scheduleOf(), ""},
		{"a", api.CodeHostDown, scheduleOf(faultAtMs(0, workload.Kill, "host-2")), never},
		{"a", api.CodeHostDown, scheduleOf(faultAtMs(0, workload.Kill, "host-3")), ""},
	} {
		l, w := testLedger(), story()
		w[2].VM, w[2].Result, w[2].Err = c.vm, api.Result{}, &api.Problem{Code: c.code}
		if _, refused := l.take(w, c.faults); refused != 1 {
			t.Errorf("%d refused", refused)
		}
		wantProblem(t, l.problems, c.want)
	}
}

func TestAHostOrTenantIsFullOnlyWhileItsVMsAreThere(t *testing.T) {
	const never = "never saved"
	for _, c := range []struct {
		name, code string
		leave      workload.Op
		leftAt     int // when the answer to that came, in ms; the refused write is sent at 500
		want       string
	}{
		{"a VM moves away meanwhile", api.CodeHostFull, workload.Move, 501, ""},
		{"a VM has moved away", api.CodeHostFull, workload.Move, 499, never},
		{"a VM has stopped", api.CodeHostFull, workload.Stop, 499, never},
		{"a VM stops meanwhile", api.CodeFull, workload.Stop, 501, ""},
		{"a VM has only moved", api.CodeFull, workload.Move, 499, ""},
		{"a VM has stopped", api.CodeFull, workload.Stop, 499, never},
	} {
		t.Run(c.code+", "+c.name, func(t *testing.T) {
			l := testLedger()
			room := api.DefaultVMsPerHost
			if c.code == api.CodeFull {
				room = 1<<(32-testTenant.CIDR.Bits()) - 2
			}
			for i := range room - 1 {
				l.vms[vmName{"t", fmt.Sprint("vm-", i)}] = api.VM{Host: "host-1"}
			}
			last := saved(workload.Start, 1, 1, false)
			leaves := saved(c.leave, 2, 2, true)
			leaves.Answered = ms(c.leftAt)
			refused := saved(workload.Start, 1, 5, false)
			refused.VM = "b"
			refused.Err = &api.Problem{Code: c.code}
			l.judgeRefusals([]*workload.Write{last, leaves, refused}, scheduleOf())
			wantProblem(t, l.problems, c.want)
		})
	}
}
