package enrol_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/cli/enrol"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/node/renew"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/store"
)

// A firstStart is a site whose one control server is down, and has been restored as control-2, which has yet to start.
type firstStart struct {
	*site
	restored string // the advice that starts control-2
}

func killed(s *site) { s.stop("control-1") }

func newFirstStart(t *testing.T, lose func(*site)) firstStart {
	s := newSite(t)
	s.inhabit("")
	s.awaitReflectors("control-1")
	s.run("perch backup backup")
	lose(s)
	return firstStart{s, s.run("perch restore backup --node-dir control-2 --data-dir control-2-data --name control-2 --address IP.2 --config new.json")}
}

// What the first start logs before each of its steps.
const beforeShutOut, beforeHandOver = "shut out the old", "given the new roster"

// writerFunc lets a test act when a line is logged.
type writerFunc func(line string)

func (f writerFunc) Write(line []byte) (int, error) { f(string(line)); return len(line), nil }

// begin makes control-2's first start, as far as the opening of its store. The first time that it comes to a step, it calls do.
func (s firstStart) begin(ctx context.Context, step string, do func()) error {
	log := slog.New(slog.NewTextHandler(writerFunc(func(line string) {
		if do != nil && strings.Contains(line, step) {
			do()
			do = nil
		}
	}), &slog.HandlerOptions{Level: slog.LevelDebug}))
	return enrol.BeginRestore(ctx, must(node.Open(filepath.Join(s.dir, "control-2"), pki.Control)), filepath.Join(s.dir, "control-2-data"), log)
}

// dieBefore cuts the first start short.
func (s firstStart) dieBefore(step string) {
	ctx, die := context.WithCancel(s.Context())
	defer die()
	if err := s.begin(ctx, step, die); !errors.Is(err, context.Canceled) {
		s.Fatalf("the start was not cut short: %v", err)
	}
}

func (s *site) again(name string) { s.start(name, s.advice[name], "") }

func (s *site) saves(tenant, flags string) {
	s.Helper()
	s.eventually("the tenant "+tenant+" is saved", func() bool {
		_, err := s.try("perch tenant create " + tenant + " 10.0.0.0/16" + flags)
		return err == nil
	})
}

func (s *site) lists(tenant, flags string) {
	s.Helper()
	s.eventually("the tenant "+tenant+" is there", func() bool { list, _ := s.try("perch tenant list" + flags); return strings.Contains(list, tenant) })
}

func (s *site) logs(name, words string) {
	s.Helper()
	s.eventually(fmt.Sprintf("%s says %q", name, words), func() bool { return strings.Contains(s.read(name+".log"), words) })
}

// oldServerConfirmsNothing starts control-1, and tries to write until that server or a reflector says why it cannot.
func (s firstStart) oldServerConfirmsNothing(who, says string) {
	s.Helper()
	client := s.client()
	defer client.Close()
	s.again("control-1")
	s.eventually(fmt.Sprintf("%s says %q", who, says), func() bool {
		said := strings.Contains(s.read(who+".log"), says)
		ctx, cancel := context.WithTimeout(s.Context(), 3*time.Second)
		defer cancel()
		if _, err := client.PutTenant(ctx, "red", "10.0.0.0/16"); err == nil {
			s.Fatal("the old server confirmed a write that the restored one would erase")
		}
		return said
	})
}

const atNew = " --config new.json"

// Bug 251. Only one reflector knows of the write. The other shuts the old server out, and must let it in again.
func TestAWriteJustBehindARestoredServersLastLookIsKept(t *testing.T) {
	s := newFirstStart(t, func(s *site) { // it is only frozen, as one that restarts would tell every reflector
		old := s.daemons["control-1"].Process
		old.Signal(syscall.SIGSTOP)
		must(syscall.Wait4(old.Pid, nil, syscall.WUNTRACED, nil))
	})
	err := s.begin(t.Context(), beforeShutOut, func() {
		s.stop("reflector-2")
		s.daemons["control-1"].Process.Signal(syscall.SIGCONT)
		s.saves("red", "")
		s.stop("control-1")
		s.again("reflector-2")
		s.eventually("reflector-2 runs", func() bool {
			conn, err := net.Dial("tcp", s.net+".6:7410")
			return err == nil && conn.Close() == nil
		})
	})
	if err == nil || !strings.Contains(err.Error(), "have been at work") {
		t.Fatalf("the first start got %v", err)
	}
	s.again("control-1")
	s.lists("red", "")
	s.stop("reflector-1")
	s.saves("green", "")
}

// Bug 300. The server dies as soon as its store may open.
func TestOldServersConfirmNothingOnceARestoredOneMayBegin(t *testing.T) {
	s := newFirstStart(t, killed)
	must(0, s.begin(t.Context(), "", nil))
	s.oldServerConfirmsNothing("control-1", "control-1 was removed")
	s.start("control-2", s.restored, "")
	s.saves("green", atNew)
}

