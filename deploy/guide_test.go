package deploy_test

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab/labtest"
)

const settingsFile = ".config/perch/client.json"

// A guide is docs/operations.md, by section.
type guide struct {
	*site
	unread map[string][]string // the blocks of commands that have yet to be run
}

func readGuide(s *site) *guide {
	g := &guide{s, map[string][]string{}}
	for _, section := range strings.Split(read(s.T, "../docs/operations.md"), "\n## ") {
		title, _, _ := strings.Cut(section, "\n")
		for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)\n```").FindAllStringSubmatch(section, -1) {
			g.unread[title] = append(g.unread[title], block[1])
		}
	}
	return g
}

// follow runs a section's blocks, each on the machines that its first line names.
func (g *guide) follow(title string) {
	if len(g.unread[title]) == 0 {
		g.Fatalf("the guide has no commands under %q", title)
	}
	for _, block := range g.unread[title] {
		lines := strings.Split(block, "\n")
		where := strings.NewReplacer("# on each of", "", "# on", "", "# anywhere", desk).Replace(lines[0])
		for machine := range strings.FieldsSeq(where) {
			for _, line := range lines[1:] {
				if command, atDesk := strings.CutSuffix(line, "# anywhere"); atDesk {
					g.run(desk, strings.TrimSpace(command))
				} else {
					g.run(machine, line)
				}
				if strings.HasPrefix(line, "perch init") || strings.HasPrefix(line, "perch restore") && machine != desk {
					g.copy(machine, desk, settingsFile)
				}
				if machine == "control-1" && strings.HasPrefix(line, "perch status") {
					g.mistake(desk, "perch tenant create early 172.16.0.0/16", "perch invite reflector")
				}
			}
		}
	}
	delete(g.unread, title)
}

func TestTheOperatorsGuide(t *testing.T) {
	s := &site{T: t, dir: t.TempDir(), bin: labtest.RaceBin(t), units: map[string]*exec.Cmd{}}
	defer s.close()
	g := readGuide(s)
	delete(g.unread, "Install") // it needs real machines: see checks/packages
	g.follow("Make a cluster")
	g.follow("Run VMs")
	cloud := newCloud(s, "host-1", "host-2", "host-3")
	cloud.probe()

	for _, stage := range []string{"Replace a control server", "Drain a host", "Remove a host", "Restart or upgrade everything"} {
		cloud.underLoad(func() { g.follow(stage) })
		cloud.probe()
	}
	g.follow("Back up")
	g.copy(desk, "control-5", "perch.backup")
	s.mistake("control-5", "perch restore perch.backup --name $NAME --address $IP", "still has control servers that run")

	// All of this is going to be lost.
	backedUp := cloud.remember()
	cloud.underLoad(func() {
		s.run(desk, "TOKEN=$(perch invite host)")
		s.run("host-5", "perch join $TOKEN --name $NAME --address $IP")
		s.run("host-5", "systemctl enable --now perch-host")
		s.run(desk, "perch status --wait 1m")
	})
	lostTenant := cloud.addTenant("lost")
	lostVM := cloud.write(api.Op{Verb: api.Start, Tenant: "lost", VM: "vm-0", Host: "host-1"})
	cloud.probe()
	for _, machine := range []string{"control-2", "control-3", "control-4"} {
		s.signal(machine, syscall.SIGKILL)
		must(t, os.RemoveAll(s.path(machine, "data")))
	}
	cloud.probe()
	mistakesOfARestore(s)

	g.follow("Restore")
	cloud.goBackTo(backedUp)
	cloud.probe()
	if tenant := cloud.addTenant("found"); tenant.ID <= lostTenant.ID {
		t.Errorf("a new tenant has id %d, and a lost one had %d", tenant.ID, lostTenant.ID)
	}
	if vm := cloud.write(api.Op{Verb: api.Start, Tenant: "found", VM: "vm-0", Host: "host-1"}); vm.Seq <= lostVM.Seq {
		t.Errorf("a new change has seq %d, and a lost one had %d", vm.Seq, lostVM.Seq)
	}

	// An old control server that returns is turned away, and changes nothing.
	cloud.underLoad(func() { s.mistake("control-2", "perch control", "removed") })
	cloud.probe()
	if len(g.unread) > 0 {
		t.Errorf("the guide has commands that were not run: %v", g.unread)
	}
}

func mistakesOfARestore(s *site) {
	const machine, rest = "control-5", " --name $NAME --address $IP"
	sound := read(s.T, s.path(machine, "perch.backup"))
	at := strings.Index(sound, `"intent":"`) + 40
	for advice, damaged := range map[string]string{
		"cut short":          sound[:len(sound)/2],
		"fails its checksum": sound[:at] + map[bool]string{true: "B", false: "A"}[sound[at] == 'A'] + sound[at+1:],
		"is in format 2":     strings.Replace(sound, `"format":1`, `"format":2`, 1),
	} {
		write(s.T, s.path(machine, "damaged"), damaged)
		s.mistake(machine, "perch restore damaged"+rest, advice)
		if read(s.T, s.path(machine, "damaged")) != damaged {
			s.Error("a damaged backup was changed")
		}
	}
	s.mistake(machine, "perch restore absent"+rest, "name a file that 'perch backup' wrote")
	s.mistake(machine, "perch restore perch.backup", "--name control-1 --address")
	s.mistake(machine, "perch restore perch.backup --name control-2 --address $IP", "give another --name")
	s.mistake(machine, "perch restore perch.backup --data-dir ."+rest, "is not empty")
	s.signal("reflector-2", syscall.SIGTERM)
	s.mistake(machine, "perch restore perch.backup"+rest, "--forget")
	s.run("reflector-2", "systemctl enable --now perch-reflector")
	s.awaitPort("reflector-2", "7410")
}
