package ecosystem

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/api"
	v1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
	"github.com/pellucid-freight/terrace/test/support/peers"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

const totalRate = `sum(rate(c[5m]))`

// steadyCluster has two hosts whose counter c gains 1 a second, from an hour ago until after the test.
func steadyCluster(t *testing.T, exprs ...string) *cluster.Cluster {
	t.Helper()
	c, now := cluster.Start(t, rig.Config{Queries: []string{cluster.QueryFile(t, exprs...)}}), time.Now().Truncate(time.Minute)
	for _, host := range []string{"a", "b"} {
		c.Write(0, cluster.Steady(now.Add(-time.Hour), now.Add(9*time.Minute), "__name__", "c", "host", host))
	}
	c.Wait()
	return c
}

func TestGoClient(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	c, ctx, at := steadyCluster(t, totalRate), t.Context(), time.Now().Add(-time.Minute).Truncate(time.Minute)
	client, err := api.NewClient(api.Config{Address: c.Query[0] + "?source=summary"})
	require.NoError(t, err)
	value, warnings, _, err := v1.NewAPI(client).Query(ctx, totalRate, at.Add(7*time.Second), v1.WithTimeout(time.Minute))
	require.NoError(t, err)
	require.Empty(t, warnings)
	require.Equal(t, model.TimeFromUnix(at.Unix()+7), value.(model.Vector)[0].Timestamp)
	require.InDelta(t, 2, float64(value.(model.Vector)[0].Value), 1e-9)
	value, _, _, err = v1.NewAPI(client).QueryRange(ctx, totalRate, v1.Range{Start: at.Add(-10 * time.Minute), End: at, Step: time.Minute})
	require.NoError(t, err)
	require.Len(t, value.(model.Matrix)[0].Values, 11)

	client, err = api.NewClient(api.Config{Address: c.Query[0]})
	require.NoError(t, err)
	prom := v1.NewAPI(client)
	series, _, _, err := prom.Series(ctx, []string{`c{host="a"}`}, at.Add(-time.Hour), at)
	require.NoError(t, err)
	require.Equal(t, []model.LabelSet{{"__name__": "c", "host": "a"}}, series)
	names, _, _, err := prom.LabelNames(ctx, nil, time.Time{}, time.Time{})
	require.NoError(t, err)
	require.Len(t, names, 2)
	hosts, warnings, _, err := prom.LabelValues(ctx, "host", []string{"c"}, at.Add(-time.Hour), at, v1.WithLimit(1))
	require.NoError(t, err)
	require.Len(t, hosts, 1)
	require.Equal(t, v1.Warnings{"results truncated due to limit"}, warnings)
	build, err := prom.Buildinfo(ctx)
	require.NoError(t, err)
	require.NotEmpty(t, build.Version)
	_, _, _, err = prom.Query(ctx, "sum(", at)
	var refusal *v1.Error
	require.ErrorAs(t, err, &refusal)
	require.Equal(t, v1.ErrBadData, refusal.Type)
}

// An engine evaluates at the pane boundary before the time asked for, and vmalert records that time.
func TestVMAlert(t *testing.T) {
	long(t)
	binary, address, c := peer(t, peers.VMAlert), freeAddress(t), steadyCluster(t, totalRate, `sum(c)`)
	var notified atomic.Pointer[string]
	alertmanager := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if body, err := io.ReadAll(r.Body); err == nil {
			notified.Store(new(string(body)))
		}
	}))
	t.Cleanup(alertmanager.Close)
	start(t, binary, "-httpListenAddr", address, "-datasource.url", c.Query[0], "-notifier.url", alertmanager.URL, "-external.url=http://"+address,
		"-group.maxStartDelay=1ms",
		"-remoteWrite.url", strings.TrimSuffix(c.Agents[0].Write, "/api/v1/write"), "-remoteWrite.flushInterval=200ms", "-rule", cluster.File(t, "rules.yml", `
groups:
  - name: planned
    interval: 15s
    params: {source: [summary]}
    rules:
      - {record: "c:sum", expr: sum(c)}
      - {alert: Busy, expr: "sum(rate(c[5m])) > 1.5", for: 3s, annotations: {rate: "{{ $value | humanize }}"}}
      - {alert: Idle, expr: "sum(rate(c[5m])) < 1.5"}
  - name: own_timing
    interval: 1s
    params: {max_lag: ["0"]}
    rules:
      - {record: "c:sum:raw", expr: sum(c)}
`))
	await(t, "records of two panes", func() bool { stored := c.Stored("c:sum"); return len(stored) > 0 && len(stored[0].Values) >= 2 })
	await(t, "an alert", func() bool { return notified.Load() != nil })
	require.Contains(t, *notified.Load(), `"alertname":"Busy"`)
	require.Contains(t, *notified.Load(), `"rate":"2"`)
	require.NotContains(t, *notified.Load(), "Idle")

	recorded := c.Stored("c:sum")[0]
	require.Equal(t, map[string]string{"__name__": "c:sum"}, recorded.Metric)
	for _, point := range recorded.Values {
		require.True(t, pane.DefaultGrid().Has(point.T), point.T)
		require.InDelta(t, c.Value(`sum(c)`, time.UnixMilli(point.T), "store"), point.V, 0)
	}
	await(t, "a record for each second", func() bool {
		stored := c.Stored("c:sum:raw")
		return len(stored) > 0 && len(stored[0].Values) > 2 && stored[0].Values[1].T-stored[0].Values[0].T < 5000
	})
	requireZero(t, address, `vmalert_(recording|alerting)_rules_errors_total|vmalert_remotewrite_(errors|dropped_rows)_total`)
}
