package traffic

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
)

// A monitor is "ip monitor" and "nft monitor" on a host. Maps have no such thing, so it compares what they hold.
type monitor struct {
	w          *world
	host, file string
	marks      int
	read       int    // how much of the file has been returned
	held       string // in the maps, at the last look
}

func (w *world) monitor(host string) *monitor {
	m := &monitor{w: w, host: host, file: filepath.Join(w.TempDir(), "monitor")}
	file, err := os.OpenFile(m.file, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	w.must(err)
	defer file.Close()
	for _, line := range []string{"ip -4 -oneline monitor route rule address nexthop netconf link", "nft monitor"} {
		cmd := w.lab.Command(w.Context(), host, strings.Fields(line)...)
		cmd.Stdout = file
		w.must(cmd.Start())
		w.Cleanup(func() { cmd.Wait() })
	}
	m.changes()
	return m
}

// changes returns what has changed since it was last called. It makes changes of
// its own until both programs report them, so silence is never their failure.
func (m *monitor) changes() []string {
	m.w.Helper()
	m.marks++
	route, table := fmt.Sprintf("203.0.113.%d", m.marks), fmt.Sprintf("sentinel%d", m.marks)
	var text []byte
	m.w.within(patience, "both monitors spoke", func() bool {
		m.w.run(m.host, "ip route add blackhole %s", route)
		m.w.run(m.host, "ip route del blackhole %s", route)
		m.w.run(m.host, "nft add table %s ; delete table %[1]s", table)
		text, _ = os.ReadFile(m.file)
		return strings.Contains(string(text), route) && strings.Contains(string(text), table)
	})
	lines := slices.Collect(strings.Lines(string(text[m.read:])))
	m.read = len(text)
	held := m.w.holdings(m.host)
	lines = slices.AppendSeq(lines, strings.Lines(difference(m.held, held)))
	m.held = held
	return slices.DeleteFunc(lines, regexp.MustCompile(`203\.0\.113\.|sentinel|^# new generation`).MatchString)
}

// restart restarts an agent, and returns the last moment at which it was known not to be ready.
func (w *world) restart(host string) (notYet time.Time) {
	w.Helper()
	notYet = time.Now()
	w.fault(lab.Restart, host)
	w.within(startUp, host+" was ready", func() bool {
		asked := time.Now()
		ready := w.ready(host)
		if !ready {
			notYet = asked
		}
		return ready
	})
	return notYet
}

func (w *world) ready(host string) bool {
	_, err := w.try(stranger, curl+" --fail %s/readyz", w.lab.Node(host).Monitor)
	return err == nil
}

// busyHost gives host-2 one of everything, and returns pairs of VMs whose packets it handles.
func (w *world) busyHost() [][2]api.VM {
	far := w.start("blue/far", "host-1")
	home, guest := w.start("blue/home", "host-2"), w.move(w.start("blue/guest", "host-3"), "host-2")
	away := w.move(w.start("blue/away", "host-2"), "host-3")
	w.stop(w.move(w.start("blue/stopped", "host-1"), "host-3"))
	return [][2]api.VM{{far, home}, {far, guest}, {home, guest}, {guest, away}, {w.start("red/far", "host-3"), w.start("red/home", "host-2")}}
}

func (w *world) pingers(pairs [][2]api.VM) (pingers []*Pinger) {
	for _, pair := range pairs {
		pingers = append(pingers, w.pinger(pair[0], pair[1]))
	}
	return pingers
}

func TestABriefAbsenceLosesNothingAndRewritesNothing(t *testing.T) {
	w := newWorld(t, 3)
	pingers, m := w.pingers(w.busyHost()), w.monitor("host-2")
	pid := w.lab.Node("host-2").PID
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		next, err := NewSuccessor(t.Context(), w.lab, w.lab.Node("host-2"))
		w.must(err)
		time.Sleep(time.Second)
		ended := time.Now()
		w.must(syscall.Kill(pid, signal))
		time.Sleep(briefly - time.Since(ended))
		if !gone(pid) {
			t.Fatalf("the agent outlived %v", signal)
		}
		pid = next.Start()
		t.Logf("%v at %s, and started %v later", signal, ended.Format(time.StampMilli), time.Since(ended))
		time.Sleep(2 * convergence)
		if _, err := w.try(stranger, curl+" --fail %s/readyz", w.lab.Node("host-2").Monitor); err != nil || gone(pid) {
			t.Fatalf("after it was %v, the next agent is not ready: %v", signal, err)
		}
		if changes := m.changes(); len(changes) > 0 {
			t.Errorf("after it was %v, the agent changed:\n%s", signal, strings.Join(changes, ""))
		}
		if steps := w.metric("host-2", "perch_host_kernel_steps_total"); steps > 0 {
			t.Errorf("after it was %v, the agent wrote to the kernel %d times", signal, steps)
		}
	}
	w.lostNothing(pingers...)
}

