package query

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/internal/storage/memstore"
)

// blips is the presence summaries of a metric whose series have one sample each: value i at times[i].
type blips struct {
	times []int64
	plan  *plan.Plan
	held  map[*plan.Summary]pane.Span
}

type blipView struct {
	*blips
	summary *plan.Summary
}

var blipSelector = []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "blip")}

func newBlips(times []int64) *blips {
	b := &blips{times: times, plan: &plan.Plan{}, held: map[*plan.Summary]pane.Span{}}
	for width, history := range map[int64]int64{fragment.WidePresence: 50 * minute, fragment.NarrowPresence: 15 * minute} {
		s := &plan.Summary{Kind: plan.Count, Input: fmt.Sprintf("last_over_time(blip[%dms])", width), Grid: pane.Grid{width}, History: history}
		s.Labels, b.held[s] = []string{"value"}, s.Grid.Snap(pane.Span{From: now - history, To: now - 10_000})
		b.plan.Summaries = append(b.plan.Summaries, s)
	}
	b.plan.SetGeneration(1)
	return b
}

func (b *blips) Active() *plan.Plan { return b.plan }
func (b *blips) Now() time.Time     { return time.UnixMilli(now) }

func (b *blips) Open(_ context.Context, s *plan.Summary) (View, error) { return blipView{b, s}, nil }

func (blipView) Gaps() []Gap { return nil }

func (v blipView) Coverage() pane.Coverage {
	return pane.Coverage{Runs: []pane.Run{{Spans: pane.Set(v.held[v.summary]), AsOf: now - 5000}}}
}

func (v blipView) Read(_ context.Context, _ plan.Read, times []int64) (*table.Table, error) {
	t := &table.Table{Times: times, Values: make([][]float64, len(times))}
	for i, at := range v.times {
		t.Series = append(t.Series, labels.FromStrings("value", fmt.Sprint(i)))
		for j, end := range times {
			if !v.held[v.summary].Has(end) {
				panic("a pane that is not held was read")
			}
			t.Values[j] = append(t.Values[j], table.Absent())
			if at > end-v.summary.Grid[0] && at <= end {
				t.Values[j][i] = 1
			}
		}
	}
	return t, nil
}

func TestPresenceMissesNoValueAndAddsOnlyNearOnes(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	// Half of all times are on a pane's edge, or next to it.
	moment := func() int64 {
		at := 1 + rng.Int64N(now+minute)
		return []int64{at, max(at/30_000*30_000+rng.Int64N(3)-1, 1)}[rng.IntN(2)]
	}
	times := make([]int64, 600)
	for i := range times {
		times[i] = moment()
	}
	e, served := New(newBlips(times), memstore.New(), Limits{}, nil), 0
	for range 500 {
		a, b := moment(), []int64{moment(), now, now + minute}[rng.IntN(3)]
		l := Lookup{Selectors: [][]*labels.Matcher{blipSelector}, Start: min(a, b), End: max(a, b), MaxLag: DefaultMaxLag}
		values, answer, err := e.LabelValues(t.Context(), "value", l)
		require.NoError(t, err)
		if answer.Origin == FromRaw {
			require.False(t, l.Start > 10*minute && l.Start < now-minute, "%+v: %s", l, answer.Reason)
			continue
		}
		served++
		require.True(t, answer.EvaluatedAt == l.End || answer.EvaluatedAt >= now-minute-1)
		require.EqualValues(t, now-5000, answer.AsOf)
		for i, at := range times {
			if slices.Contains(values, fmt.Sprint(i)) {
				require.True(t, at > l.Start-fragment.WidePresence && at < l.End+fragment.WidePresence)
			} else {
				require.False(t, at >= l.Start && at <= answer.EvaluatedAt, "%+v misses the sample at %d", l, at)
			}
		}
	}
	require.Greater(t, served, 300)
}

func TestLookUpsThatSummariesCannotProveAreRaw(t *testing.T) {
	for reason, change := range map[string]func(*Lookup, *blips){
		"match[]":        func(l *Lookup, _ *blips) { l.Start = math.MinInt64 / 2 },
		"source=raw":     func(l *Lookup, _ *blips) { l.Origin = FromRaw },
		"older than":     func(l *Lookup, _ *blips) { l.Start = 1 },
		"lacks complete": func(_ *Lookup, b *blips) { clear(b.held) },
		"more than max":  func(l *Lookup, _ *blips) { l.MaxLag = time.Second },
		"no label_values": func(l *Lookup, _ *blips) {
			finer, err := dialect.Parser().ParseMetricSelector(`blip{other="label"}`)
			require.NoError(t, err)
			l.Selectors = append(l.Selectors, finer)
		},
	} {
		b, l := newBlips(nil), Lookup{Selectors: [][]*labels.Matcher{blipSelector}, Start: now - 30*minute, End: now, MaxLag: DefaultMaxLag}
		change(&l, b)
		_, answer, err := New(b, memstore.New(), Limits{}, nil).LabelValues(t.Context(), "value", l)
		require.NoError(t, err)
		require.Equal(t, FromRaw, answer.Origin, reason)
		require.Contains(t, answer.Reason, reason)
	}
}
