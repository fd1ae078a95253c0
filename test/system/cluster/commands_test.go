package cluster

import (
	"encoding/json"
	"errors"
	"net/http"
	"os/exec"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

func TestMain(m *testing.M) { Main(m) }

const totalRate = `sum(rate(c[5m]))`

// pastMinute returns a whole minute that every tier has had time to finish.
func pastMinute() time.Time { return time.Now().Add(-2 * time.Minute).Truncate(time.Minute) }

func requireExit1(t *testing.T, err error) {
	t.Helper()
	exit, ok := errors.AsType[*exec.ExitError](err)
	require.True(t, ok, "want exit 1, got %v", err)
	require.Equal(t, 1, exit.ExitCode(), err)
}

func TestPlanCheckNeedsNoCluster(t *testing.T) {
	t.Parallel()
	file := QueryFile(t, fleet.ExampleQuery, `up{host="a"}`)
	out, err := rig.Command(t.Context(), Binary(t, "terrace"), "plan", "check", "--json", file)
	require.NoError(t, err)
	var report struct {
		Fits    bool
		Queries []struct{ Name, Expr, Served, Reason string }
	}
	require.NoError(t, json.Unmarshal(out, &report))
	require.True(t, report.Fits)
	require.Len(t, report.Queries, 2)
	require.Equal(t, []string{"q0", fleet.ExampleQuery, "summary"}, []string{report.Queries[0].Name, report.Queries[0].Expr, report.Queries[0].Served})
	require.Equal(t, "raw", report.Queries[1].Served)
	require.NotEmpty(t, report.Queries[1].Reason)
}

func TestInstallMakesANewGenerationOrChangesNothing(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	c, at := Start(t, rig.Config{Queries: []string{QueryFile(t, totalRate)}}), pastMinute()
	c.Write(0, Steady(at.Add(-time.Hour), at, "__name__", "c", "host", "a"))
	c.Wait()
	generation := func() uint64 {
		answer := c.Ask(load.Instant(totalRate, at))
		require.Equal(t, "summary", answer.Terrace.Source)
		require.InDelta(t, 1, answer.Data.Result[0].Value.V, 1e-9)
		return *answer.Terrace.Generation
	}
	first := generation()

	for _, text := range []string{
		"queries:\n  - {name: broken, expr: 'sum(rate(c[5m]'}\n",
		"queries:\n  - {name: huge, expr: 'sum by (id) (rate(c[5m]))', groups: 2000000000}\n",
	} {
		_, err := c.Terrace("plan", "install", File(t, "rejected.yaml", text))
		requireExit1(t, err)
	}
	c.Wait()
	require.Equal(t, first, generation())

	_, err := c.Terrace("plan", "install", QueryFile(t, totalRate, `max(c)`))
	require.NoError(t, err)
	require.GreaterOrEqual(t, generation(), first, "dashboards stay on summaries during a rollout")
	c.Wait()
	require.Greater(t, generation(), first)
	require.InDelta(t, 1000+1800, c.Value(`max(c)`, at.Add(-30*time.Minute), "summary"), 0, "a new generation has history")

	status, err := c.Terrace("status", "--json")
	require.NoError(t, err)
	require.True(t, json.Valid(status), string(status))
}

func TestUpRestartsStopsAndResumes(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	c, at := Start(t, rig.Config{Queries: []string{QueryFile(t, totalRate)}, Agents: 2, Aggregators: 2, Engines: 2}), pastMinute()
	require.Len(t, c.Query, 2)
	require.Len(t, c.Agents, 2)
	require.Empty(t, c.Stored(`{host=~".+",__name__!~"_*terrace.*"}`), "no data without --demo")
	c.Write(0, Steady(at.Add(-time.Hour), at, "__name__", "c", "host", "a"))

	for _, role := range []string{"agent", "raw", "aggregator", "engine", "controller"} {
		require.NotEmpty(t, c.IDs(role), role)
		require.NoError(t, c.Kill(c.Context(), c.IDs(role)[0]))
	}
	restarted, err := rig.ReadEndpoints(c.Config.EndpointsFile())
	require.NoError(t, err)
	require.Equal(t, c.Query, restarted.Query)
	require.Equal(t, c.Agents, restarted.Agents)
	require.Equal(t, c.RawQuery, restarted.RawQuery)
	require.NoError(t, Await("the store has read its logs", func() error {
		if status, response := c.Try(c.RawQuery, load.Instant("c", at)); status == http.StatusServiceUnavailable {
			return errors.New(response.Error)
		}
		return nil
	}))
	require.Len(t, c.Stored(`c`)[0].Values, 241)

	c.Write(1, Steady(at.Add(-time.Hour), at, "__name__", "c", "host", "b"))
	require.NoError(t, c.Stop())
	for _, p := range restarted.Processes {
		require.ErrorIs(t, syscall.Kill(p.PID, 0), syscall.ESRCH, "%s outlived terrace up", p.ID)
	}

	c.Resume()
	c.Wait()
	require.InDelta(t, 2, c.Value(totalRate, at, "summary"), 1e-9)
}

func TestUpResumesWithOtherCountsAndNoQueries(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	c, at := Start(t, rig.Config{Queries: []string{QueryFile(t, totalRate)}, Agents: 2, Aggregators: 2, Engines: 2}), pastMinute()
	c.Config.Queries = nil
	for i, count := range []int{1, 3} {
		c.Write(len(c.Agents)-1, Steady(at.Add(-26*time.Hour), at, "__name__", "c", "host", strconv.Itoa(i)))
		require.NoError(t, c.Stop())
		c.Config.Agents, c.Config.Aggregators, c.Config.Engines = count, count, count
		c.Resume()
		c.Wait()
		require.Len(t, c.Query, count)
		require.InDelta(t, i+1, c.Value(totalRate, at.Add(-23*time.Hour), "summary"), 1e-9)
	}
}

func TestInstallMeasuresSeriesThatAreNewOrHaveEnded(t *testing.T) {
	t.Parallel()
	c := Start(t, rig.Config{Agents: 2, Args: []string{"--engine-memory=512MiB", "--engine-disk=512MiB"}})
	for agent, age := range []time.Duration{0, 40 * time.Minute} {
		name, at := "wide"+strconv.Itoa(agent), time.Now().Add(-age)
		var wide []prompb.TimeSeries
		for id := range 20_000 {
			wide = append(wide, Steady(at, at, "__name__", name, "host", name, "id", strconv.Itoa(id)))
		}
		file := QueryFile(t, `quantile by (id) (0.9, `+name+`)`)
		_, err := c.Terrace("plan", "check", file)
		require.NoError(t, err)
		c.Write(agent, wide...)
		_, err = c.Terrace("plan", "install", file)
		requireExit1(t, err)
	}
}
