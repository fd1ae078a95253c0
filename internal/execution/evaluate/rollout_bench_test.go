package evaluate_test

import (
	"context"
	"log/slog"
	"runtime/debug"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/planning/planner"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

// rolloutHost is an agent's samples, and the plan that it is measured for.
type rolloutHost struct {
	store   *samples.Store
	sources []plan.Source
	plan    *plan.Plan
	now     int64
}

// newRolloutHost loads the history of a whole fleet's run. All of it is whole from some time on, and thinned before.
func newRolloutHost(b *testing.B, now, wholeFrom int64) *rolloutHost {
	const number = 7
	model := fleet.DefaultModel()
	host := &simulatedHost{Host: model.Recorded(&fleet.HostRecord{Host: number, Full: model.Host(number).Scrape(wholeFrom)})}
	host.row = make([]float64, host.Width)
	sourceLabels := planner.DefaultTopology().SourceLabels
	store, err := samples.Open(b.TempDir(), sourceLabels, slog.New(slog.DiscardHandler))
	require.NoError(b, err)
	b.Cleanup(func() { store.Close() })
	for n := host.Scrape(now - 24*hour - 30*minute); host.Time(n) <= now; n++ {
		require.NoError(b, store.Add(host.scrape(n)))
		if host.Time(n)%(5*minute) < host.Interval {
			require.NoError(b, store.Sync(nil))
		}
	}
	h := &rolloutHost{store: store, sources: []plan.Source{plan.Source("host=" + fleet.HostName(number))}, now: now}
	candidates := planner.Candidates(dashboardQueries(b), sourceLabels)
	sizes, err := evaluate.Measure(b.Context(), store, sourceLabels, h.sources, candidates, now)
	require.NoError(b, err)
	h.plan = planAtSizes(b, planner.NewMeasured(candidates, sizes))
	return h
}

// swaths returns the wants of each call of a pass. A strand with no coarse steps comes whole in the first.
func (h *rolloutHost) swaths(first bool) (calls [][]pull.Want) {
	var seen []*pull.Strand
	for _, strand := range pull.StrandsOf(h.plan) {
		if slices.Contains(seen, strand) || !first && !strand.HasCoarse {
			continue
		}
		seen = append(seen, strand)
		coarse := first && strand.HasCoarse
		for stretch := strand.StretchAt(h.now, coarse); ; stretch = strand.StretchAt(stretch.From-1, coarse) {
			var wants []pull.Want
			for _, s := range strand.Summaries {
				kept := pane.Span{From: max(h.now-s.History, h.store.Oldest()), To: h.now}
				if span := stretch.Intersect(kept); s.Twin == 0 && !span.Empty() {
					wants = append(wants, pull.Want{Key: s.Key, Span: span, Coarse: coarse})
				}
			}
			if len(wants) == 0 {
				break
			}
			calls = append(calls, wants)
		}
	}
	return calls
}

// timePass evaluates and codes the swaths of a pass. As an aggregator does, it asks again for what was too large.
func (h *rolloutHost) timePass(b *testing.B, calls [][]pull.Want) {
	var asked, decoded, sent int64
	b.ReportAllocs()
	began := processorTime(b)
	for b.Loop() {
		e, err := evaluate.Prepare(h.plan)
		require.NoError(b, err)
		fetch := func(ctx context.Context, _ *plan.Plan, wants []pull.Want) []pull.Result {
			results := e.Panes(schedule.With(ctx, schedule.History), h.store, h.sources, wants)
			data, err := wire.Marshal(pull.PanesReply{Results: results})
			require.NoError(b, err)
			asked, decoded, sent = asked+1, decoded+results[0].Samples, sent+int64(len(data))
			return results
		}
		for _, wants := range calls {
			for i, result := range pull.InTurns(b.Context(), h.plan, wants, fetch) {
				if result.Err != nil {
					askInHalves(b, func(wants []pull.Want) []pull.Result { return fetch(b.Context(), h.plan, wants) }, wants[i:i+1])
				}
			}
		}
	}
	n := float64(b.N)
	b.ReportMetric((processorTime(b)-began).Seconds()/n, "core-s")
	b.ReportMetric(float64(asked)/n, "calls")
	b.ReportMetric(float64(decoded)/1e6/n, "Msamples")
	b.ReportMetric(float64(sent)/1e6/n, "MB-sent")
}

// BenchmarkRollout times an agent's part of both passes of the 50 panels' history. Run it with -cpu 1.
func BenchmarkRollout(b *testing.B) {
	const now = 1_800_000_000_000 + 27*minute
	defer debug.SetGCPercent(debug.SetGCPercent(50)) // as on an agent
	for _, kind := range []struct {
		name      string
		wholeFrom int64
	}{{"thinned", now - 10*minute}, {"full", now - 48*hour}} {
		b.Run(kind.name, func(b *testing.B) {
			h := newRolloutHost(b, now, kind.wholeFrom)
			b.Run("first", func(b *testing.B) { h.timePass(b, h.swaths(true)) })
			b.Run("second", func(b *testing.B) { h.timePass(b, h.swaths(false)) })
		})
	}
}
