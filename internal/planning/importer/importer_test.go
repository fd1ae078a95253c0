package importer

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

func read(t *testing.T, text string) Result {
	t.Helper()
	result, err := Parse("file", []byte(text))
	require.NoError(t, err)
	return result
}

func names(result Result) (all []string) {
	for _, q := range result.Queries {
		all = append(all, q.Name)
	}
	return all
}

// forms prints each form in Prometheus's own layout, with its steps and history unless they are the defaults.
func forms(t *testing.T, q plan.Query) (all []string) {
	t.Helper()
	for _, f := range q.Forms {
		expr, err := parse(f.Expr)
		require.NoError(t, err)
		line := expr.String()
		for _, step := range f.Steps {
			line += " step " + model.Duration(step*1e6).String()
		}
		if f.History > 0 {
			line += " for " + model.Duration(f.History*1e6).String()
		}
		all = append(all, line)
	}
	return all
}

const queryFile = `# Débit
queries:
  - name: plain
    expr: sum(rate(x[5m]))
  - &full
    name: full
    expr: |
      sum by (service) (x)
    steps: [10s, 30s]
    error: 0.5%
    history: 6h
    filters: [route]
    groups: 250_000
    groups_per_agent: 100
  - <<: *full
    name: exact
    error: 0
`

func TestQueryFile(t *testing.T) {
	full := plan.Query{
		Name: "full", Expr: "sum by (service) (x)", Origin: "file:7", Error: new(0.005), History: 6 * hour, Filters: []string{"route"},
		Forms: []plan.Form{{Expr: "sum by (service) (x)", Steps: pane.Grid{10_000}}}, Groups: 250_000, GroupsPerAgent: 100,
	}
	exact := full
	exact.Name, exact.Error = "exact", new(0.0)
	want := Result{Queries: []plan.Query{{Name: "plain", Expr: "sum(rate(x[5m]))", Origin: "file:4"}, full, exact}}
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(queryFile)
	require.NoError(t, err)
	for _, text := range []string{queryFile, "\uFEFF" + queryFile, strings.ReplaceAll(queryFile, "\n", "\r\n"), utf16} {
		require.Equal(t, want, read(t, text))
	}
	require.Equal(t, []string{"a"}, names(read(t, "{\n\t\"queries\": [{\"name\": \"a\", \"expr\": \"x \\/ 2\"}]}")))
}

func TestQueryFileErrors(t *testing.T) {
	const start = "queries:\n  - name: a\n    expr: x\n"
	for text, message := range map[string]string{
		start + "    step: 5s":                          `line 4: unknown key "step"`,
		start + "defaults: {}":                          `line 4: unknown key "defaults"`,
		start + "version: 2":                            `line 4: the file has version "2"`,
		start + "    history: 24":                       `line 4: query "a": history: "24" is not a duration`,
		start + "    error: 5":                          `line 4: query "a": error: "5" is not a fraction`,
		start + "    groups: 1,000":                     `"1,000" is not a whole number`,
		start + "    filters: a, b":                     "write a list",
		start + "    windows: [5m]":                     "windows needs $__rate_interval",
		start + "    expr: y":                           `line 4: mapping key "expr" already defined`,
		start + "  - {name: a, expr: y}":                `line 4: the name "a" is already used on line 2`,
		start + "  - name: b":                           `line 4: a query needs a "name" and an "expr"`,
		start + "  - {name: b, expr: sum(}":             `line 4: query "b": invalid PromQL`,
		start + "  - name: b\n    expr: {a=\"b\"}":      "put quotes around",
		start + "  - name: b\n    expr: rate(x[$w])":    "no values for the variable $w",
		start + "\t- name: b":                           "not tabs",
		start + "# caf\xe9":                             "line 4 is not UTF-8",
		"queries: {name: a}":                            "must be a list",
		"queries: &a [*a]":                              "invalid YAML",
		"{\"panels\": [\n{\"expr\": \"x\"},]}":          "line 2: invalid JSON",
		"hello":                                         "not a query file",
		start + "  - {name: b, expr: '{job=\"$job\"}'}": "could select any series",
	} {
		_, err := Parse("file", []byte(text))
		require.ErrorContains(t, err, message, text)
	}
}

func TestQueryFileFamilies(t *testing.T) {
	queries := read(t, `
variables: {by: [service, route]}
queries:
  - {name: rate, expr: 'rate(x{service=~"$service"}[$__rate_interval])'}
  - {name: windows, expr: 'sum by ($by) (increase(x[$__range]))', windows: [1h]}
  - {name: steps, expr: 'rate(x[$__rate_interval])', steps: [1m], scrape_interval: 1m, history: 7d}
  - {name: range, expr: 'increase(x[$__range]) / $__range_s', history: 15m}
`).Queries
	require.Equal(t, []string{"rate(x[1m])", "rate(x[1m15s]) step 1m", "rate(x[2m15s]) step 2m", "rate(x[5m15s]) step 5m"}, forms(t, queries[0]))
	require.Equal(t, []string{"service"}, queries[0].Filters)
	require.Empty(t, queries[0].Pinned)
	require.Equal(t, []string{"sum by (service) (increase(x[1h]))", "sum by (route) (increase(x[1h]))"}, forms(t, queries[1]))
	require.Equal(t, []string{"rate(x[4m]) step 1m"}, forms(t, queries[2]))
	require.Equal(t, []string{"increase(x[5m]) / 300 for 5m", "increase(x[15m]) / 900"}, forms(t, queries[3]))
	require.False(t, queries[1].AnyWindow)
	require.True(t, queries[3].AnyWindow)
}

