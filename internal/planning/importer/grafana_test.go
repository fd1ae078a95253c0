package importer

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

func withVariable(variable, expr string) string {
	return fmt.Sprintf(`{"templating": {"list": [{"name": "v", %s}]}, "panels": [{"targets": [{"expr": %q}]}]}`, variable, expr)
}

func TestVariablesAreFilledInAsGrafanaDoes(t *testing.T) {
	for _, c := range []struct {
		variable, expr string
		forms          []string
	}{
		{`"type": "custom", "query": "., _"`, `x{"a${v}b"="c"}`, []string{`x{a.b="c"}`, `x{a_b="c"}`}},
		{`"type": "custom", "query": "old : , new : _count", "current": {"value": ""}`, `x${v}`, []string{"x", "x_count"}},
		{`"type": "custom", "query": "a,b", "current": {"value": "gone"}, "options": [{"value": "stale"}]`, `x_$v`, []string{"x_a", "x_b"}},
		{`"type": "custom", "query": "One : a,Two : b", "current": {"value": "b"}`, `x_${v:text}`, []string{"x_Two", "x_One"}},
		{`"type": "custom", "valuesFormat": "json", "query": "[{\"value\": \"a\", \"by\": {\"l\": \"c\"}}, {\"value\": \"b\", \"by\": {\"l\": \"d\"}}]"`,
			`${v}_${v.by.l}`, []string{"a_c", "b_d"}},
		{`"type": "switch", "current": "b", "enabledValue": "a", "disabledValue": "b"`, `x_$v`, []string{"x_b", "x_a"}},
		{`"type": "switch", "current": {"value": "_a"}, "options": [{"value": "_a"}, {"value": ""}]`, `x$v`, []string{"x_a", "x"}},
		{`"type": "constant", "query": ""`, `x${v}`, []string{"x"}},
		{`"type": "constant", "query": "\\d+"`, `x{a!~"$v"}`, []string{`x{a!~"\\d+"}`}},
		{`"type": "constant", "query": "\\\\d+"`, `x{a!~"${v:raw}"}`, []string{`x{a!~"\\d+"}`}},
		{`"type": "constant", "query": "b"`, `x{a=${v:doublequote}}`, []string{`x{a="b"}`}},
		{`"type": "query"`, `topk($v, x)`, []string{"topk(100, x)"}},
		{`"type": "query"`, `sum(x) / (($__to - ${__from}) / 1000)`, []string{"sum(x) / ((2000 - 1000) / 1000)"}},
		{
			`"type": "groupby", "current": {"value": ["a"]}, "options": [{"value": "a"}, {"value": "b"}]`, `max(sum by (b) (x))`,
			[]string{"max(sum by (b) (x))", "max by (a) (sum by (b, a) (x))", "max by (b) (sum by (b) (x))"},
		},
	} {
		require.Equal(t, c.forms, forms(t, read(t, withVariable(c.variable, c.expr)).Queries[0]), c.expr)
	}
	for expr, cause := range map[string]string{
		`x{"a${v}"="c"}`: "no values for the variable $v", `{"$v"}`: "no values for the variable $v",
		`count(x > ${__from:date:seconds})`: "inside an aggregation",
	} {
		require.Contains(t, read(t, withVariable(`"type": "query"`, expr)).Queries[0].Skipped, cause)
	}
	require.Contains(t, read(t, withVariable(`"type": "custom", "query": "5m,soon"`, "rate(x[$v])")).Queries[0].Unplanned, "only some values")
}

func TestARowHasItsOwnVariables(t *testing.T) {
	element := `{"spec": {"data": {"spec": {"queries": [{"spec": {"query": {"kind": "prometheus", "spec": {"expr": "rate(x[$w])"}}}}]}}}}`
	row := func(variables, name string) string {
		return `{"spec": {` + variables + `"layout": {"spec": {"items": [{"spec": {"element": {"name": "` + name + `"}}}]}}}}`
	}
	window := func(w string) string {
		return `"variables": [{"kind": "CustomVariable", "spec": {"name": "w", "query": "` + w + `"}}],`
	}
	queries := read(t, `{`+window("1m")+`"elements": {"a": `+element+`, "b": `+element+`},
		"layout": {"spec": {"rows": [`+row(window("1h"), "a")+`,`+row("", "b")+`]}}}`).Queries
	require.Equal(t, []string{"rate(x[1h])"}, forms(t, queries[0]))
	require.Equal(t, []string{"rate(x[1m])"}, forms(t, queries[1]))
}

