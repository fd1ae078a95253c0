package browser

import (
	"fmt"
	"math"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/cluster"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

// regions is a cluster of two regions, each with an aggregator and two agents of one host each. eu-1's host has stopped, and its agent is frozen.
type regions struct {
	*tab
	core, eu, us *cluster.Cluster
	began        time.Time
}

func openRegions(t *testing.T) regions {
	t.Helper()
	t.Parallel()
	chromium(t)
	fleet := cluster.File(t, "fleet.yaml", fmt.Sprintf(`machines:
- {name: core, address: %s, run: {raw: 1, controller: 1, engine: 2}}
- {name: eu, address: %s, region: eu, run: {aggregator: 1, agent: 2}}
- {name: us, address: %s, region: us, run: {aggregator: 1, agent: 2}}
`, cluster.LoopbackAddress(), cluster.LoopbackAddress(), cluster.LoopbackAddress()))
	start := func(machine string) *cluster.Cluster {
		c := cluster.Start(t, rig.Config{Fleet: fleet, Args: []string{"--machine", machine}})
		t.Cleanup(func() { require.NoError(t, c.ResumeAll()) })
		return c
	}
	r := regions{core: start("core"), eu: start("eu"), us: start("us")}
	r.began = time.Now().Truncate(15 * time.Second)
	r.write(r.eu, 1, "web-eu-1", r.began.Add(-20*time.Minute))
	r.scrape()
	_, err := r.core.Terrace("plan", "install", cluster.QueryFile(t, rates))
	require.NoError(t, err)
	r.core.Wait()
	r.tab = open(t, engineOf(t, r.core))
	r.eu.Pause(r.eu.Agents[1].ID)
	r.expect(".top", "1 late", "0 problems")
	return r
}

// write sends a host's whole last hour, which is harmless to send again.
func (r regions) write(region *cluster.Cluster, agent int, host string, end time.Time) {
	wave := func(d time.Duration) float64 {
		return 40*d.Seconds() + 900*math.Sin(d.Minutes()/2+float64(agent)+float64(host[4])) + 1000
	}
	region.Write(agent, cluster.Series(r.began.Add(-time.Hour), end, wave, "__name__", "requests_total", "host", host, "service", "checkout"))
}

func (r regions) scrape() {
	r.write(r.eu, 0, "web-eu-0", time.Now())
	r.write(r.us, 0, "web-us-0", time.Now())
	r.write(r.us, 1, "web-us-1", time.Now())
}

// terrace returns what a command prints, whether or not it fails.
func (r regions) terrace(args ...string) string {
	out, err := r.core.Terrace(args...)
	if err != nil {
		return err.Error()
	}
	return string(out)
}

func (r regions) requireOneProblem(texts ...string) {
	r.t.Helper()
	r.visit("#/rollout")
	r.expect(section("Problems"), texts...)
	require.Equal(r.t, 1, r.count(section("Problems")+".notice"), evaluate[string](r.tab, "document.body.innerText"))
	status := r.terrace("status")
	require.Equal(r.t, 1, strings.Count(status, "Problem:"), status)
	require.Contains(r.t, status, texts[0])
	require.NotContains(r.t, status, "context deadline")
}

func TestAHostIsFoundAndAnOutageOfAggregatorsIsOneProblem(t *testing.T) {
	r := openRegions(t)
	late, standIn := r.eu.Agents[1].ID, r.eu.IDs("aggregator")[0]

	t.Log("A host is found by typing, and the URL keeps the search.")
	r.visit("#/fleet")
	r.expect(section("Regions"), "eu", "us")
	r.fill(section("Find a host")+"input", "web-eu-1"+kb.Enter)
	r.expect(section("Find a host")+"tbody tr:only-child", "host=web-eu-1", "silent", "min ago", late, standIn+", because its agent does not answer")
	r.do(chromedp.Reload())
	r.expect(section("Find a host")+"td", "silent")
	r.scrape()
	r.fill(section("Find a host")+"input", "WEB-"+kb.Enter)
	r.expect(section("Find a host")+"td", "web-us-1", "reporting", "none")
	r.expect(section("Controllers and raw store")+"tr", "controllersup", "raw storeup")
	r.screenshot("fleet")
	r.fill(section("Find a host")+"input", hostile+kb.Enter)
	r.expect(section("Find a host"), "No host or agent matches")
	require.Regexp(t, `(?s)State: +silent.*Last sample: .* ago.*Agent: +`+late+`.*Stand-in: +`+standIn, r.terrace("host", "web-eu-1"))
	require.Contains(t, r.terrace("host", "nobody"), "no host or agent matches")

	t.Log("A late agent is not ready, and after a rollback all the others are.")
	r.terrace("plan", "install", cluster.QueryFile(t, "max(requests_total)"))
	r.core.Wait()
	r.terrace("plan", "rollback")
	r.core.Wait()
	require.Regexp(t, `3 +active .* 3/4 agents \(1 late\), 2/2 aggregators`, r.terrace("status"))
	r.visit("#/rollout")
	r.expect(section("Generation 3"), "3 of 4 agents ready", "1 late")
	r.visit("#/plan")
	r.expect(section("Summaries, largest first")+"td", "requests_total", "engine")
	r.screenshot("summaries")

	t.Log("An aggregator that is down is not ready.")
	r.eu.Pause(standIn)
	r.requireOneProblem("1 of 2 aggregators are down", "/ops/terrace "+standIn)
	r.expect("[data-tier=aggregator]", "1 of 2 aggregators ready")

	t.Log("With none left, nothing is known of the agents.")
	r.us.Pause(r.us.IDs("aggregator")[0])
	r.expect(section("Problems"), "2 of 2 aggregators are down")
	require.Contains(t, r.terrace("wait", "--timeout=7s"), "Waiting: ") // By its end the engines have failed a round.
	r.requireOneProblem("2 of 2 aggregators are down", "queries go to raw", "systemctl restart terrace")
	r.expect(section("Generation 3"), "0 of 4 agents ready", "4 unknown")
	r.screenshot("outage")
	r.visit("#/fleet?host=web-eu-1")
	r.expect(".top", "unknown late")
	r.expect(fact("Late agents"), "unknown")
	r.expect(fact("Worst shard lag"), "unknown")
	r.expect(section("Find a host"), "unknown: no aggregator reports")
	require.Contains(t, r.terrace("status"), "Late agents: unknown")
}

func TestAQuerysOperatorsAndAnOutageOfTheRawStore(t *testing.T) {
	r := openRegions(t)
	operators := section("Operators and time")

	t.Log("Each way of answering is drawn by tier, with its times.")
	r.scrape()
	r.core.Wait()
	r.visit(queryLink(rates, "&range=15m"))
	r.expect(operators+"[data-from=summary] .operator", "rate(requests_total[5m])", "sum by (service)", "On each aggregator", "read the panes")
	r.fill(".cm-content", "max by (host) (irate(requests_total[2m]))"+kb.Enter)
	r.expect(operators+"[data-from=agents] .operator", "irate(requests_total[2m])", "max by (host)")
	r.expect(operators+fact("Agents"), "the slowest of", "1 stand-in")
	r.expect(operators+fact("Aggregators"), "of panes")
	r.screenshot("operators")
	r.visit(queryLink(`requests_total{host="web-us-0"}`, ""))
	r.expect(operators+"[data-from=store]", "1 series")
	r.expect(fact("Via"), "raw store")

	t.Log("A frozen raw store is one problem that names it, and has its row.")
	r.core.Pause(r.core.IDs("raw")[0])
	r.requireOneProblem("the raw store is down", "systemctl restart terrace")
	r.visit("#/fleet?host=web-us-0")
	r.expect(section("Controllers and raw store")+"tr", "raw storedown")
	r.expect(section("Find a host"), "the raw store cannot be read")
	require.Regexp(t, `raw +1 +1 `, r.terrace("status"))
	require.NoError(t, r.core.ResumeAll())
	r.expect(".top", "0 problems")

	t.Log("The commands say what is wrong in words.")
	r.core.Pause(r.core.IDs("engine")[1])
	require.NotContains(t, r.terrace("wait", "--timeout=2s"), "context deadline")
	r.core.Pause(r.core.IDs("controller")[0])
	require.Contains(t, r.terrace("status"), "Start a majority of the controllers")
}

func TestCancelHangsUpOnALongQuery(t *testing.T) {
	t.Parallel()
	asked, hungUp := make(chan struct{}, 2), make(chan struct{}, 2)
	m := newMock(admin.Plans{})
	mux := http.NewServeMux()
	mux.Handle("/", m)
	mux.HandleFunc("POST /api/v1/query_range", func(_ http.ResponseWriter, r *http.Request) {
		_ = r.ParseForm() // A server notices a hang-up only once it has read the body.
		asked <- struct{}{}
		<-r.Context().Done()
		hungUp <- struct{}{}
	})
	b := open(t, mux)
	cancel := func() {
		<-asked
		b.activate("button[name=cancel]")
		b.expect(".empty", "Cancelled")
		<-hungUp
	}
	b.visit(queryLink("slow", ""))
	cancel()
	b.activate("button.primary")
	cancel()
}