// Bug 300. The server dies when the old one has been shut out, and no reflector has the new roster.
func TestAFirstStartThatIsCutShortEndsOneWayOrTheOther(t *testing.T) {
	t.Parallel()
	t.Run("the old server stays away", func(t *testing.T) {
		s := newFirstStart(t, killed)
		s.dieBefore(beforeHandOver)
		s.start("control-2", s.restored, "")
		s.saves("green", atNew)
	})
	t.Run("it comes back", func(t *testing.T) {
		s := newFirstStart(t, killed)
		s.dieBefore(beforeHandOver)
		s.stop("reflector-1")
		s.again("reflector-1")
		s.oldServerConfirmsNothing("reflector-1", "takes no notes")
		s.start("control-2", s.restored, "")
		s.logs("control-2", "have come back")
		s.saves("green", "")
	})
}

// Bug 301.
func TestAnOldServerDoesNotRunOnARestoresData(t *testing.T) {
	s := newFirstStart(t, killed)
	const mixed = "it:\n  perch control --node-dir control-1 --data-dir control-2-data"
	s.start("mixed", mixed, "")
	s.logs("mixed", "holds the data of control-2")
	must(0, os.Remove(filepath.Join(s.dir, "control-2-data", "label.json")))
	s.start("unlabelled", mixed, "")
	s.logs("unlabelled", "holds a restore")
	s.again("control-1")
	s.saves("red", "")
}

// Bug 302. A server that could not write the file leaves the same disk.
func TestARestoredServerThatHasRunStartsAgainWithoutTheFileStarted(t *testing.T) {
	s := newFirstStart(t, killed)
	s.start("control-2", s.restored, "")
	s.saves("green", atNew)
	s.stop("control-2")
	must(0, os.Remove(filepath.Join(s.dir, "control-2", node.StartedFile)))
	s.again("control-2")
	s.lists("green", atNew)
}

// Bug 303. The restored machine joins the old cluster, under the same name and at the same address.
func TestAServerThatHasJoinedDoesNotRunOnARestoresData(t *testing.T) {
	t.Parallel()
	for how, lost := range map[string]string{"with a new key": "control-2", "with the restore's key": "control-2/cert.pem"} {
		t.Run(how, func(t *testing.T) {
			s := newFirstStart(t, killed)
			s.again("control-1")
			s.saves("red", "")
			must(0, os.RemoveAll(filepath.Join(s.dir, lost)))
			joined := s.run("perch join " + s.run("perch invite control --name control-2") + " --node-dir control-2 --address IP.2")
			s.start("whole", joined, "")
			s.logs("whole", "Nothing was changed")
			must(0, os.Remove(filepath.Join(s.dir, "control-2-data", "restored.json")))
			s.start("without", joined, "")
			s.logs("without", "Nothing was changed")
			s.lists("red", "")
		})
	}
}

// Bug 304.
func TestARestoredServerThatGoesBackToItsFirstDiskIsRefilled(t *testing.T) {
	s := newFirstStart(t, killed)
	dirs := []string{filepath.Join(s.dir, "control-2"), filepath.Join(s.dir, "control-2-data")}
	for _, dir := range dirs {
		must(0, os.CopyFS(dir+".old", os.DirFS(dir)))
	}
	must(0, os.Rename(filepath.Join(s.dir, "new.json"), filepath.Join(s.dir, ".config/perch/client.json")))
	s.start("control-2", s.restored, "")
	s.saves("green", "")
	s.join("control-3", 3, "")
	s.join("control-4", 4, "")
	s.eventually("the three count", func() bool {
		list := s.read("reflector-1/roster.json")
		return strings.Contains(list, "control-4") && !strings.Contains(list, `"state"`)
	})
	s.stop("control-2")
	for _, dir := range dirs {
		must(0, errors.Join(os.RemoveAll(dir), os.Rename(dir+".old", dir)))
	}
	s.start("put-back", s.restored, "")
	s.logs("put-back", "the store has caught up")
	s.lists("green", "")
}

// Bug 353. An old server that is cut off would let a joining reflector count, and confirm writes with its notes.
func TestAJoiningReflectorShutsOutTheOldServersToo(t *testing.T) {
	s := newSite(t)
	s.found("")
	s.join("reflector-1", 5, "")
	s.awaitReflectors("control-1")
	joined := s.run("perch join " + s.run("perch invite reflector --name reflector-2") + " --node-dir reflector-2 --address IP.6")
	s.run("perch backup backup")
	s.stop("control-1")
	const restore = "perch restore backup --node-dir control-2 --data-dir control-2-data --name control-2 --address IP.2" + atNew
	s.fails(restore, `do not answer.*\(reflector-2\)`)

	s.start("reflector-2", joined, "")
	first := firstStart{site: s}
	s.eventually("the restore is made", func() bool { first.restored, _ = s.try(restore); return first.restored != "" })
	must(0, first.begin(t.Context(), "", nil))
	s.stop("reflector-1") // as if it were cut off
	first.oldServerConfirmsNothing("control-1", "control-1 was removed")
	s.again("reflector-1")
	s.start("control-2", first.restored, "")
	s.saves("green", atNew)
	s.awaitReflectors("control-2")
}

