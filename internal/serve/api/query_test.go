package api

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

const (
	callRates   = `sum by (service) (rate(calls_total[5m]))`
	bucketRates = `sum by (service, le) (rate(wait_bucket[5m]))`
)

// revised is held with panes that never change, so that results are rendered and cached.
type revised struct{ *held }

func (r revised) Open(context.Context, *plan.Summary) (query.View, error) { return r, nil }
func (revised) Revision(pane.Key, pane.Span) uint64                       { return 1 }

// newSummaryMux serves 1,000 steps of callRates and of bucketRates, with over 100 series each.
func newSummaryMux() *http.ServeMux {
	h := newHeld()
	h.add(`rate(calls_total[5m])`, "service", 101, 1000)
	h.add(`rate(wait_bucket[5m])`, "le service", 51, 1000, "1", "+Inf")
	h.plan.SetGeneration(1)
	mux := http.NewServeMux()
	Register(mux, query.New(revised{h}, nil, query.Limits{}, nil), nil)
	return mux
}

func TestOnlyWhatIsDrawnIsRoundedAndNeverBuckets(t *testing.T) {
	mux := newSummaryMux()
	for name, c := range map[string]struct {
		expr, draw string
		headers    []string
		rounded    bool
	}{
		"a program":             {expr: callRates},
		"draw=true":             {expr: callRates, draw: "true", rounded: true},
		"a panel":               {expr: callRates, headers: []string{"X-Panel-Id"}, rounded: true},
		"a panel that declines": {expr: callRates, draw: "false", headers: []string{"X-Panel-Id"}},
		"a panel's expression":  {expr: callRates, headers: []string{"X-Panel-Id", "X-Grafana-From-Expr"}},
		"a panel's alert":       {expr: callRates, headers: []string{"X-Panel-Id", "FromAlert"}},
		"le":                    {expr: bucketRates, draw: "true"},
		"vmrange":               {expr: `label_replace(` + callRates + `, "vmrange", "1...2", "", "")`, draw: "true"},
	} {
		form := url.Values{"query": {c.expr}, "draw": {c.draw}, "start": {fmt.Sprint(benchNow - 999*60)}, "end": {fmt.Sprint(benchNow)}, "step": {"60"}}
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/api/v1/query_range?"+form.Encode(), nil)
		for _, header := range c.headers {
			request.Header.Set(header, "true")
		}
		response := httptest.NewRecorder()
		mux.ServeHTTP(response, request)
		var got reply
		require.NoError(t, json.Unmarshal(response.Body.Bytes(), &got), name)
		require.Empty(t, got.Error, name)
		require.Equal(t, c.rounded, string(got.Terrace["error"]) != `{"relative":0,"absolute":0}`, name)
	}
	status, _ := call(t, mux, http.MethodGet, "query?query=1&draw=perhaps")
	require.Equal(t, http.StatusBadRequest, status)
}

func TestAnInstantCarriesTheTimeAskedFor(t *testing.T) {
	mux := newSummaryMux()
	for _, expr := range []string{callRates, "scalar(sum(" + callRates + "))"} {
		for _, asked := range []string{"1799145607.125", "1799145608"} { // The second is recalled from the cache.
			_, got := call(t, mux, http.MethodGet, "query?limit=1&query="+expr+"&time="+asked)
			require.Equal(t, fmt.Sprint(benchNow), string(got.Terrace["evaluated_at"]), got.Error)
			require.Contains(t, string(got.Data), "["+asked+",")
		}
	}
}