const templating = `"templating": {"list": [
	{"name": "logs", "type": "datasource", "query": "loki"},
	{"name": "node", "type": "query"},
	{"name": "many", "type": "query", "multi": true},
	{"name": "pattern", "type": "textbox", "query": ".*"},
	{"name": "prefix", "type": "constant", "query": "app"},
	{"name": "top", "type": "custom", "query": "few : 5, many : 10", "current": {"value": "10"}},
	{"name": "by", "type": "custom", "query": "a,b", "multi": true, "current": {"value": ["$__all"]}},
	{"name": "window", "type": "interval", "query": "1m,1h,7d", "current": {"value": "1m"}},
	{"name": "loop", "type": "custom", "query": "$loop $loop"}]}`

func panel(expr, inPanel, inTarget string) string {
	return fmt.Sprintf(`{"title": "D", %s, "panels": [{"title": "P", %s "targets": [{%s "expr": %q}]}]}`, templating, inPanel, inTarget, expr)
}

func TestVariables(t *testing.T) {
	for _, c := range []struct {
		expr                   string
		forms, filters, pinned []string
		skipped                string
	}{
		{expr: `x{instance="$node", a=~"${many:regex}", b!~'[[many]]', c="d"}`, forms: []string{`x{c="d"}`}, filters: []string{"a", "b", "instance"}, pinned: []string{"instance"}},
		{expr: `x{instance=~"^$node:9100$"}`, forms: []string{"x"}, filters: []string{"instance"}, pinned: []string{"instance"}},
		{expr: `x{instance=~"$node.*", b=~"$pattern"}`, forms: []string{"x"}, filters: []string{"b", "instance"}},
		{expr: `x{instance="$node"} / scalar(sum(x))`, forms: []string{"x / scalar(sum(x))"}, filters: []string{"instance"}},
		{expr: `{"x.y", "a.b"=~"$many"}`, forms: []string{`{__name__="x.y"}`}, filters: []string{"a.b"}},
		{expr: `${prefix}_total{job="$prefix"}`, forms: []string{`app_total{job="app"}`}},
		{expr: `topk($top, x)`, forms: []string{"topk(10, x)", "topk(5, x)"}},
		{expr: `sum by ($by) (x)`, forms: []string{"sum by (a, b) (x)", "sum by (a) (x)", "sum by (b) (x)"}},
		{expr: `rate(x[[[window]]])`, forms: []string{"rate(x[1m])", "rate(x[1h])"}},
		{expr: `sum(x{a="b", $extra}) / $cores`, forms: []string{`sum(x{a="b"}) / 1`}},
		{expr: "label_replace(x{a=~\"b$\"}, \"c\", \"${1}$name\", \"d\", \"(?P<name>.*)\") # $gone {"},
		{expr: `rate($metric[5m])`, skipped: "no values for the variable $metric"},
		{expr: `{__name__=~"$many"}`, skipped: "no values for the variable $many"},
		{expr: `x + $loop`, skipped: "never ends"},
		{expr: `sum(x`, skipped: "invalid PromQL"},
	} {
		t.Run(c.expr, func(t *testing.T) {
			q := read(t, panel(c.expr, "", "")).Queries[0]
			require.Equal(t, c.expr, q.Expr)
			require.Equal(t, c.forms, forms(t, q))
			require.ElementsMatch(t, c.filters, q.Filters)
			require.ElementsMatch(t, c.pinned, q.Pinned)
			require.Contains(t, q.Skipped, c.skipped)
			require.Equal(t, c.skipped == "", q.Skipped == "", q.Skipped)
		})
	}
}

func TestPanelTiming(t *testing.T) {
	const rate = "rate(x[$__rate_interval])"
	for _, c := range []struct {
		expr, inPanel, inTarget string
		forms                   []string
	}{
		{rate, `"interval": ">5m",`, "", []string{"rate(x[5m15s]) step 5m"}},
		{rate, `"maxDataPoints": 1000,`, `"interval": "$window",`, []string{"rate(x[4m]) step 1m"}},
		{rate, `"maxDataPoints": 1000,`, `"instant": true,`, []string{"rate(x[1m]) for 12h", "rate(x[1m15s])"}},
		{"max_over_time(x[$__interval])", `"interval": "1h",`, `"intervalFactor": 2,`, []string{"max_over_time(x[2h]) step 30m for 1d2h"}},
		{"x", `"maxDataPoints": 1000,`, `"interval": "10s",`, []string{"x step 10s for 3h", "x"}},
		{"x", `"maxDataPoints": 1000,`, `"interval": "10s", "instant": true, "range": true,`, []string{"x step 10s for 3h", "x"}},
	} {
		require.Equal(t, c.forms, forms(t, read(t, panel(c.expr, c.inPanel, c.inTarget)).Queries[0]))
	}
}

