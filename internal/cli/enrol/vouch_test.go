package enrol_test

import (
	"encoding/json"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/internal/control/backup"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/node/renew"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/store/link"
	"github.com/kestrel-mobile/perch/internal/store/witness"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// testimony asks a reflector what it would tell a restore.
func (s *site) testimony(name string) witness.Testimony {
	server := must(node.Open(filepath.Join(s.dir, "control-1"), pki.Control))
	members, _ := server.Roster()
	return must(witness.AskTestimony(s.Context(), session.Dialer{Credentials: server.Credentials}, members.Reflectors[members.Reflectors.Index(name)]))
}

// A perjurer is a witness that tells a restore what it likes.
type perjurer struct {
	forger
	says witness.Testimony
}

func (p perjurer) ForStrangers() any { return p }

func (p perjurer) Testify(_ bool, t *witness.Testimony) error {
	*t = p.says
	return nil
}

// tryRestore returns what a restore says, and undoes it. A reflector that has been stopped says what is given.
func (s *site) tryRestore(reflector string, says witness.Testimony) (advice string) {
	stolen := must(node.Open(filepath.Join(s.dir, reflector), pki.Reflector))
	endpoint := must(session.Listen(stolen.Address, stolen.Credentials))
	defer endpoint.Close()
	go link.Serve(s.Context(), endpoint, stolen, witness.Protocol, perjurer{says: says})
	s.eventually("the reflectors answer the restore", func() bool {
		var err error
		advice, err = s.try("perch restore backup --node-dir new/node --data-dir new/data --name control-2 --address IP.2")
		return err == nil
	})
	must(0, os.RemoveAll(filepath.Join(s.dir, "new")))
	return advice
}

// withTokens makes a cluster with two reflectors, and a backup with the tokens admin and leaked.
func withTokens(t *testing.T) *site {
	s := newSite(t)
	s.found("")
	s.join("reflector-1", 5, "")
	s.join("reflector-2", 6, "")
	s.awaitReflectors("control-1")
	s.run("perch token create early --role reader")
	s.run("perch token create leaked --role reader")
	s.run("perch backup backup")
	s.run("perch token revoke early")
	s.eventually("both reflectors have a list", func() bool {
		return s.testimony("reflector-1").Revision == 1 && s.testimony("reflector-2").Revision == 1
	})
	return s
}

func TestNoTestimonyOfOneReflectorRevivesAToken(t *testing.T) {
	s := withTokens(t)
	before := s.testimony("reflector-1")
	s.run("perch token revoke leaked")
	s.eventually("both reflectors know", func() bool {
		return s.testimony("reflector-1").Revision == 2 && s.testimony("reflector-2").Revision == 2
	})
	after := s.testimony("reflector-1")
	s.stop("control-1")
	s.stop("reflector-1")

	const exact, all = "stay revoked: early, leaked.", "all are revoked: admin, early, leaked."
	forged, later, emptied := after, after, after
	forged.List.Digests, forged.List.Revision = before.List.Digests, 3
	later.Revision++
	emptied.Whole = false
	for name, c := range map[string]struct {
		says witness.Testimony
		want string
	}{
		"the truth": {after, exact}, "what was true before": {before, exact}, "a forged list": {forged, exact},
		"a revision that has no list": {later, all}, "an emptied disk": {emptied, all},
	} {
		if advice := s.tryRestore("reflector-1", c.says); !strings.Contains(advice, c.want) {
			t.Errorf("told %s, it says: %s", name, advice)
		}
	}
}

func TestTheOnlyReflectorThatNotedARevocationCannotHideIt(t *testing.T) {
	s := withTokens(t)
	s.join("host-1", 11, "") // which misses the revocation too, and so confirms the record of reflector-2
	s.awaitHosts(1)
	must(0, os.Remove(filepath.Join(s.dir, "backup")))
	s.run("perch backup backup")
	s.awaitSavedEdition("host-1")
	s.stop("host-1")
	var before witness.Testimony
	s.eventually("reflector-1 has noted all that the host has", func() bool {
		before = s.testimony("reflector-1")
		return before.Edition >= savedCheckpoint(filepath.Join(s.dir, "host-1")).Edition()
	})
	s.stop("reflector-2")
	s.run("perch token revoke leaked")
	s.stop("control-1")
	s.stop("reflector-1")
	s.start("reflector-2", s.advice["reflector-2"], "")
	s.again("host-1")
	s.awaitAnswersToPolls()
	knownbug.Expect(t, knownbug.Bug{ID: "88", Failure: "the revoked token is good again"}, func() error {
		if strings.Contains(s.tryRestore("reflector-1", before), "still good: admin, leaked.") {
			return errors.New("the revoked token is good again")
		}
		return nil
	})
}

// awaitSavedEdition waits until a host has on its disk the cluster's last change of tokens, members or limits.
func (s *site) awaitSavedEdition(host string) {
	s.run("perch backup later")
	edition := must(backup.Open(filepath.Join(s.dir, "later"))).State.Lineage().Edition()
	must(0, os.Remove(filepath.Join(s.dir, "later")))
	s.eventually("the host has saved that checkpoint", func() bool {
		return savedCheckpoint(filepath.Join(s.dir, host)).Edition() >= edition
	})
}

// savedCheckpoint returns what a host has in its node directory, or zero.
func savedCheckpoint(dir string) (saved route.Checkpoint) {
	text, _ := os.ReadFile(filepath.Join(dir, node.EditsFile))
	if json.Unmarshal(text, &saved) != nil {
		return route.Checkpoint{}
	}
	return saved
}

// Bug 350. The reflectors come back from snapshots, and so say that they are whole.
func TestReflectorsThatWentBackReviveNoToken(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name              string
		olderThanBackup   bool
		hostRuns, isFixed bool
		hostBoots         bool
		hostMissesIt      bool
	}{
		{"to before the backup", true, false, true, false, false},
		{"to after it, and a host knows", false, true, true, false, false},
		{"to after it, and a host that has booted knows", false, true, true, true, false},
		{"to after it, and no host answers", false, false, true, false, false},
		{"to after it, and the host that answers never knew", false, true, false, false, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newSite(t)
			s.found("")
			s.join("reflector-1", 5, "")
			s.awaitReflectors("control-1")
			s.join("host-1", 11, "")
			s.awaitHosts(1)
			s.run("perch tenant create blue 10.0.0.0/16")
			s.run("perch token create leaked --role admin")
			s.run("perch backup backup")
			s.eventually("the reflector has noted all of the backup", func() bool {
				heard := s.testimony("reflector-1")
				return heard.Whole && heard.Edition >= must(backup.Open(filepath.Join(s.dir, "backup"))).State.Lineage().Edition()
			})
			s.stop("reflector-1")
			putBack := snapshotOf(t, filepath.Join(s.dir, "reflector-1-data"))
			s.start("reflector-1", s.advice["reflector-1"], "")
			s.run("perch status --wait 30s")
			if c.olderThanBackup {
				s.run("perch token create another --role reader")
				must(0, os.Remove(filepath.Join(s.dir, "backup")))
				s.run("perch backup backup")
			}
			if c.hostMissesIt {
				s.awaitSavedEdition("host-1")
				s.stop("host-1")
			}
			s.run("perch token revoke leaked")
			if !c.hostMissesIt {
				s.run("perch vm start blue/web host-1 --wait") // so the host has a later checkpoint
			}
			if c.hostBoots {
				s.awaitSavedEdition("host-1")
			}

			s.stop("control-1")
			s.stop("reflector-1")
			if !c.hostRuns {
				s.stop("host-1")
			}
			if c.hostBoots {
				s.stop("host-1")
				must(0, os.RemoveAll(filepath.Join(s.dir, "host-1-run")))
			}
			if c.hostBoots || c.hostMissesIt {
				s.again("host-1")
				s.awaitAnswersToPolls()
			}
			putBack()
			s.start("reflector-1", s.advice["reflector-1"], "")
			var advice string
			s.eventually("the reflector answers the restore", func() bool {
				var err error
				advice, err = s.try("perch restore backup --node-dir new --data-dir new-data --name control-2 --address IP.2")
				return err == nil
			})
			staysRevoked := func() error {
				if !regexp.MustCompile(`all are revoked: .*leaked`).MatchString(advice) {
					return errors.New("the revoked token is good again: " + advice)
				}
				return nil
			}
			if !c.isFixed {
				knownbug.Expect(t, knownbug.Bug{ID: "350", Failure: "the revoked token is good again"}, staysRevoked)
			} else if err := staysRevoked(); err != nil || strings.Contains(advice, "emptied") {
				t.Error(advice)
			}
		})
	}
}

