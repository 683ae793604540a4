package store

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	nodedir "github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/store/disk"
	"github.com/kestrel-mobile/perch/internal/store/guard"
	"github.com/kestrel-mobile/perch/internal/store/witness"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// eventually is far above any real wait, so that a busy machine fails no test.
const eventually = 20 * time.Second

var quiet = slog.New(slog.DiscardHandler)

// history is a machine that keeps every command up to its first space, and
// answers with the command's place.
type history struct {
	mu       sync.Mutex
	commands []string
	restores int
	// unreadable begins the commands that this machine cannot read, alone or in a snapshot.
	unreadable string
	slowdown   atomic.Int64 // how many nanoseconds each command takes to apply
}

var errOtherVersion = errors.New("it is of another version")

// Check refuses the commands that begin with the history's unreadable prefix.
func (h *history) Check(cmd []byte) error {
	if h.unreadable != "" && bytes.HasPrefix(cmd, []byte(h.unreadable)) {
		return errOtherVersion
	}
	return nil
}

func (h *history) Apply(_ uint64, cmd []byte) []byte {
	time.Sleep(time.Duration(h.slowdown.Load()))
	h.mu.Lock()
	defer h.mu.Unlock()
	name, _, _ := bytes.Cut(cmd, []byte(" "))
	h.commands = append(h.commands, string(name))
	return []byte(strconv.Itoa(len(h.commands) - 1))
}

func (h *history) Snapshot() (io.WriterTo, error) {
	var buf bytes.Buffer
	return &buf, gob.NewEncoder(&buf).Encode(h.list())
}

func (h *history) BeginEpoch(epoch uint64) { h.Apply(0, fmt.Append(nil, "epoch-", epoch)) }

func (h *history) Restore(r io.Reader) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	var commands []string
	if err := gob.NewDecoder(r).Decode(&commands); err != nil {
		return err
	}
	for _, cmd := range commands {
		if err := h.Check([]byte(cmd)); err != nil {
			return err
		}
	}
	h.commands = commands
	h.restores++
	return nil
}

func (h *history) list() []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Clip(h.commands)
}

// cluster runs servers c1, c2... and witnesses r1, r2... over real TLS and real
// files. Each has a loopback address of its own, and is reached through a proxy
// that can cut it off from any other.
type cluster struct {
	testing.TB
	dir                  string
	authority            *pki.Authority
	controls, reflectors []string               // the members; only the test's own goroutine changes them
	direct               bool                   // no proxies: for benchmarks
	traceless            bool                   // a server's old disk comes back as from a snapshot of the file system
	halted               atomic.Bool            // the machines say that a host has shown a rollback
	carried              atomic.Int64           // how many bytes the proxies have passed on
	onceShown            func(do func())        // for Config
	slowLink             atomic.Pointer[string] // the server to which others send slowly
	roundTrip            atomic.Int64           // between the sites, of which c1 and r1 are one; a duration
	unchecked            sync.Map               // the names of the servers that have not passed their check for a rollback
	barred               sync.Map               // the pairs of which the first cannot dial the second
	dialled              sync.Map               // each connection that a proxy has taken, and the pair at its ends
	deaf                 sync.Map               // those of them that carry nothing any more
	speaks               sync.Map               // what a reflector answers to [witness.Serves], if that is unusual
	unreadable           map[string]string      // by server, from its next start: see history
	witnessWaits         witnessWaits           // for Config
	log                  *logbook
	claim                func(dir string) error

	mu      sync.Mutex
	nodes   map[string]*testNode // those that run
	addrs   map[string]string    // where each node last listened
	proxies map[string]string
	rosters map[string]roster.Roster // what each node starts with; under name.old, the copy
	cuts    map[[2]string]bool
}

type testNode struct {
	*Store
	history *history
	dir     *nodedir.Dir
	stop    func()
	shown   atomic.Pointer[[]string] // the history, when the store first had it withheld
}

func newCluster(t testing.TB, controls, reflectors int) *cluster {
	c := planCluster(t, controls, reflectors)
	c.start(c.everyone()...)
	c.write("c1", "first")
	c.settle()
	return c
}

