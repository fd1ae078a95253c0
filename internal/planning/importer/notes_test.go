package importer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoRuleOrDashboardIsLeftOutWithoutANote(t *testing.T) {
	const good, rule = `{"name": "a", "rules": [{"record": "a", "expr": "sum(a)"}]}`, `{"record": "b", "expr": "sum(b)"}`
	for text, note := range map[string]string{
		`{"groups": [` + good + `, {"name": "b", "rule": [` + rule + `]}]}`:                                               `skipped group "b"`,
		`{"groups": [` + good + `, {"name": "b", "rules": ` + rule + `}]}`:                                                `skipped group "b"`,
		`{"groups": [` + good + `, ` + rule + `]}`:                                                                        `skipped group`,
		`[{"groups": [` + good + `]}, {"groups": {"name": "b", "rules": [` + rule + `]}}]`:                                `"groups" must be a list`,
		`[{"groups": [` + good + `]}, {"kind": "ConfigMap", "data": {"d.json": "{panels: [{libraryPanel: {uid: u}}]}"}}]`: "library panel",
	} {
		result := read(t, text)
		require.Equal(t, []string{"a"}, names(result), text)
		require.Len(t, result.Notes, 1, text)
		require.Contains(t, result.Notes[0], note)
	}
	require.Empty(t, read(t, `{"groups": [`+good+`, {"name": "empty", "rules": null}, {"name": "bare"}]}`).Notes)
}
