package importer

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func readKeeping(t *testing.T, options Options, text string) (Result, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file.yaml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o644))
	return options.Read(path)
}

func TestAKeptLabelIsAFilterOfEverySelector(t *testing.T) {
	result, err := readKeeping(t, Options{KeepLabels: []string{"team"}}, `queries:
  - {name: plain, expr: 'sum(a) / sum(b{team="red"})'}
  - {name: variable, expr: 'sum(a{job=~"$job"})'}
  - {name: values, expr: 'label_values(a, job)'}`)
	require.NoError(t, err)
	plain, variable, values := result.Queries[0], result.Queries[1], result.Queries[2]
	require.Equal(t, []string{"team"}, plain.Filters)
	require.Equal(t, `sum(a{team="<chosen>"}) / sum(b{team="red"})`, plain.Filtered)
	require.Equal(t, []string{"job", "team"}, variable.Filters)
	require.Equal(t, `sum(a{job=~"<chosen>",team="<chosen>"})`, variable.Filtered)
	require.Equal(t, []string{"team"}, values.Filters)
}

func TestOnlyAnotherRulersRulesKeepALabel(t *testing.T) {
	for evaluate, want := range map[bool][]string{false: {"team"}, true: nil} {
		result, err := readKeeping(t, Options{KeepLabels: []string{"team"}, Evaluate: evaluate}, `groups: [{name: g, rules: [{record: r, expr: sum(a)}]}]`)
		require.NoError(t, err)
		require.Equal(t, want, result.Queries[0].Filters)
	}
}

func TestALabelThatCannotBeKeptIsRefused(t *testing.T) {
	for _, name := range []string{"", "team=a", "team, service", "__name__", "\xff"} {
		_, err := readKeeping(t, Options{KeepLabels: []string{name}}, `queries: [{name: q, expr: sum(a)}]`)
		require.ErrorContains(t, err, "cannot keep the label", "%q", name)
	}
}
