package enrol_test

import (
	"context"
	"encoding/hex"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/cli"
	"github.com/kestrel-mobile/perch/probe"
)

// client returns one that has yet to shake hands.
func (s *site) client() *api.Client {
	settings := must(cli.LoadSettings(filepath.Join(s.dir, ".config/perch/client.json")))
	return must(api.New(api.Config{Servers: settings.Servers, CA: []byte(settings.CA), Token: settings.Token}))
}

// probe returns the id of the host that delivers a packet from the site's address n, or zero.
func (s *site) probe(n int, tenant api.Tenant, to netip.Addr) uint32 {
	prober := must(probe.NewClient(netip.Addr{}, must(hex.DecodeString(strings.TrimSpace(s.read("control-1/probe.key"))))))
	defer prober.Close()
	ctx, cancel := context.WithTimeout(s.Context(), time.Second)
	defer cancel()
	path, err := prober.Trace(ctx, netip.MustParseAddrPort(fmt.Sprintf("%s.%d:4791", s.net, n)), tenant.ID, to)
	if err != nil || path[len(path)-1].Result != probe.Delivered {
		return 0
	}
	return path[len(path)-1].Host
}

// inhabit makes a cluster of one control server, two reflectors, three hosts at
// the addresses 11 to 13, and one tenant.
func (s *site) inhabit(flags string) (*api.Client, api.Tenant) {
	s.found(flags)
	s.join("reflector-1", 5, "")
	s.join("reflector-2", 6, "")
	for n := 1; n <= 3; n++ {
		s.join(fmt.Sprint("host-", n), 10+n, "")
	}
	s.awaitReflectors("control-1")
	s.awaitHosts(3)
	client := s.client().Converged()
	s.Cleanup(client.Close)
	return client, must(client.PutTenant(s.Context(), "blue", "10.0.0.0/16"))
}

func TestCertificatesRenewUnderLoadWithNoBreak(t *testing.T) {
	s := newSite(t)
	client, blue := s.inhabit("--certificate-life 6s")
	steady := must(client.Start(t.Context(), "blue", "steady", "host-3"))
	must(client.Start(t.Context(), "blue", "restless", "host-1"))
	before := map[string]int{}
	for name := range s.daemons {
		before[name] = len(s.read(name + ".log"))
	}

	ctx, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	repeat := func(what string, works func(n int) bool) {
		load.Go(func() {
			n := 0
			for ; ctx.Err() == nil; n++ {
				if !works(n) {
					t.Errorf("%s %d failed", what, n)
				}
				time.Sleep(2 * time.Millisecond)
			}
			t.Logf("%d times: %s", n, what)
		})
	}
	repeat("probe", func(n int) bool { return s.probe(11+n%2, blue, steady.Address) == 3 })
	repeat("move and probe", func(n int) bool {
		vm, err := client.Move(t.Context(), "blue", "restless", fmt.Sprint("host-", 1+n%3))
		return err == nil && s.probe(13, blue, vm.Address) == uint32(1+n%3)
	})
	repeat("new connection to the API", func(int) bool {
		fresh := s.client()
		defer fresh.Close()
		_, err := fresh.On(0).Status(t.Context())
		return err == nil
	})
	for name, from := range before {
		s.eventually(name+" renewed four times", func() bool { return strings.Count(s.read(name + ".log")[from:], "renewed the certificate") >= 4 })
	}
	stop()
	load.Wait()
	for name, from := range before {
		if trouble := regexp.MustCompile(`.*(no session|lost a|renew the|level=ERROR).*`).FindString(s.read(name + ".log")[from:]); trouble != "" {
			t.Errorf("%s logged: %s", name, trouble)
		}
	}

	// Its first certificate has long expired, so this needs the one that it saved.
	s.stop("host-1")
	s.start("host-1", "it:\n  perch-host --node-dir host-1", "")
	s.eventually("host-1 is back", func() bool { return s.probe(11, blue, steady.Address) == 3 })
}

func TestAnExpiredHostComesBackWithItsVMs(t *testing.T) {
	s := newSite(t)
	client, blue := s.inhabit("--certificate-life 5s")
	vm, was := must(client.Start(t.Context(), "blue", "web", "host-2")), must(client.Host(t.Context(), "host-2"))
	s.stop("host-2")
	time.Sleep(5 * time.Second)
	s.fails("perch-host --node-dir host-2", "expired at .*'perch invite host --name host-2'.*'perch join TOKEN'")

	s.start("host-2", s.run("perch join "+s.run("perch invite host --name host-2")+" --node-dir host-2"), "")
	s.eventually("its VM is reached", func() bool { return s.probe(11, blue, vm.Address) == was.ID })
	if is := must(client.Host(t.Context(), "host-2")); is.Registration != was.Registration {
		t.Errorf("it was %+v, and is %+v", was, is)
	}
}

