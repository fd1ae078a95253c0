package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/samplelog/cardinality"
)

func limitsOf(t *testing.T, text string) (cardinality.Limits, error) {
	path := filepath.Join(t.TempDir(), "limits.yaml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return readLimits(path)
}

func TestALimitIsReadAsMeantOrRefused(t *testing.T) {
	for text, want := range map[string]string{
		"teams:\n  a:":                   "line 2",
		"teams:\n  a: 250.000":           `line 2: "250.000" is no whole number`,
		"teams: {a: 1,500,000}":          "line 1",
		"teams: {a: 2M}":                 `"2M" is no whole number`,
		"series_per_source: 0.5":         "no whole number",
		"series_per_team:":               "line 1",
		`team_label: "team "`:            "team_label",
		"team_label: “team”":             "team_label",
		"# nothing":                      "{}",
		"teams:\n\u00a0\u00a0pay: 1":     "no-break space",
		"- a":                            "a list where keys",
		"team_label: [a, b]":             "commas",
		"t\x00e\x00a\x00m\x00s\x00:\x00": "UTF-8",
	} {
		_, err := limitsOf(t, text)
		assert.ErrorContains(t, err, want, text)
	}
	limits, err := limitsOf(t, "series_per_team: &usual 1.5e6\nteams: {a: 0100, b: 1_000, c: 0, d: *usual}")
	require.NoError(t, err)
	assert.Equal(t, cardinality.Limits{SeriesPerTeam: 1_500_000, Teams: map[string]int64{"a": 100, "b": 1000, "c": 0, "d": 1_500_000}}, limits)
	limits, err = limitsOf(t, "{}")
	require.NoError(t, err)
	assert.Zero(t, limits)
}
