package evaluate_test

import (
	"context"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	written "github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// histograms is steady as native histograms with one bucket.
func histograms(to int64, more ...string) written.Series {
	s := steady(0, to, "h", more...)
	for i, sample := range s.Samples {
		s.Samples[i] = written.Sample{T: sample.T, H: &histogram.FloatHistogram{
			Count: sample.F, Sum: sample.F, PositiveSpans: []histogram.Span{{Offset: 1, Length: 1}}, PositiveBuckets: []float64{sample.F},
		}}
	}
	return s
}

// These were let in by an earlier release, or written straight to the store.
func TestAStoredHistogramThatCannotBeEvaluatedCostsOnlyItsOwnPanes(t *testing.T) {
	for name, spoil := range map[string]func(*histogram.FloatHistogram){
		"NaN threshold": func(h *histogram.FloatHistogram) { h.ZeroThreshold = math.NaN() },
		"far bucket":    func(h *histogram.FloatHistogram) { h.PositiveSpans[0].Offset = math.MaxInt32 },
	} {
		bad := histograms(5*hour, "host", "a", "k", "bad")
		spoil(bad.Samples[40].H) // at 10 minutes
		spoil(bad.Samples[41].H)
		all := []written.Series{bad, histograms(5*hour, "host", "a"), steady(0, 5*hour, "g", "host", "a")}
		for _, store := range []storage.Queryable{openStore(t, all...), memoryOf(t, all...)} {
			short, joined, long := &plan.Summary{Kind: plan.Sum, Input: "rate(h[2m])"}, &plan.Summary{Kind: plan.Sum, Input: "h + h"}, &plan.Summary{Kind: plan.Sum, Input: "rate(h[4h])"}
			other := &plan.Summary{Kind: plan.Sum, Input: "g"}
			e := prepare(t, short, joined, long, other)
			undecided := func(s *plan.Summary, at int64) bool {
				return len(read(t, s, e.Panes(t.Context(), store, hostA, []pull.Want{want(s, at, at), want(other, at, at)})[0]).Undecided) > 0
			}
			for _, s := range []*plan.Summary{short, joined} {
				require.False(t, undecided(s, 9*minute), name)
				require.True(t, undecided(s, 10*minute), name)
				require.False(t, undecided(s, 16*minute), name)
			}
			require.False(t, undecided(other, 10*minute), name)
			for at := int64(4 * hour); at < 4*hour+13*minute; at += minute { // most of these come from a memo
				require.Equal(t, at <= 4*hour+10*minute, undecided(long, at), "%s at %d", name, at)
			}
		}
	}
}

// brittle is a store whose reads of one metric panic.
type brittle struct {
	storage.Querier
	name string
}

func (b brittle) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	for _, m := range matchers {
		if m.Value == b.name {
			panic("a flaw")
		}
	}
	return b.Querier.Select(ctx, sorted, hints, matchers...)
}

func TestAPanicFailsOnlyItsOwnSummary(t *testing.T) {
	good, bad := &plan.Summary{Kind: plan.Sum, Input: "g"}, &plan.Summary{Kind: plan.Sum, Input: "x offset 5h"}
	e, store := prepare(t, good, bad), memoryOf(t, steady(0, hour, "g", "host", "a"))
	results := e.Panes(t.Context(), storage.QueryableFunc(func(from, to int64) (storage.Querier, error) {
		q, err := store.Querier(from, to)
		return brittle{q, "x"}, err
	}), hostA, []pull.Want{want(good, minute, minute), want(bad, minute, minute)})
	require.Equal(t, [][]float64{{1060}}, read(t, good, results[0]).Values)
	require.ErrorContains(t, results[1].Err, "a flaw")
}

func TestSelectorsTakeAnyNames(t *testing.T) {
	for kind, nameOf := range map[string]func(int) string{
		"too long together": func(i int) string { return fmt.Sprint(i, ".", strings.Repeat("x", 3000)) },
		"nested too deeply": func(i int) string { return strings.Repeat("x", i/2+1) + []string{".", "+a"}[i%2] },
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			sources := make([]plan.Source, 1200)
			for i := range sources {
				sources[i] = plan.Source("host=" + nameOf(i))
			}
			selectors := evaluate.Select(plan.DefaultSourceLabels(), sources)
			for i := 0; i <= len(sources); i += 25 {
				matching := 0
				for _, selector := range selectors {
					require.Less(t, len(selector[0].Value), 1<<20)
					if selector[0].Matches(nameOf(i)) {
						matching++
					}
				}
				require.Equal(t, min(len(sources)-i, 1), matching, i)
			}
		})
	}
}
