package conformance

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

func TestFromRaw(t *testing.T) {
	t.Parallel()
	counts := runScripts(t, &harness{})
	require.Greater(t, counts["answered"], 10_000)
}

func TestPlanned(t *testing.T) {
	t.Parallel()
	counts := runScripts(t, &harness{cluster: newCluster(t)})
	// A floor, so that the run cannot pass by sending everything to raw.
	require.Greater(t, counts["source summary"], 2000)
	require.Greater(t, counts["source summary, from several agents"], 2000)
}

func TestOnTheAgents(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	counts := runScripts(t, &harness{onAgents: true})
	// A floor, so that the run cannot pass by sending everything to the store.
	require.Greater(t, counts["via agents"], 18_000)
	require.Greater(t, counts["via agents, from several"], 10_000)
}

func TestOnTheRawNodes(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	counts := runScripts(t, &harness{nodes: newScriptedNodes(t)})
	// A floor, so that the run cannot pass by having the engine read the samples.
	require.Greater(t, counts["evaluated on raw nodes"], 19_000)
}

func runScripts(t *testing.T, h *harness) map[string]int {
	h.t, h.counts = t, map[string]int{}
	h.server = dialect.NewPlainEngine(promql.EngineOpts{})
	h.flagged = dialect.NewPlainEngine(promql.EngineOpts{EnableDelayedNameRemoval: true, UseStartTimestamps: true})
	promqltest.RunBuiltinTests(t, h)
	upstream := maps.Clone(h.counts)
	for _, name := range slices.Sorted(maps.Keys(upstream)) {
		t.Logf("%6d %s", upstream[name], name)
	}

	files, err := filepath.Glob("testdata/*.test")
	require.NoError(t, err)
	require.NotEmpty(t, files)
	for _, file := range files {
		script, err := os.ReadFile(file)
		require.NoError(t, err)
		before := h.counts["source summary"]
		t.Run(file, func(t *testing.T) { promqltest.RunTest(t, string(script), h) })
		require.True(t, h.cluster == nil || h.counts["source summary"] > before, "summaries served none of %s", file)
	}
	return upstream
}

// harness puts Terrace where the suite expects a Prometheus engine.
//
// Every answer is first compared with that of a Prometheus server with default settings, which is what
// Terrace promises. It then goes to the suite, with three exceptions, each of them counted. The suite's
// expectations assume two feature flags, so where those change the result it gets that of an engine with
// the flags. It gets the same in place of an approximate answer, for which it has no tolerance. And it gets
// that engine's annotations where Terrace's differ, since panes keep no infos about single series.
type harness struct {
	t               *testing.T
	cluster         *cluster
	onAgents        bool
	nodes           *scriptedNodes
	server, flagged *promql.Engine

	mu     sync.Mutex
	counts map[string]int
}

func (h *harness) NewInstantQuery(ctx context.Context, raw storage.Queryable, _ promql.QueryOpts, text string, at time.Time) (promql.Query, error) {
	return h.newQuery(raw, query.Request{Query: text, Start: at.UnixMilli(), End: at.UnixMilli()}, func(e *promql.Engine) (promql.Query, error) {
		return e.NewInstantQuery(ctx, raw, nil, text, at)
	})
}

func (h *harness) NewRangeQuery(ctx context.Context, raw storage.Queryable, _ promql.QueryOpts, text string, start, end time.Time, step time.Duration) (promql.Query, error) {
	req := query.Request{Query: text, Start: start.UnixMilli(), End: end.UnixMilli(), Step: step.Milliseconds()}
	return h.newQuery(raw, req, func(e *promql.Engine) (promql.Query, error) {
		return e.NewRangeQuery(ctx, raw, nil, text, start, end, step)
	})
}

// answered is a query whose result is settled.
type answered struct {
	promql.Query
	result *promql.Result
}

func (a answered) Exec(context.Context) *promql.Result { return a.result }

