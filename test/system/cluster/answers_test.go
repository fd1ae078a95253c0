package cluster

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

func TestAnswersDescribeThemselves(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	const pooled = `quantile_over_time_by(0.9, latency[10m], "service")`
	c, at := Start(t, rig.Config{Queries: []string{QueryFile(t, totalRate, pooled)}, Agents: 2, Engines: 2}), pastMinute()
	for agent, host := range []string{"a", "b"} {
		// The data runs ahead of the clock, so that no source is behind.
		start, end := at.Add(-time.Hour), at.Add(11*time.Minute)
		c.Write(agent, Steady(start, end, "__name__", "c", "host", host), Steady(start, end, "__name__", "latency", "host", host, "service", "s"))
	}
	written := time.Now()
	c.Wait()

	// A planned instant query, spelled another way and asked between panes.
	answer := c.Ask(load.Instant(`sum (rate({__name__="c"}[300s]))`, at.Add(7*time.Second)))
	require.Equal(t, "summary", answer.Terrace.Source)
	require.NotNil(t, answer.Terrace.Generation)
	require.InDelta(t, at.Unix(), *answer.Terrace.EvaluatedAt, 0)
	require.Equal(t, at.Add(7*time.Second).UnixMilli(), answer.Data.Result[0].Value.T, "the time asked for")
	require.InDelta(t, 2, answer.Data.Result[0].Value.V, 1e-9)
	require.GreaterOrEqual(t, *answer.Terrace.AsOf*1000, float64(written.UnixMilli()-1))
	require.Zero(t, answer.Terrace.SourcesBehind)
	require.Empty(t, answer.Warnings)

	// Every engine serves each of Grafana's steps.
	for _, engine := range c.Query {
		for _, step := range []time.Duration{15 * time.Second, 20 * time.Second, 30 * time.Second, 2 * time.Minute} {
			r := load.Range(totalRate, at, 30*time.Minute, step)
			r.Source = "summary"
			status, answer := c.Try(engine, r)
			require.Equal(t, http.StatusOK, status, answer.Error)
			require.Len(t, answer.Data.Result[0].Values, int(30*time.Minute/step)+1)
			require.InDelta(t, r.End/1000, *answer.Terrace.EvaluatedAt, 0)
		}
	}

	// max_lag=0 gives Prometheus's own timing.
	r := load.Instant(totalRate, at.Add(7*time.Second))
	r.MaxLag = "0"
	answer = c.Ask(r)
	require.Equal(t, "raw", answer.Terrace.Source)
	require.Nil(t, answer.Terrace.Generation)
	require.Zero(t, answer.Terrace.Error)
	require.Equal(t, r.End, answer.Data.Result[0].Value.T)

	// Steps off the grid are exactly those asked for.
	start := at.Add(-10*time.Minute + 7*time.Second).UnixMilli()
	points := c.Ask(load.Request{Expr: totalRate, Start: start, End: start + 120_000, Step: 60_000}).Data.Result[0].Values
	require.Len(t, points, 3)
	for i, p := range points {
		require.Equal(t, start+int64(i)*60_000, p.T)
		require.InDelta(t, 2, p.V, 1e-9)
	}

	// An unplanned query comes from raw, unless that is forbidden.
	r = load.Instant(`stddev(c)`, at)
	require.Equal(t, "raw", c.Ask(r).Terrace.Source)
	r.Source = "summary"
	status, refusal := c.Try(c.Query[0], r)
	require.Equal(t, http.StatusServiceUnavailable, status)
	require.Equal(t, "unavailable", refusal.ErrorType)
	require.NotEmpty(t, refusal.Error)

	// Each host has the 40 samples from 4015 to 4600. Rank 0.9*79 lies between two that are 4540 and 4555.
	const exact = 4541.5
	require.InDelta(t, exact, c.Value(pooled, at, "store"), 1e-6)
	answer = c.Ask(load.Instant(pooled, at))
	bound := answer.Terrace.Error
	require.Equal(t, "summary", answer.Terrace.Source)
	require.LessOrEqual(t, bound.Relative, 0.01)
	require.InDelta(t, exact, answer.Data.Result[0].Value.V, bound.Relative*exact+bound.Absolute+1e-6)
	require.Equal(t, bound.Relative > 0 || bound.Absolute > 0, len(answer.Infos) > 0)
	require.Empty(t, answer.Warnings)
}

func TestLateDataIsCountedThenRepaired(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	const count = `count(count_over_time(c[1m]))`
	c, at := Start(t, rig.Config{Queries: []string{QueryFile(t, totalRate, count)}, Agents: 2}), time.Now().Add(-15*time.Second).Truncate(15*time.Second)
	write := func(host int, end time.Time) {
		c.Write(host%2, Steady(at.Add(-time.Hour), end, "__name__", "c", "host", fmt.Sprint(host)))
	}
	ask := func() *check.Response {
		c.Wait()
		answer := c.Ask(load.Instant(count, at))
		require.Equal(t, "summary", answer.Terrace.Source)
		require.Empty(t, answer.Warnings)
		return answer
	}
	for host := range 9 {
		write(host, at.Add(9*time.Minute))
	}
	write(9, at.Add(-90*time.Second))
	answer := ask()
	require.InDelta(t, 9, answer.Data.Result[0].Value.V, 0)
	require.Equal(t, 1, answer.Terrace.SourcesBehind)
	require.NotEmpty(t, answer.Infos)

	// The late host catches up, and a new one arrives with an hour of history.
	write(9, at.Add(9*time.Minute))
	write(10, at.Add(9*time.Minute))
	answer = ask()
	require.InDelta(t, 11, answer.Data.Result[0].Value.V, 0)
	require.Zero(t, answer.Terrace.SourcesBehind)
	require.InDelta(t, 11, c.Value(totalRate, at.Add(-30*time.Minute), "summary"), 1e-9)
}

func TestAPausedOrWipedAgentStillCountsOnce(t *testing.T) {
	t.Parallel()
	c, at := Start(t, rig.Config{Queries: []string{QueryFile(t, totalRate)}, Agents: 2}), pastMinute()
	c.Write(0, Steady(at.Add(-time.Hour), at, "__name__", "c", "host", "a"))
	c.Write(1, Steady(at.Add(-time.Hour), at, "__name__", "c", "host", "b"))
	c.Pause(c.Agents[1].ID)
	c.Wait()
	require.InDelta(t, 2, c.Value(totalRate, at, "summary"), 1e-9)

	require.NoError(t, c.Wipe(c.Context(), c.Agents[1].ID))
	c.Write(1, Steady(at.Add(-time.Hour), at, "__name__", "c", "host", "b", "second", "yes"))
	c.Write(1, Steady(at.Add(-time.Hour), at, "__name__", "c", "host", "a"))
	c.Wait()
	require.InDelta(t, 3, c.Value(totalRate, at, "summary"), 1e-9)
	require.InDelta(t, 3, c.Value(totalRate, at, "store"), 1e-9)
}
