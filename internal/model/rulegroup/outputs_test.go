package rulegroup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

func onlyOutput(t *testing.T, rule string) Output {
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
		"a pooled quantile":      {a: `{record: "a:b", expr: 'quantile_over_time_by(1, x{s="a"}[1m])'}`, b: `{record: "a:b", expr: 'quantile_over_time_by(1, x{s="b"}[1m])'}`, overlap: true},
		"one that keeps a label": {a: `{record: "a:b", expr: 'quantile_over_time_by(1, x{s="a"}[1m], "s")'}`, b: `{record: "a:b", expr: 'x{s="b"}'}`},
		"a label over a matcher": {a: `{record: "a:b", expr: 'x{s="a"}'}`, b: `{record: "a:b", expr: 'x{s="b"}', labels: {s: a}}`, overlap: true},
		"a label that is erased": {a: `{record: "a:b", expr: 'x{s="a"}', labels: {s: ""}}`, b: `{record: "a:b", expr: 'x{s="b"}', labels: {s: ""}}`, overlap: true},
		"a template":             {a: `{alert: A, expr: 'x{s="a"}'}`, b: `{alert: A, expr: 'x{s="b"}', labels: {s: '{{ "a" }}'}}`, overlap: true},
		"a hidden label":         {a: `{record: "a:b", expr: x, labels: {__replica__: a}}`, b: `{record: "a:b", expr: x, labels: {__replica__: b}}`, overlap: true},
		"the alert's own labels": {a: `{alert: A, expr: x, labels: {alertname: a, alertstate: a}}`, b: `{alert: A, expr: x, labels: {alertname: b, alertstate: b}}`, overlap: true},
	} {
		a, b := onlyOutput(t, test.a), onlyOutput(t, test.b)
		require.Equal(t, test.overlap, a.Overlaps(b), name)
		require.Equal(t, test.overlap, b.Overlaps(a), name)
	}
}
