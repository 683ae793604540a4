package check

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/check/judge"
	"github.com/kestrel-mobile/perch/harness/lab"
)

// The labs of these scenarios begin with the previous release's programs.
var upgradeScenarios = []Scenario{
	{Name: "upgrade", About: "the previous release is upgraded node by node, taken back, upgraded again and finished: no write may fail",
		Exercises: basics, script: upgradeAndBack, fromPrevious: true},
	{Name: "upgrade-with-kills", About: "the same, while nodes are killed at each stage, and the leader as it finishes",
		Exercises: also(judge.Withdrawn), script: upgradeWithKills, fromPrevious: true},
	{Name: "upgrade-hosts-away", About: "a dead host and a headless one miss a whole upgrade, are refused, and catch up once upgraded",
		Exercises: also(judge.Withdrawn, judge.Headless, judge.Static), script: upgradeHostsAway, fromPrevious: true},
}

// The levels of the previous release and of this one, as docs/upgrading.md has them.
const previousLevel, currentLevel = 11, 12

// upgradeAndBack goes up in the guide's order, back in the opposite one, and up again in a random one.
// That time it rests halfway, with both releases in every role.
func upgradeAndBack(s *stage) {
	endTurn := s.expectEveryWrite()
	pass := func(what, bin string, groups []names) {
		for i, group := range groups {
			if bin == s.Bin && i == len(groups)-1 {
				s.expectFinishRefused(group[0])
			}
			s.rollTo(bin, group)
		}
		endTurn(what)
	}
	s.wait(2)
	groups := slices.Concat(s.groups(allControls), s.groups(allReflectors), s.groups(allHosts))
	pass("upgrade", s.Bin, groups)
	s.expectOneRelease(previousLevel)
	slices.Reverse(groups)
	pass("way back", s.previousBin, groups)
	var halves [2][]names
	for _, i := range s.rng.Perm(len(groups)) {
		halves[i%2] = append(halves[i%2], groups[i])
	}
	for _, group := range halves[0] {
		s.rollTo(s.Bin, group)
	}
	s.wait(15) // until no restart excuses anything, and then some
	pass("second upgrade", s.Bin, halves[1])
	s.expectOneRelease(previousLevel)

	s.until("every host has a session with every reflector", func(ctx context.Context) bool {
		return s.allShow(ctx, s.lab.Reflectors(), `perch_reflector_sessions{role="host"}`, s.fleet.Hosts)
	})
	s.expectNoNewSessions(func() {
		s.finish()
		s.expectLevelKnown(s.lab.Nodes)
		endTurn("finish")
	})
	s.expectOneRelease(currentLevel)
	s.wait(10) // a host's promises hold from 10 s after its start
}

// upgradeWithKills kills two nodes while each role changes its release: one of another role, which
// stays dead meanwhile, and one of that role once it runs both releases.
func upgradeWithKills(s *stage) {
	victim := func(role names) string {
		if role[0] == allControls[0] {
			return s.controls()[0]
		}
		return s.shuffled(role)[0]
	}
	pass := func(bin string, roles ...names) {
		for i, role := range roles {
			bystander := victim(roles[(i+1)%len(roles)])
			s.kill(bystander)
			groups := s.groups(role)
			for j, group := range groups {
				if j == len(groups)/2 {
					s.crash(victim(role))
				}
				s.rollTo(bin, group)
			}
			s.restart(bystander)
			s.awaitReady(bystander)
		}
	}
	s.wait(2)
	pass(s.Bin, allControls, allReflectors, allHosts)
	pass(s.previousBin, allHosts, allReflectors, allControls)
	pass(s.Bin, allHosts, allControls, allReflectors)
	s.expectOneRelease(previousLevel)

	leader := s.controls()[0]
	var finishing sync.WaitGroup
	finishing.Go(s.finish)
	s.wait(0.02 * s.rng.Float64()) // about as long as it takes
	s.crash(leader)
	finishing.Wait()
	for _, role := range []names{allHosts, allControls, allReflectors} {
		s.crash(victim(role))
	}
	s.expectLevelKnown(s.lab.Nodes)
	s.expectOneRelease(currentLevel)
	s.wait(7)
}

// upgradeHostsAway keeps from the judge that the old hosts return. So while they are refused, it
// holds the cluster to all that it promises of a dead host and of a headless one.
func upgradeHostsAway(s *stage) {
	h := s.hosts(4)
	dead, headless, away := h[0], h[1], h[:2]
	s.newHostAmongOld(h[2], h[3])
	s.start(red, headless).watch(40, h[2:]...)
	s.wait(3.5)
	s.kill(dead)
	s.cutFromServers(names{headless})
	for _, group := range slices.Concat(s.groups(allControls), s.groups(allReflectors), s.groups(allHosts)) {
		if group = slices.DeleteFunc(group, func(name string) bool { return slices.Contains(away, name) }); len(group) > 0 {
			s.rollTo(s.Bin, group)
		}
	}
	s.finish()
	s.expectLevelKnown(s.lab.Reflectors())

	for _, fault := range []lab.Fault{{Op: lab.Restart, Nodes: names{dead}}, {Op: lab.Heal}} {
		if _, err := s.lab.Apply(s.ctx, fault); err != nil {
			s.fail(err)
		}
	}
	s.expectRefused(away)
	s.wait(10) // a host's promises hold from 10 s after its start
	s.expectState(dead, api.Down)
	s.expectState(headless, api.Headless)

	s.kill(headless)
	s.heal()
	s.rollTo(s.Bin, away)
	s.expectOneRelease(currentLevel)
	s.wait(11)
}

