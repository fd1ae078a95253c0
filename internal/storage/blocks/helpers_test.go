package blocks

import (
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

const earliest, latest = math.MinInt64, math.MaxInt64

var stale = math.Float64frombits(value.StaleNaN)

func newStore(t testing.TB, b bucket.Bucket) Store {
	return Store{Bucket: b, NewFolder: func() string { return "block/" }, Cache: NewCache(256<<20, nil), Scratch: t.TempDir()}
}

// cold returns the same store with nothing cached.
func cold(s Store) Store {
	s.Cache = NewCache(256<<20, nil)
	return s
}

// shrink makes small blocks have several segments, and be read in several batches.
func shrink(t testing.TB) {
	segment, batch := segmentBytes, maxBatchBytes
	segmentBytes, maxBatchBytes = 3*pageBytes, 2*pageBytes
	t.Cleanup(func() { segmentBytes, maxBatchBytes = segment, batch })
}

func each(all ...series.Series) iter.Seq2[series.Series, error] {
	return func(yield func(series.Series, error) bool) {
		for _, one := range all {
			if !yield(one, nil) {
				return
			}
		}
	}
}

func write(t testing.TB, s Store, all ...series.Series) []Meta {
	t.Helper()
	metas, err := s.Write(t.Context(), Window, each(all...))
	require.NoError(t, err)
	return metas
}

func selector(t testing.TB, text string) []*labels.Matcher {
	matchers, err := parser.NewParser(parser.Options{}).ParseMetricSelector(text)
	require.NoError(t, err)
	return matchers
}

func drain(set storage.SeriesSet) ([]series.Series, error) {
	var all []series.Series
	for set.Next() {
		samples, err := AppendSamples(nil, set.At().Iterator(nil))
		if err != nil {
			return nil, err
		}
		all = append(all, series.Series{Labels: set.At().Labels(), Samples: samples})
	}
	return all, set.Err()
}

func readAll(t testing.TB, s Store, metas []Meta) ([]series.Series, error) {
	q := s.Querier(metas, earliest, latest)
	defer q.Close()
	return drain(q.Select(t.Context(), true, nil))
}

// lines shows every bit of each sample, but of hints only that of a gauge.
func lines(all []series.Series) []string {
	bits := func(values ...float64) (all []uint64) {
		for _, v := range values {
			all = append(all, math.Float64bits(v))
		}
		return all
	}
	var text []string
	for _, one := range all {
		name := one.Labels.String()
		for _, s := range one.Samples {
			line := fmt.Sprint(name, s.T, bits(s.F))
			if h := s.H; h != nil {
				line += fmt.Sprint(h.CounterResetHint == histogram.GaugeType, h.Schema, bits(h.ZeroThreshold, h.ZeroCount, h.Count, h.Sum),
					h.PositiveSpans, bits(h.PositiveBuckets...), h.NegativeSpans, bits(h.NegativeBuckets...), bits(h.CustomValues...))
			}
			text = append(text, line)
		}
	}
	return text
}

// download copies a block to a folder, and opens it with Prometheus.
func download(t testing.TB, s Store, meta Meta) *tsdb.Block {
	dir := t.TempDir()
	for _, key := range meta.Keys() {
		data, err := bucket.ReadAll(t.Context(), s.Bucket, key)
		require.NoError(t, err)
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, key)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(dir, key), data, 0o600))
	}
	block, err := tsdb.OpenBlock(nil, filepath.Join(dir, meta.Folder, meta.ID), nil, nil)
	require.NoError(t, err)
	t.Cleanup(func() { block.Close() })
	return block
}

// tidy yields the counters of some hosts, at every 15 s from time 0.
func tidy(metrics, hosts, samples int) iter.Seq2[series.Series, error] {
	return func(yield func(series.Series, error) bool) {
		random := rand.New(rand.NewPCG(1, 2))
		for i := range metrics * hosts {
			one := series.Series{Samples: make([]series.Sample, samples), Labels: labels.FromStrings(
				"__name__", fmt.Sprintf("m%03d", i/hosts), "host", fmt.Sprintf("h%04d", i%hosts), "service", fmt.Sprint("s", i%hosts%20))}
			total := 0
			for j := range one.Samples {
				total += random.IntN(1000)
				one.Samples[j] = series.Sample{T: int64(j) * 15_000, F: float64(total)}
			}
			if !yield(one, nil) {
				return
			}
		}
	}
}

