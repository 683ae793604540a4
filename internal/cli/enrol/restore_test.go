package enrol_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/internal/cli"
)

// goesTo waits until hosts, named by their numbers, deliver a VM's packets at another.
func (s *site) goesTo(tenant api.Tenant, vm api.Change, to uint32, from ...int) {
	s.Helper()
	for _, n := range from {
		s.eventually(fmt.Sprintf("host-%d finds %s at host %d", n, vm.Name, to), func() bool { return s.probe(10+n, tenant, vm.Address) == to })
	}
}

// restore starts control-n from the backup, at the address n.
func (s *site) restore(n int, epoch string) {
	s.Helper()
	name := fmt.Sprint("control-", n)
	advice := s.run(fmt.Sprintf("perch restore backup --node-dir %s --data-dir %[1]s-data --name %[1]s --address IP.%d", name, n))
	if !strings.Contains(advice, epoch) {
		s.Fatalf("want %s, got: %s", epoch, advice)
	}
	s.start(name, advice, "")
}

// No host or reflector restarts, and host-3 sleeps through three epochs.
func TestHostsFollowAnOverrideAndTwoRestoresOfOneBackup(t *testing.T) {
	s := newSite(t)
	client, blue := s.inhabit("")
	web := must(client.Start(t.Context(), "blue", "web", "host-1"))
	web = must(client.Move(t.Context(), "blue", "web", "host-2"))
	s.run("perch backup backup")
	data, start := filepath.Join(s.dir, "control-1-data"), "it:\n  perch control --node-dir control-1 --data-dir control-1-data"
	must(0, os.CopyFS(data+".old", os.DirFS(data)))

	var tenants []api.Tenant
	// goOn makes changes that the next epoch gives up.
	goOn := func(host string) (ghost api.Change) {
		client := s.client().Converged()
		defer client.Close()
		s.run("perch vm move blue/web " + host)
		lost := must(client.PutTenant(t.Context(), "lost", "10.0.0.0/16"))
		for _, earlier := range tenants {
			if lost.ID <= earlier.ID {
				t.Errorf("the tenant id %d came after %d", lost.ID, earlier.ID)
			}
		}
		tenants = append(tenants, lost)
		must(client.Start(t.Context(), "blue", "ghost", "host-2"))
		return must(client.Move(t.Context(), "blue", "ghost", "host-1"))
	}
	wentBack := func(ghost api.Change, hosts ...int) {
		s.goesTo(blue, web, 2, hosts...)
		s.goesTo(blue, ghost, 0, hosts...)
	}

	ghost := goOn("host-3")
	s.goesTo(blue, web, 3, 1, 2, 3)
	s.daemons["host-3"].Process.Signal(syscall.SIGSTOP)
	s.stop("control-1")
	must(0, os.RemoveAll(data))
	must(0, os.Rename(data+".old", data))
	s.start("control-1", start, "")
	s.eventually("control-1 waits", func() bool { return strings.Contains(s.read("control-1.log"), "its disk is old") })
	s.run("perch control override --data-dir control-1-data --accept-data-loss")
	wentBack(ghost, 1, 2)

	ghost = goOn("host-1")
	s.fails("perch restore backup --node-dir control-2 --data-dir control-2-data --name control-2 --address IP.2", "still has control servers that run")
	s.stop("control-1")
	s.restore(2, "epoch 3")
	wentBack(ghost, 1, 2)

	ghost = goOn("host-1")
	s.stop("control-2")
	s.restore(3, "epoch 5")
	wentBack(ghost, 1, 2)

	for _, name := range []string{"control-1", "control-2"} { // they come back with their data
		s.fails(fmt.Sprintf("perch control --node-dir %s --data-dir %[1]s-data", name), name+" was removed")
	}
	s.daemons["host-3"].Process.Signal(syscall.SIGCONT)
	wentBack(ghost, 1, 2, 3)
	s.run("perch status --wait 30s")
}

