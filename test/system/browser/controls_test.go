package browser

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

func TestAFilterOrASortLeadsToTheFirstPage(t *testing.T) {
	b, _ := openMock(t)
	turn := func(list string) {
		b.activate(list + ".pager button:last-child")
		b.expect(list+".pager", "11–20 of")
	}
	b.visit("#/fleet")
	shards := section("Shards, worst first")
	turn(shards)
	b.fill(shards+"input", "eu-")
	b.expect(shards+".pager", "1–10 of 256")
	turn(shards)
	b.activate(shards + "th button")
	b.expect(shards+".pager", "1–10 of 256")
	turn(shards)
	b.activate(section("Regions") + "tr:nth-child(2) a")
	b.expect(shards+".pager", "1–10 of 128")

	b.visit("#/plan?generation=staged")
	queries := section("Queries")
	turn(queries)
	b.activate(queries + "button[value=summary]")
	b.expect(queries+".pager", "1–10 of")
}

func TestTypedTextOutlastsAVisitToAnotherPage(t *testing.T) {
	b, _ := openEcho(t)
	b.visit(queryLink("first", ""))
	b.expectAnswerTo("first")
	b.paste("half_typed")
	b.activate(`nav a[href^="#/fleet"]`)
	b.expect(".empty", "Remote Write")
	b.activate(`nav a[href^="#/query"]`)
	b.expect(".cm-content", "half_typed")
	b.activate(".ask button")
	b.expectAnswerTo("half_typed")

	t.Log("A link to another query replaces it.")
	b.paste("forgotten")
	b.visit("#/fleet")
	b.expect(".empty", "Remote Write")
	b.visit(queryLink("linked", ""))
	b.expect(".cm-content", "linked")
}

func TestCancelHangsUp(t *testing.T) {
	t.Parallel()
	var running atomic.Int32
	mux := http.NewServeMux()
	mux.Handle("/", newMock(admin.Plans{}))
	mux.HandleFunc("POST /api/v1/query_range", func(_ http.ResponseWriter, r *http.Request) {
		running.Add(1)
		defer running.Add(-1)
		_, _ = io.Copy(io.Discard, r.Body) // Only then does the server watch the connection.
		<-r.Context().Done()
	})
	awaitRunning := func(n int32) {
		require.Eventually(t, func() bool { return running.Load() == n }, cluster.Patience, 10*time.Millisecond)
	}
	b := open(t, mux)
	b.visit(queryLink("slow", ""))
	awaitRunning(1)
	b.activate("[name=cancel]")
	b.expect(".empty", "Cancelled")
	awaitRunning(0)
	b.focus(".cm-content")
	b.press(kb.Enter)
	awaitRunning(1)
}
