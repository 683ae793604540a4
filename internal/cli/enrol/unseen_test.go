package enrol_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/knownbug"
)

// Bug 327.
func TestARestoreAfterAnOverrideThatNobodySawIssuesNoSeqAgain(t *testing.T) {
	if err := isPast(restoreAfterUnseenOverrides(t, 1)); err != nil {
		t.Error(err)
	}
}

// Bug 327. The second override begins the same epoch as the restore.
func TestARestoreAfterTwoOverridesThatNobodySawIssuesLaterSeqs(t *testing.T) {
	if err := isPast(restoreAfterUnseenOverrides(t, 2)); err != nil {
		t.Error(err)
	}
}

// What is left of bug 327. The third override begins an epoch above the restore's.
func TestARestoreAfterThreeOverridesThatNobodySawIssuesLaterSeqs(t *testing.T) {
	lost, next := restoreAfterUnseenOverrides(t, 3)
	knownbug.Expect(t, knownbug.Bug{ID: "327", Failure: "is no later than"}, func() error { return isPast(lost, next) })
}

func isPast(lost, next uint64) error {
	if next <= lost {
		return fmt.Errorf("the seq %d is no later than %d, which was issued before the restore", next, lost)
	}
	return nil
}

// No reflector and no host runs while the overridden server does, so the restore cannot know of its epochs.
// That server saves no tenant, and so issues no id. But each epoch gives the VMs new seqs.
func restoreAfterUnseenOverrides(t *testing.T, overrides int) (lost, next uint64) {
	s := newSite(t)
	s.inhabit("")
	s.run("perch backup backup")
	for name := range s.daemons {
		s.stop(name)
	}
	seqOnce := func(tenant string, answered func(error) bool) uint64 {
		client := s.client()
		defer client.Close()
		s.eventually("the server reads, and answers the write of "+tenant+" as it should", func() bool {
			_, unread := client.Tenant(t.Context(), tenant)
			_, err := client.PutTenant(t.Context(), tenant, "10.0.0.0/16")
			return api.CodeOf(unread) != api.CodeNoMajority && answered(err)
		})
		return must(client.Status(t.Context())).Seq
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
		lost = seqOnce("refused", func(err error) bool { return api.CodeOf(err) == api.CodeNeeded })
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
	next = seqOnce("next", func(err error) bool { return err == nil })

	overridden.Signal(syscall.SIGCONT)
	s.eventually("control-1 stops", func() bool { return strings.Contains(s.read("control-1.log"), "control-1 was removed") })
	return lost, next
}