// restoreBesideAFrozenServer returns once host-1 knows of the restore. The token is the old server's, for reflector-3.
func restoreBesideAFrozenServer(t *testing.T) (s firstStart, token string) {
	s = newFirstStart(t, func(s *site) {
		token = s.run("perch invite reflector --name reflector-3")
		old := s.daemons["control-1"].Process
		old.Signal(syscall.SIGSTOP)
		must(syscall.Wait4(old.Pid, nil, syscall.WUNTRACED, nil))
	})
	must(0, s.begin(t.Context(), "", nil))
	s.eventually("a host knows of the restore", func() bool { return strings.Contains(s.read("host-1/roster.json"), "control-2") })
	return s, token
}

// Bug 353. The old server is cut off from the reflectors and the new server, but not from a host.
// In place of a cut, all of those stop, and the test answers as that host did.
func TestOldServersThatReachAHostOfTheRestoreTakeNoNewReflector(t *testing.T) {
	s, token := restoreBesideAFrozenServer(t)
	s.start("control-2", s.restored, "")
	old := must(node.Open(filepath.Join(s.dir, "control-1"), pki.Control))
	host := netip.MustParseAddrPort(s.net + ".11:4790")
	var shown roster.Roster
	s.eventually("the host says that the restored server is at work", func() (served bool) {
		shown, served = renew.PollServedHosts(t.Context(), netip.Addr{}, []netip.AddrPort{host}, store.FirstOf(1)-1, old.ProbeKey, old.Credentials)
		return served
	})
	for _, name := range []string{"control-2", "reflector-1", "reflector-2", "host-1", "host-2", "host-3"} {
		s.stop(name)
	}
	conn := must(net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(host.Addr(), host.Port()+1))))
	defer conn.Close()
	go func() {
		for in := make([]byte, 100); ; {
			n, from, err := conn.ReadFromUDPAddrPort(in)
			if err != nil {
				return
			}
			renew.AnswerServedPoll(conn, old.ProbeKey, in[:n], from, func() (roster.Roster, bool) { return shown, true })
		}
	}()
	s.daemons["control-1"].Process.Signal(syscall.SIGCONT)
	if _, err := s.try("perch join " + token + " --node-dir reflector-3 --address IP.7"); err == nil {
		t.Error("a reflector has joined a server from before the restore")
	}
	s.logs("control-1", "control-1 was removed")
}

// Bug 402. The restored server never runs, and only a host is left that knows of it.
func TestAHostOfARestoreThatWasGivenUpStopsNoServer(t *testing.T) {
	s, token := restoreBesideAFrozenServer(t)
	for _, name := range []string{"reflector-1", "reflector-2", "host-2", "host-3"} {
		s.stop(name)
	}
	s.daemons["control-1"].Process.Signal(syscall.SIGCONT)
	s.eventually("a reflector joins, for which the hosts are asked", func() bool {
		_, err := s.try("perch join " + token + " --node-dir reflector-3 --address IP.7")
		if strings.Contains(s.read("control-1.log"), "control-1 was removed") {
			t.Fatal("the host has stopped the only control server")
		}
		return err == nil
	})
}

func TestOldServersConfirmNothingWithAReflectorThatTheRestoreNeverKnew(t *testing.T) {
	s := newFirstStart(t, func(s *site) {
		old := s.daemons["control-1"].Process
		old.Signal(syscall.SIGSTOP)
		must(syscall.Wait4(old.Pid, nil, syscall.WUNTRACED, nil))
	})
	must(0, s.begin(t.Context(), "", nil))
	for _, name := range []string{"reflector-1", "reflector-2", "host-1", "host-2", "host-3"} { // as if they were cut off
		s.stop(name)
	}
	s.daemons["control-1"].Process.Signal(syscall.SIGCONT)
	token := ""
	for end := time.Now().Add(20 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if token == "" {
			token, _ = s.try("perch invite reflector --name reflector-3")
		} else if s.daemons["reflector-3"] == nil {
			if advice, err := s.try("perch join " + token + " --node-dir reflector-3 --address IP.7"); err == nil {
				s.start("reflector-3", advice, "")
			}
		} else if _, err := s.try("perch tenant create red 10.0.0.0/16"); err == nil {
			t.Fatal("a server from before the restore confirmed a write")
		}
	}
	if out, err := s.command("perch status").Output(); !strings.Contains(string(out), "no other reflector is in reach") {
		t.Errorf("status does not say why reflector-3 does not count: %s %v", out, err)
	}
}
