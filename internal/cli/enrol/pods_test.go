package enrol_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
)

// joinEdge invites, joins and starts an edge at the site's address n.
func (s *site) joinEdge(name, pod, reflector string, n int) {
	s.Helper()
	token := s.run(fmt.Sprintf("perch invite edge --pod %s --reflector %s", pod, reflector))
	s.start(name, s.run(fmt.Sprintf("perch join %s --node-dir %s --name %[2]s --address IP.%d", token, name, n)), "")
}

// awaitPods waits until the pods are as a text like "east: 4 hosts, 0 direct, 4 4 down" says. It ends with each edge's sessions.
func (s *site) awaitPods(want string) {
	s.Helper()
	last := ""
	s.eventually("the pods are "+want, func() bool {
		text, _ := s.try("perch pod list --json")
		var pods []api.Pod
		_ = json.Unmarshal([]byte(text), &pods)
		var lines []string
		for _, p := range pods {
			line := fmt.Sprintf("%s: %d hosts, %d direct,", p.Name, p.Hosts, p.Direct)
			for _, e := range p.Edges {
				if e.State == api.Up {
					line += fmt.Sprint(" ", e.Sessions)
				} else {
					line += " " + e.State
				}
			}
			lines = append(lines, line)
		}
		if got := strings.Join(lines, "; "); got != last {
			last = got
			s.Log(got)
		}
		return last == want
	})
}

// awaitFinding waits until 'perch status' says something.
func (s *site) awaitFinding(words string) {
	s.Helper()
	s.eventually("the status says "+words, func() bool {
		out, _ := s.command("perch status").Output() // which exits with 2 for a problem
		return strings.Contains(string(out), words)
	})
}

// reaches starts a VM, and fails unless a packet from another host gets there.
func (s *site) reaches(vm, host, from string) (trace string) {
	s.Helper()
	s.run(fmt.Sprintf("perch vm start blue/%s %s", vm, host))
	return s.run(fmt.Sprintf("perch trace blue %s --from %s", vm, from))
}

// foundFleet starts a control server, some reflectors and three hosts, and the pod east with an edge for each reflector.
func (s *site) foundFleet(reflectors int, flags string) {
	s.found(flags)
	for i := 1; i <= reflectors; i++ {
		s.join(fmt.Sprint("reflector-", i), 10+i, "")
	}
	for i := 1; i <= 3; i++ {
		s.join(fmt.Sprint("host-", i), 100+i, "")
	}
	for i := 1; i <= reflectors; i++ {
		s.joinEdge(fmt.Sprint("edge-", i), "east", fmt.Sprint("reflector-", i), 20+i)
	}
	s.awaitReflectors("control-1")
	s.awaitHosts(3)
	s.run("perch tenant create blue 10.0.0.0/16")
}

