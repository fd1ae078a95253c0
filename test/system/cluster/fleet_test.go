package cluster

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// The run itself fails on any answer that is not right, and on any lost sample.
func TestSimulatedFleetGetsRightAnswersThroughFaults(t *testing.T) {
	longtest.Skip(t)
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

func TestSendersDriverAndCheckerWorkApart(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	c := Start(t, rig.Config{Queries: []string{File(t, "fleet.yaml", string(fleet.Queries()))}, Agents: 2})
	peer, dir := Start(t, rig.Config{}), t.TempDir()
	run := func(args ...string) error {
		_, err := rig.Command(c.Context(), Binary(t, "terrace-fleet"), args...)
		return err
	}
	a, b, answers := filepath.Join(dir, "a"), filepath.Join(dir, "b"), filepath.Join(dir, "answers")
	write := []string{"write", "--endpoints", c.Config.EndpointsFile(), "--series=100", "--history=10m", "--duration=0s"}
	require.NoError(t, run(append(write, "--hosts-to=3", "--record", a, "--peer", peer.Agents[0].Write)...))
	require.NoError(t, run(append(write, "--hosts-from=3", "--hosts-to=4", "--record", b)...))
	c.Wait()
	require.NoError(t, run("query", "--url", c.Query[0], "--duration=1s", "--longest=5m", "--log", answers))
	sampled := filepath.Join(dir, "sampled")
	require.NoError(t, run("query", "--url", c.Query[0], "--duration=1s", "--longest=5m", "--steps=50,100", "--hold=1m", "--keep=1", "--log", sampled))
	require.NoError(t, run("check", "--record", filepath.Join(dir, "[ab]"), "--log", sampled, "--within=10m"))
	require.ErrorContains(t, run("check", "--record", a, "--log", sampled, "--within=10m"), "not every query got a right answer")

	require.NoError(t, run("check", "--record", a, "--record", b, "--log", answers, "--raw-query", c.RawQuery, "--audit=1"))
	require.NoError(t, run("check", "--record", a+".peer0", "--raw-query", peer.RawQuery, "--audit=1"))
	require.ErrorContains(t, run("check", "--record", a, "--log", answers), "not every query got a right answer", "one host too many")
	require.ErrorContains(t, run("check", "--record", b, "--raw-query", peer.RawQuery), "does not hold", "the peer never had this host")
}

func TestDemoAnswersItsExampleAndResumes(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	c := Start(t, rig.Config{Agents: 2, Args: []string{"--demo"}})
	for resumed := range 2 {
		c.Wait()
		r := load.Instant(fleet.ExampleQuery, time.Now().Add(-30*time.Minute))
		r.Source = "summary"
		require.NotEmpty(t, c.Ask(r).Data.Result)
		require.NoError(t, c.Stop())
		if resumed == 0 {
			c.Resume()
		}
	}
}
