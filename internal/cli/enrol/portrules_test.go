package enrol_test

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// Bugs 1224 and 1225. After the backup a group is narrowed, an open VM joins it, and two VMs start, of which one is in it.
func TestARestoreOpensNothingThatWasClosed(t *testing.T) {
	s := newSite(t)
	s.found("")
	s.join("reflector-1", 5, "")
	s.awaitReflectors("control-1")
	s.join("host-1", 11, "")
	s.awaitHosts(1)
	s.run("perch tenant create blue 10.0.0.0/16")
	s.run("perch group set blue/db in out")
	s.run("perch vm start blue/old host-1 --groups db")
	s.run("perch group set blue/wide in out")
	s.run("perch vm start blue/joiner host-1")
	s.run("perch backup backup")
	s.run("perch group set blue/db out")
	s.run("perch vm groups blue/joiner db")
	start := func(line string) (vm api.VM) {
		must(0, json.Unmarshal([]byte(s.run("perch vm start --wait --json "+line)), &vm))
		return vm
	}
	db, desk := start("blue/db host-1 --groups db"), start("blue/desk host-1")

	s.stop("control-1")
	s.restore(2, "narrowed since the backup, and stay so: blue/db.")
	s.awaitHosts(1)
	staysClosed := func() {
		t.Helper()
		vms := s.run("perch vm list blue")
		for name, group := range map[string]string{"old": "db", "joiner": "restored-1"} {
			if !regexp.MustCompile(name + ` .* ` + group).MatchString(vms) {
				t.Fatalf("%s is not in the group %s: %s", name, group, vms)
			}
			if rules := s.run("perch group show --json blue/" + group); strings.Contains(rules, `"in"`) || !strings.Contains(rules, `"out"`) {
				t.Errorf("%s has %s", name, rules)
			}
		}
	}
	staysClosed()
	bringBack := "perch vm start blue/db host-1 --port " + db.Port
	s.fails(bringBack, "was in security groups before the restore")
	refusal := "group wide has a rule in that the VM with the port " + db.Port + " did not have"
	s.fails(bringBack+" --groups wide", refusal)

	s.stop("control-2") // the same backup is restored again
	s.restore(3, "epoch 4")
	s.awaitHosts(1)
	s.fails(bringBack+" --groups wide", refusal)
	s.run("perch vm start blue/desk host-1 --port " + desk.Port)

	staysClosed()
	s.run(bringBack + " --groups db")

	s.stop("control-3")
	s.start("control-4", s.run("perch restore backup --reopen --node-dir control-4 --data-dir control-4-data --name control-4 --address IP.4"), "")
	s.awaitHosts(1)
	if !strings.Contains(s.run("perch group show blue/db --json"), `"in"`) {
		t.Error("--reopen does not give the backup's rules")
	}
}

// awaitSavedGroups waits until a reflector has on its disk the groups as of a seq.
func (s *site) awaitSavedGroups(reflector string, seq route.Seq) {
	s.Helper()
	deadline := time.Now().Add(3 * time.Second)
	s.eventually("the reflector has saved the groups", func() bool {
		late := time.Now().After(deadline)
		data, _ := os.ReadFile(filepath.Join(s.dir, reflector+"-data", "groups"))
		records := wire.NewRecords("groups 1")
		_, m, _ := records.Next(data)
		image, ok := m.(*wire.Image)
		saved := ok && image.Seq >= seq
		if late && !saved {
			s.Fatal("after 3 s the reflector has not saved the groups")
		}
		return saved
	})
}

// Bugs 1225 and 1570. After the backup a group is narrowed, and three open VMs join it, of which one is then parked and one stopped.
func TestARestoreOpensNothingOnceEveryReflectorHasRestarted(t *testing.T) {
	s := newSite(t)
	s.found("")
	s.join("reflector-1", 5, "")
	s.awaitReflectors("control-1")
	s.join("host-1", 11, "")
	s.awaitHosts(1)
	s.run("perch tenant create blue 10.0.0.0/16")
	s.run("perch group set blue/db in out")
	vms := []string{"running", "parked", "stopped"}
	for _, name := range vms {
		s.run("perch vm start blue/" + name + " host-1")
	}
	s.run("perch backup backup")
	letIn := func(group string) {
		s.run("perch group set --no-rules blue/" + group)
		set := s.command("perch group set blue/lost")
		set.Args = append(set.Args, "in from group "+group)
		must(0, set.Run())
	}
	letIn("admins")
	var lost api.VM
	must(0, json.Unmarshal([]byte(s.run("perch vm start --json blue/lost host-1")), &lost))
	s.run("perch vm groups blue/lost lost")
	for _, name := range vms {
		s.run("perch vm groups blue/" + name + " db")
	}
	s.run("perch vm park blue/parked")
	s.run("perch vm stop blue/stopped")
	var narrowed api.Group
	must(0, json.Unmarshal([]byte(s.run("perch group set blue/db out --wait --json")), &narrowed))
	s.stop("control-1")
	s.awaitSavedGroups("reflector-1", route.Seq(narrowed.Seq))
	s.stop("reflector-1")
	s.again("reflector-1")
	advice := s.restoreOnceReflectorsAnswer("backup")
	s.start("control-2", advice, "")
	s.awaitHosts(1)
	if groups := s.run("perch group list blue --json"); strings.Contains(groups, `"in"`) {
		t.Errorf("a group is open again: %s", groups)
	}
	for _, name := range vms {
		if list := s.run("perch vm list blue"); !regexp.MustCompile(`(?m)^\S*` + name + ` .* restored-1`).MatchString(list) {
			t.Errorf("%s is open again: %s", name, list)
		}
	}
	bringBack := "perch vm start blue/lost host-1 --groups lost --port " + lost.Port
	letIn("guests")
	s.fails(bringBack, "did not have")
	letIn("admins")
	s.run(bringBack)
}

