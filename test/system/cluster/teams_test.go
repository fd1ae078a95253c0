package cluster

import (
	"bytes"
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

func TestATeamInstallsWithItsOwnCertificate(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	c := Start(t, rig.Config{Agents: 2, Args: []string{"--tls"}})
	dir := filepath.Join(c.Config.Dir, "data", "certs")
	made, err := exec.CommandContext(t.Context(), Binary(t, "terrace"), "certs", "--dir", dir, "team:red", "team:blue").CombinedOutput()
	require.NoError(t, err, string(made))
	as := func(folder string, args ...string) (string, error) {
		out, err := c.Terrace(append(args, "--certs", filepath.Join(dir, folder))...)
		return string(out), err
	}
	must := func(folder string, args ...string) string {
		t.Helper()
		out, err := as(folder, args...)
		require.NoError(t, err)
		return out
	}
	rules := func(expr string) string {
		return File(t, "rules.yaml", "groups: [{name: g, interval: 15s, rules: [{record: 'team:jobs:sum', expr: '"+expr+"'}]}]")
	}
	at := time.Now().Add(-5 * time.Minute).Truncate(time.Minute)
	c.Write(0, Steady(at, at.Add(4*time.Minute), "__name__", "jobs", "host", "a", "team", "red"))
	c.Write(1, Steady(at, at.Add(4*time.Minute), "__name__", "jobs", "host", "b", "team", "blue"), Steady(at, at, "__name__", "other", "host", "b"))

	must("team@red", "plan", "install", "--evaluate", rules(`sum by (team) (jobs{team="red"})`))
	must("team@blue", "plan", "install", "--evaluate", rules(`sum by (team) (jobs{team="blue"})`), QueryFile(t, "sum(other)"))
	c.Wait()
	require.InDelta(t, 1000, c.Value("sum(other)", at, "summary"), 0)
	installed := must("admin", "plan", "export", "--json")

	t.Log("What a team may not do changes nothing.")
	queries := QueryFile(t, "max(other)")
	for text, args := range map[string][]string{
		`cannot act as the owner "blue"`:    {"plan", "install", "--owner", "blue", "--no-evaluate", queries},
		`cannot act as the owner "default"`: {"plan", "rollback", "--owner", "default"},
		`cannot act as the owner "x"`:       {"plan", "abort", "--owner", "x"},
		"leave --rebuild out":               {"plan", "install", "--rebuild", "--no-evaluate", queries},
		`a rule of the owner "blue"`:        {"plan", "install", "--evaluate", rules("sum by (team) (jobs)")},
		"shares is not open to team red":    {"plan", "share", "100%"},
		"drain is not open to team red":     {"node", "drain", "engine-0"},
	} {
		_, err := as("team@red", args...)
		require.ErrorContains(t, err, text)
	}
	for _, bad := range []string{"5", "0%", "101%", "NaN%", ""} {
		_, err := as("admin", "plan", "share", bad)
		require.ErrorContains(t, err, "is no share")
	}
	require.Equal(t, "red: 0.0001%\n", must("admin", "plan", "share", "--owner", "red", "0.0001%"))
	_, err = as("team@red", "plan", "install", "--no-evaluate", queries)
	require.ErrorContains(t, err, "its share is")
	require.Equal(t, installed, must("admin", "plan", "export", "--json"))

	t.Log("Each has its costs, which add up to what the nodes say of themselves.")
	require.NoError(t, Await("the costs", func() error { return checkCosts(t, c) }))

	t.Log("It rolls back its own.")
	require.Equal(t, "red: 25%\n", must("admin", "plan", "share", "--owner", "red", "default"))
	must("team@red", "plan", "install", "--no-evaluate", queries)
	c.Wait()
	must("team@red", "plan", "rollback")
	require.JSONEq(t, installed, must("admin", "plan", "export", "--json"))
}

// checkCosts fails until both teams' rules have run, and blue's request is charged.
func checkCosts(t *testing.T, c *Cluster) error {
	c.Value("sum(other)", time.Now().Add(-4*time.Minute).Truncate(time.Minute), "summary")
	costs, err := admin.Client{URL: c.Endpoints.Query[0]}.Costs(c.Context())
	if err != nil {
		return err
	}
	stored := len(c.Stored(`{__name__=~".+"}`))
	red, blue := costs.Owners["red"], costs.Owners["blue"]
	if red.Series != 2 || blue.Series != 2 || costs.Total.Series != int64(stored) || min(red.Rules, blue.Rules, blue.Queries) == 0 || red.Queries > 0 || red.Memory == 0 {
		return fmt.Errorf("they are %+v", costs)
	}
	sums := map[string]float64{}
	for _, url := range publicURLs(t, c) {
		page, err := Get(url + "/metrics")
		if err != nil {
			return err
		}
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, err := parser.TextToMetricFamilies(bytes.NewReader(page))
		if err != nil {
			return err
		}
		for name, family := range families {
			for _, m := range family.GetMetric() {
				sums[name] += m.GetGauge().GetValue() + m.GetCounter().GetValue()
			}
		}
	}
	if sums["terrace_owner_series"] != float64(stored) || sums["terrace_owner_summary_disk_bytes"] != sums["terrace_summary_disk_bytes"] ||
		sums["terrace_owner_query_seconds_total"] < blue.Queries || sums["terrace_owner_rule_seconds_total"] < red.Rules+blue.Rules {
		return fmt.Errorf("the metrics add up to %v", sums)
	}
	return nil
}
