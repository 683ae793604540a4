package deploy_test

import (
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/harness/lab/labtest"
)

func TestNodesEndOnlyWhenTheyShould(t *testing.T) {
	s := &site{T: t, dir: t.TempDir(), bin: labtest.RaceBin(t), units: map[string]*exec.Cmd{}}
	defer s.close()
	reader, unread, err := os.Pipe()
	must(t, err)
	defer unread.Close()
	must(t, reader.Close())
	start := func(machine, role string) {
		cmd := s.unitCommand(machine, "perch-"+role)
		cmd.Stderr = unread
		must(t, cmd.Start())
		s.units[machine] = cmd
	}
	s.run("control-1", "perch init --name $NAME --address $IP")
	s.copy("control-1", desk, settingsFile)
	start("control-1", "control")
	s.run(desk, "perch status --wait 1m")
	for _, machine := range []string{"reflector-1", "reflector-2", "host-1"} {
		role, _, _ := strings.Cut(machine, "-")
		s.run(desk, "TOKEN=$(perch invite "+role+")")
		s.run(machine, "perch join $TOKEN --name $NAME --address $IP")
		start(machine, role)
		s.run(desk, "perch status --wait 1m")
	}

	for _, cmd := range s.units {
		must(t, cmd.Process.Signal(syscall.SIGHUP))
	}
	s.run(desk, "perch tenant create blue 10.0.0.0/16")
	s.run(desk, "perch route list host-1") // which only a running server, reflector and host can answer

	s.run(desk, "perch member remove reflector-2")
	for _, when := range []string{"as it ran", "before it started"} {
		removed := s.units["reflector-2"]
		defer time.AfterFunc(patience, func() { removed.Process.Kill() }).Stop()
		_ = removed.Wait() // the status is checked next
		status := strconv.Itoa(removed.ProcessState.ExitCode())
		if !strings.Contains(read(t, "systemd/perch-reflector.service"), "\nRestartPreventExitStatus="+status+"\n") {
			t.Errorf("a reflector that was removed %s exits with %s, so systemd starts it again", when, status)
		}
		start("reflector-2", "reflector")
	}
}
