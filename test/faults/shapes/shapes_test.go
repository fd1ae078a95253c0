package shapes

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/serve/api"
	"github.com/pellucid-freight/terrace/test/faults/trial"
	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/support/longtest"
	"github.com/pellucid-freight/terrace/test/support/outcome"
)

// The threshold lies inside the median's bounds at one step of a long graph.
var exprs = []string{rates, "topk(1, " + rates + ")", median, median + " > 670"}

// drawRequest returns a request whose shape is as likely to be rare as usual.
func drawRequest(random *rand.Rand, now time.Time) load.Request {
	end := now.Add(oneOf(random, -10*time.Minute, -50*time.Second, 0, 0, 10*time.Second, 50*time.Second, 3*time.Minute))
	r := load.Instant(oneOf(random, exprs...), end)
	if random.IntN(3) > 0 {
		r = load.Range(r.Expr, end, oneOf(random, 2*time.Minute, 10*time.Minute, 30*time.Minute), oneOf(random, 15*time.Second, time.Minute))
	}
	r.Draw = random.IntN(4) > 0
	r.MaxLag = oneOf(random, "", "", "", "", "", "0", "20", "600")
	r.Source = oneOf(random, "", "", "", "", "", "summary", "summary", "raw", "store")
	return r
}

func TestEveryShapeOfRequestInEveryState(t *testing.T) {
	stored, seen := loadSamples(t), map[string]int{}
	for seed := range longtest.Size(250, 2500) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(uint64(seed), 0))
				e := newEngine(drawState(random), stored)
				t.Logf("%+v", e.state)
				log := ask(t, e, random)
				report, err := check.Claims(t.Context(), []*load.Log{log}, check.DefaultOptions())
				require.NoError(t, err)
				for _, r := range report.Results {
					body, err := log.Body(r.Body)
					require.NoError(t, err)
					if broken := e.broken(t, r, body); broken != "" {
						t.Errorf("%s\n  %+v\n  sent at %d: %s", broken, r.Request, r.Sent/1000, body[max(0, len(body)-1500):])
					}
					seen[kindOf(r)]++
				}
			})
		})
	}
	t.Log(seen)
	for _, shape := range []string{"instant", "future instant", "range", "future range"} {
		for _, kind := range []string{"refused", "raw", "dated", "dated wide"} {
			require.Positive(t, seen[shape+" "+kind], "no seed had a %s that was %s", shape, kind)
		}
	}
	for _, kind := range []string{"instant summary", "range summary", "range mixed", "future range mixed", "range dated holed", "future range dated holed"} {
		require.Positive(t, seen[kind], "no seed had a %s", kind)
	}
}

// ask sends some requests, and returns what came of them. Each comes at the same moment to an engine that has served nothing,
// and is refreshed there.
func ask(t *testing.T, e *engine, random *rand.Rand) *load.Log {
	log, err := load.CreateLog(t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	for range 8 {
		answerer, mux := e.answerer(), http.NewServeMux()
		api.Register(mux, answerer, nil)
		if random.IntN(2) == 0 {
			answerer.CheckStore(t.Context())
			time.Sleep(time.Minute)
		}
		e.began = time.Now()
		request := drawRequest(random, e.Now())
		for range 2 {
			path, form := request.Form()
			a, reply := load.Answer{Request: request, Sent: e.Now().UnixMicro()}, httptest.NewRecorder()
			mux.ServeHTTP(reply, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path+"?"+form.Encode(), nil))
			a.Status, a.Ended = reply.Code, e.Now().UnixMicro()
			require.NoError(t, log.Add(a, reply.Body.Bytes()))
			time.Sleep(15 * time.Second)
			shift := max(request.Step, 15*second)
			request.Start, request.End = request.Start+shift, request.End+shift
		}
	}
	time.Sleep(time.Minute) // Probes of the store end.
	return log
}

func warns(r *check.Result, of string) bool {
	return slices.ContainsFunc(r.Envelope.Warnings, func(text string) bool { return strings.Contains(text, of) })
}

// kindOf describes a request and its outcome, so that the test can tell that it has met the rare ones.
func kindOf(r *check.Result) string {
	kind := "range"
	if r.Step == 0 {
		kind = "instant"
	}
	if r.End-r.Ended/1000 > 60*second {
		kind = "future " + kind
	}
	switch {
	case r.Status != http.StatusOK:
		return kind + " refused"
	case r.Envelope.Terrace.LeftOut != nil:
		return kind + " dated holed"
	case warns(r, "less precise"):
		return kind + " dated wide"
	case r.Outdated():
		return kind + " dated"
	}
	return kind + " " + r.Envelope.Terrace.Source
}

