package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// A node that has lost only some of its links still answers pings and reports, so nothing takes it for dead.

const (
	// cutLag is the most that an answer may lag under such a cut. The healthy lag is up to 20 s, and it takes
	// 3 s to give up a node whose machine has died.
	cutLag = 25 * time.Second
	// cutHosts each have an agent and a shard.
	cutHosts = 4
)

// cutStory is a region with three aggregators, whose hosts keep writing.
type cutStory struct {
	*story
	// merger merges the region's panes, and serves a shard too.
	merger *machine
	// agentsOf has the agents that each aggregator served before the fault.
	agentsOf map[*machine][]*machine
}

func withCuts(t *testing.T, engines int, script func(*cutStory)) {
	tell(t, func(s *story) {
		s.grow("aggregator", 3)
		s.grow("agent", cutHosts)
		s.grow("engine", engines)
		for host := range cutHosts {
			s.writeOne(s.all("agent")[host], sample{host, time.Now().UnixMilli() / interval * interval})
		}
		s.installQueries(s.rng, []plan.Query{{Name: "q", Expr: shapes[0].expr, History: planHistory.Milliseconds()}})
		require.NoError(s.t, s.wait(s.all("engine")[0]))

		c := &cutStory{story: s}
		c.merger, c.agentsOf = s.routes()
		require.NotEmpty(s.t, c.agentsOf[c.merger])
		script(c)
	})
}

// routes watches which aggregator merges the region, and which agents each one takes panes from.
func (s *story) routes() (merger *machine, agentsOf map[*machine][]*machine) {
	calls := map[[2]string]bool{}
	s.count(func(m message) bool {
		if len(pulled(m).Floors) > 1 {
			merger = s.machine(m.to)
		}
		if m.method == pull.AgentPanes.Name {
			calls[[2]string{m.from, m.to}] = true
		}
		return false
	}, func() { time.Sleep(30 * time.Second) })

	agentsOf = map[*machine][]*machine{}
	for _, aggregator := range s.all("aggregator") {
		for _, agent := range s.all("agent") {
			if calls[[2]string{aggregator.id, agent.id}] {
				agentsOf[aggregator] = append(agentsOf[aggregator], agent)
			}
		}
	}
	return merger, agentsOf
}

// block drops the calls that some machines make to others, as a firewall does. Calls the other way still get their replies.
func (s *story) block(from, to []*machine) {
	s.net.change(func() {
		for _, caller := range from {
			for _, callee := range to {
				s.net.blocked[[2]string{caller.id, callee.id}] = caller != callee
			}
		}
	})
}

func (s *story) ofRoles(roles ...string) (machines []*machine) {
	for _, role := range roles {
		machines = append(machines, s.all(role)...)
	}
	return machines
}

// requireFresh has the hosts write, and requires that some engines answer from summaries each second, within cutLag.
func (s *story) requireFresh(engines []*machine, length time.Duration) {
	for second := range int(length.Seconds()) {
		now := time.Now().UnixMilli()
		if host := second % 10; host < cutHosts {
			s.tryToWrite(host, now-now%interval)
		}
		r := query.Request{Query: shapes[0].expr, Start: now, End: now, MaxLag: cutLag, Origin: query.FromSummary}
		for _, m := range engines {
			s.clients.Go(func() {
				if err := s.answer(m, shapes[0], r, s.sent); err != nil && !s.t.Failed() {
					s.t.Errorf("%s, %d s into the fault: %v", m.id, second, err)
				}
			})
		}
		time.Sleep(time.Second)
	}
	s.clients.Wait()
}

// tryToWrite sends a host's sample to the agent of its number, once, in the background.
func (s *story) tryToWrite(host int, at int64) {
	s.running.Go(func() { _ = s.write(s.all("agent")[host], []sample{{host, at}}, nil) })
}

func (s *story) status() admin.Status {
	status, err := controlapi.Ask(s.ctx, s.controllers(s.client), admin.StatusMethod, wire.Empty{})
	require.NoError(s.t, err)
	return status
}