// Bug 350. The backup's only host answers, and never heard of the revocation. The host that did is not in the backup.
func TestAHostThatJoinedSinceTheBackupShowsARevocation(t *testing.T) {
	s := newSite(t)
	s.found("")
	s.join("reflector-1", 5, "")
	s.awaitReflectors("control-1")
	s.join("host-1", 11, "")
	s.awaitHosts(1)
	s.run("perch tenant create blue 10.0.0.0/16")
	s.run("perch token create leaked --role admin")
	s.run("perch backup backup")
	s.awaitSavedEdition("host-1")
	s.join("host-2", 12, "")
	s.awaitHosts(2)
	s.eventually("the reflector is whole", func() bool { return s.testimony("reflector-1").Whole })
	s.stop("reflector-1")
	putBack := snapshotOf(t, filepath.Join(s.dir, "reflector-1-data"))
	s.start("reflector-1", s.advice["reflector-1"], "")
	s.run("perch status --wait 30s")
	s.stop("host-1")
	s.run("perch token revoke leaked")
	s.awaitSavedEdition("host-2")

	s.stop("control-1")
	s.stop("reflector-1")
	s.again("host-1")
	s.awaitAnswersToPolls()
	putBack()
	s.start("reflector-1", s.advice["reflector-1"], "")
	if advice := s.restoreOnceReflectorsAnswer("backup"); !regexp.MustCompile(`(?s)a host knows.*all are revoked: .*leaked`).MatchString(advice) {
		t.Error("the revoked token is good again: " + advice)
	}
}

