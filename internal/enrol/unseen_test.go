package enrol_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-mobile/perch/internal/knownbug"
)

// Bug 327. No reflector and no host runs while the overridden server does, so the restore cannot know of its epoch.
func TestARestoreAfterAnOverrideThatNobodySawIssuesNoSeqAgain(t *testing.T) {
	s := newSite(t)
	s.inhabit("")
	s.run("perch backup backup")
	for name := range s.daemons {
		s.stop(name)
	}
	write := func(tenant string) (seq uint64) {
		client := s.client()
		defer client.Close()
		s.eventually(tenant+" is saved", func() bool {
			_, err := client.PutTenant(t.Context(), tenant, "10.0.0.0/16")
			return err == nil
		})
		return must(client.Status(t.Context())).Seq
	}
	s.start("control-1", s.advice["control-1"], "")
	s.eventually("control-1 takes an override", func() bool {
		_, err := s.try("perch control override --data-dir control-1-data --accept-data-loss")
		return err == nil
	})
	lost := write("lost")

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
	next := write("next")

	overridden.Signal(syscall.SIGCONT)
	s.eventually("control-1 stops", func() bool { return strings.Contains(s.read("control-1.log"), "control-1 was removed") })
	knownbug.Expect(t, knownbug.Bug{ID: "327", Failure: "is no later than"}, func() error {
		if next <= lost {
			return fmt.Errorf("the seq %d is no later than %d, which was issued before the restore", next, lost)
		}
		return nil
	})
}
