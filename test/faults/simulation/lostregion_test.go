package simulation

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// These stories check invariant 23 of docs/design.md.

// The queries of a story of a lost region. Every host writes up, and only those of the east write near.
const (
	shortOfAll  = "sum(count_over_time(up[5m]))"
	shortOfEast = "sum(count_over_time(near[5m]))"
	hourOfAll   = "sum(count_over_time(up[1h]))"
	dayOfAll    = "sum(count_over_time(up[1d]))"
)

// lostRegion is twoRegions with three aggregators in each, whose hosts report every half minute until the west is cut off.
type lostRegion struct {
	twoRegions
	// reports has when each agent's hosts have reported.
	reports map[*machine][]int64
}

func beforeLosingARegion(t *testing.T, engines int, exprs []string, script func(lostRegion)) {
	tell(t, func(s *story) {
		s.grow("agent", 4)
		s.grow("aggregator", 6)
		s.grow("engine", engines)
		for _, role := range []string{"agent", "aggregator"} {
			for i, m := range s.all(role) {
				m.region = []string{"east", "west"}[2*i/len(s.all(role))]
				s.restart(m, 0)
			}
		}
		time.Sleep(30 * time.Second)
		var queries []plan.Query
		for i, expr := range exprs {
			queries = append(queries, plan.Query{Name: fmt.Sprint("q", i), Expr: expr, History: time.Hour.Milliseconds()})
		}
		s.installQueries(s.rng, queries)
		l := lostRegion{twoRegions{s, s.all("agent")[:2], s.all("agent")[2:]}, map[*machine][]int64{}}
		l.goOn(s.all("agent"), 2*time.Minute)
		script(l)
	})
}

// goOn has some agents' hosts report, and requires that every engine has some queries fresh and right meanwhile.
func (l lostRegion) goOn(agents []*machine, length time.Duration, fresh ...string) {
	for range length / (30 * time.Second) {
		now := time.Now()
		l.report(agents, now, 1)
		l.send(l.east[0], l.east[0], "near", now, 1)
		for _, m := range agents {
			l.reports[m] = append(l.reports[m], now.UnixMilli())
		}
		time.Sleep(30 * time.Second)
		for _, expr := range fresh {
			l.requireFresh(expr)
		}
	}
}

func (l lostRegion) requireFresh(expr string) {
	window := map[string]time.Duration{shortOfAll: 5 * time.Minute, shortOfEast: 5 * time.Minute, hourOfAll: time.Hour, dayOfAll: 24 * time.Hour}[expr]
	for _, engine := range l.all("engine") {
		now := time.Now().UnixMilli()
		a, err := engine.engine.Queries.Query(l.ctx, query.Request{Query: expr, Start: now, End: now, MaxLag: 45 * time.Second, Origin: query.FromSummary})
		require.NoError(l.t, err, "%s on %s", expr, engine.id)
		want := 0
		for m, times := range l.reports {
			for _, at := range times {
				if at > a.EvaluatedAt-window.Milliseconds() && at <= a.EvaluatedAt && (expr != shortOfEast || m == l.east[0]) {
					want += hostsPerAgent
				}
			}
		}
		got := 0.0
		for _, sample := range query.Plain(a.Value).(promql.Vector) {
			got += sample.F
		}
		require.Equal(l.t, float64(want), got, expr)
		a.Close()
	}
}

// sourcesRead returns the sources that a read of samples names.
func sourcesRead(m message) []plan.Source {
	var call storeapi.Envelope[storeapi.Scope]
	preface, err := storeapi.ReadPreface(bytes.NewBuffer(m.body))
	if err != nil || wire.Decoder.Unmarshal(preface, &call) != nil {
		panic("a read has another format now")
	}
	return call.Request.Sources
}

// holdReads keeps some of the aggregators' reads from the store until release is called.
func (l lostRegion) holdReads(isHeld func(message) bool) (release func()) {
	released := make(chan struct{})
	l.meddle(func(m message) fate {
		if strings.HasPrefix(m.from, "aggregator") && m.method == storeapi.ReadMethod && isHeld(m) {
			return fate{holdRequest: released}
		}
		return fate{}
	})
	return func() { close(released) }
}