// Bug 1225.
func TestARestoreOpensNothingOnceEveryReflectorHasLostTheGroups(t *testing.T) {
	s := newSite(t)
	s.found("")
	s.join("reflector-1", 5, "")
	s.awaitReflectors("control-1")
	s.run("perch tenant create blue 10.0.0.0/16")
	s.run("perch group set blue/db in out")
	s.run("perch backup backup")
	s.run("perch group set blue/db out")
	s.stop("control-1")
	s.stop("reflector-1")
	must(0, filepath.WalkDir(s.dir, func(path string, _ fs.DirEntry, _ error) error {
		if filepath.Base(path) == "groups" {
			return os.Remove(path)
		}
		return nil
	}))
	s.again("reflector-1")
	advice := s.restoreOnceReflectorsAnswer("backup")
	if !strings.Contains(advice, "no reflector knows the last rules") {
		t.Errorf("the restore does not say that it reopens: %s", advice)
	}
	s.start("control-2", advice, "")
	s.awaitReflectors("control-2")
	knownbug.Expect(t, knownbug.Bug{ID: "1225", Failure: "open again"}, func() error {
		if strings.Contains(s.run("perch group list blue --json"), `"in"`) {
			return errors.New("the group is open again")
		}
		return nil
	})
}

// Bugs 1225 and 1802. The reflector is stopped just after the last change. The group early was made again before the backup.
func TestARestoreOpensNoGroupThatWasDeletedOrMadeAgain(t *testing.T) {
	s := newSite(t)
	s.found("")
	s.join("reflector-1", 5, "")
	s.awaitReflectors("control-1")
	s.join("host-1", 11, "")
	s.awaitHosts(1)
	s.run("perch tenant create blue 10.0.0.0/16")
	change := func(commands ...string) {
		for _, command := range commands {
			s.run("perch group " + command)
		}
	}
	change("set blue/early out", "delete blue/early", "set blue/early in out", "set blue/remade in out", "set blue/deleted in out")
	makeSame := func() {
		set := s.command("perch group set blue/same out")
		set.Args = append(set.Args, "in from group same")
		must(0, set.Run())
	}
	makeSame()
	change("set blue/twice in out")
	s.run("perch backup backup")
	change("delete blue/twice", "set blue/twice out", "delete blue/twice", "delete blue/same")
	makeSame()
	change("delete blue/early", "set blue/deleted out", "delete blue/deleted", "delete blue/remade", "set blue/remade out --wait")
	s.stop("control-1")
	s.restartGently("reflector-1")
	s.start("control-2", s.restoreOnceReflectorsAnswer("backup"), "")
	s.awaitReflectors("control-2")
	for name, letsIn := range map[string]bool{"early": true, "same": true, "remade": false, "deleted": false, "twice": false} {
		if group := s.run("perch group show --json blue/" + name); strings.Contains(group, `"in"`) != letsIn || !strings.Contains(group, `"out"`) {
			t.Errorf("after the restore, %s is %s", name, group)
		}
	}
}

// Bug 1804. The first backup lacks the group.
func TestARestoreOfALaterBackupOpensNothingOnceEveryReflectorHasRestarted(t *testing.T) {
	s := newSite(t)
	s.found("")
	s.join("reflector-1", 5, "")
	s.awaitReflectors("control-1")
	s.join("host-1", 11, "")
	s.awaitHosts(1)
	s.run("perch tenant create blue 10.0.0.0/16")
	s.run("perch backup first")
	s.run("perch group set blue/db in out")
	s.run("perch backup second")
	s.run("perch group set blue/db out --wait")
	s.stop("control-1")
	s.start("control-2", s.restoreOnceReflectorsAnswer("first"), "")
	s.awaitHosts(1)
	s.run("perch group set blue/other out --wait")
	s.stop("control-2")
	s.restartGently("reflector-1")
	if said := s.restoreAs(3, "second"); !strings.Contains(said, "blue/db") {
		t.Errorf("the restore has not narrowed the group: %s", said)
	}
}

func (s *site) restartGently(name string) {
	must(0, s.daemons[name].Process.Signal(syscall.SIGTERM))
	must(0, s.daemons[name].Wait())
	s.again(name)
}
