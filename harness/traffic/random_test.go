package traffic

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
	"github.com/kestrel-mobile/perch/internal/host/mirror"
)

var seeds = flag.Uint64("seeds", 2, "how many random histories to try")

// darkPatience is how long a write is given while no reflector runs. It is several
// times what a write takes, and keeps the outage about as short as the other faults.
const darkPatience = 25 * time.Millisecond

func TestKernelsAgreeWithTablesAfterRandomChangesAndFaults(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed-", seed+1), func(t *testing.T) {
			s := &storm{world: newWorld(t, 6), Rand: rand.New(rand.NewPCG(seed+1, 0)), running: map[string]bool{}, held: map[string]bool{}}
			s.tenant("narrow", "10.0.0.0/20") // its blocks are /32s
			s.tenant("tiny", "10.0.0.0/28")   // it has none
			for range 2 {
				s.rage(10 * time.Second)
				s.audit()
			}
			s.auditNotices()
		})
	}
}

// A storm makes random changes and faults.
type storm struct {
	*world
	*rand.Rand
	running, held map[string]bool // VMs, and those whose ports do not come
	dead          string          // the host that the last rage left so
	writes        int             // so far
	dark          bool            // every reflector is dead
	unsaved       []api.Op        // the writes that were made in the dark, in order
}

func pick[T any](s *storm, among []T) T { return among[s.IntN(len(among))] }

func (s *storm) rage(length time.Duration) {
	var undo func()
	for i, end := 0, time.Now().Add(length); time.Now().Before(end); i++ {
		if i%40 == 0 {
			if undo != nil {
				undo()
			}
			undo = s.strike()
		}
		s.change()
		time.Sleep(20 * time.Millisecond)
	}
	undo()
	s.dead = pick(s, s.lab.Hosts()).Name
	for _, node := range s.lab.Stopped() {
		s.fault(lab.Restart, node.Name)
	}
	s.killMachine(s.dead)
}

func (s *storm) change() {
	name := fmt.Sprintf("%s/vm-%d", pick(s, []string{"blue", "blue", "red", "narrow", "tiny"}), s.IntN(8))
	write := op(api.Move, name, pick(s, s.lab.Hosts()).Name)
	switch n := s.IntN(12); {
	case !s.running[name]:
		if write.Verb = api.Start; n < 4 {
			write.Address = fmt.Sprintf("10.0.0.%d", 1+s.IntN(14))
		}
	case n < 3:
		write.Verb, write.Host = api.Stop, ""
	case n == 3 && !s.held[name]:
		s.held[name] = true
		s.must(s.lab.HoldPort(s.Context(), name))
	case n < 8 && len(s.held) > 3:
		released := pick(s, slices.Sorted(maps.Keys(s.held)))
		delete(s.held, released)
		s.must(s.lab.ReleasePort(s.Context(), released))
	}
	// A host may be down, and an address taken or outside its CIDR.
	s.writes++
	write.Key = fmt.Sprint("storm-", s.writes)
	if s.dark {
		s.sendInTheDark(write)
	} else {
		s.save(write)
	}
}

func (s *storm) save(write api.Op) {
	if err := s.send(write); err == nil {
		s.running[write.Tenant+"/"+write.VM] = write.Verb != api.Stop
	} else if !api.Refused(err) {
		s.Fatal(err)
	}
}

// sendInTheDark makes a write that must not be confirmed, since no reflector can note it.
func (s *storm) sendInTheDark(write api.Op) {
	ctx, cancel := context.WithTimeout(s.Context(), darkPatience)
	defer cancel()
	if _, err := s.client.Do(ctx, write); err == nil {
		s.Fatalf("%+v was confirmed while no reflector ran", write)
	}
	s.unsaved = append(s.unsaved, write)
}

// endDark brings the reflectors back, and settles each write of the dark by its key.
// So the hosts meet those changes while they are still finding the reflectors.
func (s *storm) endDark() {
	s.fault(lab.Restart, "reflectors")
	for _, write := range s.unsaved {
		s.save(write)
	}
	s.dark, s.unsaved = false, nil
}

// send makes a write. A refusal speaks for its own attempt alone, so if an earlier one went to a
// server that died or was slow, the outcome is unknown. Then it asks once more, with the same key, and the leader first.
func (s *storm) send(write api.Op) error {
	_, err := s.client.Do(s.Context(), write)
	if status := api.StatusOf(err); errors.Is(err, api.ErrUnknown) && status/100 == 4 && status != http.StatusTooManyRequests {
		s.Logf("asking again after: %v", err)
		leader, noLeader := s.lab.Leader(s.Context())
		s.must(noLeader)
		first := slices.Index(s.lab.Controls(), leader)
		servers := slices.Concat(s.lab.API[first:], s.lab.API[:first])
		err = askOneAtATime(s.Context(), api.Config{Servers: servers, CAFile: s.lab.CA, Token: s.lab.Token}, write)
	}
	return err
}

