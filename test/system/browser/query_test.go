package browser

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

// echo is an engine whose series are named for the query that it was asked.
type echo struct {
	*mock
	// pause holds back every answer while it is locked.
	pause sync.RWMutex
	// ahead is how far its clock is ahead of the browser's.
	ahead atomic.Int64
}

func openEcho(t *testing.T) (*tab, *echo) {
	t.Helper()
	t.Parallel()
	e := &echo{mock: newMock(admin.Plans{})}
	e.empty.Store(true)
	mux := http.NewServeMux()
	mux.Handle("/", e.mock)
	mux.HandleFunc("POST /api/v1/query_range", e.answer)
	mux.HandleFunc("GET /api/v1/", func(w http.ResponseWriter, r *http.Request) {
		data := `["up", "upload_bytes", "region", "region_code"]`
		if strings.HasSuffix(r.URL.Path, "/metadata") || strings.HasSuffix(r.URL.Path, "/series") {
			data = "[]"
		}
		_, _ = fmt.Fprintf(w, `{"status":"success","data":%s}`, data)
	})
	return open(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Date", time.Now().Add(time.Duration(e.ahead.Load())).UTC().Format(http.TimeFormat))
		mux.ServeHTTP(w, r)
	})), e
}

// reasons are what the echo gives for some queries. They are worded as package query words them.
var reasons = map[string]string{
	"unplanned": "the plan has no summary for it",
	"staged":    "the plan has no summary for it; a plan that serves it is still being built",
	"future":    "2027-01-01T00:00:00Z is in the future, for which there are no panes; ask for no later time than now, or check the caller's clock",
	"old":       "2027-01-01T00:00:00Z is older than the 24h0m0s of history that the summary up keeps; plan a longer history",
}

// answer has one series that lasts the whole range, and one that ends at the first step.
func (e *echo) answer(w http.ResponseWriter, r *http.Request) {
	start, end := number(r, "start"), number(r, "end")
	e.pause.RLock()
	defer e.pause.RUnlock()
	_, _ = fmt.Fprintf(w, `{"status":"success","data":{"resultType":"matrix","result":[`+
		`{"metric":{"__name__":"asked","query":%q},"values":[[%.0[2]f,"1e11"],[%.0[3]f,"3.9e11"]]},`+
		`{"metric":{"pod":"checkout-5f7d8c9b6d-gone-since-the-last-deployment"},"values":[[%.0[2]f,"77"]]}]},`+
		`"terrace":{"source":"summary","error":{"relative":0,"absolute":0},"evaluated_at":%.0[3]f,"as_of":%[4]d,"sources_behind":0,"reason":%[5]q}}`,
		r.FormValue("query"), start, end, time.Now().Unix(), reasons[r.FormValue("query")])
}

// expectAnswerTo waits for the echo of a query.
func (b *tab) expectAnswerTo(expr string) {
	b.t.Helper()
	b.expect(`[aria-busy=false] .series`, fmt.Sprintf("asked{query=%q}", expr))
}

// typeSlowly replaces the editor's text at the pace of a person, which lets completions open between keys.
// A busy machine may open fewer of them, which cannot fail a test.
func (b *tab) typeSlowly(text string) {
	b.t.Helper()
	b.fill(".cm-content", kb.Backspace)
	for _, key := range text {
		b.press(string(key))
		time.Sleep(150 * time.Millisecond)
	}
	time.Sleep(300 * time.Millisecond)
}

// paste replaces the editor's text at one stroke.
func (b *tab) paste(text string) {
	b.t.Helper()
	b.fill(".cm-content", "")
	_, err := chromedp.Call(b.ctx, input.InsertText, input.InsertTextParams{Text: text})
	require.NoError(b.t, err)
	b.expect(".cm-content", text)
}

func TestTypedQueriesRunAsTyped(t *testing.T) {
	b, _ := openEcho(t)
	for _, expr := range []string{"sum(up) by (region)", "sum(up)", `rate(up{a="b"}[5m])`} {
		b.typeSlowly(expr)
		b.press(kb.Enter)
		b.expectAnswerTo(expr)
	}

	t.Log("Enter runs the text while completions are open. Tab takes the first, and Enter one that was chosen.")
	for _, c := range []struct{ keys, want string }{{"", "upload_b"}, {kb.Tab, "upload_bytes"}, {kb.ArrowDown + kb.Enter, "upload_bytes"}} {
		b.paste("vector(0)")
		b.press(kb.Enter)
		b.expectAnswerTo("vector(0)")
		b.paste("upload_")
		b.press("b")
		b.expect(".cm-tooltip-autocomplete:not(.cm-tooltip-autocomplete-disabled)", "upload_bytes")
		b.press(c.keys + kb.Enter)
		b.expectAnswerTo(c.want)
	}
}

