package trial

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

// A request's panel starts with one of these if the plan has no summaries for it.
const askedPrefix, unplannedPrefix = "asked_", "unplanned_"

// askedMetric is the only one of which the plan knows who holds each service.
const askedMetric = "process_cpu_seconds_total"

var (
	fiveMinutes = []time.Duration{5 * time.Minute}
	// rankings declare so many groups that the plan keeps their leaders.
	rankings = []fleet.Panel{
		{Name: "leading_sums", Expr: "topk(3, sum by (service, pod) (rate(http_requests_total[2m])))", Windows: fiveMinutes},
		{Name: "leading_buckets", Expr: "topk(3, histogram_quantile(0.9, sum by (service, region, le) (rate(http_request_duration_seconds_bucket[2m]))))", Windows: fiveMinutes},
		{Name: "leading_sketches", Expr: "bottomk(3, quantile by (service, region) (0.5, request_latency_seconds))", Instant: true},
		{Name: "leading_count", Expr: "count(sum by (service, region) (queue_depth))"},
	}
	// longGraphs have windows for which a stand-in, and then an agent too, keeps memos. The dashboard has such windows only
	// in tables, where a wrong pane is out of sight after 15 seconds.
	longGraphs = []fleet.Panel{
		{Name: "long_rate", Expr: "sum by (service) (rate(http_requests_total[20m]))"},
		{Name: "longer_rate", Expr: "sum by (service) (increase(process_cpu_seconds_total[65m]))"},
	}
	// askedPanels are served by the agents that hold a service.
	askedPanels = []fleet.Panel{
		{Name: askedPrefix + "series", Expr: "rate(" + askedMetric + "{$filter}[2m])", Filter: "service"},
		{Name: askedPrefix + "series_now", Expr: "increase(" + askedMetric + "{$filter}[10m])", Filter: "service", Instant: true},
	}
)

// extraQueries returns the items of a query file that plan those panels.
func extraQueries() (items string) {
	for _, p := range rankings {
		items += fmt.Sprintf("  - name: %s\n    expr: %q\n    history: 70m\n    groups: 50000\n    groups_per_agent: 100\n", p.Name, p.Expr)
	}
	for _, p := range slices.Concat(longGraphs, askedPanels) {
		items += fmt.Sprintf("  - name: %s\n    expr: %q\n    history: 70m\n", p.Name, p.Query(0, "$service"))
	}
	return items
}

// DrawIncident draws an unplanned query as a user sends it, with no source.
func DrawIncident(random *rand.Rand, now time.Time) load.Request {
	r := load.Unplanned(unplanned())(random, now)
	r.Panel = unplannedPrefix + r.Panel
	return r
}

// drawExtra draws one of those panels, or a query of an incident.
func drawExtra(mix load.Mix) func(*rand.Rand, time.Time) load.Request {
	all := slices.Concat(rankings, longGraphs, askedPanels)
	return func(random *rand.Rand, now time.Time) load.Request {
		if random.IntN(4) == 0 {
			return DrawIncident(random, now)
		}
		one := mix
		one.Panels = all[random.IntN(len(all)):][:1]
		return one.Draw(random, now)
	}
}

// mayLag reports whether the plan serves a request by asking the agents that hold its series. No other raw answer may lag.
func mayLag(a *load.Answer) bool {
	return strings.Contains(a.Expr, askedMetric) && strings.Contains(a.Expr, "service=")
}

// planReport is a part of what the planner says about a plan.
type planReport struct {
	Queries   []struct{ Name, Served string }
	Summaries []plan.Summary
	text      string
}

func (w *World) activePlan() planReport {
	ctx, cancel := context.WithTimeout(w.T.Context(), cluster.Patience)
	defer cancel()
	plans, err := admin.Client{URL: w.Engines()[0]}.Plans(ctx)
	w.Must(err)
	report := planReport{text: plans.Active.Text}
	w.Must(json.Unmarshal(plans.Active.Report, &report))
	return report
}

// requireExtras checks that the plan serves the extra queries in the ways that they are there to try.
func (w *World) requireExtras() {
	report := w.activePlan()
	for _, q := range report.Queries {
		require.Equal(w.T, strings.HasPrefix(q.Name, askedPrefix), q.Served == "agents", "%s is served from %s", q.Name, q.Served)
	}
	measures := map[string]bool{}
	for _, s := range report.Summaries {
		if s.Leaders.Only() {
			measures[fmt.Sprint(s.Leaders.By)] = true
		}
	}
	require.Len(w.T, measures, len(rankings), report.text)
}
