package simulation

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

const hostsPerAgent = 6

// twoRegions is a story with one aggregator and two agents in the east, and the same in the west. Each agent has six hosts.
// One of its three engines holds no summary.
type twoRegions struct {
	*story
	east, west []*machine
}

func inTwoRegions(t *testing.T, script func(twoRegions)) { inTwoRegionsOn(t, inFolder, script) }

func inTwoRegionsOn(t *testing.T, layout layout, script func(twoRegions)) {
	tellOn(t, layout, func(s *story) {
		s.grow("agent", 4)
		s.grow("engine", 3)
		for _, role := range []string{"agent", "aggregator"} {
			for i, m := range s.all(role) {
				m.region = []string{"east", "west"}[2*i/len(s.all(role))]
				s.restart(m, 0)
			}
		}
		time.Sleep(30 * time.Second)
		s.installQueries(s.rng, []plan.Query{{Name: "up", Expr: "sum(up)", History: planHistory.Milliseconds()}})
		script(twoRegions{s, s.all("agent")[:2], s.all("agent")[2:]})
	})
}

// report writes one sample for each host of some agents.
func (s twoRegions) report(agents []*machine, at time.Time, v float64) {
	for _, m := range agents {
		s.send(m, m, "up", at, v)
	}
}

// send writes a metric for each host of one agent, through another.
func (s twoRegions) send(of, through *machine, metric string, at time.Time, v float64) {
	var all []series.Series
	for host := range hostsPerAgent {
		all = append(all, series.Series{
			Labels:  labels.FromStrings("__name__", metric, "host", fmt.Sprint(of.id, "-", host)),
			Samples: []series.Sample{{T: at.UnixMilli(), F: v}},
		})
	}
	life, agent, _ := s.process(through)
	refusals, err := agent.Write(life.ctx, all)
	require.NoError(s.t, err)
	require.Empty(s.t, refusals)
}

// run has the hosts of some agents report every half minute.
func (s twoRegions) run(agents []*machine, length time.Duration) {
	for range length / (30 * time.Second) {
		s.report(agents, time.Now(), 1)
		time.Sleep(30 * time.Second)
	}
}

// cutWest cuts or mends the links between the west and everything else.
func (s twoRegions) cutWest(cut bool) {
	for _, near := range s.machines {
		for _, far := range s.machines {
			if near.region == "west" && far.region != "west" {
				s.sever(cut, near, far)
			}
		}
	}
}

// absent is what an answer says of the sources that it lacks.
type absent struct {
	behind, silent int
	// warning is a part of its one warning, if it has any.
	warning string
}

// requireAbsent asks every engine for the present, from summaries and from the store.
func (s twoRegions) requireAbsent(want absent) {
	s.t.Helper()
	s.requireAbsentFrom("sum(up)", want)
}

func (s twoRegions) requireAbsentFrom(expr string, want absent) {
	s.t.Helper()
	for _, m := range s.all("engine") {
		for _, origin := range []query.Origin{query.FromSummary, query.FromStore} {
			s.requireAnswer(m, query.Request{Query: expr, End: time.Now().UnixMilli(), Origin: origin}, want)
		}
	}
}

func (s twoRegions) requireAnswer(m *machine, r query.Request, want absent) {
	s.t.Helper()
	r.Start, r.MaxLag = r.End, time.Minute
	a, err := m.engine.Queries.Query(s.ctx, r)
	require.NoError(s.t, err)
	defer a.Close()
	require.Equal(s.t, [2]int{want.behind, want.silent}, [2]int{a.SourcesBehind, a.SourcesSilent}, "behind and silent, on %s from %s", m.id, r.Origin)
	warnings, _ := a.Notes(r.Query)
	if want.warning == "" {
		require.Empty(s.t, warnings)
		return
	}
	require.Len(s.t, warnings, 1)
	require.Contains(s.t, warnings[0], want.warning)
}

var (
	westIsOverdue = absent{behind: 2 * hostsPerAgent, warning: `12 of 12 sources in region "west" are overdue together`}
	westIsSilent  = absent{silent: 2 * hostsPerAgent, warning: `12 of 12 sources in region "west" fell silent together`}
)

func TestACutOffRegionIsWarnedOfUntilItIsBack(t *testing.T) {
	longtest.Skip(t)
	inTwoRegions(t, func(s twoRegions) {
		s.run(s.all("agent"), 2*time.Minute)
		s.requireAbsent(absent{})
		healthy := time.Now().Add(-time.Minute).UnixMilli()

		s.cutWest(true)
		s.run(s.east, 2*time.Minute)
		s.requireAbsent(westIsOverdue)
		s.run(s.east, 3*time.Minute)
		s.requireAbsent(westIsSilent)
		engine := s.all("engine")[0]
		s.requireAnswer(engine, query.Request{Query: "sum(up)", End: healthy}, absent{})
		s.requireAnswer(engine, query.Request{Query: "sum(another_metric)", End: time.Now().UnixMilli()}, absent{})

		// No node is left that saw them stop.
		s.run(s.east, 30*time.Minute)
		for _, m := range s.ofRoles("aggregator", "engine") {
			s.wipe(m)
		}
		s.run(s.east, time.Minute)
		s.requireAbsent(westIsSilent)

		s.cutWest(false)
		s.run(s.all("agent"), time.Minute)
		s.requireAbsent(absent{})
	})
}

