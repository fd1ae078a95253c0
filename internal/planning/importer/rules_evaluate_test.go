package importer

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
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
		`groups: [{name: a, rules: [{alert: A, expr: "up =="}]}]`:                                   `rules.yaml: line 1: rule "A" cannot be evaluated`,
		`groups: [{name: a, rules: [{alert: A, expr: up, fro: 1m}]}]`:                               "field fro not found",
		`groups: [{name: a, rules: [{alert: A, expr: up, labels: {a: "{{ $value "}}]}]`:             `label "a": template`,
		`groups: [{name: a, rules: [{alert: A, expr: up, annotations: {terrace_patience: soon}}]}]`: "must be a duration",
		`groups: [{name: a, rules: [{alert: A}]}]`:                                                  "field 'expr' must be set",
		`groups: [{name: a, rules: []}, {name: a, rules: []}]`:                                      "repeated",
		`groups: {name: a, rules: [{alert: A, expr: up}]}`:                                          "must be a list",
	} {
		_, err := readToEvaluate(t, text)
		require.ErrorContains(t, err, want)
	}
}

const (
	groupList      = "- name: g\n  rules:\n  - alert: A\n    expr: up == 0\n"
	prometheusRule = "kind: PrometheusRule\nmetadata: {namespace: plant, name: pumps}\nspec:\n"
	configMap      = "kind: ConfigMap\nmetadata: {name: fans}\ndata:\n  a.yml: |\n"
)

func indented(by, text string) string {
	return by + strings.ReplaceAll(strings.TrimSuffix(text, "\n"), "\n", "\n"+by) + "\n"
}

// readInFolder reads a file that lies beside a good one.
func readInFolder(t *testing.T, text string) (Result, error) {
	folder := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(folder, "good.yaml"), []byte("groups:\n"+groupList), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(folder, "other.yaml"), []byte(text), 0o600))
	return Options{Evaluate: true}.Read(folder)
}

func TestAMistypedRuleFileIsRefusedWithItsLine(t *testing.T) {
	const quoted = `"groups":
- "interval": "15s"
  "name": "g"
  "rules":
  - "for": "1m"
    "alert": "A"
    "expr" "up"
`
	const good, mistyped = "groups:\n" + groupList, "Groups:\n" + groupList
	for text, want := range map[string]string{
		groupList:                            "line 3",
		quoted:                               "",
		configMap + indented("    ", quoted): "the text that starts at line 4",
		`{"groups": [{"rules": [{"expr" "up", "alert": "A"}], "name": "g"}]}`:   "",
		"groups:\n- interval: 1m\n  rul":                                        "",
		strings.Replace(good, "expr:", "expr", 1):                               "",
		good[:strings.Index(good, "xpr")]:                                       "",
		"groups:\n- name: g\n  rul":                                             "",
		configMap + indented("    ", strings.Replace(good, "expr:", "expr", 1)): "the text that starts at line 4",
		mistyped:                                            "line 4",
		good + "for: 1h\n":                                  `line 6: "for"`,
		good + "labels: &l {a: b}\n":                        `line 6: "labels"`,
		good + "group:\n" + groupList:                       `line 6: "group"`,
		good + "---\n" + mistyped:                           "line 10",
		"groups: []\nx:\n" + groupList:                      "line 5",
		strings.ReplaceAll(good, "  ", "\u00a0\u00a0"):      "line 1",
		strings.Join(strings.Split(good, ""), "\x00"):       "",
		prometheusRule + indented("  ", good) + "for: 1h\n": `line 9: "for"`,
		prometheusRule + indented("  ", good+"for: 1h\n"):   `line 9: "for"`,
		prometheusRule + indented("  ", good) + "---\n" + prometheusRule + indented("  ", mistyped): "line 16",
		"kind: List\nitems:\n-\n" + indented("  ", good) + "-\n" + indented("  ", mistyped):         "line 13",
		configMap + indented("    ", good) + "  b.yml: |\n" + indented("    ", groupList):           "the text that starts at line 10: line 3",
		configMap + indented("    ", good) + "  for: 1h\n":                                          `line 10: "for"`,
	} {
		_, err := readInFolder(t, text)
		assert.ErrorContains(t, err, "other.yaml: "+want, text)
	}
}

func TestWhatOftenLiesBesideRulesIsNoMistake(t *testing.T) {
	for text, groups := range map[string]int{
		"namespace: plant\ngroups:\n" + groupList:                                          2,
		"common: &c {alert: A, expr: up}\ngroups: [{name: g, rules: [{<<: *c, for: 1m}]}]": 2,
		indented("# ", "groups:\n"+groupList):                                              1,
		"tests: [{alert_rule_test: [{alertname: A}], promql_expr_test: [{expr: up}]}]":     1,
	} {
		read, err := readInFolder(t, text)
		require.NoError(t, err, text)
		require.Len(t, read.Groups, groups, text)
	}
}

func TestAGroupNamesItsObject(t *testing.T) {
	const file = "groups:\n" + groupList
	read, err := readToEvaluate(t, prometheusRule+indented("  ", file)+"---\n"+configMap+indented("    ", file)+"---\n"+file)
	require.NoError(t, err)
	require.Equal(t, "plant/pumps", read.Groups[0].Object)
	require.Equal(t, "fans/a.yml", read.Groups[1].Object)
	require.Empty(t, read.Groups[2].Object)
}

func TestAnErrorPageInAConfigMapIsNamedAsSkipped(t *testing.T) {
	for _, page := range []string{"404: Not Found\n", "<html>Bad Gateway</html>\n", "datasources: [\n"} {
		result, err := readInFolder(t, configMap+indented("    ", "groups:\n"+groupList)+"  b.yml: |\n"+indented("    ", page)+"  empty.yml: ''\n  none.yml: 'groups: []'\n")
		require.NoError(t, err)
		require.Len(t, result.Skipped, 1)
		require.True(t, strings.HasSuffix(result.Skipped[0], "/other.yaml#fans/b.yml"), result.Skipped)
	}
}
