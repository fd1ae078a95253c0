package simulation

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// sendOldHost writes a minute of `up` for a host that nobody has heard of, and ends the series.
func (s *ruled) sendOldHost(through *machine, from time.Time) {
	var all []series.Series
	for i, v := range []float64{1, 1, 1, 1, math.Float64frombits(value.StaleNaN)} {
		all = append(all, one(from.Add(time.Duration(i)*15*time.Second).UnixMilli(), v, "__name__", "up", "host", "old"))
	}
	life, agent, _ := s.process(through)
	for _, scrape := range all {
		refusals, err := agent.Write(life.ctx, []series.Series{scrape})
		require.NoError(s.t, err)
		require.Empty(s.t, refusals)
	}
}

// requireFleetUp checks that fleet:up has each of its points since its second minute, and by how much they exceed the usual sum in all.
func (s *ruled) requireFleetUp(excess float64) {
	s.t.Helper()
	minutes := int(time.Since(s.rulesInstalled)/time.Minute) - 1
	require.Equal(s.t, map[string]float64{"": float64(4 * minutes)}, s.stored(fmt.Sprintf("count_over_time(fleet:up[%dm])", minutes)))
	require.Equal(s.t, map[string]float64{"": float64(4*minutes*4*hostsPerAgent) + excess}, s.stored(fmt.Sprintf("sum_over_time(fleet:up[%dm])", minutes)))
}

// No round can tell an engine with an empty disk of a write from before its start.
func TestEnginesThatLostTheirDisksMendWhatWasWrittenMeanwhile(t *testing.T) {
	longtest.Skip(t)
	withRules(t, func(s *ruled) {
		time.Sleep(14 * time.Minute)
		for _, m := range s.all("engine") {
			s.crash(m, s.rng)
			m.disk = newDisk()
		}
		s.sendOldHost(s.east[0], s.rulesInstalled.Add(2*time.Minute))
		time.Sleep(2 * time.Minute)
		for _, m := range s.all("engine") {
			s.startRuler(m)
		}
		time.Sleep(3 * time.Minute)
		s.requireFleetUp(4)
	})
}

func TestRecordedPointsAreMendedAfterTheStoreGoesBack(t *testing.T) {
	longtest.Skip(t)
	for name, goBack := range goingBack {
		t.Run(name, func(t *testing.T) {
			withRules(t, func(s *ruled) {
				time.Sleep(3 * time.Minute)
				backup := s.copyStore()
				s.sendOldHost(s.east[0], s.rulesInstalled.Add(2*time.Minute))
				time.Sleep(3 * time.Minute)
				goBack(s.story, backup)
				time.Sleep(10 * time.Minute)
				s.requireFleetUp(4)
			})
		})
	}
}

func TestRecordedPointsOutlastTheSamplesThatWereGivenUp(t *testing.T) {
	longtest.Skip(t)
	withRulesOn(t, layout{nodes: 1, logs: 4}, func(s *ruled) {
		for _, r := range s.rulers {
			installRules(r, "other", []plan.RuleGroup{{Text: `groups: [{name: g, interval: 15s, rules: [{record: scrapes, expr: "sum(count_over_time(up[30s]))"}]}]`}}, time.Now())
		}
		time.Sleep(2 * time.Minute)
		backup := s.copyStore()
		time.Sleep(4 * time.Minute)
		s.severAll(true, s.all("raw")[0], s.all("agent")...)
		before := s.stored("sum_over_time(scrapes[3m])")
		lostAt := time.Now()
		// The log of the recorded series keeps all that it has.
		layout := storeapi.Layout{Logs: s.layout.logs}
		s.revert(s.rng, backup, slices.DeleteFunc(layout.SampleLogs(), func(log int) bool { return log == layout.LogOf(plan.Unlabelled) })...)
		s.startRawNodes()
		time.Sleep(time.Minute)
		require.NotEmpty(s.t, s.gaps())
		for _, gap := range s.gaps() {
			require.NoError(s.t, s.admin.ClearGap(s.ctx, gap))
		}
		time.Sleep(4 * time.Minute)
		offset := time.Since(lostAt).Milliseconds()
		require.NotEqual(s.t, before, s.stored(fmt.Sprintf("sum_over_time(sum(count_over_time(up[30s]))[3m:15s] offset %dms)", offset)))
		require.Equal(s.t, before, s.stored(fmt.Sprintf("sum_over_time(scrapes[3m] offset %dms)", offset)))
	})
}

// Rules once waited for backlogs after any break, and in one run had not gone on 145 s after this one.
func TestRulesGoOnAsSoonAsAPausedStoreDoes(t *testing.T) {
	longtest.Skip(t)
	withRules(t, func(s *ruled) {
		for range 3 {
			s.pause(true, s.all("raw")...)
			time.Sleep(45 * time.Second)
			s.pause(false, s.all("raw")...)
			time.Sleep(50 * time.Second)
			require.Equal(s.t, map[string]float64{"": 1}, s.stored("count_over_time(fleet:up[15s])"))
			time.Sleep(2*time.Minute + upTo(s.rng, 15*time.Second))
			s.requireFleetUp(0)
		}
	})
}