// covers reports whether a form of q has the times of a request that reaches so far back, from a viewer ahead of UTC.
func covers(q plan.Query, expr string, step, back, ahead int64) bool {
	return slices.ContainsFunc(fragment.Forms(q), func(f plan.Form) bool {
		grid := f.Steps
		if grid == nil {
			grid = pane.DefaultGrid()
		}
		return f.Expr == expr && cmp.Or(f.History, day) >= back && slices.ContainsFunc(grid, func(s int64) bool { return step%s == 0 && ahead%s == 0 })
	})
}

func TestRequestsOfAPanel(t *testing.T) {
	const rate, bars, total = "rate(x[$__rate_interval])", "increase(x[$__interval])", "max_over_time(x[$__range])"
	for _, c := range []struct {
		inDashboard, inPanel, expr, sent string
		step, back, ahead                int64
	}{
		{"", "", rate, "rate(x[2m15s])", 2 * minute, day, 0},
		{"", "", rate, "rate(x[5m15s])", 5 * minute, 12 * hour, 0},
		{"", `"maxDataPoints": 50.0,`, rate, "rate(x[30m15s])", 30 * minute, day, 0},
		{"", `"interval": "90s",`, bars, "increase(x[1m])", 90 * second, day, 0},
		{"", `"interval": "1h",`, bars, "increase(x[1h])", hour, day, 330 * minute},
		{`"timezone": "Asia/Kathmandu",`, `"interval": "1h",`, bars, "increase(x[1h])", hour, day, 345 * minute},
		{"", `"timeShift": "1d",`, "x", "x", 20 * second, 30 * hour, 0},
		{"", `"timeShift": "1w",`, rate, "rate(x[1m15s])", minute, 8 * day, 0},
		{"", `"timeCompare": "1d",`, "x", "x", 20 * second, 30 * hour, 0},
		{"", `"timeShift": "1d", "timeCompare": "__previousPeriod",`, rate, "rate(x[1m15s])", minute, 3 * day, 0},
		{"", `"timeFrom": "7d",`, total, "max_over_time(x[1w])", 10 * minute, 7 * day, 0},
		{`"time": {"from": "now-2h"},`, "", total, "max_over_time(x[2h])", 15 * second, 2 * hour, 0},
	} {
		q := read(t, "{"+c.inDashboard+panel(c.expr, c.inPanel, "")[1:]).Queries[0]
		require.True(t, covers(q, c.sent, c.step, c.back, c.ahead), "%+v: %v", c, forms(t, q))
		require.Empty(t, q.Unplanned)
	}
	require.Equal(t, []string{"increase(x[1h]) step 1h"}, forms(t, read(t, `{"timezone": "utc",`+panel(bars, `"interval": "1h",`, "")[1:]).Queries[0]))
	require.Contains(t, read(t, panel("x", `"timeShift": "1M",`, "")).Queries[0].Unplanned, "more than 8 days")
	require.Contains(t, read(t, panel("x", `"timeCompare": "1M",`, "")).Queries[0].Unplanned, "more than 8 days")
}

func TestRequestsOfAPersesPanel(t *testing.T) {
	const source = `{"default": true, "plugin": {"kind": "PrometheusDatasource", "spec": {"scrapeInterval": "30s"}}}`
	for _, c := range []struct {
		before, inDashboard, inQuery, sent string
		step                               int64
	}{
		{"", "", "", "rate(x[4m])", minute},
		{"", "", "", "rate(x[6m])", 5 * minute},
		{"", "", `"minStep": "10s",`, "rate(x[40s])", 10 * second},
		{"", `"datasources": {"own": ` + source + `},`, "", "rate(x[2m30s])", 2 * minute},
		{`{"kind": "GlobalDatasource", "metadata": {"name": "main"}, "spec": ` + source + `},`, "", "", "rate(x[2m])", 30 * second},
	} {
		q := read(t, `[`+c.before+`{"kind": "Dashboard", "spec": {`+c.inDashboard+`"panels": {"P": {"spec": {"queries": [{"spec": {"plugin":
			{"kind": "PrometheusTimeSeriesQuery", "spec": {`+c.inQuery+`"query": "rate(x[$__rate_interval])"}}}}]}}}}}]`).Queries[0]
		require.True(t, covers(q, c.sent, c.step, hour, 0), "%+v: %v", c, forms(t, q))
	}
}