// Probes are held too, since they wait in the raw node's queue with the reads.
func TestRoundsGoOnThoughNoSampleOfALostRegionCanBeRead(t *testing.T) {
	beforeLosingARegion(t, 3, []string{shortOfEast, hourOfAll}, func(l lostRegion) {
		release := l.holdReads(func(message) bool { return true })
		l.cutWest(true)
		l.goOn(l.east, 4*time.Minute, shortOfEast)
		release()
		l.goOn(l.east, time.Minute)
		l.requireFresh(hourOfAll)
	})
}

func TestALostRegionsShortWindowsDoNotWaitForItsLongOnes(t *testing.T) {
	beforeLosingARegion(t, 3, []string{shortOfAll, hourOfAll, dayOfAll}, func(l lostRegion) {
		var hurried int
		defer l.holdReads(func(m message) bool {
			span := spanRead(m.body)
			isLong := span.To-span.From >= 59*60_000
			if isLong && m.priority.Newest() {
				hurried++
			}
			return isLong
		})()
		l.cutWest(true)
		l.goOn(l.east, 4*time.Minute, shortOfAll)
		l.net.change(func() { require.Zero(l.t, hurried, "a raw node would put these among the reads of short windows") })
	})
}

func TestALostHostIsReadAFewTimesWhateverTheNumberOfEngines(t *testing.T) {
	for _, engines := range []int{2, 12} {
		t.Run(fmt.Sprint(engines), func(t *testing.T) {
			if engines == 2 {
				longtest.Skip(t)
			}
			all := []string{shortOfAll, hourOfAll, dayOfAll}
			beforeLosingARegion(t, engines, all, func(l lostRegion) {
				reads, readers := map[plan.Source]int{}, map[plan.Source]map[string]bool{}
				l.meddle(func(m message) fate {
					if !standInRead(m) {
						return fate{}
					}
					for _, source := range sourcesRead(m) {
						reads[source]++
						if readers[source] == nil {
							readers[source] = map[string]bool{}
						}
						readers[source][m.from] = true
					}
					return fate{delay: 2 * time.Second}
				})
				l.cutWest(true)
				l.goOn(l.east, time.Minute)
				l.goOn(l.east, 7*time.Minute, all...)
				l.meddle(nil)
				require.Len(l.t, reads, len(l.west)*hostsPerAgent)
				for source, by := range readers {
					require.Len(l.t, by, 1, "the aggregators that read %s", source)
				}
				// One read counts it, and each long class has one. Those of the five minutes each last a minute and a half or more.
				require.LessOrEqual(l.t, slices.Max(slices.Collect(maps.Values(reads))), 1+2+4)
			})
		})
	}
}

// Five minutes after their last samples, hosts stop counting as behind. The ruler would take the region for sound if they did not then count as silent.
func TestALostRegionStaysNamedThoughItsHostsCannotBeCounted(t *testing.T) {
	beforeLosingARegion(t, 1, []string{shortOfEast, hourOfAll, shortOfAll}, func(l lostRegion) {
		defer l.holdReads(func(m message) bool { return !m.priority.Newest() })()
		l.cutWest(true)
		l.goOn(l.east, 30*time.Second)
		for range 16 {
			l.goOn(l.east, 30*time.Second)
			now := time.Now().UnixMilli()
			a, err := l.all("engine")[0].engine.Queries.Query(l.ctx, query.Request{Query: shortOfAll, Start: now, End: now, MaxLag: time.Minute, Origin: query.FromSummary})
			require.NoError(l.t, err)
			require.Equal(l.t, len(l.west)*hostsPerAgent, a.SourcesBehind+a.SourcesSilent)
			warnings, _ := a.Notes(shortOfAll)
			require.Contains(l.t, fmt.Sprint(warnings), `12 of 12 sources in region "west"`)
			a.Close()
		}
	})
}