// Bug 350. The backup has no host, so nobody can confirm the reflector's record.
func TestAReflectorThatWentBackRevivesNoTokenOfABackupWithNoHost(t *testing.T) {
	s := newSite(t)
	s.found("")
	s.join("reflector-1", 5, "")
	s.awaitReflectors("control-1")
	s.run("perch token create leaked --role admin")
	s.run("perch backup backup")
	s.eventually("the reflector is whole", func() bool { return s.testimony("reflector-1").Whole })
	s.stop("reflector-1")
	putBack := snapshotOf(t, filepath.Join(s.dir, "reflector-1-data"))
	s.start("reflector-1", s.advice["reflector-1"], "")
	s.eventually("the token is revoked", func() bool {
		_, err := s.try("perch token revoke leaked")
		return err == nil
	})
	s.stop("control-1")
	s.stop("reflector-1")
	putBack()
	s.start("reflector-1", s.advice["reflector-1"], "")
	if advice := s.restoreOnceReflectorsAnswer("backup"); !regexp.MustCompile(`all are revoked: .*leaked`).MatchString(advice) {
		t.Error("the revoked token is good again: " + advice)
	}
}

// The reflector has only restarted. It has noted a revocation that the host was not there for.
func TestAHostThatLacksTheLastEditCostsNoGoodToken(t *testing.T) {
	s := newSite(t)
	s.found("")
	s.join("reflector-1", 5, "")
	s.awaitReflectors("control-1")
	s.join("host-1", 11, "")
	s.awaitHosts(1)
	s.run("perch token create leaked --role reader")
	s.run("perch backup backup")
	s.awaitSavedEdition("host-1")
	s.stop("host-1")
	s.run("perch token revoke leaked")
	s.stop("control-1")
	s.stop("reflector-1")
	s.again("host-1")
	s.awaitAnswersToPolls()
	s.start("reflector-1", s.advice["reflector-1"], "")
	if advice := s.restoreOnceReflectorsAnswer("backup"); !strings.Contains(advice, "stay revoked: leaked.") || !strings.Contains(advice, "still good: admin.") {
		t.Error(advice)
	}
}

// awaitAnswersToPolls waits until the first host of the backup answers a restore.
func (s *site) awaitAnswersToPolls() {
	server := must(node.Open(filepath.Join(s.dir, "control-1"), pki.Control))
	address := must(backup.Open(filepath.Join(s.dir, "backup"))).State.Registrations()[0].Address
	s.eventually("the host answers polls", func() bool {
		_, answers := renew.PollHosts(s.Context(), []netip.AddrPort{address}, 0, server.ProbeKey, server.Credentials)
		return answers
	})
}