// broken returns the promise that an answer breaks, or nothing. The checker has judged what the answer says about itself.
func (e *engine) broken(t *testing.T, r *check.Result, body []byte) string {
	if r.Draw && r.Ended-r.Sent > (25*time.Second).Microseconds() {
		return "no reply within 25 s"
	}
	if r.Status != http.StatusOK {
		return e.brokenByRefusal(r)
	}
	claims := r.Envelope.Terrace
	hasOtherWarning := slices.ContainsFunc(r.Envelope.Warnings, func(text string) bool { return !trial.WarnsOfGap(text) })
	switch {
	case r.Verdict != check.Right && (r.Verdict != check.Refused || !r.Outdated()):
		return fmt.Sprintf("%s: %s", r.Verdict, r.Detail)
	case r.Outdated() && e.Store == storeUp && r.Source == "":
		return "dated, though raw samples could be had"
	case hasOtherWarning && !r.Outdated():
		return "a warning"
	case !r.Draw && slices.ContainsFunc(r.Envelope.Warnings, check.WarnsOfUnmendedGap):
		return "not for drawing, and not refused while a gap is unmended"
	case (claims.Source == "summary") != (claims.Via == ""), (claims.Source == "summary") != (claims.Reason == ""):
		return "a via or a reason that is missing or out of place"
	}
	var response check.Response
	require.NoError(t, json.Unmarshal(body, &response))
	return e.brokenByData(t, r, &response)
}

// brokenByRefusal is broken for a request that got no answer.
func (e *engine) brokenByRefusal(r *check.Result) string {
	hasUnmendedGap := len(e.Gaps) > 0 && !e.Gaps[0].Mended
	switch {
	case r.Status != http.StatusServiceUnavailable || r.Envelope.ErrorType != "unavailable":
		return "a refusal that is not clear"
	case !r.Draw && hasUnmendedGap:
		return ""
	case e.Store == storeUp && r.Source != "summary":
		return "refused, though raw samples could be had"
	case r.Draw && r.MaxLag == "" && r.Source == "" && e.hasSomethingToDraw(r.Request):
		return "refused, though summaries have something to draw"
	}
	return ""
}

// hasSomethingToDraw reports whether every generation has a decided pane of the exact summary for one of a graph's steps,
// or for an instant that is not in the past.
func (e *engine) hasSomethingToDraw(r load.Request) bool {
	if !strings.Contains(r.Expr, rates) {
		return false
	}
	if r.Step == 0 {
		return r.End > lastSample
	}
	for _, coverage := range e.Coverages {
		decided, found := coverage.Since(0).Subtract(e.Undecided), false
		for at := r.Start; at <= r.End; at += r.Step {
			found = found || decided.Has(at)
		}
		if !found {
			return false
		}
	}
	return true
}

// brokenByData compares an answer's points with Prometheus's. One may lack the late write only if as_of is not after that.
func (e *engine) brokenByData(t *testing.T, r *check.Result, response *check.Response) string {
	claims := r.Envelope.Terrace
	last, asOf := milliseconds(*claims.EvaluatedAt), milliseconds(*claims.AsOf)
	steps := outcome.Steps{Start: r.Start, End: last, Step: r.Step}
	got := map[string]float64{}
	for _, s := range response.Data.Result {
		if s.Value != nil {
			s.Values = []check.Point{{T: last, V: s.Value.V}}
		}
		for _, p := range s.Values {
			got[fmt.Sprint(labels.FromMap(s.Metric), p.T)] = p.V
		}
	}
	if r.Step == 0 {
		steps.Start = last
	}
	if claims.LeftOut != nil && len(got) == 0 {
		return "the answer leaves out steps, and is empty"
	}
	exact := func(store storage.Queryable) map[string]float64 {
		points := outcome.OfPrometheus(t, prometheus, store, r.Expr, steps).Points
		for _, stretch := range claims.LeftOut {
			for at := milliseconds(stretch[0]); at <= milliseconds(stretch[1]); at += r.Step {
				maps.DeleteFunc(points, func(key string, _ float64) bool { return strings.HasSuffix(key, fmt.Sprint("} ", at)) })
			}
		}
		return points
	}
	want, older := exact(e.after), exact(e.before)
	if !slices.Equal(slices.Sorted(maps.Keys(want)), slices.Sorted(maps.Keys(got))) {
		return fmt.Sprintf("%d points, which are not the %d of the exact answer", len(got), len(want))
	}
	for key, value := range got {
		near := func(exact float64) bool { return math.Abs(value-exact) <= (claims.Error.Relative+1e-9)*math.Abs(exact) }
		if !near(want[key]) && (asOf > e.LateWrite || !near(older[key])) {
			return fmt.Sprintf("%s is %v, want %v", key, value, want[key])
		}
	}
	return ""
}

func milliseconds(seconds float64) int64 { return int64(math.Round(seconds * second)) }