// Bug 250. No node that a host knows is left.
func TestHostsFollowARestoreThatForgetsEveryReflector(t *testing.T) {
	s := newSite(t)
	client, blue := s.inhabit("")
	web := must(client.Start(t.Context(), "blue", "web", "host-1"))
	s.run("perch backup backup")
	for _, name := range []string{"control-1", "reflector-1", "reflector-2"} {
		s.stop(name)
	}
	s.start("control-2", s.run("perch restore backup --node-dir control-2 --data-dir control-2-data --name control-2 --address IP.2 --forget reflector-1,reflector-2"), "")
	s.eventually("control-2 invites a reflector", func() bool { _, err := s.try("perch invite reflector"); return err == nil })
	s.join("reflector-3", 7, "")
	s.awaitReflectors("control-2")
	s.awaitHosts(3)
	s.run("perch vm move blue/web host-2")
	s.goesTo(blue, web, 2, 1, 2, 3)

	// Bug 259. It all happens again, and only the hosts know of the first restore.
	s.stop("control-2")
	s.stop("reflector-3")
	s.start("reflector-1", s.advice["reflector-1"], "") // bug 278: it was forgotten, and knows nothing
	s.eventually("reflector-1 runs", func() bool {
		conn, err := net.Dial("tcp", s.net+".5:7410")
		return err == nil && conn.Close() == nil
	})
	const again = "perch restore backup --node-dir control-3 --data-dir control-3-data --name control-3 --address IP.3 --forget reflector-1,reflector-2"
	s.fails(again, `do not answer.*\(reflector-3\)`)
	s.start("reflector-2", s.advice["reflector-2"], "") // bug 287: now all of the backup's answer, and none need be forgotten
	s.eventually("reflector-2 runs", func() bool {
		conn, err := net.Dial("tcp", s.net+".6:7410")
		return err == nil && conn.Close() == nil
	})
	s.fails(strings.Split(again, " --forget")[0], `do not answer.*\(reflector-3\)`)
	if advice := s.run(again + ",reflector-3"); !strings.Contains(advice, "epoch 4") {
		t.Errorf("the second restore did not begin epoch 4: %s", advice)
	}
}

// Bugs 251 and 277.
func TestARestoredServerDoesNotStartOnceTheOldOnesHaveGoneOn(t *testing.T) {
	t.Parallel()
	for old, why := range map[string]string{
		"it runs": "have come back", "it has stopped again": "have been at work",
		"its reflectors were forgotten": "have been at work", "its reflectors are emptied": "has lost its disk",
	} {
		t.Run(old, func(t *testing.T) {
			s := newSite(t)
			client, _ := s.inhabit("")
			s.run("perch backup backup")
			s.stop("control-1")
			reflectors, forget := []string{"reflector-1", "reflector-2"}, ""
			if old == "its reflectors were forgotten" {
				forget = " --forget " + strings.Join(reflectors, ",")
				s.stop(reflectors[0])
				s.stop(reflectors[1])
			}
			advice := s.run("perch restore backup --node-dir control-2 --data-dir control-2-data --name control-2 --address IP.2 --config other.json" + forget)
			for _, name := range reflectors {
				if forget != "" {
					s.start(name, s.advice[name], "")
				}
			}
			s.start("control-1", s.advice["control-1"], "")
			s.eventually("the old server saves a write", func() bool { _, err := client.PutTenant(t.Context(), "red", "10.0.0.0/16"); return err == nil })
			if old != "it runs" {
				s.stop("control-1")
			}
			for _, name := range reflectors {
				if old == "its reflectors are emptied" {
					s.stop(name)
					must(0, os.RemoveAll(filepath.Join(s.dir, name+"-data")))
					s.start(name, s.advice[name], "")
				}
			}
			s.start("control-2", advice, "")
			s.eventually("the restored server refuses to start", func() bool { return strings.Contains(s.read("control-2.log"), why) })
			if old == "its reflectors are emptied" {
				return // the old server would wait for an override
			} else if old != "it runs" {
				s.start("control-1", s.advice["control-1"], "")
			}
			s.eventually("the write is there", func() bool { list, _ := s.try("perch tenant list"); return strings.Contains(list, "red") })
		})
	}
}

// Bugs 288 and 289. A restore is never started. The cluster goes on from a second one, which forgets every reflector or not.
func TestARestoredServerDoesNotStartAfterAnotherRestore(t *testing.T) {
	t.Parallel()
	for how, second := range map[string]string{
		"of its name":             "--name control-2 --address IP.3",
		"that only hosts know of": "--name control-3 --address IP.3 --forget reflector-1,reflector-2",
	} {
		t.Run(how, func(t *testing.T) {
			s := newSite(t)
			s.inhabit("")
			s.run("perch backup backup")
			s.stop("control-1")
			stale := s.run("perch restore backup --node-dir stale --data-dir stale-data --name control-2 --address IP.2 --config other.json")
			s.start("second", s.run("perch restore backup --node-dir second --data-dir second-data "+second), "")
			s.eventually("the hosts know of the second", func() bool { return strings.Contains(s.read("host-1/roster.json"), s.net+".3:") })
			s.start("stale", stale, "")
			s.eventually("the first refuses to start", func() bool { return strings.Contains(s.read("stale.log"), "has gone on with other control servers") })
		})
	}
}