// askOneAtATime makes a write with a client that turns to the next server only when an attempt has ended.
// The usual one does so after 100 ms, and a refusal that then comes leaves the other attempt in doubt (bug 370).
func askOneAtATime(ctx context.Context, config api.Config, write api.Op) error {
	config.Hedge = time.Hour
	client, err := api.New(config)
	if err != nil {
		return fmt.Errorf("%w: %w", api.ErrUnknown, err)
	}
	defer client.Close()
	_, err = client.Do(ctx, write)
	return err
}

// Bug 370. Slowness alone must not fail a storm, and a server that leaves a write in doubt must.
func TestAStormsSecondAskingIsCertainUnlessAServerIsNot(t *testing.T) {
	t.Parallel()
	for first, refused := range map[int]bool{http.StatusConflict: true, http.StatusGatewayTimeout: false} {
		var config api.Config
		for _, status := range []int{first, http.StatusConflict} {
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				time.Sleep(300 * time.Millisecond)
				w.WriteHeader(status)
			}))
			defer server.Close()
			config.Servers = append(config.Servers, server.URL)
		}
		err := askOneAtATime(t.Context(), config, op(api.Start, "blue/vm", "host-1"))
		if api.StatusOf(err) != http.StatusConflict || api.Refused(err) != refused {
			t.Errorf("after a slow %d from the first server: %v", first, err)
		}
	}
}

// strike does harm, and returns what ends it. A node that it kills may stay dead until the rage is over.
func (s *storm) strike() (undo func()) {
	host, reflector := pick(s, s.lab.Hosts()).Name, pick(s, s.lab.Reflectors()).Name
	switch s.IntN(7) {
	case 0:
		s.fault(lab.Kill, host)
		return func() {}
	case 1:
		s.fault(lab.Kill, host)
		return func() { s.fault(lab.Restart, host) }
	case 2:
		s.fault(lab.Pause, host)
		return func() { s.fault(lab.Resume, host) }
	case 3:
		s.cutFromReflectors(host)
		return func() { s.fault(lab.Heal) }
	case 4:
		s.fault(lab.Kill, "reflectors")
		s.dark = true
		return s.endDark
	case 5:
		s.fault(lab.Kill, "leader")
		return func() { s.fault(lab.Restart, "leader") }
	default:
		s.fault(lab.Restart, reflector, host)
		return func() {}
	}
}

// audit waits out the deadlines, and then looks once.
func (s *storm) audit() {
	time.Sleep(max(withdrawal, startUp))
	counts := map[string]int{Drop: 0, "port": 0, "tenant": 0}
	for _, host := range s.lab.Hosts() {
		if host.Name == s.dead {
			continue
		}
		audit, err := NewAudit(s.Context(), s.lab, s.client, host.Name)
		s.must(err)
		lines, err := audit.Disagreements(s.Context(), s.lab)
		if s.must(err); len(lines) > 0 {
			s.Errorf("%s\n%s", strings.Join(lines, "\n"), s.kernel(host.Name))
		}
		for fate := range counts {
			counts[fate] += audit.Count(fate)
		}
	}
	if s.Logf("compared %v", counts); slices.Contains(slices.Collect(maps.Values(counts)), 0) {
		s.Error("the audit did not meet every kind of route")
	}
}

// auditNotices shows that an audit can fail.
func (s *storm) auditNotices() {
	s.restart(s.dead)
	s.within(convergence, s.dead+" was up", func() bool { return s.state(s.dead) == api.Up })
	dead := slices.Index(s.lab.Hosts(), s.lab.Node(s.dead))
	vm, far := s.start("blue/last", s.dead), s.start("blue/far", s.lab.Hosts()[(dead+1)%6].Name)
	time.Sleep(mirror.Trust + time.Second) // until then a new agent rightly keeps an owed route that its kernel has
	audit, err := NewAudit(s.Context(), s.lab, s.client, vm.Host)
	s.must(err)
	s.fault(lab.Kill, vm.Host)
	s.misroute(vm.Host, far, s.lab.Hosts()[(dead+2)%6].Name)
	if lines, err := audit.Disagreements(s.Context(), s.lab); err != nil || len(lines) != 1 {
		s.Errorf("with one wrong route, the audit found %q, %v", lines, err)
	}
	defer s.deafen(vm.Host, "perch0")()
	lines, err := audit.Disagreements(s.Context(), s.lab)
	s.must(err)
	for _, tenant := range audit.Tenants {
		if !strings.Contains(strings.Join(lines, "\n"), tenant.From.Port) {
			s.Errorf("the port %s gets no packets, and the audit found only %q", tenant.From.Port, lines)
		}
	}
}
