package browser

import (
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/bcrypt"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

const (
	rates  = `sum by (service) (rate(requests_total[5m]))`
	pooled = `quantile_over_time_by(0.99, latency_seconds[5m], "service")`
)

func engineOf(t *testing.T, c *cluster.Cluster) http.Handler {
	t.Helper()
	target, err := url.Parse(c.Query[0])
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, err error) {
		http.Error(w, err.Error(), http.StatusBadGateway)
	}
	return proxy
}

func queryLink(expr, settings string) string {
	return "#/query?expr=" + url.QueryEscape(expr) + settings
}

func TestConsoleOfARealCluster(t *testing.T) {
	t.Parallel()
	chromium(t)
	file := cluster.File(t, "queries.yaml", fmt.Sprintf("queries:\n- {name: %q, expr: %q}\n- {name: p99, expr: %q}\n- {name: one_host, expr: %q}\n",
		hostile, rates, pooled, `requests_total{host="a"}`))
	c := cluster.Start(t, rig.Config{Agents: 2})
	end := time.Now().Truncate(time.Minute)
	start := end.Add(-30 * time.Minute)
	for agent, service := range []string{"checkout", hostile} {
		host := string(rune('a' + agent))
		c.Write(agent, cluster.Steady(start, end, "__name__", "requests_total", "host", host, "service", service),
			cluster.Series(start, end, func(d time.Duration) float64 { return 1 + d.Hours()/10 }, "__name__", "latency_seconds", "host", host, "service", service))
	}
	b, past := open(t, engineOf(t, c)), "&range=15m&end="+url.QueryEscape(end.UTC().Add(-time.Minute).Format(time.DateTime))

	t.Log("Before a plan is installed, the pages say so.")
	b.expect(".empty", "No plan is installed")
	b.press("4")
	b.expect(fact("agents"), "2")
	_, err := c.Terrace("plan", "install", file)
	require.NoError(t, err)
	c.Wait()

	t.Log("A planned query is a starting point, and its answer says where it came from.")
	b.visit("#/query?" + past)
	b.expect(section("Planned queries")+"a", hostile, "p99")
	b.screenshot("start")
	b.activate(section("Planned queries") + "a")
	b.expect(fact("Source"), "summary")
	b.expect(fact("Error bound"), "exact")
	b.expect(fact("Step"), "15s")
	b.expect(section("Graph")+"code", hostile, "checkout")
	b.requireTextStayedText()

	t.Log("The URL restores the page.")
	b.do(chromedp.Reload())
	b.expect(".cm-content", rates)
	b.expect(section("Graph"), "2 series")

	t.Log("An approximate answer has a band, and the added function is no error.")
	b.visit(queryLink(pooled, past))
	b.expect(fact("Error bound"), "±0.")
	b.expect(section("Graph"), "shaded band")
	b.activate(".series")
	b.expect(section("Graph"), "Drawing 1 of 2")
	b.screenshot("band")
	b.visit(queryLink("sum("+pooled+") + rate(1)", past))
	b.expect("[role=alert]", "expected type range vector")
	b.until(`[...document.querySelectorAll(".cm-lintRange-error")].map(e => e.textContent).join("") === "1"`)
	b.screenshot("error")

	t.Log("A raw answer says why, and a refusal is shown.")
	b.visit(queryLink(`max(requests_total)`, "&view=table"+past))
	b.expect(fact("Source"), "raw")
	b.expect(fact("Via"), "raw store")
	b.expect(".notice", "Why raw:")
	b.expect(section("Table")+"td", "2740")
	b.screenshot("raw")
	b.visit(queryLink(`max(requests_total)`, "&source=summary"+past))
	b.expect("[role=alert]", "No answer.")
	b.visit(queryLink(`-1/0`, "&view=table"))
	b.expect(section("Table")+"td", "scalar", "-Inf")
	b.visit(queryLink(`requests_total[1m]`, "&view=table"+past))
	b.expect(section("Table"), "8 values", hostile)
	b.visit(queryLink(`nothing`, past))
	b.expect(".empty", "No series")

	t.Log("The editor completes functions, metrics and label values, by keyboard alone.")
	b.visit("#/query?view=table" + past)
	b.expect(section("Planned queries"), "p99")
	b.press("/quantile_over_time_b")
	b.expect(".cm-completionLabel", "quantile_over_time_by")
	b.fill(".cm-content", "requests_t")
	b.expect(".cm-completionLabel", "requests_total")
	b.press(`otal{service="`)
	b.expect(".cm-completionLabel", "checkout", hostile)
	b.screenshot("completion")
	b.requireTextStayedText()
	b.press(`checkout"}` + kb.Enter)
	b.expect(section("Table")+"code", `requests_total{host="a", service="checkout"}`)

	t.Log("The plan has each query's operators on three tiers.")
	b.press(kb.Escape + "2")
	b.expect(".placement", hostile, "Why raw:")
	require.Equal(t, 3, b.count(".placement:first-of-type .operator"))
	b.expect(fact("Budget"), "48 MiB")
	b.expect(fact("Whole process"), "iB of ")
	b.expect(section("Lately answered from raw"), "max(requests_total)", "terrace plan suggest")
	b.requireTextStayedText()
	b.screenshot("plan")

	t.Log("The rollout follows an install without a reload.")
	b.press("3")
	b.expect("[data-tier=engine]", "1 of 1 engine ready")
	_, err = c.Terrace("plan", "install", cluster.QueryFile(t, rates))
	require.NoError(t, err)
	c.Wait()
	b.expect(section("Recent generations"), "retired")
	b.until(fmt.Sprintf(`document.querySelector(%q).textContent === "1"`, fact("Queries")))

	t.Log("A frozen agent shows as late, with its stand-in.")
	b.press("4")
	b.expect(section("Late agents"), "No agent is reported late")
	c.Pause("agent-1")
	b.expect(section("Late agents")+"td", "agent-1", "aggregator-0")
	b.expect(`[data-column="Process memory"]`, "iB of ")
	b.screenshot("fleet-small")
	require.NoError(t, c.ResumeAll())

	t.Log("The Query page is as it was left.")
	b.press("1")
	b.expect(".cm-content", `requests_total{service="checkout"}`)

	t.Log("Without a controller the status is unknown, and queries still run.")
	for _, p := range c.Processes {
		if p.Role == "controller" {
			c.Pause(p.ID)
		}
	}
	defer func() { require.NoError(t, c.ResumeAll()) }()
	b.expect(".top", "Status unknown")
	b.visit("#/rollout")
	b.expect("[role=alert]", "Not updated since")
	b.screenshot("no-controller")
	require.NotContains(t, evaluate[string](b, "document.body.innerText"), "context deadline")
	b.visit(queryLink(rates, past))
	b.expect(section("Graph"), "2 series")
}