// gone reports whether a process has ended, though nobody may have reaped it.
func gone(pid int) bool {
	_, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid))
	return err != nil
}

func TestTrafficResumesAfterALongAbsence(t *testing.T) {
	w := newWorld(t, 3)
	pairs := w.busyHost()
	pingers := w.pingers(pairs)
	w.killMachine("host-2")
	time.Sleep(withdrawal)
	if w.state("host-2") != api.Down || w.pings(pairs[0][0], pairs[0][1].Address) {
		t.Fatal("host-2 was not withdrawn, so there is nothing to resume")
	}
	notYet := w.restart("host-2")
	for _, p := range pingers {
		w.answered(p, notYet)
	}
}

func TestTwoVMsOfAHostThatIsDownLoseNoPacket(t *testing.T) {
	w := newWorld(t, 3)
	pingers := w.pingers(w.busyHost())
	w.fault(lab.Kill, "host-2")
	w.fault(lab.Cut, "host-2")
	w.within(withdrawal, "host-2 was down", func() bool { return w.state("host-2") == api.Down })
	w.fault(lab.Heal)
	notYet := w.restart("host-2")
	for _, p := range pingers {
		w.answered(p, notYet)
	}
	w.lostNothing(pingers[2]) // between two VMs of that host
}

func TestAnAgentsLongAbsenceLosesNoPacket(t *testing.T) {
	w := newWorld(t, 3)
	pingers := w.pingers(w.busyHost())
	w.fault(lab.Kill, "host-2")
	time.Sleep(withdrawal)
	if state := w.state("host-2"); state != api.Headless {
		t.Errorf("host-2 is %s", state)
	}
	notYet := w.restart("host-2")
	for _, p := range pingers {
		w.answered(p, notYet)
		w.lostNothing(p)
	}
}

func (w *world) killMachine(host string) {
	w.Helper()
	_, err := w.lab.Apply(w.Context(), lab.Fault{Op: lab.Kill, Nodes: []string{host}, Machine: true})
	w.must(err)
}

func TestAnAgentCatchesUpAndThenCorrectsOnlyTheDifference(t *testing.T) {
	w := newWorld(t, 4)
	pairs := w.busyHost()
	moved, stopped := w.start("blue/moved", "host-3"), w.startAt("blue/ended", "host-3", "10.0.200.1")
	m := w.monitor("host-2")

	w.fault(lab.Kill, "host-2")
	w.save(op(api.Move, Name(moved), "host-4"))
	w.save(op(api.Stop, Name(stopped), ""))
	w.cutFromReflectors("host-2")
	w.fault(lab.Restart, "host-2")
	time.Sleep(withdrawal)
	if changes := m.changes(); len(changes) > 0 {
		t.Errorf("before it could catch up, the agent changed:\n%s", strings.Join(changes, ""))
	}

	w.fault(lab.Heal)
	w.within(convergence, "host-2 had corrected its kernel", func() bool {
		from := pairs[0][1]
		return w.fate(from, stopped.Address) == Drop && strings.HasSuffix(w.fate(from, moved.Address), " "+w.ip("host-4").String())
	})
	time.Sleep(convergence)
	changes := m.changes()
	about := regexp.MustCompile(fmt.Sprintf(`(^| )(%s|%s)/32 `, moved.Address, stopped.Address))
	if len(changes) < 2 || len(slices.DeleteFunc(slices.Clone(changes), about.MatchString)) > 0 {
		t.Errorf("only %s and %s had changed, and the agent did this:\n%s", moved.Address, stopped.Address, strings.Join(changes, ""))
	}
	if steps := w.metric("host-2", "perch_host_kernel_steps_total"); steps != 2 {
		t.Errorf("two routes had changed, and the agent wrote to the kernel %d times", steps)
	}
}

// A new agent cannot tell this from a route that a restarted reflector calls owed, and so keeps it at first.
func TestARouteThatBecameOwedWhileTheAgentWasAwayDrops(t *testing.T) {
	w := newWorld(t, 3)
	client, server := w.start("blue/client", "host-1"), w.startAt("blue/server", "host-2", "10.0.200.1")
	w.fault(lab.Kill, "host-1")
	w.must(w.lab.HoldPort(t.Context(), Name(server)))
	w.save(op(api.Move, Name(server), "host-3"))
	time.Sleep(time.Second) // for the port to leave
	w.save(op(api.Move, Name(server), "host-2"))
	time.Sleep(time.Second)
	if w.fate(client, server.Address) == Drop {
		t.Fatal("the kernel lost the route with no agent")
	}
	w.fault(lab.Restart, "host-1")
	w.within(startUp, "host-1 dropped the route", func() bool { return w.fate(client, server.Address) == Drop })
}