// newHostAmongOld upgrades one host, and has it be headless for a while. Only old hosts can then read its pongs.
func (s *stage) newHostAmongOld(host, watcher string) {
	s.rollTo(s.Bin, names{host})
	s.start(red, host).watch(12, watcher)
	s.wait(3.5)
	s.cutFromServers(names{host})
	s.wait(8)
	s.expectState(host, api.Headless)
	s.heal()
}

// groups returns the nodes of a role as they are restarted: members singly, and hosts a fifth at a time.
func (s *stage) groups(role names) []names {
	nodes := s.shuffled(role)
	groups := slices.Collect(slices.Chunk(nodes, max(1, len(nodes)/5)))
	for _, group := range groups {
		slices.SortFunc(group, func(a, b string) int { return s.lab.Node(a).ID - s.lab.Node(b).ID })
	}
	return groups
}

// crash kills a node, and starts the same release a second later.
func (s *stage) crash(node string) {
	s.kill(node)
	s.wait(1)
	s.restart(node)
	s.awaitReady(node)
}

func (s *stage) finish() {
	s.until("the upgrade is finished", func(ctx context.Context) bool {
		version, err := s.client.FinishUpgrade(ctx)
		return err == nil && version.Level == currentLevel
	})
}

// expectFinishRefused wants a refusal that names a node of the previous release. A server of that release knows no such request.
func (s *stage) expectFinishRefused(old string) {
	server := slices.IndexFunc(s.lab.Controls(), func(n *lab.Node) bool { return n.Name != old })
	s.until("finishing is refused because of "+old, func(ctx context.Context) bool {
		_, err := s.client.On(server).FinishUpgrade(ctx)
		s.expect(err != nil, "the upgrade was finished while %s ran the previous release", old)
		return api.StatusOf(err) == http.StatusConflict && strings.Contains(err.Error(), old)
	})
}

// expectOneRelease wants a healthy cluster at a level, with every node on the current release.
func (s *stage) expectOneRelease(level int) {
	s.until(fmt.Sprintf("the cluster is healthy at level %d, with one release", level), func(ctx context.Context) bool {
		health, err := s.client.Health(ctx)
		if err != nil || health.Verdict != api.Healthy || health.Level != level || len(health.Releases) != 1 {
			return false
		}
		r := health.Releases[0]
		return r.HighestLevel == currentLevel && len(r.Controls) == s.fleet.Controls && len(r.Reflectors) == s.fleet.Reflectors && r.Hosts == s.fleet.Hosts
	})
}

func (s *stage) expectLevelKnown(nodes []*lab.Node) {
	s.until("every node knows the new level", func(ctx context.Context) bool {
		return s.allShow(ctx, nodes, "perch_cluster_level", currentLevel)
	})
}

// expectRefused wants the cluster's health to name hosts as too old, and their own logs to say so.
func (s *stage) expectRefused(hosts names) {
	s.until("the old hosts are told why they are refused, and are named", func(ctx context.Context) bool {
		health, _ := s.client.Health(ctx) // without it, nobody is named
		return !slices.ContainsFunc(hosts, func(host string) bool {
			log, _ := os.ReadFile(s.lab.LogFile(s.lab.Node(host)))
			named := slices.ContainsFunc(health.Problems, func(f api.Finding) bool { return f.Code == "release_too_old" && slices.Contains(f.Nodes, host) })
			return !named || !strings.Contains(string(log), "is too old: the cluster is at level")
		})
	})
}

// expectNoNewSessions fails the scenario if a host has to dial again during a step.
func (s *stage) expectNoNewSessions(step func()) {
	opened := func() (counts []string) {
		for _, reflector := range s.lab.Reflectors() {
			counts = append(counts, s.metric(s.ctx, reflector, "perch_reflector_host_sessions_total"))
		}
		return counts
	}
	began := time.Now()
	before := opened()
	step()
	after := opened()
	s.expect(slices.Equal(before, after) && !slices.Contains(after, "") || s.stalls.since(began), "the reflectors' counts of sessions went from %v to %v", before, after)
}

func (s *stage) allShow(ctx context.Context, nodes []*lab.Node, series string, value int) bool {
	return !slices.ContainsFunc(nodes, func(n *lab.Node) bool { return s.metric(ctx, n, series) != fmt.Sprint(value) })
}

// metric returns a value from a node's metrics, or "" if there is none.
func (s *stage) metric(ctx context.Context, node *lab.Node, series string) string {
	page, _ := s.lab.Metrics(ctx, node)
	_, rest, _ := strings.Cut(page, "\n"+series+" ")
	value, _, _ := strings.Cut(rest, "\n")
	return value
}