func TestPodsAreAddedToARunningFleet(t *testing.T) {
	s := newSite(t)
	s.foundFleet(2, "")
	s.fails("perch invite edge --pod east", "name both")
	s.fails("perch invite edge --pod east --reflector reflector-9", "no reflector is named")
	s.fails("perch invite host --pod north", "no pod named north")
	s.fails("perch pod add north host-1", "no pod named north")
	s.fails("perch pod add east host-1 host-9", "no host named \"host-9\"")
	s.fails("perch pod add east host-3..host-1", "not a range")
	token := s.run("perch invite edge --pod east --reflector reflector-1")
	s.fails("perch join "+token+" --node-dir spare --name edge-9 --address IP.29", "pod east has the edge edge-1 for reflector-1")
	s.fails("perch join "+token+" --node-dir spare --name host-1 --address IP.29", "there is a host named host-1")
	s.awaitPods("east: 0 hosts, 0 direct, 0 0")

	s.run("perch pod add east host-1..host-3")
	token = s.run("perch invite host --pod east")
	s.start("host-4", s.run("perch join "+token+" --node-dir host-4 --name host-4 --address IP.104"), "")
	s.awaitPods("east: 4 hosts, 0 direct, 4 4")
	s.awaitHosts(4)
	if trace := s.reaches("a", "host-1", "host-4"); !strings.Contains(trace, " through edge-") {
		t.Errorf("the trace names no edge:\n%s", trace)
	}
	s.awaitFinding("2 of 2 up, for 4 hosts in 1 pod")

	// Hosts move between pods, and out of them.
	s.joinEdge("edge-3", "west", "reflector-1", 23)
	s.run("perch pod add west IP.103/32")
	s.run("perch pod leave host-2")
	s.awaitPods("east: 2 hosts, 0 direct, 2 2; west: 1 hosts, 0 direct, 1")
	s.awaitFinding("there is no edge from pod west to reflector-2")
	s.reaches("b", "host-2", "host-3")

	// A removed edge stops, and its name is free for one with another id.
	s.run("perch edge remove edge-1")
	if err := s.daemons["edge-1"].Wait(); err == nil || !strings.Contains(s.read("edge-1.log"), "removed from the cluster") {
		t.Errorf("the removed edge ended with %v", err)
	}
	delete(s.daemons, "edge-1")
	token = s.run("perch invite edge --pod east --reflector reflector-1")
	s.fails("perch join "+token+" --node-dir edge-1 --name edge-1", "removed from the cluster")
	os.RemoveAll(filepath.Join(s.dir, "edge-1"))
	s.joinEdge("edge-1", "east", "reflector-1", 21)
	s.awaitPods("east: 2 hosts, 0 direct, 2 2; west: 1 hosts, 0 direct, 1")

	// A reflector takes its edges with it.
	s.run("perch member remove reflector-1")
	s.awaitPods("east: 2 hosts, 0 direct, 2; west: 1 hosts, 0 direct,")
	s.reaches("c", "host-3", "host-1")
}

func TestAPodFallsBackAndReturns(t *testing.T) {
	s := newSite(t)
	s.foundFleet(3, "")
	s.run("perch pod add east host-1,host-2,host-3")
	s.awaitPods("east: 3 hosts, 0 direct, 3 3 3")

	s.stop("edge-1")
	s.stop("edge-2")
	s.reaches("a", "host-1", "host-2")
	s.awaitFinding("2 edges (edge-1, edge-2) have no trunk")
	s.awaitPods("east: 3 hosts, 0 direct, down down 3") // one edge is enough to feed them

	s.stop("edge-3")
	s.reaches("b", "host-2", "host-3")
	s.awaitPods("east: 3 hosts, 3 direct, down down down")
	s.awaitFinding("3 hosts of pod east had to dial a reflector directly")

	for _, edge := range []string{"edge-1", "edge-2", "edge-3"} {
		s.start(edge, s.advice[edge], "")
	}
	s.awaitPods("east: 3 hosts, 0 direct, 3 3 3")
	s.awaitFinding("HEALTHY")
}

// With no control server to tell them, the nodes find each other by what is on their disks.
func TestAPodStartsColdAndRenewsItsCertificates(t *testing.T) {
	s := newSite(t)
	s.foundFleet(1, "--certificate-life 20s")
	s.run("perch pod add east host-1..host-3")
	s.awaitPods("east: 3 hosts, 0 direct, 3")
	first := s.read("edge-1/cert.pem")
	s.eventually("the edge has renewed its certificate", func() bool { return s.read("edge-1/cert.pem") != first })

	s.stopAll()
	s.start("reflector-1", s.advice["reflector-1"], "")
	s.start("edge-1", s.advice["edge-1"], "")
	s.start("host-1", s.advice["host-1"], "--metrics IP.101:7431")
	s.eventually("the host has a session through its edge", func() bool {
		return strings.Contains(s.fetch("http://"+s.net+".101:7431/metrics"), "perch_host_edge_sessions 1")
	})
}

