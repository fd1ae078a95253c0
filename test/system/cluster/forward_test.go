package cluster

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// The summary is declared too large to be on every engine, and too small to be split, so two of the three hold it.
func TestAnEngineWithoutTheSummaryForwards(t *testing.T) {
	longtest.Skip(t)
	const expr = `sum by (service) (rate(c[5m]))`
	file := File(t, "queries.yaml", "queries:\n  - {name: wide, expr: '"+expr+"', groups: 6000}\n")
	c := Start(t, rig.Config{Queries: []string{file}, Agents: 1, Engines: 3})
	at := time.Now().Add(-time.Minute).Truncate(time.Minute)
	c.Write(0, Steady(at.Add(-time.Hour), at, "__name__", "c", "host", "a", "service", "x"))
	c.Wait()

	check := func(engine string) {
		r := load.Range(expr, at, 50*time.Minute, 15*time.Second)
		r.Source = "summary"
		status, response := c.Try(engine, r)
		require.Equal(t, http.StatusOK, status, response.Error)
		require.Len(t, response.Data.Result, 1)
		require.Equal(t, map[string]string{"service": "x"}, response.Data.Result[0].Metric)
		require.Len(t, response.Data.Result[0].Values, 201)
		for i, p := range response.Data.Result[0].Values {
			require.Equal(t, r.Start+int64(i)*r.Step, p.T)
			require.InDelta(t, 1, p.V, 1e-9)
		}
	}
	asker := slices.IndexFunc(c.Query, func(engine string) bool {
		check(engine)
		request, err := http.NewRequestWithContext(c.Context(), http.MethodGet, engine+"/metrics", nil)
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		metrics, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return strings.Contains(string(metrics), "terrace_query_forwarded_total 1\n")
	})
	require.GreaterOrEqual(t, asker, 0, "no engine forwarded the query")

	holders := slices.Delete(c.IDs("engine"), asker, asker+1)
	for _, holder := range holders {
		c.Pause(holder)
		began := time.Now()
		check(c.Query[asker])
		t.Logf("with %s paused: %v", holder, time.Since(began))
		require.NoError(t, c.ResumeAll())
	}
	_, err := c.Signal(holders[0], syscall.SIGKILL)
	require.NoError(t, err)
	check(c.Query[asker])
}
