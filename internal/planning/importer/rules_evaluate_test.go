package importer

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func readToEvaluate(t *testing.T, text string) (Result, error) {
	path := filepath.Join(t.TempDir(), "rules.yaml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return Options{Evaluate: true}.Read(path)
}

func TestEachGroupToEvaluateStandsAlone(t *testing.T) {
	const want = `{"groups": [{"name": "b", "limit": 3, "rules": [{"alert": "A", "expr": " up\n== 0\n", "labels": {"n": "1"}}]}]}`
	for _, text := range []string{want, `
kind: PrometheusRule
spec:
  groups:
    - &first {name: a, limit: 3, rules: [&rule {alert: A, expr: " up\n== 0\n", labels: {"n": "1"}}]}
    - {<<: *first, name: b, rules: [*rule]}
`} {
		read, err := readToEvaluate(t, text)
		require.NoError(t, err)
		require.YAMLEq(t, want, read.Groups[len(read.Groups)-1].Text)
	}
}

func TestRulesThatPrometheusRefusesAreNotEvaluated(t *testing.T) {
	for text, want := range map[string]string{
		`groups: [{name: a, rules: [{alert: A, expr: "up =="}]}]`:                       `rules.yaml: line 1: rule "A" cannot be evaluated`,
		`groups: [{name: a, rules: [{alert: A, expr: up, fro: 1m}]}]`:                   "field fro not found",
		`groups: [{name: a, rules: [{alert: A, expr: up, labels: {a: "{{ $value "}}]}]`: `label "a": template`,
		`groups: [{name: a, rules: [{alert: A}]}]`:                                      "field 'expr' must be set",
		`groups: [{name: a, rules: []}, {name: a, rules: []}]`:                          "repeated",
		`groups: {name: a, rules: [{alert: A, expr: up}]}`:                              "must be a list",
	} {
		_, err := readToEvaluate(t, text)
		require.ErrorContains(t, err, want)
	}
}
