package ecosystem

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/test/cluster"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/peers/cortextest"
)

func TestCortexAtItsSeriesLimit(t *testing.T) {
	t.Parallel()
	// The limit holds for the series of markers too, of which this cluster has about a dozen.
	const limit, count = 20, `sum(count_over_time(c[5m]))`
	cortex := cortextest.Start(t, fmt.Sprint("-ingester.max-series-per-metric=", limit))
	c := cluster.Start(t, rig.Config{Queries: []string{cluster.QueryFile(t, count)}, Args: []string{"--raw-url", cortex.Config.URL, "--raw-write-url", cortex.Config.WriteURL}})
	at := time.Now().Add(-time.Minute).Truncate(time.Minute)
	scrape := func(series int, at time.Time) (all []prompb.TimeSeries) {
		for i := range series {
			all = append(all, cluster.Steady(at, at, "__name__", "c", "host", "a", "n", fmt.Sprint(i)))
		}
		return all
	}
	c.Write(0, scrape(limit, at.Add(-30*time.Second))...)

	status, text := post(t, c.Agents[0].Write, scrape(1500, at.Add(-15*time.Second)))
	require.Equal(t, http.StatusBadRequest, status, text)
	require.Contains(t, text, "series limit")
	status, text = post(t, c.Agents[0].Write, scrape(limit, at))
	require.Equal(t, http.StatusNoContent, status, text)

	c.Wait()
	require.InDelta(t, 3*limit, c.Value(count, at, "store"), 0)
	require.InDelta(t, 3*limit, c.Value(count, at, "summary"), 0)

	store, err := rawclient.Dial(cortex.Config)
	require.NoError(t, err)
	before := time.Now().Truncate(time.Second)
	clock, err := store.Now(t.Context())
	require.NoError(t, err)
	require.WithinRange(t, clock, before, time.Now())
}

func TestCortexRefusesACostlyQuery(t *testing.T) {
	t.Parallel()
	const planned, hosts = `sum(count_over_time(c[5m]))`, 6
	cortex := cortextest.Start(t, "-querier.max-fetched-series-per-query=25")
	c := cluster.Start(t, rig.Config{Queries: []string{cluster.QueryFile(t, planned)}, Args: []string{"--raw-url", cortex.Direct.URL, "--raw-write-url", cortex.Direct.WriteURL}})
	at := time.Now().Add(-time.Minute).Truncate(time.Minute)
	for i := range hosts * 10 {
		c.Write(i%hosts%len(c.Agents), cluster.Steady(at, at, "__name__", "c", "host", fmt.Sprint("h", i%hosts), "n", fmt.Sprint(i)))
	}
	c.Wait()

	status, answer := c.Try(c.Query[0], load.Instant(`max(c)`, at))
	require.Equal(t, http.StatusServiceUnavailable, status)
	require.Regexp(t, `too costly.*limit: 25 series.*add it to the plan`, answer.Error)
	require.InDelta(t, 10, c.Value(`count(c{host="h1"})`, at, "store"), 0)
	require.InDelta(t, hosts*10, c.Value(planned, at, "summary"), 0)
}
