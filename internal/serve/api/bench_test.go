package api

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/table"
)

const benchNow = 1799145600

// held serves made-up panes as an engine's store does: stable series, and a column of its own for each time.
type held struct {
	plan    *plan.Plan
	series  map[*plan.Summary][]labels.Labels
	columns map[*plan.Summary][][]float64
}

func newHeld() *held {
	return &held{plan: &plan.Plan{}, series: map[*plan.Summary][]labels.Labels{}, columns: map[*plan.Summary][][]float64{}}
}

func (h *held) Active() *plan.Plan                                      { return h.plan }
func (h *held) Now() time.Time                                          { return time.Unix(benchNow, 0) }
func (h *held) Open(context.Context, *plan.Summary) (query.View, error) { return h, nil }

func (*held) Gaps() []query.Gap { return nil }

func (h *held) Coverage() pane.Coverage {
	return pane.Coverage{Runs: []pane.Run{{Spans: pane.Spans{{From: 0, To: benchNow * 1000}}, AsOf: benchNow * 1000}}}
}

func (h *held) Read(_ context.Context, read plan.Read, times []int64) (*table.Table, error) {
	return &table.Table{Times: times, Series: h.series[read.Summary], Values: h.columns[read.Summary][:len(times)]}, nil
}

// add makes a summary of groups whose sizes are Zipf's, each a histogram if there are bounds.
func (h *held) add(input, by string, groups, times int, bounds ...string) {
	s := &plan.Summary{Kind: plan.Sum, Input: input, Grouping: plan.Grouping{Labels: strings.Fields(by)}, Grid: pane.DefaultGrid(), History: 1e9}
	h.plan.Summaries = append(h.plan.Summaries, s)
	random := rand.New(rand.NewPCG(1, uint64(len(h.plan.Summaries))))
	order := random.Perm(groups)
	for _, group := range order {
		series := labels.FromStrings(s.Labels[len(s.Labels)-1], fmt.Sprintf("name-%06d", group))
		if bounds == nil {
			h.series[s] = append(h.series[s], series)
		}
		for _, le := range bounds {
			h.series[s] = append(h.series[s], labels.NewBuilder(series).Set("le", le).Labels())
		}
	}
	for range times {
		column := make([]float64, 0, len(h.series[s]))
		for _, group := range order {
			total := 0.0
			for b := range max(1, len(bounds)) {
				total += 1e4 / float64(1+group) * (0.5 + random.Float64()) * math.Exp(-math.Abs(float64(b-group%5)))
				column = append(column, total)
			}
		}
		h.columns[s] = append(h.columns[s], column)
	}
}

type counter struct {
	header http.Header
	bytes  int64
}

func (c *counter) Header() http.Header { return c.header }
func (c *counter) WriteHeader(int)     {}

func (c *counter) Write(p []byte) (int, error) {
	c.bytes += int64(len(p))
	return len(p), nil
}

// BenchmarkDashboard times whole requests, from the URL to the last byte of JSON, less the socket and the store.
func BenchmarkDashboard(b *testing.B) {
	h := newHeld()
	h.add(`rate(wait_bucket[5m])`, "le service", 500, 1440, strings.Fields("0.005 0.01 0.025 0.05 0.1 0.25 0.5 1 2.5 5 10 +Inf")...)
	h.add(`rate(calls_total[5m])`, "service", 500, 1440)
	h.add(`rate(errors_total[5m])`, "service", 500, 1440)
	h.add(`increase(calls_total[1h])`, "customer", 250_000, 1)
	h.plan.SetGeneration(1)
	mux := http.NewServeMux()
	Register(mux, query.New(h, nil, query.Limits{}, nil), nil)

	const (
		p99   = `histogram_quantile(0.99, sum by (service, le) (rate(wait_bucket[5m])))`
		calls = `sum by (service) (rate(calls_total[5m]))`
		ratio = `100 * sum by (service) (rate(errors_total[5m])) / ` + calls
	)
	for _, c := range []struct {
		name, query string
		steps       int
	}{
		{"p99/instant", p99, 0}, {"p99/240", p99, 240}, {"p99/1440", p99, 1440},
		{"rate/instant", calls, 0}, {"rate/1440", calls, 1440},
		{"ratio/instant", ratio, 0}, {"ratio/1440", ratio, 1440},
		{"top10p99/1440", "topk(10, " + p99 + ")", 1440},
		{"top20of250000/instant", `topk(20, sum by (customer) (increase(calls_total[1h])))`, 0},
	} {
		target := fmt.Sprintf("query?time=%d", benchNow)
		if c.steps > 0 {
			target = fmt.Sprintf("query_range?start=%d&end=%d&step=60", benchNow-60*(c.steps-1), benchNow)
		}
		target = "/api/v1/" + target + "&source=summary&draw=true&query=" + url.QueryEscape(c.query)
		b.Run(c.name, func(b *testing.B) {
			request, check := httptest.NewRequestWithContext(b.Context(), http.MethodGet, target, nil), httptest.NewRecorder()
			mux.ServeHTTP(check, request)
			require.Equal(b, http.StatusOK, check.Code)
			b.SetBytes(int64(check.Body.Len()))
			b.ReportAllocs()
			for b.Loop() {
				request.Form, request.PostForm, request.Body = nil, nil, http.NoBody
				mux.ServeHTTP(&counter{header: http.Header{}}, request)
			}
		})
	}
}
