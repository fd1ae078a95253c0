package cluster

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/fleet/check"
	"github.com/pellucid-freight/terrace/internal/fleet/rig"
)

// The run itself fails on any answer that is not right, and on any lost sample.
func TestSimulatedFleetGetsRightAnswersThroughFaults(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	file := filepath.Join(dir, "report.json")
	out, err := rig.Command(t.Context(), Binary(t, "terrace-fleet"), "run", "--dir", filepath.Join(dir, "run"), "--json", file,
		"--hosts=6", "--agents=3", "--series=200", "--services=20", "--history=20m", "--rate=20", "--duration=25s", "--audit=1",
		"--patience", Patience.String(), "--fault=2s:stop:agent:1:18s", "--fault=5s:kill:aggregator", "--fault=10s:kill:engine")
	require.NoError(t, err)
	t.Logf("%s", out)

	text, err := os.ReadFile(file)
	require.NoError(t, err)
	var report struct {
		Queries check.Report
		Audit   check.AuditReport
	}
	require.NoError(t, json.Unmarshal(text, &report))
	require.Equal(t, report.Queries.Latency.Count, report.Queries.Checked)
	require.Positive(t, report.Queries.FromSummaries)
	require.Positive(t, report.Audit.Samples)
}
