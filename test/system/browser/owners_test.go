package browser

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

// openWritten shows the console of a cluster that has samples and no plan.
func openWritten(t *testing.T) (b *tab, install func(args ...string)) {
	t.Helper()
	t.Parallel()
	chromium(t)
	c, now := cluster.Start(t, rig.Config{}), time.Now()
	for _, host := range []string{"a", "b"} {
		c.Write(0, cluster.Steady(now.Add(-10*time.Minute), now, "__name__", "requests_total", "host", host, "service", "checkout"))
	}
	return open(t, engineOf(t, c)), func(args ...string) {
		_, err := c.Terrace(append([]string{"plan", "install"}, args...)...)
		require.NoError(t, err)
		c.Wait()
	}
}

func TestTheAdviceOnARawQueryMakesItFast(t *testing.T) {
	b, install := openWritten(t)
	install(cluster.QueryFile(t, rates))
	const expr = `max(requests_total{service=~"check\\w+"})`
	b.visit(queryLink(expr, "&view=table"))
	b.expect(".notice", "Why raw:", "To make it fast:", "terrace plan install")
	b.screenshot("advice")
	install("--owner", "payments", cluster.File(t, "advised.yaml", evaluate[string](b, `document.querySelector(".command").textContent`)))
	b.activate(".ask button")
	b.expect(fact("Source"), "summary")
	b.visit(queryLink("requests_total", "&view=table"))
	b.expect(".notice", "Aggregate it")

	t.Log("A planned query that went to raw is unplanned again once the plan has dropped it.")
	b.visit(queryLink(expr, "&view=table&end=2020-01-01+12:00"))
	b.expect(fact("Evaluated at"), "2020")
	b.visit("#/plan?raw=planned")
	raw := section("Lately answered from raw")
	b.expect(raw, "The plan has these now", expr)
	install("--owner", "payments", "--rebuild", cluster.QueryFile(t, rates))
	b.expect(raw, "No planned query has had to fall back", "unplanned 2")
}

func TestOwnersAndTheirRules(t *testing.T) {
	b, install := openWritten(t)
	b.press("6")
	b.expect(".empty", "No rules are evaluated")

	t.Log("An edit beside many queries goes into the small plan, which every page shows.")
	var many []string
	for i := range 140 {
		many = append(many, fmt.Sprintf("sum(requests_total) + %d", i))
	}
	install("--owner", "platform", cluster.QueryFile(t, many...))
	install("--owner", "payments", "--evaluate", cluster.File(t, "queries.yaml", fmt.Sprintf("queries: [{name: checkouts, expr: %q}]", rates)),
		cluster.File(t, "rules.yaml", fmt.Sprintf(`groups:
- name: %q
  interval: 5s
  rules:
  - {alert: Quiet, expr: sum(requests_total) < 0}
  - {alert: Busy, expr: sum(requests_total) > 0, annotations: {terrace_patience: 0s}} # The hosts send no more.
  - {alert: Broken, expr: requests_total + on (service) requests_total}
`, hostile)))
	b.visit("#/query?planned=checkouts")
	b.expect(section("Planned queries")+"a", "payments: checkouts")
	b.visit("#/rollout")
	b.expect(section("Generation 2"), "The small plan", "payments: install")
	b.expect(section("Owners")+"tbody tr:last-child", "platform", "active", "140")
	b.screenshot("owners")
	b.activate(section("Generation 2") + "a")
	b.expect("[aria-pressed=true]", "Generation 2, active (small)")
	b.expect(".placement", "payments: checkouts")

	t.Log("No generation need be chosen to find an owner's queries, and the counts are of those.")
	for _, link := range []string{"#/plan?filter=payments", "#/plan?owner=payments"} {
		b.visit(link)
		b.expect(section("Queries"), "all 2", "payments: checkouts", "payments: Broken")
	}
	b.expect(".notice", "only the queries of payments", "No generation lists 2 queries yet", "Quiet, Busy")
	b.screenshot("plan-of-owner")

	b.visit("#/rollout?owner=payments")
	b.activate(section("Owners") + "tbody tr:only-child a")
	b.expect(section("Groups")+"tbody tr:only-child", "payments", hostile, "engine-0")
	for i, text := range []string{"failingBroken", "firingBusy", "okQuiet"} {
		b.expect(fmt.Sprintf("%s tbody tr:nth-child(%d)", section("Rules, worst first"), i+1), text)
	}
	b.expect(section("Rules, worst first"), "duplicate series")
	b.requireTextStayedText()
	b.screenshot("rules")
	b.activate(section("Rules, worst first") + "[data-column=State] a")
	b.expect(section("Table"), `alertname="Busy"`, `alertstate="firing"`)
	b.visit("#/rules?owner=payments")
	b.expect(section("Rules, worst first"), "Busy")
	b.do(chromedp.EmulateViewport(360, 740))
	b.requireNothingCutOff("rules")
	b.visit("#/rules?owner=platform")
	b.do(chromedp.Reload())
	b.expect(".top", "0 late")
	b.expect(".empty", "No rules are evaluated")

	t.Log("Terrace's own alerts have no expression.")
	b.visit("#/rules?rule=TerraceRawStoreDown")
	b.expect("tr:only-child [data-column=Expression]", "built in")
}
