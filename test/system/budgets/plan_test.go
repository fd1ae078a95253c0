package budgets

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

func TestAJoinThatTheDataDefeatsIsPlannedAgain(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	const join = `sum(a * on (instance) b)`
	c, at := start(t, rig.Config{}), justNow()
	// With this many sources, the operands are taken to be large, so the join is pushed down.
	c.write(0, 2000, func(i int) prompb.TimeSeries { return gauge(at, 1, "__name__", "up", "host", fmt.Sprint("h", i)) })
	file := cluster.QueryFile(t, join)
	c.install(file)
	require.NotNil(t, c.check(file).Summaries[0].Local)
	c.Write(0, gauge(at, 2, "__name__", "a", "host", "h0", "instance", "i"), gauge(at, 3, "__name__", "b", "host", "h1", "instance", "i"))
	c.Wait()
	require.InDelta(t, 6, c.Value(join, at, ""), 0)
	c.await(func(s admin.Status) bool { return s.Active == 2 })
	c.Wait()
	require.InDelta(t, 6, c.Value(join, at, "summary"), 0)
}

func TestWhatFellToRawIsSuggestedCheckedAndThenServed(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	const planned, unplanned = `sum(x)`, `max by (zone) (x)`
	c, at := start(t, rig.Config{Queries: []string{cluster.QueryFile(t, planned)}}), justNow()
	c.write(0, 300, func(i int) prompb.TimeSeries {
		return gauge(at.Add(-time.Second), float64(i), "__name__", "x", "host", "h", "zone", fmt.Sprint("z", i))
	})
	c.Wait()
	require.Equal(t, "raw", c.ask(unplanned, at, "").Terrace.Source)
	suggested, err := c.Terrace("plan", "suggest")
	require.NoError(t, err)
	file := cluster.File(t, "suggested.yaml", string(suggested))

	report := c.check(file)
	require.Equal(t, []string{unplanned}, report.Difference.Added)
	require.Equal(t, []string{planned}, report.Difference.Removed)
	require.Equal(t, "measured", report.Summaries[0].Basis)
	require.InDelta(t, 300, report.Summaries[0].Groups, 10)
	text, err := c.Terrace("plan", "check", file)
	require.NoError(t, err)
	require.True(t, strings.HasSuffix(string(text), "Queries: 1 from summaries, 0 mixed, 0 raw.\n"), "%s", text)
	require.Len(t, c.status().Generations, 1, "a check changes nothing")
	t.Logf("%s\n%s", suggested, text)

	c.install(file)
	c.Wait()
	require.Len(t, c.ask(unplanned, at, "summary").Data.Result, 300)
}
