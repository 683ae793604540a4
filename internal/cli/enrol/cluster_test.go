package enrol_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/harness/lab/labtest"
)

// In a network of their own, the nodes may have their usual ports.
func TestMain(m *testing.M) { labtest.Isolated(m) }

// A site is where an operator types commands. Each node has a directory of its
// name there, and a loopback address.
type site struct {
	*testing.T
	bin, dir string
	net      string // the first three numbers of its addresses, which stand in commands as "IP"
	daemons  map[string]*exec.Cmd
	advice   map[string]string // by which each was last started
}

var sites atomic.Int32

func newSite(t *testing.T) *site {
	t.Parallel()
	return newSiteAt(t, labtest.RaceBin(t), fmt.Sprintf("127.77.%d", sites.Add(1)))
}

func newSiteAt(t *testing.T, bin, net string) *site {
	s := &site{T: t, bin: bin, dir: t.TempDir(), net: net, daemons: map[string]*exec.Cmd{}, advice: map[string]string{}}
	t.Cleanup(func() {
		s.stopAll()
		logs, _ := filepath.Glob(filepath.Join(s.dir, "*.log"))
		for _, file := range logs {
			if text := s.read(filepath.Base(file)); t.Failed() || strings.Contains(text, "DATA RACE") {
				t.Errorf("%s:\n%s", filepath.Base(file), text)
			}
		}
	})
	return s
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (s *site) command(line string) *exec.Cmd {
	words := strings.Fields(strings.ReplaceAll(line, " IP.", " "+s.net+"."))
	cmd := exec.Command(filepath.Join(s.bin, words[0]), words[1:]...)
	cmd.Dir, cmd.Env = s.dir, []string{"HOME=" + s.dir, "GORACE=atexit_sleep_ms=0", "PERCH_DATAPLANE=udp"}
	return cmd
}

func (s *site) try(line string) (stdout string, err error) {
	var out, complaint bytes.Buffer
	cmd := s.command(line)
	cmd.Stdout, cmd.Stderr = &out, &complaint
	if err := cmd.Run(); err != nil {
		return "", fmt.Errorf("%s: %w\n%s", line, err, &complaint)
	}
	return strings.TrimSpace(out.String()), nil
}

// run returns what a command that must succeed has printed.
func (s *site) run(line string) string {
	s.Helper()
	out, err := s.try(line)
	if err != nil {
		s.Fatal(err)
	}
	return out
}

// fails runs a command that must exit with status 1, and say something like the advice.
func (s *site) fails(line, advice string) {
	s.Helper()
	_, err := s.try(line)
	if err == nil || !regexp.MustCompile(`(?s)exit status 1\n.*`+advice).MatchString(err.Error()) {
		s.Fatalf("%s: got %v, want a failure that says %q", line, err, advice)
	}
	_, said, _ := strings.Cut(err.Error(), "\n")
	s.Log(said)
}

func (s *site) eventually(what string, holds func() bool) {
	s.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.Fatal("it never came true that " + what)
		}
	}
}

// start runs a node by the command that init or join has told of.
func (s *site) start(name, advice, flags string) {
	line := regexp.MustCompile(`it:\n  (.*)`).FindStringSubmatch(advice)[1]
	log := must(os.OpenFile(filepath.Join(s.dir, name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600))
	defer log.Close()
	cmd := s.command(line + " " + flags)
	cmd.Env = append(cmd.Env, "PERCH_RUN_DIR="+filepath.Join(s.dir, name+"-run")) // or it would stay in /dev/shm
	cmd.Stderr, cmd.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		s.Fatal(err)
	}
	s.daemons[name] = cmd
	s.advice[name] = advice
}

func (s *site) stop(name string) {
	s.daemons[name].Process.Kill()
	s.daemons[name].Wait()
	delete(s.daemons, name)
}

func (s *site) stopAll() {
	for name := range s.daemons {
		s.stop(name)
	}
}

func (s *site) read(file string) string { return string(must(os.ReadFile(filepath.Join(s.dir, file)))) }

// found makes a cluster of one control server, at the address 1.
func (s *site) found(flags string) {
	s.start("control-1", s.run("perch init --node-dir control-1 --name control-1 --address IP.1"), flags)
}

// join invites, joins and starts a node at the site's address n.
func (s *site) join(name string, n int, flags string) {
	s.Helper()
	role, _, _ := strings.Cut(name, "-")
	token := s.run("perch invite " + role + " --name " + name)
	s.start(name, s.run(fmt.Sprintf("perch join %s --node-dir %s --address IP.%d", token, name, n)), flags)
}

func (s *site) awaitHosts(up int) {
	s.Helper()
	s.eventually(fmt.Sprint(up, " hosts are up"), func() bool {
		list, _ := s.try("perch host list --state up --json")
		return strings.Count(list, `"name"`) == up
	})
}