func TestLayouts(t *testing.T) {
	const p = `{"title": "P", "targets": [{"refId": "A", "expr": "x"}]}`
	const rules = "groups:\n- name: g\n  rules:\n  - {record: r, expr: x}\n  - {alert: r, expr: 1}\n"
	indented := "  " + strings.ReplaceAll(rules, "\n", "\n  ")
	v2 := `{"kind": "Dashboard", "spec": {"title": "D", "layout": {}, "elements": {"a": {"kind": "Panel", "spec": {"title": "P", "data": {"spec": {"queries": [
		{"spec": {"refId": "A", "query": {"kind": "DataQuery", "group": "prometheus", "spec": {"expr": "x"}}}},
		{"spec": {"refId": "B", "query": {"kind": "loki", "spec": {"expr": "{a=\"b\"}"}}}}]}}}}}}}`
	for want, texts := range map[string][]string{
		"D / P / A": {
			`{"title": "D", "panels": [` + p + `]}`, `{"title": "D", "panels": [{"type": "row", "panels": [` + p + `]}]}`,
			`{"title": "D", "rows": [{"panels": [` + p + `]}]}`, `{"meta": {}, "dashboard": {"title": "D", "panels": [` + p + `]}}`,
			"kind: ConfigMap\ndata:\n  d.json: |\n    " + `{"title": "D", "panels": [` + p + `]}`, v2,
		},
		"r,r #2": {rules, "kind: PrometheusRule\nspec:\n" + indented, "kind: Service\n---\n---\n" + rules},
	} {
		for _, text := range texts {
			require.Equal(t, want, strings.Join(names(read(t, text)), ","), text)
		}
	}
}

func TestWhatIsPassedOver(t *testing.T) {
	result := read(t, `{"title": "D", `+templating+`, "panels": [
		{"title": "by type", "datasource": {"type": "loki"}, "targets": [{"expr": "{a=\"b\"}"}]},
		{"title": "by variable", "datasource": "$logs", "targets": [{"expr": "{a=\"b\"}"}]},
		{"title": "shared", "libraryPanel": {"uid": "u"}},
		{"title": "mixed", "datasource": {"type": "datasource", "uid": "-- Mixed --"}, "targets": [
			{"datasource": {"type": "mysql"}, "rawSql": "select 1"}, {"expr": "sum("}, {"datasource": "Metrics", "expr": "x"}]}]}`)
	require.Equal(t, []string{"D / mixed", "D / mixed #2"}, names(result))
	require.NotEmpty(t, result.Queries[0].Skipped)
	require.Empty(t, result.Queries[1].Skipped)
	require.Len(t, result.Notes, 4)
	for i, cause := range []string{"loki", "loki", "library panel", "mysql"} {
		require.Contains(t, result.Notes[i], cause)
	}
}

func TestFolders(t *testing.T) {
	dir := t.TempDir()
	put := func(name, text string) string {
		path := filepath.Join(dir, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(t, os.WriteFile(path, []byte(text), 0o644))
		return path
	}
	put("README.md", "# expr")
	put("package.json", `{"name": "x"}`)
	put("template.yaml", "{{ if }}: [")
	put(".git/hidden.yaml", queryFile)
	_, err := Read(dir)
	require.ErrorContains(t, err, "found no query file")

	file := put("team/deep/Q.YML", queryFile)
	require.NoError(t, os.Symlink(dir, filepath.Join(dir, "team", "loop")))
	result, err := Read(dir, file)
	require.NoError(t, err)
	require.Equal(t, []string{"plain", "full", "exact"}, names(result))
	require.Len(t, result.Notes, 3)

	_, err = Read(dir, filepath.Join(dir, "package.json"))
	require.ErrorContains(t, err, "not a query file")
	put("cut.json", panel("x", "", "")[1:])
	_, err = Read(dir)
	require.ErrorContains(t, err, "cut.json")
}

func FuzzParse(f *testing.F) {
	f.Add(queryFile)
	f.Add(panel(`topk($top, sum by ($by) (rate(x{a=~"$many"}[$__rate_interval]))) / ${__auto_1_1}`, `"maxDataPoints": 9,`, `"interval": "$window",`))
	f.Fuzz(func(t *testing.T, text string) {
		result, _ := Parse("file", []byte(text))
		for _, q := range result.Queries {
			if len(q.Forms) == 0 && q.Skipped == "" {
				q.Forms = []plan.Form{{Expr: q.Expr}}
			}
			require.Len(t, forms(t, q), len(q.Forms))
		}
	})
}