// The nodes hold the pods of a history that is lost, and must give them up.
func TestARestoreBringsBackThePodsOfItsBackup(t *testing.T) {
	s := newSite(t)
	s.foundFleet(1, "")
	s.run("perch pod add east host-1")
	s.run("perch backup before.zip")
	s.run("perch pod add east host-2")
	s.run("perch pod leave host-1")
	s.awaitPods("east: 1 hosts, 0 direct, 1")
	s.eventually("host-1 has left", func() bool { return !strings.Contains(s.read("host-1/pods.json"), "edge-1") })

	s.stop("control-1")
	s.start("control-2", s.run("perch restore before.zip --node-dir control-2 --data-dir control-2-data --name control-2 --address IP.2"), "")
	s.eventually("each host holds the backup's pod", func() bool {
		return strings.Contains(s.read("host-1/pods.json"), "edge-1") && !strings.Contains(s.read("host-2/pods.json"), "edge-1")
	})
	s.awaitPods("east: 1 hosts, 0 direct, 1")
	s.awaitHosts(3)
	s.reaches("a", "host-2", "host-1")
}

// Bug 771. The removed edges may be stolen. Of one, only a reflector that it did not serve has heard.
func TestARestoreRevivesNoEdgeThatWasRemoved(t *testing.T) {
	s := newSite(t)
	s.foundFleet(2, "")
	s.joinEdge("edge-3", "east-2", "reflector-1", 23)
	s.run("perch pod add east host-1")
	s.run("perch backup before.zip")
	s.awaitPods("east: 1 hosts, 0 direct, 1 1; east-2: 0 hosts, 0 direct, 0")
	s.stop("edge-2") // so they keep their directories, as a thief would
	s.stop("edge-3")
	s.stop("reflector-2")
	s.eventually("edge-2 is removed", func() bool {
		s.try("perch edge remove edge-2")
		return !strings.Contains(s.read("reflector-1/pods.json"), "edge-2")
	})
	s.run("perch edge remove edge-3")
	s.eventually("reflector-1 knows", func() bool { return !strings.Contains(s.read("reflector-1/pods.json"), "edge-3") })

	s.stop("control-1")
	s.start("reflector-2", s.advice["reflector-2"], "")
	var advice string
	s.eventually("reflector-2 has started, and the restore succeeds", func() bool {
		var err error
		advice, err = s.try("perch restore before.zip --node-dir control-2 --data-dir control-2-data --name control-2 --address IP.2")
		return err == nil
	})
	if !strings.Contains(advice, "stay removed: edge-2, edge-3.") {
		t.Fatalf("the restore says:\n%s", advice)
	}
	s.start("control-2", advice, "")
	s.awaitPods("east: 1 hosts, 0 direct, 1")
	s.eventually("reflector-2 has given up edge-2", func() bool { return !strings.Contains(s.read("reflector-2/pods.json"), "edge-2") })
}

// Bug 1220. The pod has ended, so no signed statement lacks the edge, and the edge's own reflector never heard of that.
func TestARestoreRevivesNoEdgeOfAPodThatEndedWhileItsReflectorWasDown(t *testing.T) {
	s := newSite(t)
	s.foundFleet(2, "")
	s.run("perch backup before.zip")
	s.stop("edge-1")
	s.stop("edge-2")
	s.stop("reflector-2")
	for _, edge := range []string{"edge-1", "edge-2"} {
		s.eventually(edge+" is removed", func() bool {
			s.try("perch edge remove " + edge)
			return !strings.Contains(s.read("reflector-1/pods.json"), edge)
		})
	}

	s.stop("control-1")
	s.start("reflector-2", s.advice["reflector-2"], "")
	if advice := s.restoreOnceReflectorsAnswer("before.zip"); !strings.Contains(advice, "stay removed: edge-1, edge-2.") {
		t.Fatalf("the restore says:\n%s", advice)
	}
}

// Bug 1228. An older backup is restored by mistake. Of the two edges that it lacks, one had been removed.
func TestASecondRestoreKeepsTheEdgesThatTheFirstLeftOut(t *testing.T) {
	s := newSite(t)
	s.foundFleet(1, "")
	s.run("perch backup backup")
	s.joinEdge("edge-2", "north", "reflector-1", 22)
	s.joinEdge("edge-3", "west", "reflector-1", 23)
	s.run("perch backup newer")
	listed := func(edge string) bool { return strings.Contains(s.read("reflector-1/pods.json"), edge) }
	s.eventually("the reflector knows edge-3", func() bool { return listed("edge-3") })
	s.run("perch edge remove edge-3")
	s.eventually("it knows of the removal", func() bool { return !listed("edge-3") })

	s.stop("control-1")
	s.restore(3, "epoch 2")
	s.eventually("it has the older pods", func() bool { return !listed("edge-2") })
	s.stop("control-3")
	if advice := s.restoreOnceReflectorsAnswer("newer"); !strings.Contains(advice, "stay removed: edge-3.") {
		t.Fatalf("the restore says:\n%s", advice)
	}
}

