package cluster

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

func TestAnInstallSaysWhatItChanges(t *testing.T) {
	t.Parallel()
	c := Start(t, rig.Config{Queries: []string{QueryFile(t, totalRate, "max(c)")}})
	install := func(args ...string) string {
		out, err := c.Terrace(append([]string{"plan", "install"}, args...)...)
		require.NoError(t, err)
		return string(out)
	}
	moved := QueryFile(t, totalRate, "max(c)")
	require.Contains(t, install(moved), "Generation 1 has these queries already")
	require.Regexp(t, `(?s)Generation 1 has the summaries.*rewrites 2`, install(QueryFile(t, "max(c)", totalRate)))
	require.Contains(t, install("--rebuild", moved), "is admitted")
	require.Contains(t, install(QueryFile(t, "min(c)")), "  ~ \"q0\"\n  - \"q1\"\nIt adds 0 queries, rewrites 1 and removes 1.")
}

func TestAMisspeltMetricIsNoted(t *testing.T) {
	t.Parallel()
	c, at := Start(t, rig.Config{}), time.Now()
	c.Write(0, Steady(at.Add(-5*time.Minute), at, "__name__", "jobs", "host", "a"))
	planned, err := admin.Client{URL: c.Query[0]}.Check(t.Context(), admin.PlanRequest{Queries: []plan.Query{{Expr: "sum(jobs) / sum(jbos)"}}})
	require.NoError(t, err)
	require.Equal(t, []string{"jbos"}, planned.Unseen)
}

func TestAMetricThatThePlanRecordsIsNotNotedAsMisspelt(t *testing.T) {
	t.Parallel()
	c, at := Start(t, rig.Config{}), time.Now()
	c.Write(0, Steady(at.Add(-5*time.Minute), at, "__name__", "jobs", "host", "a"))
	planned, err := admin.Client{URL: c.Query[0]}.Check(t.Context(), admin.PlanRequest{Queries: []plan.Query{
		{Name: "rule", Expr: "sum by (host) (jobs)", Records: "host:jobs"},
		{Name: "reader", Expr: "max(host:jobs) / max(host:jbos)"},
	}})
	require.NoError(t, err)
	require.Equal(t, []string{"host:jbos"}, planned.Unseen)
}

func TestRestartingTheDemoKeepsThePlan(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	c := Start(t, rig.Config{Agents: 1, Args: []string{"--demo"}})
	_, err := c.Terrace("plan", "install", QueryFile(t, totalRate))
	require.NoError(t, err)
	require.NoError(t, c.Stop())
	c.Resume()
	c.Wait()
	plans, err := admin.Client{URL: c.Query[0]}.Plans(t.Context())
	require.NoError(t, err)
	var report struct{ Queries []struct{ Expr string } }
	require.NoError(t, json.Unmarshal(plans.Active.Report, &report))
	require.Equal(t, []struct{ Expr string }{{totalRate}}, report.Queries)
}

func TestAnOwnersInstallLeavesTheOthers(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	c := Start(t, rig.Config{Agents: 1, Queries: []string{QueryFile(t, "max(c)")}})
	run := func(args ...string) string {
		out, err := c.Terrace(append([]string{"plan"}, args...)...)
		require.NoError(t, err)
		return string(out)
	}
	require.Contains(t, run("install", "--owner", "payments", QueryFile(t, "min(c)")), "It adds 1 query, rewrites 0 and removes 0.")
	require.Equal(t, "queries:\n  - name: 'default: q0'\n    expr: max(c)\n  - name: 'payments: q0'\n    expr: min(c)\n", run("export"))
	c.Wait()
	exported := File(t, "export.yaml", run("export", "--owner", "payments"))
	require.Contains(t, run("install", "--owner", "payments", exported), "has these queries already")
	for _, name := range []string{"", "auto", "a\nb"} {
		_, err := c.Terrace("plan", "install", "--owner", name, exported)
		require.ErrorContains(t, err, "owner")
	}
}
