// Package storetest checks a rawclient.Store against the interface's promises.
package storetest

import (
	"crypto/rand"
	"fmt"
	"math"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	second = int64(1000)
	hour   = 3600 * second
)

// Stale is the value of a staleness marker.
var Stale = math.Float64frombits(value.StaleNaN)

// Histogram returns a native histogram that differs, in counts and in layout, for each small n.
func Histogram(n int) *histogram.FloatHistogram {
	count := float64(n + 1)
	return &histogram.FloatHistogram{
		Schema: 1, ZeroThreshold: 0.001, Count: 2 * count, Sum: 3 * count,
		PositiveSpans: []histogram.Span{{Offset: int32(n % 3), Length: 2}}, PositiveBuckets: []float64{count, count},
	}
}

// Read returns every sample of a host's series, by metric name.
func Read(t testing.TB, store storage.Queryable, host string) map[string][]rawclient.Sample {
	t.Helper()
	q, err := store.Querier(0, rawclient.EndOfTime)
	require.NoError(t, err)
	defer q.Close()
	found := map[string][]rawclient.Sample{}
	set := q.Select(t.Context(), true, nil, labels.MustNewMatcher(labels.MatchEqual, "host", host))
	for set.Next() {
		name, it := set.At().Labels().Get(model.MetricNameLabel), set.At().Iterator(nil)
		require.NotContains(t, found, name, "a series came twice")
		for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
			var s rawclient.Sample
			if kind == chunkenc.ValFloat {
				s.T, s.F = it.At()
			} else {
				s.T, s.H = it.AtFloatHistogram(nil)
			}
			found[name] = append(found[name], s)
		}
		require.NoError(t, it.Err())
	}
	require.NoError(t, set.Err())
	return found
}

// RequireSame fails unless both have the same samples.
func RequireSame(t testing.TB, want, got map[string][]rawclient.Sample) {
	t.Helper()
	require.Len(t, got, len(want))
	for name, samples := range want {
		for i, s := range samples[:min(len(samples), len(got[name]))] {
			if g := got[name][i]; s.T != g.T || !s.Same(g) {
				t.Fatalf("%s[%d]: want %v, got %v", name, i, s, g)
			}
		}
		require.Equal(t, len(samples), len(got[name]), "number of samples in %s", name)
	}
}

// Series returns a series of a host.
func Series(name, host string, samples ...rawclient.Sample) rawclient.Series {
	return rawclient.Series{Labels: labels.FromStrings(model.MetricNameLabel, name, "host", host), Samples: samples}
}

// Refused returns the refused times of each series, in rising order.
func Refused(refusals []rawclient.Refusal) map[int][]int64 {
	times := map[int][]int64{}
	for _, r := range refusals {
		times[r.Series] = append(times[r.Series], r.Times...)
		slices.Sort(times[r.Series])
	}
	return times
}

// Run checks a store that takes samples up to 50 hours old. It can be run on one store many times.
func Run(t *testing.T, store rawclient.Store) {
	for _, test := range []struct {
		name string
		run  func(*testing.T, fixture)
	}{
		{"kinds of sample", kinds}, {"conflicts", conflicts}, {"markers", markers},
		{"look-ups", lookUps}, {"look-ups of late samples", lateLookUps}, {"several selectors", severalSelectors},
		{"ranges", ranges}, {"any order", anyOrder},
	} {
		t.Run(test.name, func(t *testing.T) { test.run(t, fixture{store, "h" + rand.Text(), time.Now().UnixMilli()}) })
	}
}

type fixture struct {
	rawclient.Store
	host string
	now  int64
}

func (f fixture) write(t *testing.T, series ...rawclient.Series) map[int][]int64 {
	t.Helper()
	refusals, err := f.Write(t.Context(), series, nil)
	require.NoError(t, err)
	return Refused(refusals)
}

