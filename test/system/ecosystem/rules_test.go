package ecosystem

import (
	"fmt"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

// timeless drops what differs between any two servers, and what only Terrace has.
func timeless(data any) any {
	switch data := data.(type) {
	case map[string]any:
		for _, key := range []string{"evaluationTime", "lastEvaluation", "activeAt"} {
			if value, has := data[key]; has {
				data[key] = fmt.Sprintf("%T", value)
			}
		}
		delete(data, "owner")
		delete(data, "engine")
		for _, value := range data {
			timeless(value)
		}
	case []any:
		for _, value := range data {
			timeless(value)
		}
	}
	return data
}

func TestEnginesPageThroughAlertmanager(t *testing.T) {
	long(t)
	alertmanager := cluster.Alertmanager(t)
	rules := cluster.File(t, "rules.yml", `
groups:
  - name: chain
    interval: 1s
    rules:
      - {record: level, expr: vector(2) unless on () mended, labels: {team: a}}
      - {alert: High, expr: level > 1, for: 2s, labels: {severity: page}, annotations: {summary: "{{ $labels.team }} has {{ $value }}"}}
`)
	settings := cluster.File(t, "alerting.yml", "global: {external_labels: {site: here}}")
	c := cluster.Start(t, rig.Config{Engines: 2, Queries: []string{rules}, Args: []string{"--alertmanager", alertmanager, "--alerting-config", settings}})
	prometheus := startPrometheus(t, fmt.Sprintf("rule_files: [%q]", rules))
	type groups struct {
		Groups []struct{ Owner, Engine string }
	}
	require.Empty(t, data[groups](t, c.Query[0], "rules", nil).Groups, "rules are only planned without --evaluate")
	terrace := func(args ...string) {
		_, err := c.Terrace(args...)
		require.NoError(t, err)
	}
	want := map[string]string{`{alertname="High", severity="page", site="here", team="a"}`: `{summary="a has 2"}`}
	paged := func() bool { return maps.Equal(want, cluster.Firing(t, alertmanager)) }
	resolved := func() bool { return len(cluster.Firing(t, alertmanager)) == 0 }

	terrace("plan", "install", "--owner", "a", "--evaluate", rules)
	await(t, "the page", paged)
	type alerts struct{ Alerts []struct{ State string } }
	for _, server := range append(c.Query, prometheus) {
		await(t, "the alert", func() bool {
			all := data[alerts](t, server, "alerts", nil).Alerts
			return len(all) == 1 && all[0].State == "firing"
		})
	}
	for _, engine := range c.Query {
		for _, filter := range []string{"", "type=alert", "rule_name[]=level", `match[]={severity="page"}`, "exclude_alerts=true", "file[]=other"} {
			params, err := url.ParseQuery("rule_group[]=chain&" + filter)
			require.NoError(t, err)
			require.Equal(t, timeless(data[any](t, prometheus, "rules", params)), timeless(data[any](t, engine, "rules", params)), filter)
		}
		require.Equal(t, timeless(data[any](t, prometheus, "alerts", nil)), timeless(data[any](t, engine, "alerts", nil)))
		require.Contains(t, fetch(t, engine+"/api/v1/alertmanagers"), alertmanager)
	}

	terrace("plan", "install", "--owner", "a", "--no-evaluate", rules)
	await(t, "the end of the rules", resolved)
	terrace("plan", "rollback", "--owner", "a")
	await(t, "their return", paged)
	_, err := c.Terrace("plan", "install", "--owner", "a", rules)
	require.ErrorContains(t, err, "--no-evaluate", "a forgotten flag must not end an owner's alerts")
	require.NoError(t, os.WriteFile(rules, []byte("404: Not Found"), 0o600))
	_, err = c.Terrace("plan", "install", "--owner", "a", "--evaluate", filepath.Dir(rules), cluster.File(t, "other.yaml", "groups: [{name: g, rules: [{alert: A, expr: up}]}]"))
	require.ErrorContains(t, err, "no longer a rule file", "nor must a failed download")

	// Only the other engine can resolve the alert, and only if it has read the alert's state. It would expire too late for the test.
	c.Pause(data[groups](t, c.Query[0], "rules", nil).Groups[0].Engine)
	defer func() { require.NoError(t, c.ResumeAll()) }()
	c.Write(0, cluster.Steady(time.Now(), time.Now().Add(time.Minute), "__name__", "mended"))
	await(t, "the alert to be resolved", resolved)
}
