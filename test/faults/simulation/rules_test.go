package simulation

import (
	"context"
	"fmt"
	"math"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/notifier"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/rulegroup"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/serve/ruler"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

const storyRules = `
groups:
  - name: hosts
    interval: 15s
    rules:
      - {record: "fleet:up", expr: sum(up)}
      - {record: "host:hot", expr: heat > 1}
      - {alert: Hot, expr: "min_over_time(heat[1m]) > 1 and delta(heat[1m]) >= 0", for: 2m, labels: {about: "{{ $labels.about }}x"}}
      - {alert: AnyHot, expr: "max(max_over_time(heat[1m])) > 2"}
      - {alert: Dead, expr: "count_over_time(up[1h]) unless count_over_time(up[3m])", for: 1m}
      - {alert: Quiet, expr: "absent_over_time(up[1m])"}
  - name: readers
    interval: 15s
    rules:
      - {alert: RecordedHot, expr: "host:hot > 2"}
`

// alertmanager notes when each alert fires and is resolved, as a real one would.
type alertmanager struct {
	mu sync.Mutex
	// pages are by alert name, then any host or region.
	pages map[string][]page
}

type page struct{ from, until time.Time }

func (a *alertmanager) Send(alerts ...*notifier.Alert) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, alert := range alerts {
		name := strings.TrimSpace(alert.Name() + " " + alert.Labels.Get("host") + alert.Labels.Get("region"))
		pages := a.pages[name]
		if len(pages) > 0 && pages[len(pages)-1].until.After(time.Now()) {
			pages[len(pages)-1].until = alert.EndsAt
		} else if !alert.Resolved() {
			a.pages[name] = append(pages, page{time.Now(), alert.EndsAt})
		}
	}
}

func (*alertmanager) Delivery() ruler.Delivery                      { return ruler.Delivery{} }
func (*alertmanager) Inherit(*notifier.Alert, time.Duration)        {}
func (*alertmanager) TakenUntil(labels.Labels, time.Time) time.Time { return time.Time{} }
func (*alertmanager) SendErrand(ruler.Errand)                       {}
func (*alertmanager) SetCutOff(bool)                                {}
func (*alertmanager) Alertmanagers() []*url.URL                     { return nil }
func (*alertmanager) DroppedAlertmanagers() []*url.URL              { return nil }

// ruled is a story in two regions whose engines run storyRules, and whose hosts write every 15 s and keep a backlog.
type ruled struct {
	twoRegions
	alertmanager
	rulers         map[*machine]*ruler.Ruler
	rulesInstalled time.Time
	// heat has that metric's value by host. The default is 0, and NaN stops the host.
	heat sync.Map
}

func withRules(t *testing.T, script func(*ruled)) { withRulesOn(t, inFolder, script) }

func withRulesOn(t *testing.T, layout layout, script func(*ruled)) {
	inTwoRegionsOn(t, layout, func(regions twoRegions) {
		s := &ruled{twoRegions: regions, alertmanager: alertmanager{pages: map[string][]page{}}, rulers: map[*machine]*ruler.Ruler{}}
		for _, m := range s.all("agent") {
			s.running.Go(func() { s.keepScraping(m) })
			time.Sleep(upTo(s.rng, 15*time.Second))
		}
		time.Sleep(time.Minute)
		s.rulesInstalled = time.Now()
		for _, m := range s.all("engine") {
			s.startRuler(m)
		}
		time.Sleep(time.Minute + upTo(s.rng, 15*time.Second))
		script(s)
	})
}