func kinds(t *testing.T, f fixture) {
	want := map[string][]rawclient.Sample{}
	for _, age := range []int64{0, 49 * hour, 3 * hour} {
		at := f.now - age
		series := []rawclient.Series{
			Series("floats", f.host, rawclient.Sample{T: at, F: 1.5}, rawclient.Sample{T: at + 1, F: Stale},
				rawclient.Sample{T: at + 2, F: math.NaN()}, rawclient.Sample{T: at + 3, F: math.Inf(-1)}),
			Series("histograms", f.host, rawclient.Sample{T: at, H: Histogram(0)}, rawclient.Sample{T: at + 1, H: Histogram(1)},
				rawclient.Sample{T: at + 2, F: Stale}, rawclient.Sample{T: at + 3, H: Histogram(5)}),
			Series("empty", f.host, rawclient.Sample{T: at, H: &histogram.FloatHistogram{}}),
			Series("fractional", f.host, rawclient.Sample{T: at, H: Histogram(0).Mul(0.3)}, rawclient.Sample{T: at + 1, F: Stale}),
			Series("custom", f.host, rawclient.Sample{T: at, H: &histogram.FloatHistogram{
				Schema: histogram.CustomBucketsSchema, Count: 3, Sum: 4, CustomValues: []float64{1},
				PositiveSpans: []histogram.Span{{Length: 2}}, PositiveBuckets: []float64{1, 2},
			}}),
		}
		for range 2 {
			require.Empty(t, f.write(t, series...), "age %d", age)
		}
		for _, s := range series {
			name := s.Labels.Get(model.MetricNameLabel)
			place, _ := rawclient.Find(want[name], at)
			want[name] = slices.Insert(want[name], place, s.Samples...)
		}
		RequireSame(t, want, Read(t, f, f.host))
	}
}

func conflicts(t *testing.T, f fixture) {
	old, recent, newest := f.now-25*hour, f.now-second, f.now
	require.Empty(t, f.write(t, Series("a", f.host, rawclient.Sample{T: recent, F: 2}, rawclient.Sample{T: newest, F: 3})))
	require.Empty(t, f.write(t, Series("a", f.host, rawclient.Sample{T: old, F: 1})))
	refused := f.write(t,
		Series("b", f.host, rawclient.Sample{T: newest, F: 7}),
		Series("a", f.host, rawclient.Sample{T: old, F: 9}, rawclient.Sample{T: old + 1, F: 4},
			rawclient.Sample{T: recent, H: Histogram(1)}, rawclient.Sample{T: newest, F: 9}, rawclient.Sample{T: newest + 1, F: 5}),
		Series("b", f.host, rawclient.Sample{T: newest, F: 8}))
	require.Equal(t, map[int][]int64{1: {old, recent, newest}, 2: {newest}}, refused)
	RequireSame(t, map[string][]rawclient.Sample{
		"a": {{T: old, F: 1}, {T: old + 1, F: 4}, {T: recent, F: 2}, {T: newest, F: 3}, {T: newest + 1, F: 5}},
		"b": {{T: newest, F: 7}},
	}, Read(t, f, f.host))
}

func markers(t *testing.T, f fixture) {
	writer, whole := f.host+` "é"/&`, f.now/second*second
	none, err := f.Markers(t.Context(), writer, 0)
	require.NoError(t, err)
	require.Empty(t, none)
	// The first comes from a clock that is behind, and the last from one that is ahead.
	sent := []rawclient.Marker{
		{Writer: writer, Position: plan.Position(f.now - 30*hour), Changed: pane.Span{From: whole - 49*hour + 1, To: whole - 999}},
		{Writer: writer, Position: plan.Position(f.now), Changed: pane.Span{From: 0, To: -1}},
		{Writer: writer, Position: plan.Position(f.now + 300*second), Changed: pane.Span{From: whole, To: whole}},
	}
	want := slices.Clone(sent)
	want[0].Changed = pane.Span{From: whole - 49*hour, To: whole}
	for i := range sent {
		for range 2 {
			_, err := f.Write(t.Context(), []rawclient.Series{Series("a", f.host, rawclient.Sample{T: f.now + int64(i)})}, &sent[i])
			require.NoError(t, err)
		}
		got, err := f.Markers(t.Context(), writer, 0)
		require.NoError(t, err)
		require.Equal(t, want[:i+1], got)
	}
	got, err := f.Markers(t.Context(), writer, sent[1].Position)
	require.NoError(t, err)
	require.Equal(t, want[2:], got)

	_, err = f.Write(t.Context(), nil, &rawclient.Marker{Writer: writer, Position: sent[2].Position, Changed: want[0].Changed})
	require.Error(t, err, "a position was given a second span")
}