// Bug 292. A script whose variable is not set would otherwise do its write at each repeat.
func TestTheCommandLineRefusesAnEmptyKey(t *testing.T) {
	s := newSite(t)
	s.inhabit("")
	s.fails("perch vm start blue/web host-1 --key=", "--key is empty")
}

// Bug 291.
func TestARestoredServerThatLacksItsNoteDoesNotStart(t *testing.T) {
	s := newSite(t)
	s.inhabit("")
	s.run("perch backup backup")
	s.stop("control-1")
	advice := s.run("perch restore backup --node-dir control-2 --data-dir control-2-data --name control-2 --address IP.2")
	must(0, os.Remove(filepath.Join(s.dir, "control-2-data", "restored.json")))
	s.start("control-2", advice, "")
	s.eventually("it refuses to start", func() bool { return strings.Contains(s.read("control-2.log"), "restored.json is missing") })
}

// Bug P9. They see just what they would if nobody had restored anything.
func TestOldServersWithAForgottenReflectorConfirmNothing(t *testing.T) {
	s := newSite(t)
	old, _ := s.inhabit("")
	s.run("perch backup backup")
	oldSite := []*os.Process{s.daemons["control-1"].Process, s.daemons["reflector-1"].Process}
	for _, p := range oldSite {
		p.Signal(syscall.SIGSTOP)
		must(syscall.Wait4(p.Pid, nil, syscall.WUNTRACED, nil))
	}
	s.start("control-2", s.run("perch restore backup --node-dir control-2 --data-dir control-2-data --name control-2 --address IP.2 --forget reflector-1"), "")
	s.awaitHosts(3)
	for _, name := range []string{"control-2", "reflector-2", "host-1", "host-2", "host-3"} { // as if they were cut off
		s.stop(name)
	}
	for _, p := range oldSite {
		p.Signal(syscall.SIGCONT)
	}
	knownbug.Expect(t, knownbug.Bug{ID: "P9", Failure: "confirmed a write", Sometimes: true}, func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		for ctx.Err() == nil {
			if _, err := old.PutTenant(ctx, "red", "10.0.0.0/16"); err == nil {
				return errors.New("a server from before the restore confirmed a write")
			}
			time.Sleep(100 * time.Millisecond)
		}
		return nil
	})
}

// Bugs 253 and 254.
func TestARestoreUsesUpNoIDsAndOverwritesNoKey(t *testing.T) {
	s := newSite(t)
	s.inhabit("")
	s.run("perch backup backup")
	s.stop("control-1")
	const restore = "perch restore backup --data-dir control-2-data --name control-2 --address IP.2 "
	s.fails(restore+"--node-dir control-2 --hosts-since 1000000", "too few ids")

	key := s.read("control-1/key.pem")
	must(0, os.Remove(filepath.Join(s.dir, "control-1", "cert.pem")))
	s.fails("perch control --node-dir control-1 --data-dir control-1-data", "has lost its cert.pem")
	s.fails("perch init --node-dir control-1 --name control-1 --address IP.1 --config other.json", "has lost its cert.pem")
	s.fails(restore+"--node-dir control-1", "has lost its cert.pem")
	if s.read("control-1/key.pem") != key {
		t.Error("the key was overwritten")
	}
}

// Bug 275. The old token is the way into the old servers, if they come back.
func TestARestoreThatFailsLeavesTheOldSettings(t *testing.T) {
	s := newSite(t)
	s.inhabit("")
	s.run("perch backup backup")
	s.stop("control-1")
	const settings = ".config/perch/client.json"
	before := s.read(settings)
	must(0, os.MkdirAll(filepath.Join(s.dir, "control-2", "key.pem", "in the way"), 0o700))
	s.fails("perch restore backup --node-dir control-2 --data-dir control-2-data --name control-2 --address IP.2", "key.pem")
	if after, _ := os.ReadFile(filepath.Join(s.dir, settings)); string(after) != before {
		t.Error("the admin's old settings are gone")
	}
}

// An operator restores as root, and the server is not root. Without the right to
// give a directory away, this checks only that all has one owner.
func TestWhatARestoreWritesBelongsToTheNodesUser(t *testing.T) {
	s := newSite(t)
	s.found("")
	s.run("perch backup backup")
	s.stop("control-1")
	home := filepath.Join(s.dir, "home")
	must(0, os.Mkdir(home, 0o700))
	_ = os.Chown(home, 1234, 1234)
	s.run("perch restore backup --node-dir home/node --data-dir home/data --name control-2 --address IP.2")
	owner := func(path string) uint32 { return must(os.Stat(path)).Sys().(*syscall.Stat_t).Uid }
	must(0, filepath.WalkDir(home, func(path string, _ os.DirEntry, err error) error {
		if owner(path) != owner(home) {
			t.Errorf("%s is user %d's", path, owner(path))
		}
		return err
	}))
}

