package api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/planning/importer"
	"github.com/pellucid-freight/terrace/internal/planning/planner"
	"github.com/pellucid-freight/terrace/internal/planning/teams"
)

// heldForTeams plans the dashboards of so many teams. Its summaries have no series. It also returns the first team's expressions.
func heldForTeams(b *testing.B, count int) (h *held, first []string) {
	queriesOf := func(all []teams.Team) []plan.Query {
		folder := b.TempDir()
		require.NoError(b, teams.Write(folder, all))
		read, err := importer.Read(folder)
		require.NoError(b, err)
		return planner.FoldCopies(read.Queries)
	}
	all := teams.Company(1).Generate()
	queries := queriesOf(all[:count])
	for i := range queries {
		queries[i].Groups = 10
	}
	topology := planner.DefaultTopology()
	topology.Agents.Memory, topology.Aggregators.Memory = 1<<40, 1<<44
	for i := range topology.Engines {
		topology.Engines[i].Budget = 1 << 44
	}
	report := planner.Plan(queries, topology, planner.Measured{}, nil)
	require.True(b, report.Fits, report.Reason)
	h = newHeld()
	h.plan = report.Plan
	h.plan.SetGeneration(1)
	for _, s := range h.plan.Summaries {
		h.series[s], h.columns[s] = []labels.Labels{}, make([][]float64, 61)
	}
	for _, q := range queriesOf(all[:1]) {
		first = append(first, fragment.Forms(q)[0].Expr)
	}
	return h, first
}

// BenchmarkPlanSize times one team's requests, alone and with 499 other teams' queries installed.
func BenchmarkPlanSize(b *testing.B) {
	for _, count := range []int{1, 500} {
		h, expressions := heldForTeams(b, count)
		start := func() (*query.Answerer, func(string) int) {
			answerer, mux := query.New(h, nil, query.Limits{}, nil), http.NewServeMux()
			Register(mux, answerer, nil)
			return answerer, func(target string) int {
				w := httptest.NewRecorder()
				mux.ServeHTTP(w, httptest.NewRequestWithContext(b.Context(), http.MethodGet, target, nil))
				return w.Code
			}
		}
		answerer, ask := start()
		var targets []string
		for _, expr := range expressions {
			target := fmt.Sprintf("/api/v1/query_range?start=%d&end=%d&step=60&source=summary&draw=true&query=%s", benchNow-3600, benchNow, url.QueryEscape(expr))
			status := ask(target)
			if status == http.StatusOK {
				targets = append(targets, target)
			}
		}
		require.NotEmpty(b, targets)
		for _, c := range []struct {
			name   string
			before func()
		}{{"refresh", func() {}}, {"uncached", answerer.ClearCaches}} {
			b.Run(fmt.Sprintf("teams=%d/%s", count, c.name), func(b *testing.B) {
				for i := 0; b.Loop(); i++ {
					c.before()
					ask(targets[i%len(targets)])
				}
				b.ReportMetric(float64(len(h.plan.Summaries)), "summaries")
				b.ReportMetric(float64(len(targets)), "panels")
			})
		}
		b.Run(fmt.Sprintf("teams=%d/unprepared", count), func(b *testing.B) {
			for b.Loop() {
				_, ask := start()
				ask(targets[0])
			}
		})
	}
}
