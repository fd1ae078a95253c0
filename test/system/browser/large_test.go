package browser

import (
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

// maxElements bounds the document, which is what keeps a page responsive whatever the cluster's size.
const maxElements = 2500

func openMock(t *testing.T) (*tab, *mock) {
	t.Helper()
	t.Parallel()
	plans, err := largePlans()
	require.NoError(t, err)
	m := newMock(plans)
	return open(t, m), m
}

func TestFortyThousandAgents(t *testing.T) {
	b, m := openMock(t)
	b.darken()
	began := time.Now()
	b.visit("#/fleet")
	b.expect(section("Late agents"), "of 8,001")
	t.Logf("the fleet page took %v", time.Since(began))
	b.expect(fact("agents"), "40,000")
	b.expect(section("Shards, worst first"), "unreported", "unknown", "of 640")
	require.Equal(t, mockShards, b.count("td .cells span"))
	require.Less(t, b.count("*"), maxElements)
	b.screenshot("fleet")

	b.focus(section("Late agents") + "input")
	b.press("host-300-61")
	b.expect(section("Late agents")+"td", "host-300-61", "aggregator-75")
	b.visit("#/rollout")
	b.expect(section("Generation 8"), "30,000 of 40,000 agents ready", "9 of 12 engines ready", "75%", hostile)
	b.expect(section("Problems"), hostile)
	b.requireTextStayedText()
	b.screenshot("rollout")

	b.activate(section("Generation 8") + "a")
	b.expect("[aria-pressed=true]", "Generation 8, staged")
	b.expect(section("Queries"), "1–10 of 300")
	require.Less(t, b.count("*"), maxElements)
	b.screenshot("plan-large")

	b.visit("#/fleet")
	b.activate(section("Regions") + "tr:last-child a")
	b.expect(section("Late agents")+"td", hostile)
	b.expect(section("Shards, worst first"), "of 128")
	b.requireTextStayedText()

	t.Log("When the controller is lost, the last state stays and is marked as old.")
	m.down.Store(true)
	b.expect("[role=alert]", "Not updated since", "No controller answers", hostile)
	b.expect(".top", "Status unknown")
	b.expect(".stale", "40,000")
	b.requireTextStayedText()
	b.screenshot("stale")
	m.down.Store(false)
	b.until(`!document.querySelector(".stale, [role=alert]:not([aria-label=Problems] *)")`)
}

func TestWhatARolloutChangesAndWhatToPlanNext(t *testing.T) {
	b, _ := openMock(t)
	b.visit("#/rollout")
	b.expect(section("Generation 8")+".choice", "all 12", "added 10", "changed 1", "removed 1")
	b.activate("button[value=changed]")
	b.expect("tr:only-child [data-column=Queries]", "panel_0, panel_10, panel_20", "and 27 more")
	b.activate("button[value=all]")
	b.fill("[type=search]", "dropped")
	b.expect("tr:only-child [data-column=Summary]", "queue_length")
	b.do(chromedp.Reload())
	b.expect("tr:only-child [data-column=Queries]", "dropped")

	t.Log("A query that went to raw is listed once, and apart if it is planned by now.")
	b.visit("#/plan")
	raw := section("Lately answered from raw")
	b.expect(raw+"tbody tr:only-child", "sum(slow)", "the latest reason", "42", "10 s")
	b.activate(raw + "button[value=planned]")
	b.expect(raw+"tbody tr:only-child", "sum(planned_since)")
}

func TestNothingIsCutOffOnAPhone(t *testing.T) {
	b, _ := openMock(t)
	b.do(chromedp.EmulateViewport(360, 740))
	for _, page := range []struct{ name, link, shows string }{
		{"start", "#/query", "panel_0"},
		{"graph", queryLink("many", "&range=5m&end=2025-01-01+12:00"), "pod-49"},
		{"plan", "#/plan?generation=staged&filter=panel_299", "sum(slow)"},
		{"rollout", "#/rollout", "panel_1"},
		{"fleet", "#/fleet?agent=script&shard=script&node=engine-1", "engine-11"},
	} {
		b.visit(page.link)
		b.expect("td", page.shows)
		b.requireNothingCutOff(page.name)
	}
}

func (b *tab) requireNothingCutOff(page string) {
	b.t.Helper()
	b.screenshot("phone-" + page)
	cut := evaluate[[]string](b, `[...document.querySelectorAll("html, main :not(input, select, .cm-editor *)")]
		.filter(e => e.scrollWidth > e.clientWidth + 1 && e.clientWidth > 0).map(e => e.outerHTML.slice(0, 100))`)
	require.Empty(b.t, cut, page)
}

func TestThousandsOfSeries(t *testing.T) {
	b, _ := openMock(t)
	b.darken()
	began := time.Now()
	b.visit(queryLink("many", "&range=24h"))
	b.expect(section("Graph"), "Drawing 10 of 5,000 series")
	t.Logf("the graph took %v, with the mock's time to write it", time.Since(began))
	b.expect(fact("Step"), "5m")
	b.expect(fact("Sources behind"), "3")
	b.expect(".notice", "Why partly raw:", hostile)
	require.Less(t, b.count("*"), maxElements)
	b.do(chromedp.MouseEvent("mouseMoved", 1200, 330))
	b.screenshot("many")

	b.activate(section("Graph") + `button[value="200"]`)
	b.expect(section("Graph"), "Drawing 200 of")
	b.focus(section("Graph") + "input")
	b.press(`"pod-1000"`)
	// The bound is relative to the exact value, so the interval is 1000/1.01 to 1000/0.99, rounded outward.
	b.expect(section("Graph")+"td", "990.099 to 1,010.11")
	b.requireTextStayedText()

	t.Log("A drag zooms in, and a bad range is explained.")
	b.do(chromedp.DragAndDropXY(600, 400, 700, 400))
	b.expect(fact("Step"), "20s")
	b.visit(queryLink("many", "&range=yesterday"))
	b.expect("[role=alert]", "“yesterday” is not a duration")
}

func TestNewClusterSaysWhatToDo(t *testing.T) {
	b, m := openMock(t)
	m.empty.Store(true)
	b.do(chromedp.Reload())
	for _, page := range [][2]string{{"Query", "terrace plan install"}, {"Plan", "terrace plan install"}, {"Rollout", "terrace plan install"}, {"Fleet", "Remote Write"}} {
		b.activate(`nav a[href$="` + page[0] + `" i]`)
		b.expect(`main[aria-label="`+page[0]+`"] .empty`, page[1])
	}
}