// restoreOnceReflectorsAnswer makes control-2 of a backup, and returns what the command has printed.
func (s *site) restoreOnceReflectorsAnswer(file string) (advice string) {
	s.Helper()
	return s.restoreAs(2, file)
}

// restoreAs makes the control server with a number, once the reflectors answer.
func (s *site) restoreAs(n int, file string) (advice string) {
	s.Helper()
	s.eventually("the restore succeeds", func() bool {
		var err error
		advice, err = s.try(fmt.Sprintf("perch restore %s --node-dir control-%[2]d --data-dir control-%[2]d-data --name control-%[2]d --address IP.%[2]d", file, n))
		return err == nil
	})
	return advice
}

// Bug 841.
func TestAnOverrideRevivesNoEdgeThatWasRemoved(t *testing.T) {
	s := newSite(t)
	s.foundFleet(2, "")
	s.run("perch pod add east host-1")
	s.awaitPods("east: 1 hosts, 0 direct, 1 1")
	s.stop("edge-2") // so it keeps its directory, as a thief would

	servers := []string{"control-1", "reflector-1", "reflector-2"}
	whileStopped := func(do func(name string)) {
		for _, name := range servers {
			s.stop(name)
		}
		for _, name := range servers {
			do(name)
			s.start(name, s.advice[name], "")
		}
	}
	putBack := map[string]func(){}
	whileStopped(func(name string) { putBack[name] = snapshotOf(t, filepath.Join(s.dir, name+"-data")) })
	s.eventually("edge-2 is removed", func() bool {
		s.try("perch edge remove edge-2")
		return !strings.Contains(s.read("reflector-2/pods.json"), "edge-2")
	})
	s.awaitHosts(3)
	s.run("perch vm start blue/lost host-2 --wait")

	whileStopped(func(name string) { putBack[name]() })
	s.eventually("the server halts, and takes an override", func() bool {
		if status, err := s.try("perch status"); !strings.Contains(fmt.Sprint(status, err), "rolled back") {
			return false
		}
		_, err := s.try("perch control override --accept-data-loss --data-dir control-1-data")
		return err == nil
	})
	s.awaitPods("east: 1 hosts, 0 direct, 1")
}

func TestAnExpiredEdgeComesBackByTheCommandsThatItNames(t *testing.T) {
	s := newSite(t)
	s.foundFleet(1, "--certificate-life 5s")
	s.run("perch pod add east host-1")
	s.stop("edge-1")
	time.Sleep(5 * time.Second)
	const invite = "perch invite edge --name edge-1 --pod east --reflector reflector-1"
	s.fails("perch edge --node-dir edge-1", "expired at .*'"+invite+"'.*'perch join TOKEN'")

	s.start("edge-1", s.run("perch join "+s.run(invite)+" --node-dir edge-1"), "")
	s.awaitPods("east: 1 hosts, 0 direct, 1")
}

func (s *site) fetch(url string) string {
	answer, err := http.Get(url)
	if err != nil {
		return ""
	}
	defer answer.Body.Close()
	text, _ := io.ReadAll(answer.Body)
	return string(text)
}

// Bug 1256.
func TestTheEdgeOfADeadReflectorStopsWhenThatIsRemoved(t *testing.T) {
	s := newSite(t)
	s.foundFleet(3, "")
	s.awaitPods("east: 0 hosts, 0 direct, 0 0 0")
	s.stop("reflector-3")
	s.eventually("the reflector is removed", func() bool {
		_, err := s.try("perch member remove reflector-3")
		return err == nil
	})
	s.eventually("its edge has stopped", func() bool { return strings.Contains(s.read("edge-3.log"), "removed from the cluster") })
}