func isSearch(m message) bool {
	return m.method == storeapi.Headers.Name && m.priority == schedule.Repair
}

func isStandInsRead(m message) bool {
	return strings.HasPrefix(m.from, "aggregator") && strings.HasPrefix(m.method, "raw/") && m.method != storeapi.Headers.Name
}

// An aggregator that takes up a shard must find out how its sources ended, and no round waits long for that.
func TestARegionStaysSilentWhileANewAggregatorLooksForItsEnd(t *testing.T) {
	longtest.Skip(t)
	for name, isSlow := range map[string]func(message) bool{"a slow search": isSearch, "slow stand-ins": isStandInsRead} {
		t.Run(name, func(t *testing.T) {
			inTwoRegions(t, func(s twoRegions) { s.requireSilenceOutlasts(isSlow, "aggregator") })
		})
	}
}

func TestARegionStaysSilentWhileANewAggregatorLooksForItsEndAndEnginesAreNew(t *testing.T) {
	longtest.Skip(t)
	inTwoRegions(t, func(s twoRegions) { s.requireSilenceOutlasts(isSearch, "aggregator", "engine") })
}

func TestAnEngineThatCannotKnowWhoIsSilentSaysSo(t *testing.T) {
	longtest.Skip(t)
	inTwoRegions(t, func(s twoRegions) {
		s.run(s.all("agent"), 2*time.Minute)
		s.cutWest(true)
		s.run(s.east, 20*time.Minute)
		// Until its first round an engine counts from the store, so the search must outlast that.
		s.delayed(50*time.Second, isSearch)
		for _, m := range s.ofRoles("aggregator", "engine") {
			s.wipe(m)
		}
		tooLow := 0
		for range 30 {
			time.Sleep(time.Second)
			now := time.Now().UnixMilli()
			a, err := s.all("engine")[0].engine.Queries.Query(s.ctx, query.Request{Query: "sum(up)", Start: now, End: now, MaxLag: time.Minute})
			require.NoError(s.t, err)
			a.Close()
			if warnings, _ := a.Notes(""); a.SourcesSilent < westIsSilent.silent {
				tooLow++
				require.Contains(s.t, strings.Join(warnings, " "), "may be too low")
			}
		}
		require.Positive(s.t, tooLow, "the search was not slow enough to show it")
		s.delayed(0, isSearch)
		s.run(s.east, time.Minute)
		s.requireAbsent(westIsSilent)
	})
}

func TestAnAnswerNamesALostRegionWhereverItsRangeEnds(t *testing.T) {
	inTwoRegions(t, func(s twoRegions) {
		s.run(s.all("agent"), time.Minute)
		s.cutWest(true)
		s.run(s.east, 2*time.Minute)
		present := time.Now().Truncate(time.Minute).UnixMilli()
		for _, r := range []query.Request{
			{Query: "sum(up)", Start: present - 600_000, End: present + 6*3_600_000, Step: 60_000},
			{Query: "sum(up)", Start: present - 600_000, End: present + 6*3_600_000, Step: 60_000, Origin: query.FromStore},
			{Query: fmt.Sprintf("sum(up @ %d)", present/1000), Start: present - 600_000, End: present - 600_000},
			{Query: "sum(up offset (-5m*2))", Start: present - 600_000, End: present - 600_000},
			{Query: "sum(up offset -10m)", Start: present - 600_000, End: present - 600_000},
		} {
			r.MaxLag = time.Minute
			a, err := s.all("engine")[0].engine.Queries.Query(s.ctx, r)
			require.NoError(s.t, err)
			a.Close()
			require.Equal(s.t, westIsOverdue.behind, a.SourcesBehind, "%+v", r)
			require.Len(s.t, a.Outages, 1, "%+v", r)
		}
	})
}