// use asks for a tenant with a token.
func (s *site) use(secret string) error {
	settings := must(cli.LoadSettings(filepath.Join(s.dir, ".config/perch/client.json")))
	client := must(api.New(api.Config{Servers: settings.Servers, CA: []byte(settings.CA), Token: secret}))
	defer client.Close()
	_, err := client.Tenant(s.Context(), "blue")
	return err
}

// awaitReflectors waits until every reflector counts.
func (s *site) awaitReflectors(server string) {
	s.Helper()
	s.eventually("the reflectors count", func() bool { return !strings.Contains(s.read(server+"/roster.json"), `"state"`) })
}

// The server dies as soon as it has confirmed a revocation. The same backup is restored twice.
func TestARestoreKeepsTheTokensThatWereNotRevokedSince(t *testing.T) {
	s := newSite(t)
	client, _ := s.inhabit("")
	s.awaitReflectors("control-1")
	must(client.PutTenant(t.Context(), "red", "10.0.0.0/16"))
	secrets := map[string]string{}
	for name, grant := range map[string]api.Grant{
		"kept": {Role: api.OneTenant, Tenant: "blue"}, "of-red": {Role: api.OneTenant, Tenant: "red"}, "first": {Role: api.Reader}, "second": {Role: api.Reader},
	} {
		_, secret, err := client.CreateToken(t.Context(), name, grant)
		secrets[name] = must(secret, err)
	}
	expect := func(good ...string) {
		t.Helper()
		s.awaitHosts(3)
		for name, secret := range secrets {
			if err := s.use(secret); slices.Contains(good, name) && err != nil || !slices.Contains(good, name) && api.CodeOf(err) != api.CodeUnauthorized {
				t.Errorf("the token %s got %v, and the good ones are %v", name, err, good)
			}
		}
	}
	s.run("perch backup backup")

	must(client.DeleteTenant(t.Context(), "red"))
	must(client.RevokeToken(t.Context(), "first"))
	s.stop("control-1")
	s.restore(2, "epoch 2")
	expect("kept", "second")

	s.stop("reflector-2") // it misses the revocation
	s.run("perch token revoke second")
	for _, name := range []string{"control-2", "reflector-1"} {
		s.stop(name)
	}
	restore := func(flags string) (advice string) {
		s.eventually("the reflectors answer the restore", func() bool {
			must(0, errors.Join(os.RemoveAll(filepath.Join(s.dir, "control-3")), os.RemoveAll(filepath.Join(s.dir, "control-3-data"))))
			var err error
			advice, err = s.try("perch restore backup --node-dir control-3 --data-dir control-3-data --name control-3 --address IP.3 " + flags)
			return err == nil
		})
		return advice
	}
	s.start("reflector-2", s.advice["reflector-2"], "")
	if advice := restore("--forget reflector-1"); !strings.Contains(advice, "forgotten") || strings.Contains(advice, "still good") {
		t.Errorf("without the reflector that knows, it says: %s", advice)
	}
	s.start("reflector-1", s.advice["reflector-1"], "")
	s.start("control-3", restore(""), "")
	expect("kept")
}

func TestATokenRevokedAfterTheBackupWorksOnlyIfTheOperatorAsks(t *testing.T) {
	s := newSite(t)
	s.inhabit("")
	_, secret, err := s.client().CreateToken(t.Context(), "leaked", api.Grant{Role: api.Reader})
	must(0, err)
	s.run("perch backup backup")
	s.run("perch token revoke leaked")
	s.stop("control-1")
	useLeaked := func() error { return s.use(secret) }

	s.restore(2, "")
	s.awaitHosts(3)
	if err := useLeaked(); api.CodeOf(err) != api.CodeUnauthorized {
		t.Fatalf("the revoked token got %v", err)
	}
	s.stop("control-2")

	const restore = "perch restore backup --node-dir control-3 --data-dir control-3-data --name control-3 --address IP.3"
	if advice := s.run(restore + " --revoke-tokens"); !strings.Contains(advice, "are revoked: admin, leaked.") {
		t.Errorf("it says: %s", advice)
	}
	must(0, errors.Join(os.RemoveAll(filepath.Join(s.dir, "control-3")), os.RemoveAll(filepath.Join(s.dir, "control-3-data"))))
	advice := s.run(restore + " --keep-tokens --hosts-since 5000")
	if !strings.Contains(advice, "even if they were revoked since: admin, leaked.") {
		t.Errorf("it says: %s", advice)
	}
	s.start("control-3", advice, "")
	s.awaitHosts(3)
	must(0, useLeaked())
	s.join("host-4", 14, "")
	if id := must(s.client().Host(t.Context(), "host-4")).ID; id <= 3+5000 {
		t.Errorf("a new host got the id %d", id)
	}
}