func lookUps(t *testing.T, f fixture) {
	series := rawclient.Series{Labels: labels.FromStrings(model.MetricNameLabel, "looked_up", "host", f.host, "route", `/a"\`), Samples: []rawclient.Sample{{T: f.now}}}
	_, err := f.Write(t.Context(), []rawclient.Series{series}, &rawclient.Marker{Writer: f.host, Position: plan.Position(f.now)})
	require.NoError(t, err)
	q, err := f.Querier(f.now-second, f.now+second)
	require.NoError(t, err)
	defer q.Close()

	names, _, err := q.LabelNames(t.Context(), nil)
	require.NoError(t, err)
	metrics, _, err := q.LabelValues(t.Context(), model.MetricNameLabel, nil)
	require.NoError(t, err)
	require.Subset(t, slices.Concat(names, metrics), []string{"route", "looked_up"})
	require.NotContains(t, fmt.Sprint(names, metrics), rawclient.ReservedPrefix)

	ours := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "host", f.host), labels.MustNewMatcher(labels.MatchEqual, "route", `/a"\`)}
	routes, _, err := q.LabelValues(t.Context(), "route", nil, ours...)
	require.NoError(t, err)
	require.Equal(t, []string{`/a"\`}, routes)
	tooLongForAURL := labels.MustNewMatcher(labels.MatchNotEqual, "route", strings.Repeat("/", 400_000))
	routes, _, err = q.LabelValues(t.Context(), "route", nil, append(ours, tooLongForAURL)...)
	require.NoError(t, err)
	require.Equal(t, []string{`/a"\`}, routes)

	for _, hints := range []*storage.SelectHints{nil, {Start: f.now, End: f.now, Func: "series"}} {
		var all []string
		set := q.Select(t.Context(), true, hints, labels.MustNewMatcher(labels.MatchRegexp, model.MetricNameLabel, ".+"))
		for set.Next() {
			all = append(all, set.At().Labels().String())
		}
		require.NoError(t, set.Err())
		require.Contains(t, all, series.Labels.String())
		require.NotContains(t, fmt.Sprint(all), rawclient.ReservedPrefix)
	}
}

// ranges walks a series of many chunks with random seeks.
func ranges(t *testing.T, f fixture) {
	samples := make([]rawclient.Sample, 1000)
	for i := range samples {
		samples[i] = rawclient.Sample{T: f.now - int64(len(samples)-i)*10, F: float64(i)}
	}
	require.Empty(t, f.write(t, Series("a", f.host, samples...)))
	random := mathrand.New(mathrand.NewPCG(1, 2))
	for range 20 {
		first := random.IntN(len(samples))
		want := samples[first : first+1+random.IntN(len(samples)-first)]
		q, err := f.Querier(want[0].T-random.Int64N(10), want[len(want)-1].T+random.Int64N(10))
		require.NoError(t, err)
		set := q.Select(t.Context(), false, nil, labels.MustNewMatcher(labels.MatchEqual, "host", f.host))
		require.True(t, set.Next(), set.Err())
		it := set.At().Iterator(nil)
		for at := -1; ; {
			var kind chunkenc.ValueType
			if random.IntN(4) > 0 {
				at, kind = at+1, it.Next()
			} else {
				target := want[max(at, 0)].T + random.Int64N(2000) - 500
				found, _ := rawclient.Find(want, target)
				at, kind = max(at, found), it.Seek(target)
			}
			if at >= len(want) {
				require.Equal(t, chunkenc.ValNone, kind)
				require.Equal(t, chunkenc.ValNone, it.Next())
				break
			}
			require.Equal(t, chunkenc.ValFloat, kind)
			require.Equal(t, want[at].T, it.AtT())
		}
		require.NoError(t, q.Close())
	}
}

// anyOrder compares the store with rawclient.Memory under writes of any age that often overlap.
func anyOrder(t *testing.T, f fixture) {
	random, model := mathrand.New(mathrand.NewPCG(3, 4)), rawclient.NewMemory()
	for range 100 {
		series := RandomWrite(random, f.host, f.now)
		want, err := model.Write(t.Context(), series, nil)
		require.NoError(t, err)
		require.Equal(t, Refused(want), f.write(t, series...))
	}
	RequireSame(t, Read(t, model, f.host), Read(t, f, f.host))
}

// RandomWrite returns runs of floats, histograms and staleness markers from the 48 hours before now.
// Runs often overlap those of other calls, and sometimes conflict with them.
func RandomWrite(random *mathrand.Rand, host string, now int64) []rawclient.Series {
	var series []rawclient.Series
	for range 1 + random.IntN(4) {
		name := random.IntN(4)
		s := Series(fmt.Sprint("m", name), host)
		at := now - []int64{0, 1, 3, 25, 47}[random.IntN(5)]*hour - random.Int64N(200)*second
		for range 1 + random.IntN(30) {
			at += second * (1 + random.Int64N(2))
			sample, n := rawclient.Sample{T: at}, int(at/second%7)+random.IntN(20)/19
			switch {
			case n == 0:
				sample.F = Stale
			case name == 0:
				sample.H = Histogram(n)
			default:
				sample.F = float64(n)
			}
			s.Samples = append(s.Samples, sample)
		}
		series = append(series, s)
	}
	return series
}
