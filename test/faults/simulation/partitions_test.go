package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// So many groups, with few on each agent, have a summary split on the aggregators and spread over the engines.
const spreadGroups, spreadGroupsPerAgent = 2_000_000, 100

// withEngines starts more engines, until there are so many.
func (w *world) withEngines(n int) {
	w.add("engine", n-len(w.all("engine")))
	for _, m := range w.all("engine") {
		w.start(m)
	}
	time.Sleep(10 * time.Second)
}

// requireSpread checks that no one engine has all of a summary.
func (w *world) requireSpread(s *plan.Summary) {
	require.Greater(w.t, len(s.Held()), 1, s.Input)
	for _, m := range w.all("engine") {
		require.True(w.t, slices.ContainsFunc(s.Placement, func(holders []string) bool { return !slices.Contains(holders, m.id) }), "%s has all of %s", m.id, s.Input)
	}
}

func TestPartitionsOnFourEnginesSurviveFaults(t *testing.T) {
	for seed := *first; seed < *first+uint64(seedCount())/2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if !*steady {
				t.Parallel()
			}
			simulate(t, seed, spreadGroups, nil, func(w *world) {
				w.groupsPerAgent = spreadGroupsPerAgent
				w.withEngines(4)
			})
		})
	}
}

// spread installs a query whose one summary is spread over four engines, and returns that summary.
func (s *story) spread(expr string) *plan.Summary {
	s.withEngines(4)
	s.installQueries(s.rng, []plan.Query{{Name: "q", Expr: expr, History: time.Hour.Milliseconds(), Groups: spreadGroups, GroupsPerAgent: spreadGroupsPerAgent}})
	time.Sleep(time.Minute)
	summary := s.all("engine")[0].engine.Active().Summaries[0]
	s.requireSpread(summary)
	return summary
}

// writeServices gives each of 40 services a sample, in one write.
func (s *story) writeServices(at int64, value float64) {
	var all []series.Series
	for service := range 40 {
		all = append(all, series.Series{Labels: labels.FromStrings("__name__", "x", "host", "h0", "service", fmt.Sprint(service)), Samples: []series.Sample{{T: at, F: value}}})
	}
	life, agent, _ := s.process(s.all("agent")[0])
	_, err := agent.Write(life.ctx, all)
	require.NoError(s.t, err)
}

// at returns the points of an instant query, or nil if summaries do not serve it.
func (s *story) at(m *machine, expr string, t int64) map[point]float64 {
	_, _, engine := s.process(m)
	a, err := engine.Queries.Query(s.ctx, query.Request{Query: expr, Start: t, End: t, MaxLag: time.Minute, Origin: query.FromSummary})
	if err != nil {
		return nil
	}
	defer a.Close()
	return points(a)
}

func TestALostPartitionTakesOnlyItsOwnServices(t *testing.T) {
	tell(t, func(s *story) {
		const byService = `sum by (service) (max_over_time(x%s[5m]))`
		summary, at := s.spread(fmt.Sprintf(byService, "")), time.Now().Truncate(time.Minute).UnixMilli()
		s.writeServices(at, 1)
		time.Sleep(time.Minute)
		lost := summary.Placement[0]
		asker := s.all("engine")[slices.IndexFunc(s.all("engine"), func(m *machine) bool { return !slices.Contains(lost, m.id) })]
		require.Len(s.t, s.at(asker, fmt.Sprintf(byService, ""), at), 40)
		for _, m := range s.all("engine") {
			if slices.Contains(lost, m.id) {
				s.crash(m, s.rng)
			}
		}
		require.Nil(s.t, s.at(asker, fmt.Sprintf(byService, ""), at))
		for service := range 40 {
			holders := summary.Placement[summary.PartitionOf(fmt.Append(nil, service))-1]
			got := s.at(asker, fmt.Sprintf(byService, fmt.Sprintf(`{service="%d"}`, service)), at)
			if slices.Equal(holders, lost) {
				require.Nil(s.t, got, service)
			} else {
				require.Equal(s.t, map[point]float64{{fmt.Sprint(service), at}: 1}, got)
			}
		}
	})
}

// Each write raises all services to one value, and their partitions are repaired by different engines.
func TestAValueFromSeveralEnginesHasNoHalfOfAWrite(t *testing.T) {
	longtest.Skip(t)
	tell(t, func(s *story) {
		const byService = `sum by (service) (max_over_time(x[5m]))`
		s.spread(byService)
		s.meddle(func(m message) fate { return fate{delay: time.Duration(digest(m.body)%40) * time.Millisecond} })
		at, asker := time.Now().Add(-9*time.Minute).Truncate(time.Minute).UnixMilli(), s.all("engine")[0]
		s.writeServices(at-120_000, 1)
		time.Sleep(time.Minute)
		writing := time.Now().Add(time.Minute)
		s.clients.Go(func() {
			for n := int64(2); time.Now().Before(writing); n++ {
				s.writeServices(at-120_000+n, float64(n))
				time.Sleep(15 * time.Millisecond)
			}
		})
		whole := map[point]float64{{"", at}: 0}
		for ; time.Now().Before(writing); time.Sleep(20 * time.Millisecond) {
			if got := s.at(asker, "stddev("+byService+")", at); got != nil {
				require.Equal(s.t, whole, got)
			}
			require.Len(s.t, s.at(asker, byService, at), 40, "a value of one partition waits for no other")
		}
		s.clients.Wait()
		time.Sleep(45 * time.Second)
		require.Equal(s.t, whole, s.at(asker, "stddev("+byService+")", at), "once the writes have ended")
	})
}