func (h *harness) newQuery(raw storage.Queryable, req query.Request, prepare func(*promql.Engine) (promql.Query, error)) (promql.Query, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	ctx, what := h.t.Context(), fmt.Sprintf("%s from %d to %d", req.Query, req.Start, req.End)
	var summaries query.Summaries
	if h.cluster != nil {
		h.cluster.install(raw, req)
		// The scripts expect the very times that they ask for.
		summaries, req.MaxLag = h.cluster, time.Millisecond
	}
	var fleet *fleet
	answerer := query.New(summaries, raw, query.Limits{}, nil)
	if h.onAgents {
		series := readAll(h.t, raw)
		fleet = newFleet(h.t, sourceLabels(series), series, req.End)
		answerer = fleet.answerer(raw, query.Limits{})
	}
	ask := func() (*query.Answer, error) { return answerer.Query(ctx, req) }
	if h.nodes != nil {
		ask = func() (*query.Answer, error) { return h.nodes.query(raw, req) }
	}
	answer, err := ask()
	fromPanes := err == nil && (answer.Origin != query.FromRaw || answer.Via&query.ViaAgents != 0)
	if h.nodes != nil && err == nil && answer.Stats.Calls > 0 {
		fromPanes = true
		if answer.Stats.StoreSeries == 0 {
			h.counts["evaluated on raw nodes"]++
		}
	}
	h.counts["evaluations"]++

	flagged, invalid := prepare(h.flagged)
	if invalid != nil {
		assert.Equal(h.t, query.Invalid, query.FailureOf(err), what)
		return nil, err
	}
	server, invalid := prepare(h.server)
	require.NoError(h.t, invalid)
	defer server.Close()
	expected, exact, ours := flagged.Exec(ctx), server.Exec(ctx), &promql.Result{Err: err}

	relative := 0.0
	if err == nil {
		ours.Value, ours.Warnings, relative = query.Plain(answer.Value), answer.Annotations, answer.RelativeError
		h.count(req, answer)
		if fleet != nil {
			h.counts["via "+answer.Via.String()]++
			if fleet.sources > 1 {
				h.counts["via "+answer.Via.String()+", from several"]++
			}
		}
		for text, note := range exact.Warnings {
			switch {
			case ours.Warnings[text] != nil:
			case fromPanes && mayBeLost(note):
				h.counts["annotations that summaries lack"]++
			default:
				h.t.Errorf("%s: lacks %q", what, text)
			}
		}
		for text := range ours.Warnings {
			assert.Contains(h.t, exact.Warnings, text, what)
		}
	}
	if fault := differ(exact, ours, relative); fault != "" {
		h.t.Errorf("%s: %s", what, fault)
	}

	if h.nodes != nil && addHints(ours, expected) {
		h.counts["given a hint of no counter reset, which the store does not keep"]++
	}

	switch {
	case differ(expected, exact, 0) != "" || err != nil && expected.Err.Error() != exact.Err.Error():
		h.counts["checked only against default Prometheus: the suite's feature flags change the result"]++
		ours = expected
	case relative > 0:
		h.counts["checked only against default Prometheus: approximate"]++
		ours = expected
	case len(expected.Warnings) > 0 || len(ours.Warnings) > 0:
		if !slices.Equal(slices.Sorted(maps.Keys(expected.Warnings)), slices.Sorted(maps.Keys(ours.Warnings))) || fromPanes {
			h.counts["annotations checked only against default Prometheus"]++
			ours.Warnings = expected.Warnings
		}
	}
	return answered{flagged, ours}, nil
}

// addHints marks the histograms of a result as having no counter reset where those of another are, and reports whether it changed any.
// A few scripts expect that hint, which no API shows.
func addHints(to, from *promql.Result) (changed bool) {
	hinted := pointsOf(from)
	for key, p := range pointsOf(to) {
		other := hinted[key].h
		if p.h != nil && other != nil && p.h.CounterResetHint == histogram.UnknownCounterReset && other.CounterResetHint == histogram.NotCounterReset {
			p.h.CounterResetHint, changed = histogram.NotCounterReset, true
		}
	}
	return changed
}

// mayBeLost reports whether an annotation is one that panes do not keep. The one warning among them appears
// only under histogram_count and its like, which make Prometheus work out reset hints that are not stored.
func mayBeLost(note error) bool {
	return errors.Is(note, annotations.PromQLInfo) || errors.Is(note, annotations.HistogramCounterResetCollisionWarning)
}

func (h *harness) count(req query.Request, answer *query.Answer) {
	h.counts["answered"]++
	h.counts["source "+string(answer.Origin)]++
	if answer.Origin == query.FromSummary && h.cluster.spread {
		h.counts["source summary, from several agents"]++
	}
	// The suite repeats each instant query five times with @ on every selector.
	if h.cluster != nil && !strings.Contains(req.Query, "@") {
		h.counts["answered without @"]++
		if h.cluster.plan != nil {
			h.counts["answered without @, with an aggregation to plan"]++
		}
	}
}

type point struct {
	f float64
	h *histogram.FloatHistogram
}

func pointsOf(result *promql.Result) map[string]point {
	points := map[string]point{}
	switch v := result.Value.(type) {
	case promql.Scalar:
		points[fmt.Sprint("scalar ", v.T)] = point{f: v.V}
	case promql.String:
		points[fmt.Sprint(v.V, v.T)] = point{}
	case promql.Vector:
		for _, s := range v {
			points[fmt.Sprint("vector ", s.Metric, s.T)] = point{s.F, s.H}
		}
	case promql.Matrix:
		for _, s := range v {
			for _, p := range s.Floats {
				points[fmt.Sprint(s.Metric, p.T)] = point{f: p.F}
			}
			for _, p := range s.Histograms {
				points[fmt.Sprint(s.Metric, p.T)] = point{h: p.H}
			}
		}
	}
	return points
}

// differ says how got is further from want than the relative error and the order of sums allow, if it is.
func differ(want, got *promql.Result, relative float64) string {
	if (want.Err == nil) != (got.Err == nil) {
		return fmt.Sprintf("the error is %v, want %v", got.Err, want.Err)
	}
	near := func(w, g float64) bool {
		return w == g || math.IsNaN(w) && math.IsNaN(g) || !math.IsInf(w, 0) && math.Abs(g-w) <= (relative+1e-9)*math.Abs(w)
	}
	same := func(w, g point) bool {
		if w.h == nil || g.h == nil {
			return w.h == g.h && near(w.f, g.f)
		}
		return slices.EqualFunc(flatten(w.h), flatten(g.h), near)
	}
	if want.Err == nil && !maps.EqualFunc(pointsOf(want), pointsOf(got), same) {
		return fmt.Sprintf("got\n%v\nwant\n%v", got.Value, want.Value)
	}
	return ""
}

// flatten lists what the HTTP API shows of a histogram.
func flatten(h *histogram.FloatHistogram) []float64 {
	all := []float64{h.Count, h.Sum}
	for it := h.AllBucketIterator(); it.Next(); {
		if b := it.At(); b.Count != 0 {
			all = append(all, b.Lower, b.Upper, b.Count)
		}
	}
	return all
}
