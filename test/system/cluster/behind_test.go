package cluster

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

func TestSourcesBehindAreThoseThatTheQueryMisses(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	queries := []string{`sum by (service, host) (queued)`, `sum(whole)`, `sum(slow)`}
	c, at := Start(t, rig.Config{Queries: []string{QueryFile(t, queries...)}, Agents: 1}), time.Now().Add(-15*time.Second).Truncate(15*time.Second)
	until := func(end time.Duration, labels ...string) prompb.TimeSeries {
		return Steady(at.Add(-20*time.Minute), at.Add(end), labels...)
	}
	slow := until(-90*time.Second, "__name__", "slow", "host", "switch")
	newest := slow.Samples[len(slow.Samples)-1].Timestamp
	slow.Samples = slices.DeleteFunc(slow.Samples, func(s prompb.Sample) bool { return (newest-s.Timestamp)%120_000 != 0 })
	lateQueue := []string{"__name__", "queued", "host", "a", "service", "search", "le", "0.1"}
	c.Write(0, slow, until(-45*time.Second, lateQueue...),
		until(0, "__name__", "queued", "host", "a", "service", "search", "le", "1"),
		until(0, "__name__", "whole", "host", "a"),
		until(0, "__name__", "queued", "host", "b", "service", "billing", "le", "1"))
	c.Wait()
	behind := func(query, source string) int {
		request := load.Instant(query, at)
		request.Source = source
		return c.Ask(request).Terrace.SourcesBehind
	}
	for query, want := range map[string]int{
		`sum by (service, host) (queued)`:                    1,
		`sum by (service, host) (queued{service="search"})`:  1,
		`sum by (service, host) (queued{service=~"bill.*"})`: 0,
		`sum by (service, host) (queued{host="b"})`:          0,
		`sum(whole)`: 0,
		`sum(slow)`:  0,
	} {
		require.Equal(t, want, behind(query, "summary"), query)
		require.Equal(t, want, behind(query, "raw"), query)
	}

	// No round comes between the write and the raw answer that holds it.
	c.Pause("aggregator-0")
	c.Write(0, until(0, lateQueue...))
	require.Zero(t, behind(queries[0], "raw"))
}

func TestALateHostCountsOnlyForQueriesThatMayReadIt(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	c, at := Start(t, rig.Config{Queries: []string{QueryFile(t, `sum(whole)`)}, Agents: 1}), time.Now().Add(-15*time.Second).Truncate(15*time.Second)
	c.Write(0, Steady(at.Add(-5*time.Minute), at, "__name__", "whole", "host", "a"),
		Steady(at.Add(-5*time.Minute), at.Add(-time.Minute), "__name__", "other", "host", "b"))
	c.Wait()
	for query, want := range map[string]int{`sum(whole)`: 0, `sum(other)`: 1, `sum(whole) + sum(other)`: 1, `count({host=~".+"})`: 1} {
		require.Equal(t, want, c.Ask(load.Instant(query, at)).Terrace.SourcesBehind, query)
	}
}

func TestAnAnswerOfARecordedSeriesNamesTheLostHostsOfItsInputs(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	c, stopped := Start(t, rig.Config{Agents: 1, Aggregators: 1, Engines: 1}), time.Now().Add(-2*time.Minute)
	for host := range 12 {
		c.Write(0, Steady(stopped.Add(-5*time.Minute), stopped, "__name__", "requests_total", "host", fmt.Sprint(host)))
	}
	out, err := c.Terrace("plan", "install", "--evaluate", File(t, "rules.yaml", `groups:
- name: g
  rules:
  - {record: "host:requests:rate1m", expr: "rate(requests_total[1m])"}
  - {record: "all:requests:rate1m", expr: "sum(host:requests:rate1m)"}
  - {record: "all:others:sum", expr: "sum(others)"}`))
	require.NoError(t, err, "%s", out)
	c.Wait()
	const lost = "Terrace: 12 of " // The ruler's own series are a thirteenth source, once it has run.
	warningsOf := func(expr string) string {
		return strings.Join(c.Ask(load.Instant(expr, time.Now())).Warnings, "\n")
	}
	for _, expr := range []string{"sum(host:requests:rate1m)", "all:requests:rate1m"} {
		require.NoError(t, Await("a warning of "+expr, func() error {
			if warnings := warningsOf(expr); !strings.Contains(warnings, lost) {
				return fmt.Errorf("it has %q", warnings)
			}
			return nil
		}))
	}
	require.NotContains(t, warningsOf("all:others:sum"), lost)
}