func TestScrapeIntervalOfTheDataSource(t *testing.T) {
	dir := t.TempDir()
	dashboard, sources := filepath.Join(dir, "a.json"), filepath.Join(dir, "z.yaml")
	targets := `"targets": [{"expr": "rate(x[$__rate_interval])"}]`
	require.NoError(t, os.WriteFile(dashboard, []byte(`{"panels": [{"datasource": {"uid": "slow"}, `+targets+`}, {`+targets+`}, {"datasource": "Unset", `+targets+`}]}`), 0o644))
	require.NoError(t, os.WriteFile(sources, []byte(`datasources:
- {name: Slow, uid: slow, type: prometheus, jsonData: {timeInterval: 1m}}
- {name: Unset, type: prometheus}
- {name: Main, type: prometheus, isDefault: true, jsonData: {timeInterval: 30s}}`), 0o644))
	result, err := Options{ScrapeInterval: 2 * time.Minute}.Read(dir)
	require.NoError(t, err)
	for i, first := range []string{"rate(x[4m])", "rate(x[2m])", "rate(x[8m])"} {
		require.Equal(t, first, result.Queries[i].Forms[0].Expr)
	}
	_, err = Read(sources)
	require.ErrorContains(t, err, "found no query file", "installing it alone would empty the plan")
}

func TestWhereDashboardsAreKept(t *testing.T) {
	const p = `{"title": "P", "targets": [{"expr": "x"}]}`
	const dashboard = `{"title": "D", "panels": [` + p + `]}`
	const perses = `{"display": {"name": "D"}, "variables": [{"kind": "TextVariable", "spec": {"name": "m", "value": "x", "constant": true}}],
		"panels": {"P": {"spec": {"queries": [{"spec": {"plugin": {"kind": "PrometheusTimeSeriesQuery", "spec": {"query": "$m"}}}}]}}}}`
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, _ = w.Write([]byte(dashboard))
	require.NoError(t, w.Close())
	encode := base64.StdEncoding.EncodeToString
	for _, text := range []string{
		`{"title": "D", "panels": [{"libraryPanel": {"uid": "u"}}], "__elements": {"u": {"uid": "u", "model": ` + p + `}}}`,
		`{"title": "D", "panels": [{"libraryPanel": {"uid": "u"}}], "__elements": [{"uid": "u", "model": ` + p + `}]}`,
		"kind: GrafanaDashboard\nspec:\n  gzipJson: " + encode(packed.Bytes()),
		"kind: ConfigMap\nbinaryData:\n  d.json.gz: " + encode(packed.Bytes()) + "\n  keys: " + encode([]byte{0xfe, 0xed, 0}),
		"kind: ConfigMap\nbinaryData:\n  d.json: " + encode([]byte(dashboard)),
		"kind: ConfigMap\ndata:\n  a: 'x { expression = \": \" }'\n  b: 'expr: {{ a }}: ['\n  c: 'queries: [{sql: expression}]'\n  d: '" + dashboard + "'",
		`{"kind": "Dashboard", "spec": ` + perses + `}`,
		`{"kind": "PersesDashboard", "spec": {"config": ` + perses + `}}`,
	} {
		result := read(t, text)
		require.Equal(t, []string{"D / P"}, names(result), text)
		require.Equal(t, "x", fragment.Forms(result.Queries[0])[0].Expr)
	}
	for _, broken := range []string{
		"kind: GrafanaDashboard\nspec:\n  gzipJson: " + encode(packed.Bytes()[:30]),
		"kind: ConfigMap\ndata:\n  d: '" + strings.TrimSuffix(dashboard, "}") + "'",
	} {
		_, err := Parse("file", []byte(broken))
		require.ErrorContains(t, err, "the text that starts at line 3")
	}
}

func TestASavedChoiceOfSeveralValuesOrOfAllIsPlanned(t *testing.T) {
	const custom = `"type": "custom", "query": "a,b,c", "multi": true, "includeAll": true, `
	for _, c := range []struct{ saved, expr, form string }{
		{`"current": {"value": ["a", "c"]}`, `sum({__name__=~"$v"})`, `sum({__name__=~"(a|c)"})`},
		{`"current": {"value": ["$__all"]}`, `sum({__name__=~"$v"})`, `sum({__name__=~"(a|b|c)"})`},
		{`"current": {"value": "$__all"}, "allValue": "d, e"`, `sum by ($v) (x)`, `sum by (d, e) (x)`},
	} {
		require.Contains(t, forms(t, read(t, withVariable(custom+c.saved, c.expr)).Queries[0]), c.form)
	}
}
