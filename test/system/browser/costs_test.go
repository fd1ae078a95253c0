package browser

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

func TestAnyOf500TeamsAndItsCostsCanBeFound(t *testing.T) {
	t.Parallel()
	chromium(t)
	c, now := cluster.Start(t, rig.Config{}), time.Now()
	sent := []prompb.TimeSeries{cluster.Steady(now, now, "__name__", "up", "host", "a"), cluster.Steady(now, now, "__name__", "up", "host", "b", "team", hostile)}
	for team := range 500 {
		sent = append(sent, cluster.Steady(now.Add(-10*time.Minute), now, "__name__", "jobs", "host", "a", "team", fmt.Sprint("team-", team)))
	}
	c.Write(0, sent...)
	_, err := c.Terrace("plan", "install", "--owner", "team-99", cluster.QueryFile(t, "sum by (team) (jobs)"))
	require.NoError(t, err)
	c.Wait()

	b := open(t, engineOf(t, c))
	b.press("7")
	b.expect(fact("Series"), "502")
	b.expect(section("Owners"), "of 502")
	b.expect(section("Owners")+"tbody tr:first-child", "team-99", "100.0%")
	b.screenshot("costs")
	b.visit("#/costs?owner=script")
	b.expect(section("Owners")+"tbody tr:only-child", hostile)
	b.requireTextStayedText()
	b.visit("#/costs?owner=team-99")
	b.activate(section("Owners") + "tbody tr:only-child a")
	b.expect(".placement", "sum by (team) (jobs)")

	b.visit("#/series?team=team-99")
	b.expect(section("Teams")+"tbody tr:only-child", "team-99")

	b.do(chromedp.EmulateViewport(360, 740))
	b.visit("#/costs?owner=team-9")
	b.expect(section("Owners"), "team-90")
	b.requireNothingCutOff("costs")
}

func TestALineOfAGraphLeadsToItsHosts(t *testing.T) {
	b, _ := openWritten(t)
	for expr, drilled := range map[string]string{
		`sum by (service) (requests_total)`:               `sum by (host, instance, service) (requests_total{service="checkout"})`,
		`max(requests_total{})`:                           `max by (host, instance) (requests_total{})`,
		`topk(3, sum(requests_total{x=""}) by (service))`: `topk(3, sum(requests_total{service="checkout", x=""}) by (host, instance, service))`,
	} {
		b.visit(queryLink(expr, "&range=5m"))
		b.expect("[data-column=More] a", "Its hosts")
		b.activate("[data-column=More] a")
		b.expect(".cm-content", drilled)
		b.expect(section("Graph"), "2 series", `host="a"`, `host="b"`)
		require.Zero(t, b.count("[data-column=More] a"))
	}
	b.visit(queryLink("max(requests_total)", "&range=1w"))
	b.expect(fact("Step"), "30m")
}
