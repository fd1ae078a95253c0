package browser

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

func TestAGraphSaysThatTheStoreTakesNoWrites(t *testing.T) {
	b, r := openRegions(t)
	logs := section("Logs of the raw store")
	b.expect(logs+"tbody tr", "0upraw-core-0", "catalogupraw-core-0")
	b.visit(queryLink(rates, "&range=15m&refresh=15s"))
	b.expect(section("Graph"), "1 series")

	resume := r.pause("raw", "core")
	b.expect("[role=alert]", "Writes have stopped", "raw-core-0")
	b.expect(".top", "unknown late", "1 problem")
	_, err := r.Terrace("host", "web-eu")
	require.ErrorContains(t, err, "the raw store, which lists the hosts, does not answer")

	t.Log("The graph ends where the writes did, and gets a date.")
	b.until(`document.querySelector("[data-fact=Lag] :is(.warn, .bad)")`)
	b.expect(".notice", "this graph is out of date")
	require.InDelta(t, 3, evaluate[float64](b, `Number(document.querySelector("td[data-column=Last]").textContent)`), 0.3)
	require.NotContains(t, evaluate[string](b, "document.body.innerText"), "being built")
	r.awaitProblem("raw_store")
	b.screenshot("store-query")
	b.visit("#/fleet")
	b.expect(logs+"tbody tr", "0does not answerraw-core-0")
	b.expect(section("Late agents"), "Unknown for 3 shards")
	b.screenshot("store-fleet")

	t.Log("Every page blames the store, and none the controllers.")
	b.visit("#/fleet?host=web-eu")
	b.expect("[role=alert]", "the raw store, which lists the hosts, does not answer")
	require.NotContains(t, evaluate[string](b, "document.body.innerText"), "No controller answers")
	for _, page := range []string{"Plan", "Series", "Rules"} {
		b.activate(`nav a[href*="` + page + `" i]`)
		b.expect(`main[aria-label="`+page+`"] [role=alert]`, "Writes have stopped")
	}

	resume()
	b.expect(".top", "0 problems")
}

func TestStoppedAgentsAreOneProblem(t *testing.T) {
	b, r := openRegions(t)
	resume := r.pause("agent", regions...)
	b.expect(".top", "3 late")
	b.expect(section("Problems"), `1 of 1 in "ap", 1 of 1 in "eu", 1 of 1 in "us"`)
	b.expect(".top", "1 problem")
	r.awaitProblem("agent_down")

	b.fill(section("Find a host")+"input", "web-eu"+kb.Enter)
	b.expect(section("Find a host")+"tbody tr:only-child", "host=web-eulate", "agent-eu-0 late")
	require.Contains(t, r.run("host", "web-eu"), "late, so a stand-in answers for it")
	b.screenshot("agents-fleet")

	b.visit(queryLink(rates, "&range=15m&refresh=15s"))
	b.expect(".notice", "Some hosts have stopped writing", "This lacks the newest samples of 3 sources")
	b.screenshot("agents-query")
	b.visit(queryLink("sum(rate(requests_total[30s]))", "&view=table"))
	b.expect(".empty", "The notices above may be why")

	resume()
	b.expect(".top", "0 problems", "0 late")
}

func TestStoppedAggregatorsAreOneProblem(t *testing.T) {
	b, r := openRegions(t)
	r.pause("aggregator", "ap", "eu")
	b.expect(section("Problems"), "2 of 3 aggregators are down")
	b.expect(section("Shards, worst first"), "aggregator-us-0")
	r.awaitProblem("aggregator_down")

	t.Log("With none left to take over, every summary fails for the one cause.")
	r.pause("aggregator", "us")
	b.expect(section("Problems")+".notice:only-of-type", "3 of 3 aggregators are down", "so engines cannot refresh 12 summaries")
	b.expect(".top .badge", "1 problem")
	r.awaitProblem("aggregator_down")
	b.screenshot("aggregators-fleet")
}

func TestFindingAHostAndAGap(t *testing.T) {
	b, r := openRegions(t)
	hosts := section("Find a host")
	b.fill(hosts+"input", "WEB"+kb.Enter)
	b.expect(hosts, "host=web-ap", "host=web-eu", "host=web-us")
	b.fill(hosts+"input", hostile+kb.Enter)
	b.expect(hosts, "No host or agent matches")
	b.requireTextStayedText()
	b.fill(hosts+"input", "agent-us-0"+kb.Enter)
	b.expect(hosts+"tbody tr:only-child", "host=web-us", "reporting", " ago, at ")
	b.activate(hosts + "a")
	b.expect(section("Table"), `requests_total{host="web-us"`)

	require.Regexp(t, `(?s)^"host=web-eu"\s+State: +reporting\s+Last sample: 20.*agent-eu-0.*Region: +"eu"`, r.run("host", "web-eu"))
	_, err := r.Terrace("host", "db-1")
	require.ErrorContains(t, err, "no host or agent matches")
	_, err = r.Terrace("host", " ")
	require.ErrorContains(t, err, "give the name of a host")

	t.Log("A restore leaves a gap in each log.")
	disk, backup, restored := filepath.Join(r.dir, "core", "raw-core-0"), t.TempDir(), t.TempDir()
	for _, args := range [][]string{{"backup", filepath.Join(disk, "store"), backup}, {"restore", backup, filepath.Join(restored, "store")}} {
		_, err = rig.Command(t.Context(), r.Config.Binary, args...)
		require.NoError(t, err)
	}
	r.signal(syscall.SIGSTOP, "raw", "core")
	require.NoError(t, rig.Disk(restored).CopyTo(rig.Disk(disk)))
	r.signal(syscall.SIGKILL, "raw", "core")
	b.visit("#/fleet?host=web")
	b.expect(section("Logs of the raw store")+"tbody tr", "0has a gap", "May lack samples", "May lack changes of the plan", "(restore")
	b.expect(section("Problems"), "terrace store clear-gap")
	b.expect(hosts, "host=web-ap")
	b.screenshot("gap")
	b.do(chromedp.EmulateViewport(360, 740))
	b.requireNothingCutOff("gap")
}