func TestAHalfCutOffAggregatorCostsNoMoreThanADeadOne(t *testing.T) {
	longtest.Skip(t)
	for name, fault := range map[string]func(c *cutStory, victim []*machine){
		"dead":                func(c *cutStory, victim []*machine) { c.pause(true, victim...) },
		"no agents, no store": func(c *cutStory, victim []*machine) { c.block(victim, c.ofRoles("agent", "raw")) },
		"no aggregators":      func(c *cutStory, victim []*machine) { c.block(victim, c.ofRoles("aggregator")) },
		"only controllers":    func(c *cutStory, victim []*machine) { c.block(victim, c.ofRoles("agent", "raw", "aggregator")) },
		"not called by peers": func(c *cutStory, victim []*machine) { c.block(c.ofRoles("aggregator"), victim) },
		"not called by half the engines": func(c *cutStory, victim []*machine) {
			c.block(c.all("engine")[:6], victim)
		},
		"cut during a pull": func(c *cutStory, victim []*machine) {
			c.meddle(func(m message) fate {
				if m.from == victim[0].id && m.method == pull.AgentPanes.Name {
					for _, callee := range c.ofRoles("agent", "raw") {
						c.net.blocked[[2]string{m.from, callee.id}] = true
					}
				}
				return fate{}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			withCuts(t, 12, func(c *cutStory) {
				fault(c, []*machine{c.merger})
				c.requireFresh(c.all("engine"), 90*time.Second)
				require.Empty(c.t, c.status().LateAgents)
			})
		})
	}
}

func TestAnAggregatorWithoutTheStoreHandsOverADeadAgentsShard(t *testing.T) {
	longtest.Skip(t)
	withCuts(t, 12, func(c *cutStory) {
		c.pause(true, c.agentsOf[c.merger][0])
		c.requireFresh(c.all("engine"), 30*time.Second)
		c.block([]*machine{c.merger}, c.all("raw"))
		c.requireFresh(c.all("engine"), 90*time.Second)
	})
}

// The shard's agent is dead, so its panes need the store. If only reads fail, its rounds still work.
func TestAnAggregatorWithoutTheStoreHandsOverAShardWhosePanesNeedIt(t *testing.T) {
	for name, cut := range map[string]func(s *story, victim *machine){
		"dropped": func(s *story, victim *machine) { s.block([]*machine{victim}, s.all("raw")) },
		"only reads": func(s *story, victim *machine) {
			s.meddle(func(m message) fate { return fate{loseRequest: m.from == victim.id && m.method == storeapi.ReadMethod} })
		},
		"refused": func(s *story, victim *machine) {
			s.meddle(func(m message) fate { return fate{loseRequest: m.from == victim.id && m.to == "raw-0"} })
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *story) {
				s.burst(0, 0)
				time.Sleep(time.Minute)
				s.crash(s.all("agent")[0], s.rng)
				var victim *machine
				s.count(func(m message) bool {
					if standInRead(m) {
						victim = s.machine(m.from)
					}
					return false
				}, func() { s.rebuild(29 * time.Hour) })

				cut(s, victim)
				s.installHistory(s.rng, time.Hour)
				require.NoError(s.t, s.wait(s.all("engine")[0]))
				s.reviewBursts(s.sent, s.bursts)
			})
		})
	}
}

// With one aggregator there is nobody to fail over to, and each engine should learn why within one round's time.
func TestEnginesShareARoundThatFails(t *testing.T) {
	withCuts(t, 12, func(c *cutStory) {
		for _, m := range c.all("aggregator") {
			if m != c.merger {
				c.crash(m, c.rng)
			}
		}
		time.Sleep(30 * time.Second)
		c.block([]*machine{c.merger}, c.ofRoles("agent", "raw"))
		c.writeNowEverywhere()
		time.Sleep(45 * time.Second)
		now := time.Now().UnixMilli()
		r := query.Request{Query: shapes[0].expr, Start: now, End: now, MaxLag: cutLag, Origin: query.FromSummary}
		for _, id := range c.holders() {
			require.ErrorContains(c.t, c.answer(c.machine(id), shapes[0], r, c.sent), "raw store")
		}
	})
}