func TestTheAnswerIsToWhatThePageShows(t *testing.T) {
	b, _ := openEcho(t)
	b.visit(queryLink("first", ""))
	b.expectAnswerTo("first")
	b.expect(section("Graph")+"tr:first-child [data-column=Last]", "390,000,000,000")
	b.expect(section("Graph")+"tr:last-child [data-column=Last]", "ended 20")
	b.screenshot("ended")

	t.Log("The axis has SI prefixes.")
	evaluate[bool](b, `window.drawn = [], CanvasRenderingContext2D.prototype.fillText = text => drawn.push(text), true`)
	b.darken()
	b.until(`drawn.includes("200G")`)

	t.Log("A zoom runs the edited text, and a button leads back to now.")
	b.paste("second")
	b.do(chromedp.DragAndDropXY(600, 400, 700, 400))
	b.expectAnswerTo("second")
	b.until(`location.hash.includes("end=")`)
	b.activate(".controls > button")
	b.until(`!location.hash.includes("end=") && !document.querySelector("[name=end]").value`)

	t.Log("A tap on a range takes the End that was typed, though the field keeps the focus.")
	b.fill("[name=end]", "2024-02-29 12:00")
	evaluate[bool](b, `document.querySelector("button[value='3h']").click(), true`)
	b.expect(fact("Last step"), "2024-02-29 12:00:00")
	b.expect(fact("Step"), "30s")

	t.Log("A day that does not exist is refused, and a time to come gets a notice.")
	b.fill("[name=end]", "2027-02-31 12:00"+kb.Enter)
	b.expect("[role=alert]", "“2027-02-31 12:00” is not a time")
	b.fill("[name=end]", time.Now().UTC().Add(time.Hour).Format(time.DateTime)+kb.Enter)
	b.expect(".notice", "into the future")

	t.Log("The fields take their placeholders.")
	b.fill("[name=end]", "now"+kb.Enter)
	b.fill("[name=step]", "auto"+kb.Enter)
	b.paste("third")
	b.press(kb.Enter)
	b.expectAnswerTo("third")
	require.NotContains(t, evaluate[string](b, "document.body.innerText"), "into the future")

	t.Log("The URL keeps the filter and the series that is drawn alone, until the query changes.")
	b.fill("[type=search]", "checkout")
	b.expect(section("Graph"), "Drawing 1 of 2")
	b.activate(".series")
	b.expect(".series[aria-pressed=true]", "checkout")
	b.do(chromedp.Reload())
	b.expect(".series[aria-pressed=true]", "checkout")
	require.Equal(t, 1, b.count(".series"))
	b.paste("fourth")
	b.press(kb.Enter)
	b.expectAnswerTo("fourth")
}

func TestAnAnswerThatIsNotRefreshedSaysSo(t *testing.T) {
	b, e := openEcho(t)
	// The page's timers run 20 times as fast, so that the test need not wait for a refresh.
	evaluate[bool](b, `(wait => window.setTimeout = (f, ms) => wait(f, ms / 20))(setTimeout), true`)
	b.visit(queryLink("up", "&refresh=15s"))
	b.expectAnswerTo("up")
	func() {
		e.pause.Lock()
		defer e.pause.Unlock()
		b.expect(".notice", "Not updated since")
		b.expect(".stale "+fact("Lag"), "unknown")
		b.screenshot("overdue")
	}()
	b.until(`!document.querySelector(".stale, .notice")`)
}

func TestAnAnswerThatIsLeftOpenSaysThatItIsOld(t *testing.T) {
	b, e := openEcho(t)
	b.visit(queryLink("up", ""))
	b.expectAnswerTo("up")
	e.ahead.Store(int64(5 * time.Minute))
	b.expect("[role=status]", " min old.", "Run it again")
	b.expect(fact("Lag"), "unknown")
}

func TestTheAdviceFitsTheReason(t *testing.T) {
	b, _ := openEcho(t)
	for expr, advice := range map[string]string{"unplanned": "history: 31d", "staged": "Nothing is needed", "future": "Set End", "old": "a longer history."} {
		b.visit(queryLink(expr, "&range=30d1h"))
		b.expectAnswerTo(expr)
		b.expect(".notice p", advice)
	}
}