// More hosts join after the backup than a restore skips by itself. Then the whole site loses power.
func TestARestoreIssuesNoHostIDTwice(t *testing.T) {
	s := newSite(t)
	client, _ := s.inhabit("")
	s.run("perch backup backup")
	const lastLost = 3000
	var joins []api.Op
	for id := uint32(4); id <= lastLost; id++ {
		joins = append(joins, api.Op{Verb: api.PutHost, Host: fmt.Sprint("lost-", id), ID: id, Address: fmt.Sprintf("127.78.%d.%d:4790", id/250, 1+id%250)})
	}
	for ops := range slices.Chunk(joins, 500) {
		for _, result := range must(client.Batch(t.Context(), ops)) {
			must(0, result.Err())
		}
	}
	time.Sleep(time.Second)
	for name := range s.daemons {
		s.stop(name)
	}
	for _, name := range []string{"reflector-1", "reflector-2"} {
		s.start(name, s.advice[name], "")
	}

	s.eventually("the reflectors answer the restore", func() bool {
		advice, err := s.try("perch restore backup --node-dir control-2 --data-dir control-2-data --name control-2 --address IP.2")
		if err == nil {
			s.start("control-2", advice, "")
		}
		return err == nil
	})
	s.eventually("the new server works", func() bool {
		_, err := s.try("perch tenant list")
		return err == nil
	})
	s.join("host-4", 14, "")
	if id := must(s.client().Host(t.Context(), "host-4")).ID; id <= lastLost {
		t.Errorf("a new host got the id %d, which a lost one has", id)
	}
}

// The old server is only frozen while the restore is made, and wakes with its majority of one.
func TestAServerFromBeforeARestoreStopsOnceItReachesANodeThatKnows(t *testing.T) {
	t.Parallel()
	for reaches, gone := range map[string][]string{
		"a reflector":    {"control-2", "reflector-2"},
		"the new server": {"reflector-1", "reflector-2"},
	} {
		t.Run(reaches, func(t *testing.T) {
			s := newSite(t)
			s.inhabit("")
			old := s.client()
			defer old.Close()
			s.run("perch backup backup")
			frozen := s.daemons["control-1"].Process
			frozen.Signal(syscall.SIGSTOP)
			must(syscall.Wait4(frozen.Pid, nil, syscall.WUNTRACED, nil)) // until every thread has stopped
			s.restore(2, "epoch 2")
			s.awaitHosts(3)
			for _, name := range gone {
				s.stop(name)
			}

			frozen.Signal(syscall.SIGCONT)
			time.Sleep(3 * time.Second)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if _, err := old.PutTenant(ctx, "red", "10.0.0.0/16"); err == nil {
				t.Error("the old server acknowledged a write")
			}
			if !strings.Contains(s.read("control-1.log"), "control-1 was removed") {
				t.Error("the old server does not say why it stopped")
			}
		})
	}
}

// Bug 285.
func TestInitOverwritesNoNodeThatHasLostItsCertificate(t *testing.T) {
	s := newSite(t)
	s.found("")
	for n, role := range []string{"reflector", "host", "control"} {
		name := role + "-7"
		join := func() {
			s.run(fmt.Sprintf("perch join %s --node-dir %s --address IP.%d", s.run("perch invite "+role+" --name "+name), name, 7+n))
		}
		join()
		key := s.read(name + "/key.pem")
		must(0, os.Remove(filepath.Join(s.dir, name, "cert.pem")))
		s.fails("perch init --name first --address IP.2 --config other.json --node-dir "+name, "has lost its cert.pem.*perch invite "+role)
		join() // as it advises
		if s.read(name+"/key.pem") != key || s.read(name+"/cert.pem") == "" {
			t.Errorf("the key of %s was overwritten", name)
		}
	}

	// One whose writing was cut short is no node.
	inTheWay := filepath.Join(s.dir, "first", "probe.key")
	must(0, os.MkdirAll(filepath.Join(inTheWay, "in the way"), 0o700))
	const found = "perch init --name first --address IP.2 --config other.json --node-dir first"
	for range 5 { // the files are written in any order
		s.fails(found, "probe.key")
	}
	must(0, os.RemoveAll(inTheWay))
	s.run(found)
}