func TestAShardReturnsToItsAggregatorAfterACut(t *testing.T) {
	withCuts(t, 3, func(c *cutStory) {
		c.block([]*machine{c.merger}, c.ofRoles("agent", "raw"))
		c.requireFresh(c.all("engine"), time.Minute)

		// Its agents still answer the aggregator that has taken over, so they are not to be removed.
		remove := admin.DrainRequest{Node: c.agentsOf[c.merger][0].id, Action: admin.Remove}
		_, err := controlapi.Ask(c.ctx, c.controllers(c.client), admin.DrainMethod, remove)
		require.ErrorContains(c.t, err, "still answers")

		c.net.change(func() { clear(c.net.blocked) })
		c.requireFresh(c.all("engine"), time.Minute)
		_, agentsOf := c.routes()
		require.Equal(c.t, c.agentsOf, agentsOf)
	})
}

// A region may have forty shards. Neither the cut-off merger nor the engines have room for them all.
func TestACutOffMergerLeavesTheRegionToTheNext(t *testing.T) {
	withCuts(t, 3, func(c *cutStory) {
		c.block([]*machine{c.merger}, c.all("aggregator"))
		stray := c.count(func(m message) bool {
			tookOver := m.from == c.merger.id && m.method == pull.AgentPanes.Name && !slices.Contains(c.agentsOf[c.merger], c.machine(m.to))
			return tookOver || fromEngineToShard(m)
		}, func() { c.requireFresh(c.all("engine"), time.Minute) })
		require.Zero(c.t, stray)
	})
}

// One node of each role loses its calls to all nodes of another role, or theirs to it.
func TestNoOneWayCutOfOneNodeTakesSummariesAway(t *testing.T) {
	longtest.Skip(t)
	calls := map[string][]string{
		"agent":      {"raw"},
		"aggregator": {"agent", "aggregator", "raw", "controller"},
		"engine":     {"aggregator", "engine", "raw", "controller"},
		"controller": {"agent", "aggregator", "engine", "raw"},
	}
	for caller, callees := range calls {
		for _, callee := range callees {
			t.Run(fmt.Sprintf("one %s to any %s", caller, callee), func(t *testing.T) {
				withCuts(t, 3, func(c *cutStory) {
					victim := c.oneOf(caller)
					c.block([]*machine{victim}, c.all(callee))
					c.requireFresh(c.all("engine"), time.Minute)
				})
			})
			t.Run(fmt.Sprintf("any %s to one %s", caller, callee), func(t *testing.T) {
				withCuts(t, 3, func(c *cutStory) {
					c.block(c.all(caller), []*machine{c.oneOf(callee)})
					if callee == "raw" && (caller == "aggregator" || caller == "engine") {
						c.requireDatedGraphs() // No round can do without the log.
						return
					}
					c.requireFresh(c.all("engine"), time.Minute)
				})
			})
		}
	}
}

// requireDatedGraphs lets summaries grow old, and requires that every engine still draws them, rightly and with their age.
func (s *story) requireDatedGraphs() {
	s.writeNowEverywhere()
	time.Sleep(2 * time.Minute)
	for _, m := range s.all("engine") {
		r := lastHalfHour()
		r.Start = r.End - 5*60_000
		a, err := m.engine.Queries.Query(s.ctx, r)
		require.NoError(s.t, err, m.id)
		require.True(s.t, a.Outdated || a.Origin != query.FromSummary)
		require.NoError(s.t, s.sent.check(shapes[0], r, a, time.Now(), 0))
		a.Close()
	}
}

// oneOf returns the node of a role that matters most: the merger, a holder of the summary, or the leader.
func (c *cutStory) oneOf(role string) *machine {
	switch role {
	case "aggregator":
		return c.merger
	case "engine":
		return c.machine(c.holders()[0])
	}
	return c.all(role)[0]
}

func TestAnAggregatorThatLosesLargePacketsIsPassedOver(t *testing.T) {
	withCuts(t, 1, func(c *cutStory) {
		mended := make(chan struct{})
		defer close(mended)
		c.meddle(func(m message) fate {
			if m.to == c.merger.id && m.method == pull.ShardPanes.Name {
				return fate{holdReply: mended}
			}
			return fate{}
		})
		c.requireFresh(c.all("engine"), 2*time.Minute)
	})
}
