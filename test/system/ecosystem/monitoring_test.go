package ecosystem

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/planning/importer"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
	"github.com/pellucid-freight/terrace/test/support/peers"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

const (
	alertsFile     = "../../../deploy/monitoring/alerts.yaml"
	alertTests     = "../../../deploy/monitoring/alerts_test.yaml"
	hostAlertsFile = "../../../deploy/monitoring/hosts.yaml"
	hostAlertTests = "../../../deploy/monitoring/hosts_test.yaml"
	dashboardFile  = "../../../deploy/monitoring/dashboard.json"
)

func fileText(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(text)
}

// nodeURLs returns the addresses of each role. The endpoints file has only those that users need.
func nodeURLs(t *testing.T, c *cluster.Cluster) map[string][]string {
	t.Helper()
	var layout struct{ Ports map[string]int }
	require.NoError(t, json.Unmarshal([]byte(fileText(t, filepath.Join(c.Config.Dir, "data", "cluster.json"))), &layout))
	urls := map[string][]string{}
	for _, p := range c.Processes {
		urls[p.Role] = append(urls[p.Role], fmt.Sprint("http://127.0.0.1:", layout.Ports[p.ID]))
	}
	return urls
}

// exposed returns the series that a scrape of a node gives, less the target's own labels.
func exposed(t *testing.T, url string) []model.Metric {
	t.Helper()
	reader := expfmt.NewTextParser(model.UTF8Validation)
	families, err := reader.TextToMetricFamilies(strings.NewReader(fetch(t, url+"/metrics")))
	require.NoError(t, err)
	samples, err := expfmt.ExtractSamples(&expfmt.DecodeOptions{}, slices.Collect(maps.Values(families))...)
	require.NoError(t, err)
	all := []model.Metric{{"__name__": "up"}}
	for _, s := range samples {
		all = append(all, s.Metric)
	}
	return all
}

// A counter that appears only with its first event hides that event from rate, so a quiet cluster must have them all.
func TestMonitoringUsesMetricsThatExist(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	c := cluster.Start(t, rig.Config{Queries: []string{alertsFile, dashboardFile}})
	c.Write(0, cluster.Steady(time.Now(), time.Now(), "__name__", "c", "host", "a"))
	// These exist only on an agent that scrapes, and on a node with a certificate.
	series := []model.Metric{{"__name__": "terrace_certificate_expiry_timestamp_seconds"}, {"__name__": "terrace_certificate_ending"}}
	scraper := freeAddress(t)
	start(t, c.Config.Binary, "agent", "--id=scraper", "--data", t.TempDir(), "--listen", scraper, "--raw-url", c.RawQuery,
		"--controllers", nodeURLs(t, c)["controller"][0], "--scrape-config", cluster.File(t, "scrape.yml", "scrape_configs: [{job_name: none}]"))
	await(t, "the scraper", func() bool { return strings.Contains(fetch(t, "http://"+scraper+"/metrics"), "scrapes_dropped") })
	series = append(series, exposed(t, "http://"+scraper)...)
	for role, urls := range nodeURLs(t, c) {
		require.Equal(t, "healthy\n", fetch(t, urls[0]+"/-/healthy"))
		require.Contains(t, fetch(t, urls[0]+"/metrics"), fmt.Sprintf("terrace_ready{role=%q} 1", role))
		require.Contains(t, fetch(t, urls[0]+"/metrics"), fmt.Sprintf(`terrace_build_info{role=%q,version="v`, role))
		series = append(series, exposed(t, urls[0])...)
	}

	read, err := importer.Read(alertsFile, dashboardFile)
	require.NoError(t, err)
	require.Empty(t, read.Notes)
	for _, q := range read.Queries {
		require.Empty(t, q.Skipped, q.Name)
		expr, err := dialect.Parse(fragment.Forms(q)[0].Expr)
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, call(t, c.Query[0], http.MethodPost, "query", "query", expr.String()).code, q.Name)
		for _, selector := range parser.ExtractSelectors(expr) {
			assert.True(t, slices.ContainsFunc(series, func(s model.Metric) bool {
				return !slices.ContainsFunc(selector, func(m *labels.Matcher) bool { return m.Name != "job" && !m.Matches(string(s[model.LabelName(m.Name)])) })
			}), "%s: no node has %v", q.Name, selector)
		}
	}
}

func TestEachAlertHasARunbookEntryAndATest(t *testing.T) {
	t.Parallel()
	found := func(pattern, path string) (names []string) {
		for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(fileText(t, path), -1) {
			names = append(names, match[1])
		}
		return names
	}
	alerts := found(`- alert: (\w+)`, alertsFile)
	require.NotEmpty(t, alerts)
	require.Equal(t, append(alerts, found(`- alert: (\w+)`, hostAlertsFile)...), found(`(?m)^## (Terrace\w+)$`, "../../../docs/tasks/runbook.md"))
	require.Subset(t, found(`alertname="(\w+)"`, alertTests), alerts)
}

func TestPromtoolAcceptsTheAlerts(t *testing.T) {
	long(t)
	for _, args := range [][]string{{"check", "rules", "--lint=all", "--lint-fatal", alertsFile, hostAlertsFile}, {"test", "rules", alertTests, hostAlertTests}} {
		_, err := rig.Command(t.Context(), peer(t, peers.Promtool), args...)
		require.NoError(t, err)
	}
}