func (s *ruled) keepScraping(m *machine) {
	var backlog [][]series.Series
	for next := time.Now(); await.Sleep(s.ctx, time.Until(next)); {
		for ; !next.After(time.Now()); next = next.Add(15 * time.Second) {
			var scrape []series.Series
			for i := range hostsPerAgent {
				host := fmt.Sprint(m.id, "-", i)
				heat, _ := s.heat.LoadOrStore(host, 0.0)
				if !math.IsNaN(heat.(float64)) {
					scrape = append(scrape, one(next.UnixMilli(), 1, "__name__", "up", "host", host), one(next.UnixMilli(), heat.(float64), "__name__", "heat", "host", host))
				}
			}
			backlog = append(backlog, scrape)
		}
		ctx, cancel := context.WithDeadline(s.ctx, next)
		for _, agent, _ := s.process(m); len(backlog) > 0; backlog = backlog[1:] {
			_, err := agent.Write(ctx, slices.Clone(backlog[0]))
			if err != nil {
				break
			}
		}
		cancel()
	}
}

// startRuler also starts the engine, if it has crashed.
func (s *ruled) startRuler(m *machine) {
	s.start(m)
	life, _, engine := s.process(m)
	r := engine.NewRuler(&node.Node{Peers: life, Log: s.log, Metrics: prometheus.NewRegistry()}, ruler.Settings{Interval: time.Minute, Patience: rulegroup.DefaultPatience}, &s.alertmanager)
	installRules(r, "default", []plan.RuleGroup{{File: "story.yaml", Text: storyRules}}, s.rulesInstalled)
	s.rulers[m] = r
	s.running.Go(func() { r.Run(life.ctx, nil) })
}

func installRules(r *ruler.Ruler, owner string, groups []plan.RuleGroup, at time.Time) {
	r.Install(owner, rulegroup.Revise(nil, groups, at.UnixMilli()), at)
}

// runner returns the engine that runs the first group.
func (s *ruled) runner() *machine {
	live := slices.IndexFunc(s.all("engine"), func(m *machine) bool { return m.life != nil })
	groups, err := s.rulers[s.all("engine")[live]].Groups(s.ctx)
	require.NoError(s.t, err)
	return s.machine(groups[0].Engine)
}

// requirePages checks all the pages so far. One that is over ends in " resolved".
func (s *ruled) requirePages(want ...string) {
	s.t.Helper()
	s.mu.Lock()
	defer s.mu.Unlock()
	var got []string
	for name, pages := range s.pages {
		for _, p := range pages {
			if p.until.After(time.Now()) {
				got = append(got, name)
			} else {
				got = append(got, name+" resolved")
			}
		}
	}
	require.ElementsMatch(s.t, want, got)
}

func (s *ruled) firstPage(name string) time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	require.NotEmpty(s.t, s.pages[name])
	return s.pages[name][0].from
}

// stored evaluates an expression on the store, half a minute ago.
func (s *ruled) stored(expr string) map[string]float64 {
	at := time.Now().Add(-30 * time.Second).UnixMilli()
	answer, err := s.runner().engine.Queries.Query(s.ctx, query.Request{Query: expr, Start: at, End: at, Origin: query.FromStore})
	require.NoError(s.t, err)
	defer answer.Close()
	values := map[string]float64{}
	for _, sample := range query.Plain(answer.Value).(promql.Vector) {
		values[sample.Metric.Get(labels.AlertName)+sample.Metric.Get("host")] += sample.F
	}
	return values
}

