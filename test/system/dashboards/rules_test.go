package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/planning/importer"
	"github.com/pellucid-freight/terrace/internal/serve/ruler"
	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/peers"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

var (
	ruleFiles = flag.String("rules", "", "rule files, separated by commas, to run on Terrace and on Prometheus")
	runFor    = flag.Duration("for", 17*time.Minute, "how long to run them")
)

func TestRulesBesidePrometheus(t *testing.T) {
	if *ruleFiles == "" {
		t.Skip("give -rules to compare some rule files")
	}
	paths := strings.Split(*ruleFiles, ",")
	read, err := importer.Options{Evaluate: true}.Read(paths...)
	require.NoError(t, err)
	var files []string
	for _, group := range read.Groups {
		files = append(files, cluster.File(t, "group.yml", group.Text))
	}
	const global = "global: {evaluation_interval: 15s}\n"
	ours, theirs := cluster.Alertmanager(t), cluster.Alertmanager(t)
	binary, err := peers.Binary(peers.Prometheus)
	require.NoError(t, err)
	c := cluster.Start(t, rig.Config{Engines: 2, Queries: paths, Args: []string{"--alertmanager", ours, "--alerting-config", cluster.File(t, "alerting.yml", global)}})
	c.Wait()
	config := fmt.Sprintf("%srule_files: [%s]\nalerting: {alertmanagers: [{static_configs: [{targets: [%q]}]}]}", global, strings.Join(files, ","), strings.TrimPrefix(theirs, "http://"))
	prometheus := cluster.Serve(t, binary, config, "--web.enable-remote-write-receiver")
	_, err = c.Terrace(append([]string{"plan", "install", "--evaluate"}, paths...)...)
	require.NoError(t, err)

	start := time.Now().Add(40 * time.Second)
	unsent, recorded := scrapedSeries(read, start, start.Add(*runFor+time.Minute))
	paged := map[string]map[string]time.Time{ours: {}, theirs: {}}
	for ; time.Since(start) < *runFor; time.Sleep(500 * time.Millisecond) {
		due := takeUntil(unsent, time.Now())
		for _, address := range []string{prometheus + "/api/v1/write", c.Agents[0].Write} {
			require.NoError(t, send(t.Context(), address, due))
		}
		for alertmanager, first := range paged {
			for alert := range cluster.Firing(t, alertmanager) {
				if first[alert].IsZero() {
					first[alert] = time.Now()
				}
			}
		}
	}
	comparePages(t, paged[ours], paged[theirs])
	selector := fmt.Sprintf(`{__name__=~%q}[1h]`, strings.Join(recorded, "|"))
	stored := queryAt(t, c.Query[0], selector, time.Now())
	assert.ElementsMatch(t, slices.Collect(maps.Keys(queryAt(t, prometheus, selector, time.Now()))), slices.Collect(maps.Keys(stored)), "recorded series")
	t.Logf("%d rules read %d series, and recorded %d", len(read.Queries), len(unsent), len(stored))
	compareValues(t, c.Query[0], prometheus, recorded, start)
	for _, engine := range c.Query {
		metrics, err := cluster.Get(engine + "/metrics")
		require.NoError(t, err)
		t.Log(slices.DeleteFunc(strings.Split(string(metrics), "\n"), func(line string) bool { return !strings.HasPrefix(line, "terrace_rule") }))
	}
}

// scrapedSeries makes up what the rules read, less the metrics that they record.
func scrapedSeries(read importer.Result, start, end time.Time) (all []prompb.TimeSeries, recorded []string) {
	var exprs []parser.Expr
	for _, q := range read.Queries {
		expr, _ := dialect.Parse(q.Expr) // The importer has checked it.
		exprs = append(exprs, expr)
		if q.Records != "" {
			recorded = append(recorded, q.Records)
		}
	}
	for _, s := range seriesFor(exprs) {
		if !slices.Contains(recorded, s.labels.Get(model.MetricNameLabel)) {
			all = append(all, s.samples(start, end)...)
		}
	}
	return all, recorded
}

func takeUntil(unsent []prompb.TimeSeries, now time.Time) *prompb.WriteRequest {
	var due prompb.WriteRequest
	for i := range unsent {
		for s := &unsent[i]; len(s.Samples) > 0 && s.Samples[0].Timestamp <= now.UnixMilli(); s.Samples = s.Samples[1:] {
			due.Timeseries = append(due.Timeseries, prompb.TimeSeries{Labels: s.Labels, Samples: s.Samples[:1]})
		}
	}
	return &due
}

func comparePages(t *testing.T, ours, theirs map[string]time.Time) {
	assert.ElementsMatch(t, slices.Collect(maps.Keys(theirs)), slices.Collect(maps.Keys(ours)), "alerts")
	var delays []time.Duration
	late := 0
	for alert, at := range ours {
		if theirs[alert].IsZero() {
			continue
		}
		delay := at.Sub(theirs[alert]).Round(100 * time.Millisecond)
		delays = append(delays, delay)
		if delay.Abs() > 15*time.Second {
			late++
			t.Logf("%v after Prometheus: %s", delay, alert)
		}
	}
	require.NotEmpty(t, delays)
	slices.Sort(delays)
	t.Logf("%d alerts came %v to %v after Prometheus's, with a median of %v", len(delays), delays[0], delays[len(delays)-1], delays[len(delays)/2])
	assert.Zero(t, late, "alerts that were not within 15 s")
}

// compareValues has Prometheus evaluate rules at the times that Terrace did. It leaves out those that read recorded metrics,
// which the two record at different times.
func compareValues(t *testing.T, engine, prometheus string, recorded []string, start time.Time) {
	body, err := cluster.Get(engine + "/api/v1/rules?type=record")
	require.NoError(t, err)
	var listed struct {
		Data struct{ Groups []ruler.GroupStatus }
	}
	require.NoError(t, json.Unmarshal(body, &listed))
	points, end := 0, start.Add(*runFor-time.Minute)
	for _, group := range listed.Data.Groups {
		for _, rule := range group.Rules {
			chained := slices.ContainsFunc(recorded, func(name string) bool { return strings.Contains(rule.Query, name) })
			if rule.LastError != "" {
				t.Logf("%s fails: %.200s", rule.Name, rule.LastError)
			}
			if chained || rule.LastError != "" || group.Interval != scrapeInterval.Seconds() {
				continue
			}
			for at := start.Truncate(scrapeInterval); at.Before(end); at = at.Add(scrapeInterval) {
				stored := queryAt(t, engine, rule.Name, at)
				for _, want := range queryAt(t, prometheus, rule.Query, at) {
					maps.Copy(want.Metric, rule.Labels)
					want.Metric[model.MetricNameLabel] = rule.Name
					got := stored[labels.FromMap(want.Metric).String()].Value
					require.NotNil(t, got, "%v at %v", want.Metric, at)
					require.InDelta(t, want.Value.V, got.V, rounding*math.Abs(want.Value.V), "%v at %v", want.Metric, at)
					points++
				}
			}
		}
	}
	t.Logf("%d recorded points have Prometheus's value", points)
}

// queryAt returns the result of an instant query by labels.
func queryAt(t *testing.T, server, expr string, at time.Time) map[string]check.Series {
	body, err := cluster.Get(server + "/api/v1/query?" + url.Values{"query": {expr}, "time": {fmt.Sprint(at.Unix())}}.Encode())
	require.NoError(t, err, expr)
	var response check.Response
	require.NoError(t, json.Unmarshal(body, &response))
	result := map[string]check.Series{}
	for _, s := range response.Data.Result {
		result[labels.FromMap(s.Metric).String()] = s
	}
	return result
}