func TestPlannedPanelsWithVariablesOpenFromSummaries(t *testing.T) {
	t.Parallel()
	chromium(t)
	dashboard := cluster.File(t, "jobs.json", `{"title": "Jobs", "schemaVersion": 39,
	  "templating": {"list": [
	    {"name": "host", "type": "custom", "query": "a"},
	    {"name": "service", "type": "query", "multi": true, "query": "label_values(requests_total, service)"}]},
	  "panels": [
	    {"title": "One host", "targets": [{"refId": "A", "expr": "requests_total{host=\"$host\"}"}]},
	    {"title": "Rate", "targets": [{"refId": "A", "expr": "sum(rate(requests_total{service=~\"$service\"}[$__rate_interval]))"}]},
	    {"title": "Slow", "interval": "2m", "targets": [{"refId": "A", "expr": "max(rate(requests_total{service=~\"$service\"}[$__rate_interval]))"}]}]}`)
	c := cluster.Start(t, rig.Config{Queries: []string{dashboard}})
	end := time.Now().Truncate(time.Minute)
	c.Write(0, cluster.Steady(end.Add(-30*time.Minute), end, "__name__", "requests_total", "host", "a", "service", "checkout"))
	c.Wait()
	b, past := open(t, engineOf(t, c)), "range=15m&end="+url.QueryEscape(end.UTC().Add(-time.Minute).Format(time.DateTime))
	for _, panel := range []struct{ row, name, step, source string }{
		{"nth-child(1)", "Rate", "15s", "summary"}, {"nth-child(2)", "Slow", "2m", "summary"},
		{"nth-child(3)", "One host", "15s", "raw"},
	} {
		link := section("Planned queries") + "tbody tr:" + panel.row + " a"
		b.visit("#/query?" + past)
		b.expect(link, panel.name)
		b.screenshot("dashboard")
		b.activate(link)
		b.expect(fact("Step"), panel.step)
		b.expect(fact("Source"), panel.source)
		b.expect(section("Graph"), "1 series")
	}
}

func TestConsoleOfAnEngineThatWantsAPassword(t *testing.T) {
	t.Parallel()
	chromium(t)
	hash, err := bcrypt.GenerateFromPassword([]byte("secret"), bcrypt.MinCost)
	require.NoError(t, err)
	config := cluster.File(t, "web.yaml", fmt.Sprintf("basic_auth_users: {oncall: %q}\n", hash))
	c := cluster.Start(t, rig.Config{Args: []string{"--web-config", config}})
	b := open(t, engineOf(t, c))
	b.expect(".top", "No active plan")
	b.visit(queryLink("vector(42)", "&view=table"))
	b.expect(section("Table")+"td", "42")
}

// TestPictureOfTheDemo takes the picture in the docs.
func TestPictureOfTheDemo(t *testing.T) {
	if os.Getenv("TERRACE_SCREENSHOTS") == "" {
		t.Skip("set TERRACE_SCREENSHOTS to a folder")
	}
	t.Parallel()
	chromium(t)
	const expr = `quantile_over_time_by(0.99, request_latency_seconds[15m], "region")`
	c := cluster.Start(t, rig.Config{Queries: []string{cluster.QueryFile(t, expr)}, Args: []string{"--demo"}})
	b := open(t, engineOf(t, c))
	b.do(chromedp.EmulateViewport(1320, 700))
	b.visit(queryLink(expr, "&range=45m"))
	b.expect(section("Graph"), "shaded band")
	b.until(`!document.querySelector(".stale")`)
	b.screenshot("console")
}