func TestAGroupMovesWithItsAlerts(t *testing.T) {
	longtest.Skip(t)
	for name, fault := range map[string]func(s *ruled, m *machine) (mend func()){
		"crash": func(s *ruled, m *machine) func() {
			s.crash(m, s.rng)
			return func() { s.startRuler(m) }
		},
		"cut off from the store": func(s *ruled, m *machine) func() {
			s.severAll(true, m, s.all("raw")...)
			return func() { s.severAll(false, m, s.all("raw")...) }
		},
		"run by two": func(s *ruled, m *machine) func() {
			s.severAll(true, m, s.all("engine")...)
			return func() { s.severAll(false, m, s.all("engine")...) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			withRules(t, func(s *ruled) {
				s.heat.Store("agent-0-0", 2.0)
				s.heat.Store("agent-0-1", 2.0)
				time.Sleep(4 * time.Minute)
				s.heat.Store("agent-0-2", 2.0)
				heated := time.Now()
				time.Sleep(2 * time.Minute)
				s.requirePages("Hot agent-0-0", "Hot agent-0-1")

				s.heat.Store("agent-0-1", 0.0)
				mend := fault(s, s.runner())
				time.Sleep(2 * time.Minute)
				want := []string{"Hot agent-0-0", "Hot agent-0-1 resolved", "Hot agent-0-2"}
				s.requirePages(want...)
				require.WithinRange(s.t, s.firstPage("Hot agent-0-2"), heated.Add(165*time.Second), heated.Add(205*time.Second))
				require.Equal(s.t, map[string]float64{"agent-0-0": 2, "agent-0-2": 2}, s.stored("host:hot"))
				require.Equal(s.t, map[string]float64{"Hotagent-0-0": 1, "Hotagent-0-2": 1}, s.stored("ALERTS"))

				time.Sleep(3 * time.Minute)
				mend()
				time.Sleep(5 * time.Minute)
				s.requirePages(want...)
				require.Contains(s.t, []float64{59, 60}, s.stored("count_over_time(fleet:up[15m])")[""])
				require.Equal(s.t, map[string]float64{"": 4 * hostsPerAgent}, s.stored("sum(avg_over_time(fleet:up[15m]))"))
			})
		})
	}
}

func TestACutOffRegionGivesOnePage(t *testing.T) {
	longtest.Skip(t)
	withRules(t, func(s *ruled) {
		s.heat.Store("agent-0-0", 2.0)
		s.heat.Store("agent-3-0", 3.0)
		time.Sleep(4 * time.Minute)
		inWest := []string{"Hot agent-3-0", "RecordedHot agent-3-0", "AnyHot"}
		s.requirePages(append(inWest, "Hot agent-0-0")...)

		s.cutWest(true)
		time.Sleep(2 * time.Minute)
		s.requirePages(append(inWest, "Hot agent-0-0", "TerraceDataMissing west")...)
		s.heat.Store("agent-0-0", 0.0)
		s.heat.Store("agent-0-1", 2.0)
		s.heat.Store("agent-0-2", math.NaN())
		time.Sleep(6 * time.Minute)
		s.crash(s.runner(), s.rng)
		time.Sleep(6 * time.Minute)
		inEast := []string{"Hot agent-0-0 resolved", "Hot agent-0-1", "Dead agent-0-2"}
		s.requirePages(slices.Concat(inWest, inEast, []string{"TerraceDataMissing west"})...)

		s.cutWest(false)
		time.Sleep(4 * time.Minute)
		s.requirePages(slices.Concat(inWest, inEast, []string{"TerraceDataMissing west resolved"})...)
		s.heat.Store("agent-3-0", 0.0)
		time.Sleep(2 * time.Minute)
		s.requirePages(append(inEast, "TerraceDataMissing west resolved", "Hot agent-3-0 resolved", "RecordedHot agent-3-0 resolved", "AnyHot resolved")...)
	})
}

func TestAnOutageOfTheStoreGivesOnePage(t *testing.T) {
	longtest.Skip(t)
	withRules(t, func(s *ruled) {
		s.heat.Store("agent-0-0", 3.0)
		time.Sleep(4 * time.Minute)
		runner := s.runner()
		s.pause(true, s.all("raw")...)
		time.Sleep(75 * time.Second)
		firing := []string{"Hot agent-0-0", "RecordedHot agent-0-0", "AnyHot"}
		s.requirePages(append(firing, "TerraceRawStoreDown")...)
		s.crash(runner, s.rng)
		time.Sleep(8 * time.Minute)
		s.requirePages(append(firing, "TerraceRawStoreDown")...)

		// The senders are slower to return than the store.
		s.severAll(true, s.all("raw")[0], s.all("agent")...)
		s.pause(false, s.all("raw")...)
		time.Sleep(time.Minute)
		s.severAll(false, s.all("raw")[0], s.all("agent")...)
		time.Sleep(6 * time.Minute)
		s.requirePages(append(firing, "TerraceRawStoreDown resolved")...)
		require.Equal(s.t, map[string]float64{"": 4 * hostsPerAgent}, s.stored("min_over_time(fleet:up[1h])"))
	})
}

