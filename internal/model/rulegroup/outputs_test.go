package rulegroup

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

func outputOf(t *testing.T, rule string) Output {
	outputs := Outputs(plan.RuleGroup{Text: "groups: [{name: g, rules: [" + rule + "]}]"})
	require.Len(t, outputs, 1, rule)
	return outputs[0]
}

func TestRulesOverlapUnlessALabelKeepsThemApart(t *testing.T) {
	for name, test := range map[string]struct {
		a, b    string
		overlap bool
	}{
		"other names":            {a: `{record: "a:b", expr: x}`, b: `{record: "a:c", expr: x}`},
		"an alert and a record":  {a: `{record: "a:b", expr: x}`, b: `{alert: "a:b", expr: x}`},
		"labels of their own":    {a: `{record: "a:b", expr: x, labels: {t: a}}`, b: `{record: "a:b", expr: x, labels: {t: b}}`},
		"matchers that are kept": {a: `{alert: A, expr: 'sum by (s) (rate(x{s="a"}[5m])) > 1'}`, b: `{alert: A, expr: 'absent(x{s="b"})'}`},
		"lists of values":        {a: `{alert: A, expr: 'x{s=~"a|b"}'}`, b: `{alert: A, expr: 'x{s=~"c|d"}'}`},
		"a value in both lists":  {a: `{alert: A, expr: 'x{s=~"a|b"}'}`, b: `{alert: A, expr: 'x{s=~"b|c"}'}`, overlap: true},
		"a label on one side":    {a: `{record: "a:b", expr: x}`, b: `{record: "a:b", expr: x, labels: {t: b}}`, overlap: true},
		"matchers that are lost": {a: `{record: "a:b", expr: 'sum(x{s="a"})'}`, b: `{record: "a:b", expr: 'sum(x{s="b"})'}`, overlap: true},
		"a label over a matcher": {a: `{record: "a:b", expr: 'x{s="a"}'}`, b: `{record: "a:b", expr: 'x{s="b"}', labels: {s: a}}`, overlap: true},
		"a label that is erased": {a: `{record: "a:b", expr: 'x{s="a"}', labels: {s: ""}}`, b: `{record: "a:b", expr: 'x{s="b"}', labels: {s: ""}}`, overlap: true},
		"a template":             {a: `{alert: A, expr: 'x{s="a"}'}`, b: `{alert: A, expr: 'x{s="b"}', labels: {s: '{{ "a" }}'}}`, overlap: true},
		"a hidden label":         {a: `{record: "a:b", expr: x, labels: {__replica__: a}}`, b: `{record: "a:b", expr: x, labels: {__replica__: b}}`, overlap: true},
		"the alert's own labels": {a: `{alert: A, expr: x, labels: {alertname: a, alertstate: a}}`, b: `{alert: A, expr: x, labels: {alertname: b, alertstate: b}}`, overlap: true},
	} {
		a, b := outputOf(t, test.a), outputOf(t, test.b)
		require.Equal(t, test.overlap, a.Overlaps(b), name)
		require.Equal(t, test.overlap, b.Overlaps(a), name)
	}
}

func randomExpr(random *rand.Rand, depth int) string {
	pick := func(all ...string) string { return all[random.IntN(len(all))] }
	if depth == 0 {
		return pick(`x{s="a"}`, `x{s="b",t="a"}`, `x{s=~"a|b",t="b"}`, `x{t=~"a|"}`, `x{t=""}`, `x{s!="a"}`, `rate(x{t="a"}[5m])`, `h{s="a",le="1"}`,
			`absent(y{s="a"})`, `absent(y{s="a",s="b"})`, `absent(y{s=~"a|b"})`, `absent_over_time(y{t="b"}[5m])`, `vector(1)`)
	}
	text := pick("sum by (s) (E)", "max by (t) (E)", "sum without (s) (E)", "sum(E)", "topk(3, E)", `count_values by (s, t) ("s", E)`, "-(E)", "abs(E)",
		"(E) > 0", "2 * (E)", "absent(E)", `label_replace(E, "s", "b", "", "")`, `label_join(E, "t", "", "s", "s")`, "max_over_time((E)[2m:1m])",
		"histogram_quantile(0.5, E)", "vector(scalar(E))", "clamp_min(E, scalar(E))", "(E) or (E)", "(E) and on (s) (E)", "(E) unless (E)", "(E) + (E)",
		"(E) + on (s) (E)", "(E) >= ignoring (t) (E)", "(E) * on (s) group_left (t) (E)", "(E) * on () group_right (s) (E)")
	for strings.Contains(text, "E") {
		text = strings.Replace(text, "E", randomExpr(random, random.IntN(depth)), 1)
	}
	return text
}

func TestEverySeriesOfAResultHasThePinnedValues(t *testing.T) {
	load := "load 1m\n  h{s=\"a\",le=\"1\"} 1+1x10\n  h{s=\"a\",le=\"+Inf\"} 1+1x10\n"
	for i, labels := range []string{`s="a",t="a"`, `s="a",t="b"`, `s="b",t="a"`, `s="b",t="b"`, `s="c"`, `t="a"`} {
		load += fmt.Sprintf("  x{%s} 1+%dx10\n", labels, i+1)
	}
	store := promqltest.LoadedStorage(t, load)
	engine := dialect.NewPlainEngine(promql.EngineOpts{MaxSamples: 1e6, Timeout: time.Hour, NoStepSubqueryIntervalFn: func(int64) int64 { return 60_000 }})
	random, checked := rand.New(rand.NewPCG(1, 2)), 0
	for range 3000 {
		text := randomExpr(random, 3)
		query, err := engine.NewInstantQuery(t.Context(), store, nil, text, time.Unix(600, 0))
		require.NoError(t, err, text)
		result, _ := query.Exec(t.Context()).Vector() // A join with duplicates fails, and gives no series.
		for name, values := range (Output{expr: text}).pins() {
			for _, sample := range result {
				require.Contains(t, values, sample.Metric.Get(name), "%s of %s", name, text)
				checked++
			}
		}
		query.Close()
	}
	require.Greater(t, checked, 1000)
}