func TestARemovedHostIsLockedOutAndItsBlockPassedOn(t *testing.T) {
	s := newSite(t)
	client, blue := s.inhabit("--certificate-life 6s")
	ctx := t.Context()
	// Its block will have an exception, a marker, and an address that is plainly free.
	away, marked := must(client.Start(ctx, "blue", "away", "host-2")), must(client.Start(ctx, "blue", "marked", "host-2"))
	must(client.Start(ctx, "blue", "home", "host-2"))
	other := must(client.Start(ctx, "blue", "other", "host-3"))
	must(client.Move(ctx, "blue", "away", "host-3"))
	must(client.Move(ctx, "blue", "marked", "host-3"))
	must(client.Stop(ctx, "blue", "marked"))
	s.fails("perch host remove host-2", "still has VMs.*home of tenant blue.*move or stop them")
	home := must(client.Stop(ctx, "blue", "home"))
	s.run("perch host remove host-2")

	// It runs on, with a certificate that is good for now.
	s.eventually("its packets are dropped", func() bool { return s.probe(12, blue, other.Address) == 0 })
	s.eventually("it is told why it gets no certificate", func() bool {
		return regexp.MustCompile(`could not renew.*(removed|not registered)`).MatchString(s.read("host-2.log"))
	})
	s.fails("perch join "+s.run("perch invite host")+" --node-dir host-2", "has been removed.*join it afresh")
	if hosts := must(client.Status(ctx)).Hosts; hosts != (api.HostCounts{Up: 2}) {
		t.Errorf("the status counts %+v", hosts)
	}

	s.stop("host-2")
	s.start("heir", s.run("perch join "+s.run("perch invite host")+" --node-dir heir --name host-2 --address IP.12"), "")
	s.awaitHosts(3)
	if heir := must(client.Host(ctx, "host-2")); heir.ID != 4 || heir.Share != 2 {
		t.Fatalf("the next host is %+v", heir)
	}
	if fresh := must(client.Start(ctx, "blue", "fresh", "host-2")); fresh.Address != home.Address || fresh.Fed {
		t.Errorf("a start on it gave %+v", fresh)
	}
	for n := 11; n <= 13; n++ {
		s.eventually("the block leads to the heir", func() bool { return s.probe(n, blue, home.Address) == 4 })
		if a, m := s.probe(n, blue, away.Address), s.probe(n, blue, marked.Address); a != 3 || m != 0 {
			t.Errorf("from %d, host %d delivers for the exception, and %d for the marker", n, a, m)
		}
	}
	must(client.Move(ctx, "blue", "away", "host-2"))
	if got := s.probe(11, blue, away.Address); got != 4 {
		t.Errorf("host %d delivers for a VM that has come home", got)
	}
}

// Bug 245. The server waits for the reflector, and the reflector cannot start without an invitation.
func TestTheLastReflectorComesBackAfterItsCertificateHasExpired(t *testing.T) {
	s := newSite(t)
	s.found("--certificate-life 5s")
	s.join("reflector-1", 5, "")
	s.run("perch status --wait 30s")
	s.stop("control-1")
	s.stop("reflector-1")
	time.Sleep(5 * time.Second)
	s.start("control-1", s.advice["control-1"], "")
	s.fails("perch reflector --node-dir reflector-1", "expired at .*'perch control renew --help'")

	renew := func(name string) ([]byte, error) {
		cmd := s.command("perch control renew --node-dir control-1")
		cmd.Stdin = strings.NewReader(s.read(name + "/cert.pem"))
		return cmd.Output()
	}
	if _, err := renew("control-1"); err == nil {
		t.Error("it renewed a certificate that is no reflector's")
	}
	must(0, os.WriteFile(filepath.Join(s.dir, "reflector-1/cert.pem"), must(renew("reflector-1")), 0o600))
	s.start("reflector-1", s.advice["reflector-1"], "")
	s.eventually("a host can be invited", func() bool {
		_, err := s.try("perch invite host")
		return err == nil
	})
}

// Bug 351. The first control server has never joined, so its name is tied to no key.
func TestAFounderThatHasLostItsCertificateJoinsAgain(t *testing.T) {
	s := newSite(t)
	s.found("")
	s.join("reflector-1", 5, "")
	s.join("reflector-2", 6, "")
	s.join("control-2", 2, "")
	s.join("control-3", 3, "")
	s.awaitReflectors("control-1")
	s.run("perch status --wait 30s")
	s.stop("control-1")
	key := s.read("control-1/key.pem")
	must(0, os.Remove(filepath.Join(s.dir, "control-1", "cert.pem")))
	invite := func(name string) (token string) {
		s.eventually("an invitation is given", func() bool {
			token, _ = s.try("perch invite control --name " + name)
			return token != ""
		})
		return token
	}

	s.fails("perch join "+invite("control-2")+" --node-dir control-1 --address IP.1", "never used twice")
	token := invite("control-1")
	s.fails("perch join "+token+" --node-dir stranger --address IP.1", "never used twice")
	s.start("control-1", s.run("perch join "+token+" --node-dir control-1 --address IP.1"), "")
	s.run("perch status --wait 30s")
	if s.read("control-1/key.pem") != key {
		t.Error("the key was overwritten")
	}
}

