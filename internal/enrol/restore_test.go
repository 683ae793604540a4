package enrol_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-mobile/perch/api"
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
	s.restore(2, "epoch 2")
	wentBack(ghost, 1, 2)

	ghost = goOn("host-1")
	s.stop("control-2")
	s.restore(3, "epoch 3")
	wentBack(ghost, 1, 2)

	for _, name := range []string{"control-1", "control-2"} { // they come back with their data
		s.fails(fmt.Sprintf("perch control --node-dir %s --data-dir %[1]s-data", name), name+" was removed")
	}
	s.daemons["host-3"].Process.Signal(syscall.SIGCONT)
	wentBack(ghost, 1, 2, 3)
	s.run("perch status --wait 30s")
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

func TestARestoreSaysWhatComesBackAndCanEndIt(t *testing.T) {
	s := newSite(t)
	s.inhabit("")
	_, secret, err := s.client().CreateToken(t.Context(), "leaked", api.Grant{Role: api.Reader})
	must(0, err)
	s.run("perch backup backup")
	s.run("perch token revoke leaked")
	s.stop("control-1")

	const restore = "perch restore backup --node-dir control-2 --data-dir control-2-data --name control-2 --address IP.2"
	if advice := s.run(restore); !strings.Contains(advice, "good again: admin, leaked;") || !strings.Contains(advice, "more than 1024 hosts") {
		t.Errorf("it says: %s", advice)
	}
	must(0, errors.Join(os.RemoveAll(filepath.Join(s.dir, "control-2")), os.RemoveAll(filepath.Join(s.dir, "control-2-data"))))
	s.start("control-2", s.run(restore+" --revoke-tokens --hosts-since 5000"), "")
	s.awaitHosts(3)

	settings := must(cli.LoadSettings(filepath.Join(s.dir, ".config/perch/client.json")))
	thief := must(api.New(api.Config{Servers: settings.Servers, CA: []byte(settings.CA), Token: secret}))
	defer thief.Close()
	if _, err := thief.Status(t.Context()); api.CodeOf(err) != api.CodeUnauthorized {
		t.Errorf("the revoked token got %v", err)
	}
	s.join("host-4", 14, "")
	if id := must(s.client().Host(t.Context(), "host-4")).ID; id <= 3+5000 {
		t.Errorf("a new host got the id %d", id)
	}
}
