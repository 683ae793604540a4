package enrol_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-mobile/perch/harness/knownbug"
)

// Bug 327.
func TestARestoreAfterAnOverrideThatNobodySawIssuesNoSeqAgain(t *testing.T) {
	if err := isPast(restoreAfterUnseenOverrides(t, 1)); err != nil {
		t.Error(err)
	}
}

// What is left of bug 327. The second override begins an epoch above the restore's.
func TestARestoreAfterTwoOverridesThatNobodySawIssuesLaterSeqs(t *testing.T) {
	lost, next := restoreAfterUnseenOverrides(t, 2)
	knownbug.Expect(t, knownbug.Bug{ID: "327", Failure: "is no later than"}, func() error { return isPast(lost, next) })
}

// issued is how far a server had come with its seqs and tenant ids.
type issued struct{ seq, tenant uint64 }

func isPast(lost, next issued) error {
	if next.seq <= lost.seq {
		return fmt.Errorf("the seq %d is no later than %d, which was issued before the restore", next.seq, lost.seq)
	} else if next.tenant == lost.tenant { // both counts jump to where the clock says, so they are in no order
		return fmt.Errorf("the tenant id %d was issued before the restore too", next.tenant)
	}
	return nil
}

// No reflector and no host runs while the overridden server does, so the restore cannot know of its epochs.
func restoreAfterUnseenOverrides(t *testing.T, overrides int) (lost, next issued) {
	s := newSite(t)
	s.inhabit("")
	s.run("perch backup backup")
	for name := range s.daemons {
		s.stop(name)
	}
	write := func(name string) (last issued) {
		client := s.client()
		defer client.Close()
		s.eventually(name+" is saved", func() bool {
			tenant, err := client.PutTenant(t.Context(), name, "10.0.0.0/16")
			last.tenant = uint64(tenant.ID)
			return err == nil
		})
		last.seq = must(client.Status(t.Context())).Seq
		return last
	}
	for i := range overrides {
		if i > 0 {
			s.stop("control-1")
		}
		s.start("control-1", s.advice["control-1"], "")
		s.eventually("control-1 takes an override", func() bool {
			_, err := s.try("perch control override --data-dir control-1-data --accept-data-loss")
			return err == nil
		})
		lost = write(fmt.Sprint("lost-", i))
	}

	overridden := s.daemons["control-1"].Process
	overridden.Signal(syscall.SIGSTOP)
	must(syscall.Wait4(overridden.Pid, nil, syscall.WUNTRACED, nil))
	for _, name := range []string{"reflector-1", "reflector-2"} {
		s.start(name, s.advice[name], "")
	}
	var advice string
	s.eventually("the backup is restored", func() bool {
		var err error
		advice, err = s.try("perch restore backup --node-dir control-2 --data-dir control-2-data --name control-2 --address IP.2")
		return err == nil
	})
	s.start("control-2", advice, "")
	next = write("next")

	overridden.Signal(syscall.SIGCONT)
	s.eventually("control-1 stops", func() bool { return strings.Contains(s.read("control-1.log"), "control-1 was removed") })
	return lost, next
}