func TestAnswersThatWaitOutAnOutageOfTheStoreCountTheHostsThatItLacks(t *testing.T) {
	inTwoRegions(t, func(s twoRegions) {
		s.run(s.all("agent"), time.Minute)
		ask := func() (*query.Answer, error) {
			now := time.Now().UnixMilli()
			return s.all("engine")[0].engine.Queries.Query(s.ctx, query.Request{Query: "sum(up)", Start: now, End: now, Origin: query.FromStore})
		}
		s.pause(true, s.all("aggregator")...) // So no round ends before the answers.
		s.pause(true, s.all("raw")...)
		time.Sleep(70 * time.Second)
		waited := make(chan *query.Answer)
		go func() {
			a, err := ask()
			assert.NoError(s.t, err)
			waited <- a
		}()
		time.Sleep(time.Second)
		s.pause(false, s.all("raw")...)
		first := <-waited
		next, err := ask()
		require.NoError(s.t, err)
		for _, a := range []*query.Answer{first, next} {
			a.Close()
			require.Equal(s.t, len(s.all("agent"))*hostsPerAgent, a.SourcesBehind)
			require.Len(s.t, a.Outages, 2)
		}
		require.True(s.t, first.Doubt.MayBeTooLow(), "a host might have caught up between its read and its count")
		require.Zero(s.t, next.Doubt)
		s.pause(false, s.all("aggregator")...)
	})
}

// requireSilenceOutlasts loses the west, and much later restarts the nodes of some roles while some calls are slow.
func (s twoRegions) requireSilenceOutlasts(isSlow func(message) bool, roles ...string) {
	s.run(s.all("agent"), 2*time.Minute)
	s.cutWest(true)
	s.run(s.east, 20*time.Minute)
	s.requireAbsent(westIsSilent)

	s.report(s.east, time.Now(), 1)
	s.delayed(3*time.Second, isSlow)
	for _, m := range s.ofRoles(roles...) {
		s.restart(m, 0)
	}
	for range 30 {
		time.Sleep(time.Second)
		now := time.Now().UnixMilli()
		for _, m := range s.all("engine") {
			a, err := m.engine.Queries.Query(s.ctx, query.Request{Query: "sum(up)", Start: now, End: now, MaxLag: 2 * time.Minute, Origin: query.FromSummary})
			require.NoError(s.t, err)
			a.Close()
			require.Equal(s.t, westIsSilent.silent, a.SourcesSilent, m.id)
			require.Len(s.t, a.Outages, 1, m.id)
		}
	}

	s.delayed(0, isSlow)
	s.cutWest(false)
	s.run(s.all("agent"), time.Minute)
	s.requireAbsent(absent{})
}

// No round can end while the aggregators are down, so the engines know only what the store tells them.
func TestAnEngineWithoutRoundsNamesACutOffRegion(t *testing.T) {
	inTwoRegions(t, func(s twoRegions) {
		s.run(s.all("agent"), time.Minute)
		s.pause(true, s.all("aggregator")...)
		s.cutWest(true)
		requireFromStore := func(want absent) {
			s.t.Helper()
			s.wipe(s.all("engine")[0])
			time.Sleep(time.Second)
			for _, m := range s.all("engine") {
				s.requireAnswer(m, query.Request{Query: "sum(up)", End: time.Now().UnixMilli(), Origin: query.FromStore}, want)
			}
		}
		s.run(s.east, time.Minute)
		requireFromStore(westIsOverdue)
		s.run(s.east, 5*time.Minute)
		requireFromStore(westIsSilent)

		s.cutWest(false)
		s.run(s.all("agent"), time.Minute)
		requireFromStore(absent{})
		s.pause(false, s.all("aggregator")...)
	})
}

func TestHostsWithImportedHistoryCountInTheirAgentsRegion(t *testing.T) {
	longtest.Skip(t)
	inTwoRegions(t, func(s twoRegions) {
		for _, m := range s.all("agent") {
			for host := range hostsPerAgent {
				name := fmt.Sprint(m.id, "-", host)
				var batch samplelog.Batch
				batch.Add(series.Series{
					Labels:  labels.FromStrings("__name__", "up", "host", name),
					Samples: []series.Sample{{T: time.Now().Add(-100 * time.Hour).UnixMilli(), F: 1}},
				})
				_, err := s.admin.Import(s.ctx, series.LogOf(plan.Source("host="+name), s.layout.logs), batch.Encode())
				require.NoError(s.t, err)
			}
		}
		s.run(s.all("agent"), 2*time.Minute)
		s.cutWest(true)
		s.run(s.east, 2*time.Minute)
		s.requireAbsent(westIsOverdue)
		s.run(s.east, 3*time.Minute)
		s.requireAbsent(westIsSilent)

		for _, m := range s.ofRoles("aggregator", "engine") {
			s.wipe(m)
		}
		s.run(s.east, 2*time.Minute)
		s.requireAbsent(westIsSilent)
		s.cutWest(false)
	})
}