func collect(all iter.Seq2[series.Series, error]) (list []series.Series) {
	for one := range all {
		list = append(list, one)
	}
	return list
}

// untidy returns series in order, with samples of every kind from before time 0 until after it.
func untidy(random *rand.Rand, count int) []series.Series {
	var all []series.Series
	for i := range count {
		name := labels.NewBuilder(labels.FromStrings("__name__", fmt.Sprint("m", i%5), "id", fmt.Sprint(i)))
		name.Set("zone", []string{"", "a", "b", "é\n\""}[random.IntN(4)])
		all = append(all, series.Series{Labels: name.Labels(), Samples: untidySamples(random)})
	}
	slices.SortFunc(all, func(a, b series.Series) int { return labels.Compare(a.Labels, b.Labels) })
	return all
}

func untidySamples(random *rand.Rand) []series.Sample {
	floats := []float64{0, math.Copysign(0, -1), math.Inf(1), math.NaN(), stale, math.SmallestNonzeroFloat64, 1, 2.5}
	var samples []series.Sample
	t := -random.Int64N(Window)
	for range 1 + random.IntN(4) {
		kind := random.IntN(3)
		h := newHistogram(random)
		for range 1 + random.IntN([]int{3, 3, 30, 30, 300}[random.IntN(5)]) {
			t += 1 + random.Int64N(30_000)
			sample := series.Sample{T: t}
			switch {
			case kind == 0 && random.IntN(2) == 0:
				sample.F = math.Float64frombits(random.Uint64())
			case kind == 0 || random.IntN(40) == 0:
				sample.F = floats[random.IntN(len(floats))]
			case random.IntN(20) == 0:
				sample.H = &histogram.FloatHistogram{Sum: stale}
			default:
				sample.H = nextHistogram(random, h)
			}
			samples = append(samples, sample)
		}
	}
	return samples
}

func newHistogram(random *rand.Rand) *histogram.FloatHistogram {
	h := &histogram.FloatHistogram{PositiveSpans: []histogram.Span{{Length: 4}}, PositiveBuckets: make([]float64, 4)}
	if random.IntN(3) == 0 {
		h.CounterResetHint = histogram.GaugeType
	}
	if random.IntN(3) == 0 {
		h.Schema = histogram.CustomBucketsSchema
		h.CustomValues = []float64{-1, random.Float64(), 2.5}
		return h
	}
	h.Schema = []int32{-4, 0, 8}[random.IntN(3)]
	h.ZeroThreshold = []float64{0, 0.001}[random.IntN(2)]
	h.ZeroCount = float64(random.IntN(2))
	h.NegativeSpans = []histogram.Span{{Offset: -3, Length: 1}}
	h.NegativeBuckets = []float64{float64(random.IntN(2))}
	return h
}

// nextHistogram changes h, and returns a copy. That is mostly in the form of package native, with its marks of -0.
func nextHistogram(random *rand.Rand, h *histogram.FloatHistogram) *histogram.FloatHistogram {
	changed := &h.PositiveBuckets[random.IntN(4)]
	*changed = []float64{0, 0.5, 1 << 60, math.Mod(math.Floor(*changed), 1000) + 1}[min(random.IntN(40), 3)]
	h.Sum = []float64{math.NaN(), random.NormFloat64()}[min(random.IntN(30), 1)]
	h.Count = h.ZeroCount + float64(random.IntN(31)/30)
	for _, count := range slices.Concat(h.PositiveBuckets, h.NegativeBuckets) {
		h.Count += count
	}
	next := h.Copy()
	if random.IntN(15) == 0 {
		next.CounterResetHint = histogram.CounterResetHint(random.IntN(4))
	}
	if random.IntN(10) > 0 && native.Admit(next) != nil {
		panic("an invalid histogram")
	}
	return next
}