func TestAnEngineThatDiesWithTheStoreResolvesNoAlert(t *testing.T) {
	longtest.Skip(t)
	withRules(t, func(s *ruled) {
		s.heat.Store("agent-0-0", 2.0)
		s.heat.Store("agent-0-1", 2.0)
		time.Sleep(4 * time.Minute)
		s.heat.Store("agent-0-1", 0.0)
		time.Sleep(time.Minute)
		s.crash(s.runner(), s.rng)
		s.pause(true, s.all("raw")...)
		time.Sleep(10 * time.Minute)
		s.requirePages("Hot agent-0-0", "Hot agent-0-1 resolved", "TerraceRawStoreDown")

		s.pause(false, s.all("raw")...)
		time.Sleep(6 * time.Minute)
		s.requirePages("Hot agent-0-0", "Hot agent-0-1 resolved", "TerraceRawStoreDown resolved")
	})
}

func TestAnAlertOfARuleThatWasJustPutBackIsResolvedByTheNextEngine(t *testing.T) {
	withRules(t, func(s *ruled) {
		quick := []plan.RuleGroup{{Text: `groups: [{name: g, interval: 1s, rules: [{alert: Warm, expr: heat > 0, for: 1s}]}]`}}
		install := func(groups []plan.RuleGroup, wait time.Duration) {
			for _, r := range s.rulers {
				installRules(r, "a", groups, time.Now())
			}
			time.Sleep(wait)
		}
		s.heat.Store("agent-0-0", 1.0)
		install(quick, time.Minute)
		s.heat.Store("agent-0-0", 0.0)
		install(nil, 400*time.Millisecond)
		install(quick, 2500*time.Millisecond)
		s.requirePages("Warm agent-0-0 resolved", "Warm agent-0-0")
		for _, m := range s.all("engine") {
			s.crash(m, s.rng)
		}
		time.Sleep(30 * time.Second)
		s.startRuler(s.all("engine")[0])
		install(quick, time.Minute)
		s.requirePages("Warm agent-0-0 resolved", "Warm agent-0-0 resolved")
	})
}

// What a rule writes late must not pass for a backlog of the hosts that it is about.
func TestARuleWithAnOffsetMakesNoHostMissing(t *testing.T) {
	longtest.Skip(t)
	withRules(t, func(s *ruled) {
		for _, r := range s.rulers {
			installRules(r, "late", []plan.RuleGroup{{Text: `groups: [{name: g, interval: 15s, query_offset: 2m, rules: [{record: "host:up", expr: up}]}]`}}, time.Now())
		}
		time.Sleep(4 * time.Minute)
		require.Len(s.t, s.stored("host:up"), 4*hostsPerAgent)
		s.requirePages()
	})
}

func TestRulesNeedNoRoundsOfTheirOwn(t *testing.T) {
	longtest.Skip(t)
	withRules(t, func(s *ruled) {
		calls := func(rules string) (rounds, reads int64) {
			for _, r := range s.rulers {
				installRules(r, "default", []plan.RuleGroup{{Text: "groups: [{name: g, interval: 15s, rules: [" + rules + "]}]"}}, time.Now())
			}
			time.Sleep(time.Minute)
			wait := func() { time.Sleep(2 * time.Minute) }
			rounds = s.count(func(m message) bool { return m.method == pull.ShardChanges.Name }, wait)
			reads = s.count(func(m message) bool { return readsSamples(m) && strings.HasPrefix(m.from, "engine") }, wait)
			return rounds, reads
		}
		without, _ := calls("")
		with, reads := calls(strings.Repeat(`{record: "fleet:up", expr: sum(up)},`, 20))
		require.Positive(s.t, without)
		require.InEpsilon(s.t, without, with, 0.1)
		require.LessOrEqual(s.t, reads, int64(2), "the mend of each minute reads the stored points of the whole group at once")
		require.Equal(s.t, map[string]float64{"": 12}, s.stored("count_over_time(fleet:up[3m])"))
	})
}
