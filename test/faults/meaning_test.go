package faults

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

func TestMeaning(t *testing.T) {
	t.Parallel()
	const (
		planned   = `sum(rate(jump[5m]))`
		short     = `sum(rate(jump[1m]))`
		instant   = `sum(irate(jump[5m]))`
		steadyOne = `sum(rate(c[5m]))`
		top       = `topk(1, sum by (svc) (g))`
	)
	s := start(t, rig.Config{Agents: 2}, planned, steadyOne, top)
	step := func(at, before, after float64) func(float64) float64 {
		return func(t float64) float64 {
			if t < at {
				return before
			}
			return after
		}
	}

	s.run("a window is finer than the summary", func(t *testing.T, s *stage) {
		s.Write(0, s.series("jump", "jump", 0, 615, step(315, 1000, 1600)))
		s.requireValue(600.0/285, planned, 330)
		finer := []struct {
			expr string
			at   int
			want float64
		}{{short, 315, 600.0 / 45}, {instant, 315, 40}, {instant, 330, 0}}
		for _, c := range finer {
			answer := s.Ask(load.Instant(c.expr, s.at(c.at)))
			require.Equal(t, "raw", answer.Terrace.Source, "the five-minute rate must not stand in for %s", c.expr)
			requireWithin(t, c.want, answer.Data.Result[0].Value.V, answer)
		}
		s.install(planned, steadyOne, top, short, instant)
		for _, c := range finer {
			s.requireValue(c.want, c.expr, c.at)
		}
	})

	s.run("steps are off the grid", func(t *testing.T, s *stage) {
		s.Write(0, s.series("c", "steady", 0, 1200, steady(1e6)))
		s.Wait()
		for range 2 {
			require.Equal(t, "raw", s.requireLine(1, s.rangeOf(steadyOne, 307, 427, 60)))
			require.Equal(t, "summary", s.requireLine(1, s.rangeOf(steadyOne, 300, 420, 60)))
		}
	})

	s.run("the largest group leads on no single agent", func(t *testing.T, s *stage) {
		s.Write(0, s.series("g", "g0", 0, 15, flat(10), "svc", "a"), s.series("g", "g0", 0, 15, step(15, 9, 0), "svc", "c"))
		s.Write(1, s.series("g", "g1", 0, 15, flat(11), "svc", "b"), s.series("g", "g1", 0, 15, step(15, 9, 0), "svc", "c"))
		s.Wait()
		answer := s.Ask(s.rangeOf(top, 0, 15, 15))
		require.Equal(t, "summary", answer.Terrace.Source)
		require.ElementsMatch(t, []check.Series{
			{Metric: map[string]string{"svc": "c"}, Values: []check.Point{{T: s.at(0).UnixMilli(), V: 18}}},
			{Metric: map[string]string{"svc": "b"}, Values: []check.Point{{T: s.at(15).UnixMilli(), V: 11}}},
		}, answer.Data.Result)
	})
}