func planCluster(t testing.TB, controls, reflectors int) *cluster {
	c := &cluster{TB: t, dir: t.TempDir(), nodes: map[string]*testNode{}, addrs: map[string]string{},
		proxies: map[string]string{}, rosters: map[string]roster.Roster{}, cuts: map[[2]string]bool{}}
	c.authority, c.log = must(pki.NewAuthority()), openLogbook(t)
	if *slowSyncs > 0 {
		c.Cleanup(disk.BeforeSync(c.dir, func() error { time.Sleep(rand.N(*slowSyncs)); return nil }))
	}
	for i := range controls {
		c.controls = append(c.controls, fmt.Sprint("c", i+1))
	}
	for i := range reflectors {
		c.reflectors = append(c.reflectors, fmt.Sprint("r", i+1))
	}
	t.Cleanup(func() {
		c.mu.Lock()
		running := slices.Collect(maps.Keys(c.nodes))
		c.mu.Unlock()
		c.kill(running...)
	})
	return c
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (c *cluster) everyone() []string      { return slices.Concat(c.reflectors, c.controls) }
func (c *cluster) path(name string) string { return filepath.Join(c.dir, name) }

func (c *cluster) node(name string) *testNode {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nodes[name]
}

func identityOf(name string) pki.Identity {
	id := pki.Identity{Role: pki.Control, Name: name, ID: uint32(must(strconv.Atoi(name[1:])))}
	if name[0] == 'r' {
		id.Role = pki.Reflector
	}
	return id
}

// rosterOf returns the roster that a node has, or else the founders'.
func (c *cluster) rosterOf(name string) roster.Roster {
	if n := c.node(name); n != nil {
		r, _ := n.dir.Roster()
		return r
	}
	c.mu.Lock()
	r, founders := c.rosters[name], c.rosters["founders"]
	c.mu.Unlock()
	if r.Version > 0 {
		return r
	} else if founders.Version == 0 {
		founders = roster.Roster{Version: 1, Controls: c.members(c.controls...), Reflectors: c.members(c.reflectors...)}
		c.setRoster("founders", founders)
	}
	return founders
}

func (c *cluster) setRoster(name string, r roster.Roster) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.rosters[name] = r
}

func (c *cluster) start(names ...string) {
	endpoints := map[string]*session.Endpoint{}
	for _, name := range names {
		endpoints[name] = must(session.Listen(addressOf(name)+":0", must(c.authority.Issue(identityOf(name)))))
		c.mu.Lock()
		c.addrs[name] = endpoints[name].Addr().String()
		c.mu.Unlock()
	}
	for name, ep := range endpoints {
		n, logger := &testNode{history: &history{unreadable: c.unreadable[name]}, dir: &nodedir.Dir{Path: c.dir, Credentials: ep.Credentials}}, slog.New(slog.DiscardHandler)
		if _, isTest := c.TB.(*testing.T); isTest {
			logger = slog.New(slog.NewTextHandler(c.log, nil)).With("node", name)
		}
		must(0, n.dir.Offer(nodedir.SignRoster(c.authority, c.rosterOf(name))))
		if name[0] == 'r' {
			ctx, cancel := context.WithCancel(context.Background())
			var serving sync.WaitGroup
			serves := func() witness.Service {
				if service, ok := c.speaks.Load(name); ok {
					return service.(witness.Service)
				}
				return witness.Service{Protocol: "this version"}
			}
			serving.Go(func() {
				must(0, witness.Serve(ctx, c.path(name), ep, n.dir, witness.Reflector{Serves: serves}, logger))
			})
			n.stop = func() { ep.Close(); cancel(); serving.Wait() }
		} else {
			checked := func() bool {
				_, unchecked := c.unchecked.Load(name)
				return !unchecked
			}
			lost := func() (epoch uint64, lost bool) { return 0, c.halted.Load() || n.history.halted() }
			withhold := func(uint64) { n.shown.CompareAndSwap(nil, new(n.history.list())) }
			n.Store = must(Open(Config{Dir: c.path(name), Claim: c.claim, Endpoint: ep, Rosters: n.dir, Authority: c.authority, Lost: lost, Lineage: n.history, Checked: checked, Withhold: withhold, OnceShown: c.onceShown, Logger: logger, witnessWaits: c.witnessWaits}, n.history))
			n.stop = func() { ep.Close(); n.Close() }
		}
		c.mu.Lock()
		c.nodes[name] = n
		c.mu.Unlock()
	}
}