// Bug 352.
func TestAJoinThatFindsNoRoomSpendsNothing(t *testing.T) {
	s := newSite(t)
	s.found("")
	s.join("reflector-1", 5, "")
	s.awaitReflectors("control-1")
	join := func(token string, n int, dir string) string {
		return fmt.Sprintf("perch join %s --node-dir %s --name reflector-%d --address IP.%d", token, dir, n, 10+n)
	}
	for n := 2; n <= 7; n++ {
		s.run(join(s.run("perch invite reflector"), n, fmt.Sprint("reflector-", n)))
	}
	token := s.run("perch invite reflector")
	s.fails(join(token, 8, "first-try"), "which is the most")
	s.run("perch member remove reflector-7")
	s.run(join(token, 8, "with-another-key"))
}

// Bug 442.
func TestAReflectorThatJoinedSinceTheBackupJoinsAgainAfterARestore(t *testing.T) {
	s := newSite(t)
	s.found("")
	s.join("reflector-1", 5, "")
	s.awaitReflectors("control-1")
	s.run("perch backup backup")
	s.join("reflector-2", 6, "")
	s.run("perch status --wait 30s")
	s.stop("control-1")
	s.start("control-2", s.run("perch restore backup --name control-2 --node-dir control-2 --data-dir control-2-data --address IP.2"), "")
	s.run("perch status --wait 30s")

	token := s.run("perch invite reflector --name reflector-2")
	s.stop("reflector-2")
	must(0, os.Remove(filepath.Join(s.dir, "reflector-2", "cert.pem")))
	s.fails("perch join "+token+" --node-dir stranger --address IP.6", "never used twice")
	s.start("reflector-2", s.run("perch join "+token+" --node-dir reflector-2 --address IP.6"), "")
	s.run("perch status --wait 30s")
}

// Bug 446.
func TestAJoinOverwritesNoOtherNodeThatHasLostItsCertificate(t *testing.T) {
	s := newSite(t)
	s.found("")
	s.join("reflector-2", 6, "")
	s.awaitReflectors("control-1")
	s.run("perch init --node-dir other --name control-1 --address IP.2 --config other.json")
	key := s.read("other/ca-key.pem")
	must(0, os.Remove(filepath.Join(s.dir, "other", "cert.pem")))
	token := s.run("perch invite reflector --name reflector-1")
	s.fails("perch join "+token+" --node-dir other --address IP.5", "of another cluster")
	if s.read("other/ca-key.pem") != key || s.read("other/ca.pem") == s.read("control-1/ca.pem") {
		t.Error("the other cluster's CA was overwritten")
	}

	must(0, os.Remove(filepath.Join(s.dir, "other", "ca.pem")))
	s.fails("perch join "+s.run("perch invite control --name control-2")+" --node-dir other --address IP.2", "of another cluster")
	if s.read("other/ca-key.pem") != key {
		t.Error("with no ca.pem, the other cluster's key was overwritten")
	}

	must(0, os.CopyFS(filepath.Join(s.dir, "own"), os.DirFS(filepath.Join(s.dir, "control-1"))))
	must(0, os.Remove(filepath.Join(s.dir, "own", "cert.pem")))
	s.fails("perch join "+token+" --node-dir own --address IP.5", "has lost its cert.pem")
}

// Bug 447.
func TestAJoinThatLosesToARivalSpendsNothing(t *testing.T) {
	s := newSite(t)
	s.found("")
	s.join("reflector-1", 5, "")
	s.awaitReflectors("control-1")
	join := func(token string, n int, dir string, at int) string {
		return fmt.Sprintf("perch join %s --node-dir %s-%d --name reflector-%[3]d --address IP.%d", token, dir, n, at)
	}
	for n := 10; n < 16; n += 2 {
		tokens := [2]string{s.run("perch invite reflector"), s.run("perch invite reflector")}
		var errs [2]error
		var rivals sync.WaitGroup
		for i, token := range tokens {
			rivals.Go(func() { _, errs[i] = s.try(join(token, n+i, "first-try", n)) })
		}
		rivals.Wait()
		if (errs[0] == nil) == (errs[1] == nil) {
			t.Fatalf("two joins at one address got %v", errs)
		}
		for i, token := range tokens {
			if errs[i] != nil {
				s.run(join(token, n+i, "with-another-key", n+1))
			}
		}
	}
}

// Bug 461.
func TestRootsBackupIsNotGivenToTheOwnerOfItsDirectory(t *testing.T) {
	s := newSite(t)
	s.found("")
	s.join("reflector-1", 5, "")
	s.awaitReflectors("control-1")
	others := filepath.Join(s.dir, "others")
	must(0, os.Mkdir(others, 0o755))
	_ = os.Chown(others, 1234, 1234) // only root can, and only root could give the file away
	s.run("perch backup others/backup")
	info := must(os.Stat(filepath.Join(others, "backup")))
	if owner := info.Sys().(*syscall.Stat_t).Uid; int(owner) != os.Geteuid() || info.Mode() != 0o600 {
		t.Errorf("the backup belongs to user %d, with mode %v", owner, info.Mode())
	}
}
