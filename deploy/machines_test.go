package deploy_test

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

// A site pretends to be the guide's machines. Each is a directory and a loopback
// address, and systemctl is played here, from the units that are shipped.
type site struct {
	*testing.T
	dir, bin string
	shell    []string             // the variables that the guide has set
	units    map[string]*exec.Cmd // by machine
	lan      *lan                 // if nil, the machines share one network namespace, and hosts are stand-ins
}

// desk is where the operator sits.
const desk = "desk"

func (s *site) address(machine string) string {
	role, n, _ := strings.Cut(machine, "-")
	network := "127.0"
	if s.lan != nil {
		network = "10.0"
	}
	return fmt.Sprintf("%s.%d.%s", network, map[string]int{"control": 10, "reflector": 11, "host": 12}[role], n)
}

func (s *site) path(machine string, names ...string) string {
	return filepath.Join(s.dir, machine, filepath.Join(names...))
}

func (s *site) command(machine, line string) *exec.Cmd {
	must(s.T, os.MkdirAll(s.path(machine), 0o700))
	cmd := exec.Command("sh", "-c", "exec "+line)
	cmd.Dir = s.path(machine)
	cmd.Env = append([]string{
		"PATH=" + s.bin + ":" + os.Getenv("PATH"), "HOME=" + cmd.Dir, "NAME=" + machine, "IP=" + s.address(machine),
		"PERCH_NODE_DIR=" + s.path(machine, "node"), "PERCH_DATA_DIR=" + s.path(machine, "data"), "PERCH_RUN_DIR=" + s.path(machine, "run"),
	}, s.shell...)
	if s.lan == nil {
		cmd.Env = append(cmd.Env, "PERCH_DATAPLANE=udp")
	} else if machine != desk {
		s.lan.moveInto(cmd, machine, s.address(machine))
	}
	return cmd
}

var assignment = regexp.MustCompile(`^([A-Z]+)=\$\((.*)\)$`)

// run runs one line of the guide, which must succeed.
func (s *site) run(machine, line string) {
	s.Helper()
	s.Logf("%s$ %s", machine, line)
	if words := strings.Fields(line); words[0] == "systemctl" {
		s.systemctl(machine, words[1], words[len(words)-1])
		return
	}
	if strings.HasPrefix(line, "ip ") && s.lan == nil { // stand-ins need no ports
		return
	}
	set := assignment.FindStringSubmatch(line)
	if set != nil {
		line = set[2]
	}
	stdout, stderr, err := s.try(machine, line)
	if err != nil {
		s.Fatalf("%v\n%s%s", err, stdout, stderr)
	}
	if set != nil {
		s.shell = append(s.shell, set[1]+"="+strings.TrimSpace(stdout))
	}
}

func (s *site) try(machine, line string) (stdout, stderr string, err error) {
	var out, errOut bytes.Buffer
	cmd := s.command(machine, line)
	cmd.Stdout, cmd.Stderr = &out, &errOut
	err = cmd.Run()
	return out.String(), errOut.String(), err
}

// mistake runs a line that must fail, with some advice.
func (s *site) mistake(machine, line, advice string) {
	s.Helper()
	if _, stderr, err := s.try(machine, line); err == nil || !strings.Contains(stderr, advice) {
		s.Errorf("%s$ %s\nshould fail and say %q, but: %v\n%s", machine, line, advice, err, stderr)
	}
}

func (s *site) systemctl(machine, verb, unit string) {
	if verb != "enable" && verb != "start" {
		s.signal(machine, syscall.SIGTERM)
	}
	if verb == "disable" || verb == "stop" {
		return
	}
	cmd := s.unitCommand(machine, unit)
	log, err := os.OpenFile(filepath.Join(s.dir, machine+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	must(s.T, err)
	defer log.Close()
	cmd.Stderr, cmd.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(s.T, cmd.Start())
	s.units[machine] = cmd
}

// unitCommand returns what a shipped unit runs. It leaves out the unit's paths, as the machines share one file system.
func (s *site) unitCommand(machine, unit string) *exec.Cmd {
	text := read(s.T, "systemd/"+unit+".service")
	cmd := s.command(machine, regexp.MustCompile(`(?m)^ExecStart=(?:\S*/)?(.*)$`).FindStringSubmatch(text)[1])
	for _, set := range regexp.MustCompile(`(?m)^Environment=(PERCH_REMOVED_STATUS=.*)$`).FindAllStringSubmatch(text, -1) {
		cmd.Env = append(cmd.Env, set[1])
	}
	return cmd
}

// signal ends a machine's daemon, if it has not ended by itself.
func (s *site) signal(machine string, sig syscall.Signal) {
	if cmd := s.units[machine]; cmd != nil {
		cmd.Process.Signal(sig)
		cmd.Wait()
		delete(s.units, machine)
	}
}

func (s *site) copy(from, to, name string) {
	must(s.T, os.MkdirAll(filepath.Dir(s.path(to, name)), 0o700))
	write(s.T, s.path(to, name), read(s.T, s.path(from, name)))
}

func (s *site) close() {
	for machine := range s.units {
		s.signal(machine, syscall.SIGKILL)
	}
	if logs, _ := filepath.Glob(filepath.Join(s.dir, "*.log")); s.Failed() {
		for _, path := range logs {
			lines := strings.SplitAfter(read(s.T, path), "\n")
			s.Logf("%s ends:\n%s", filepath.Base(path), strings.Join(lines[max(0, len(lines)-12):], ""))
		}
	}
}

func (s *site) awaitPort(machine, port string) {
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if conn, err := net.Dial("tcp", net.JoinHostPort(s.address(machine), port)); err == nil {
			conn.Close()
			return
		}
	}
}