// A rule that keeps the host's label writes that source for as long as its window has samples.
func TestARulerDoesNotHideASilentRegion(t *testing.T) {
	longtest.Skip(t)
	for name, last := range map[string]float64{"it ends its series": math.Float64frombits(value.StaleNaN), "it just stops": 1} {
		t.Run(name, func(t *testing.T) {
			inTwoRegions(t, func(s twoRegions) {
				record := func(v float64) {
					for _, m := range s.west {
						s.send(m, s.east[0], "host:up:avg1h", time.Now(), v)
					}
				}
				runWithRuler := func(agents []*machine, length time.Duration) {
					for range length / (30 * time.Second) {
						record(1)
						s.run(agents, 30*time.Second)
					}
				}
				forget := func() {
					for _, m := range s.all("aggregator") {
						s.wipe(m)
					}
				}
				s.run(s.all("agent"), time.Minute)
				runWithRuler(s.all("agent"), time.Minute)
				s.requireAbsent(absent{})

				s.cutWest(true)
				runWithRuler(s.east, 5*time.Minute)
				s.requireAbsent(westIsSilent)
				runWithRuler(s.east, 15*time.Minute)
				s.requireAbsent(westIsSilent)
				forget()
				runWithRuler(s.east, 2*time.Minute)
				s.requireAbsent(westIsSilent)

				record(last)
				s.run(s.east, 7*time.Minute)
				s.requireAbsent(westIsSilent)
				forget()
				s.run(s.east, time.Minute)
				s.requireAbsent(westIsSilent)
				both := query.Request{Query: "sum(up) or sum(host:up:avg1h)", End: time.Now().UnixMilli()}
				s.requireAnswer(s.all("engine")[0], both, westIsSilent)
			})
		})
	}
}

func TestRemovingItsAgentsEndsARegionsSilence(t *testing.T) {
	longtest.Skip(t)
	inTwoRegions(t, func(s twoRegions) {
		s.run(s.all("agent"), 2*time.Minute)
		s.cutWest(true)
		s.run(s.east, 6*time.Minute)
		s.requireAbsent(westIsSilent)

		s.node(s.west[0], admin.Remove)
		s.run(s.east, 30*time.Second)
		s.requireAbsent(absent{silent: hostsPerAgent})
		s.node(s.west[1], admin.Remove)
		s.run(s.east, 30*time.Second)
		s.requireAbsent(absent{})
	})
}

// The agents go on answering, and forget their hosts after some minutes.
func TestHostsOfARunningAgentAreSilentUnlessTheyEndTheirSeries(t *testing.T) {
	longtest.Skip(t)
	stale := math.Float64frombits(value.StaleNaN)
	inTwoRegions(t, func(s twoRegions) {
		s.run(s.all("agent"), 2*time.Minute)
		s.report(s.east, time.Now(), stale)
		time.Sleep(20 * time.Minute)
		s.requireAbsent(westIsSilent)
		for _, m := range s.all("aggregator") {
			s.wipe(m)
		}
		time.Sleep(time.Minute)
		s.requireAbsent(westIsSilent)

		s.report(s.west, time.Now(), stale)
		time.Sleep(90 * time.Second)
		s.requireAbsent(absent{})
	})
}

func TestASourceIsSilentForADayAfterItsLastSample(t *testing.T) {
	inTwoRegions(t, func(s twoRegions) {
		s.run(s.east, time.Minute)
		s.report(s.west, time.Now().Add(2*time.Minute-24*time.Hour), 1)
		require.NoError(s.t, s.wait(s.all("engine")[0]))
		s.run(s.east, 30*time.Second)
		s.requireAbsent(westIsSilent)
		s.run(s.east, 2*time.Minute)
		s.requireAbsent(absent{})

		s.report(s.west, time.Now().Add(-3*time.Hour), 1)
		s.run(s.east, 30*time.Second)
		s.requireAbsent(westIsSilent)
	})
}

// In both cases the hosts' agents go on answering, and another metric keeps each source live.
func TestAMetricStaysSilentThroughARestartOfItsAggregator(t *testing.T) {
	longtest.Skip(t)
	for name, keepLive := range map[string]func(twoRegions, *machine){
		"other scrapes go on": func(s twoRegions, m *machine) { s.send(m, m, "cpu", time.Now(), 1) },
		"a ruler goes on":     func(s twoRegions, m *machine) { s.send(m, s.east[0], "host:up:avg1h", time.Now(), 1) },
	} {
		t.Run(name, func(t *testing.T) {
			inTwoRegions(t, func(s twoRegions) {
				run := func(agents []*machine, length time.Duration) {
					for range length / (30 * time.Second) {
						for _, m := range s.west {
							keepLive(s, m)
						}
						s.run(agents, 30*time.Second)
					}
				}
				s.run(s.all("agent"), time.Minute)
				run(s.all("agent"), time.Minute)
				run(s.east, 20*time.Minute)
				s.requireAbsent(westIsSilent)

				for _, m := range s.all("aggregator") {
					s.wipe(m)
				}
				run(s.east, 3*time.Minute)
				s.requireAbsent(westIsSilent)
			})
		})
	}
}