// kill is as abrupt as a crash: a store that is closed writes and sends nothing.
func (c *cluster) kill(names ...string) {
	var stopping sync.WaitGroup
	defer stopping.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, name := range names {
		if n := c.nodes[name]; n != nil {
			stopping.Go(n.stop)
			c.rosters[name], _ = n.dir.Roster()
			delete(c.nodes, name)
			delete(c.addrs, name)
		}
	}
}

// copyDisk works while the node runs, and so may tear the copy.
func (c *cluster) copyDisk(name string) {
	c.setRoster(name+".old", c.rosterOf(name))
	for os.RemoveAll(c.path(name + ".old")); os.CopyFS(c.path(name+".old"), os.DirFS(c.path(name))) != nil; {
		os.RemoveAll(c.path(name + ".old"))
	}
}

// restart takes a disk that is "kept", "empty" or "old". With a bad disk goes the
// roster of the last copy, if one was made.
func (c *cluster) restart(name, disk string) {
	c.kill(name)
	if disk != "kept" {
		must(0, os.RemoveAll(c.path(name)))
		c.setRoster(name, c.rosterOf(name+".old"))
	}
	if disk == "old" {
		must(0, os.CopyFS(c.path(name), os.DirFS(c.path(name+".old"))))
	}
	if disk == "old" && c.traceless {
		s := must(openStorage(c.path(name), quiet, func(error) {}))
		must(0, s.stamp())
		s.close()
	}
	c.start(name)
}

func (c *cluster) until(what string, done func() bool) {
	c.Helper()
	for deadline := time.Now().Add(eventually); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatalf("gave up waiting until %s", what)
		}
	}
}

func (c *cluster) propose(name, cmd string) (place int, err error) {
	return c.node(name).propose(c.Context(), cmd)
}

func (n *testNode) propose(ctx context.Context, cmd string) (place int, err error) {
	ctx, cancel := context.WithTimeout(ctx, 4*time.Second)
	defer cancel()
	result, err := n.Propose(ctx, []byte(cmd))
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(string(result))
}

// write insists until a command is saved.
func (c *cluster) write(name, cmd string) {
	c.Helper()
	c.until(name+" saves a write", func() bool { _, err := c.propose(name, cmd); return err == nil })
}

// read returns a server's history, once it can show that to be current.
func (c *cluster) read(name string) []string {
	c.Helper()
	c.until(name+" can read", func() bool { return c.node(name).Barrier(c.Context()) == nil })
	return c.node(name).history.list()
}

func (c *cluster) expect(cmd string, at ...string) {
	c.Helper()
	for _, name := range at {
		if !slices.Contains(c.read(name), cmd) {
			c.Fatalf("%s has lost %q", name, cmd)
		}
	}
}

// roles returns the leader, and the other servers that run.
func (c *cluster) roles() (leader string, followers []string) {
	c.Helper()
	c.until("there is a leader", func() bool {
		leader, followers = "", nil
		for _, name := range c.controls {
			if n := c.node(name); n != nil && leader == "" && n.IsLeader() {
				leader = name
			} else if n != nil {
				followers = append(followers, name)
			}
		}
		return leader != ""
	})
	return leader, followers
}

// settle waits until every server that runs has caught up, and every witness
// that runs is whole and has heard of all that the servers have applied.
func (c *cluster) settle() {
	c.Helper()
	for _, name := range c.controls {
		n := c.node(name)
		if n == nil {
			continue
		}
		c.read(name)
		c.until(name+" has caught up", func() bool { return n.Waiting() == "" })
		applied := n.machine.position()
		for _, l := range n.convene(n.Roster()).witnesses {
			c.until(l.Name+" is whole", func() bool {
				reply, err := witness.Call(c.Context(), l, witness.Request{})
				return c.node(l.Name) == nil || err == nil && reply.Answer() == guard.Whole && !reply.Last.Before(applied)
			})
		}
	}
}

func big(name string) string { return name + " " + strings.Repeat("x", 512<<10) }
