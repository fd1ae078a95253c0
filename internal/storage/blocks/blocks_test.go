package blocks

import (
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
)

var selectors = []string{
	`m1`, `{__name__=~".+"}`, `{id=~".*"}`, `{zone=""}`, `{zone!=""}`, `m2{zone!="a"}`, `{id=~"1|22|333"}`,
	`{id=~"1.*",zone!~"a|b"}`, `{id!~".*7"}`, `{missing="x"}`, `m0{missing=""}`, `{id="17"}`,
}

// scatter writes each sample to one of three cuts, and some to two, as late samples and imports do.
func scatter(t *testing.T, s Store, random *rand.Rand, all []series.Series) []Meta {
	var cuts [3][]series.Series
	for _, one := range all {
		var parts [3][]series.Sample
		cut := 0
		for _, sample := range one.Samples {
			parts[cut] = append(parts[cut], sample)
			if random.IntN(20) == 0 {
				parts[(cut+1)%3] = append(parts[(cut+1)%3], sample)
			}
			if random.IntN(20) == 0 {
				cut = random.IntN(3)
			}
		}
		for i := range cuts {
			cuts[i] = append(cuts[i], series.Series{Labels: one.Labels, Samples: parts[i]})
		}
	}
	return slices.Concat(write(t, s, cuts[0]...), write(t, s, cuts[1]...), write(t, s, cuts[2]...))
}

func within(all []series.Series, mint, maxt int64) []series.Series {
	all = slices.Clone(all)
	for i, one := range all {
		all[i].Samples = slices.DeleteFunc(slices.Clone(one.Samples), func(s series.Sample) bool { return s.T < mint || s.T > maxt })
	}
	return all
}

func drainChunks(t *testing.T, set storage.ChunkSeriesSet) []series.Series {
	var all []series.Series
	for set.Next() {
		list, err := storage.ExpandChunks(set.At().Iterator(nil))
		require.NoError(t, err)
		one := series.Series{Labels: set.At().Labels()}
		for _, chunk := range list {
			samples, err := AppendSamples(nil, chunk.Chunk.Iterator(nil))
			require.NoError(t, err)
			require.Equal(t, chunk.MinTime, samples[0].T)
			require.Equal(t, chunk.MaxTime, samples[len(samples)-1].T)
			one.Samples = append(one.Samples, samples...)
		}
		all = append(all, one)
	}
	require.NoError(t, set.Err())
	return all
}

func requireNoResetIsHidden(t *testing.T, all []series.Series) {
	for _, one := range all {
		for i, s := range one.Samples {
			if i > 0 && s.H != nil && s.H.CounterResetHint == histogram.NotCounterReset {
				unhinted := s.H.Copy()
				unhinted.CounterResetHint = histogram.UnknownCounterReset
				require.False(t, unhinted.DetectReset(one.Samples[i-1].H), "%s at %d", one.Labels, s.T)
			}
		}
	}
}

func FuzzEverySampleComesBackExactly(f *testing.F) {
	for seed := range uint64(5) {
		f.Add(seed)
	}
	shrink(f)
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := newStore(t, buckettest.NewMemory())
		written := untidy(random, 60)
		scattered := scatter(t, s, random, written)
		merged, err := s.Merge(t.Context(), scattered)
		require.NoError(t, err)
		want := lines(written)
		require.Len(t, merged, 1)
		require.EqualValues(t, len(want), merged[0].Samples)
		require.EqualValues(t, len(written), merged[0].Series)

		for _, metas := range [][]Meta{scattered, merged} {
			for _, span := range [][2]int64{{earliest, latest}, {-random.Int64N(Window), random.Int64N(Window / 8)}} {
				want := lines(within(written, span[0], span[1]))
				samples := s.Querier(metas, span[0], span[1])
				got, err := drain(samples.Select(t.Context(), true, nil))
				require.NoError(t, err)
				require.Equal(t, want, lines(got))
				requireNoResetIsHidden(t, got)
				require.NoError(t, samples.Close())

				chunks := s.ChunkQuerier(metas, span[0], span[1])
				require.Equal(t, want, lines(drainChunks(t, chunks.Select(t.Context(), true, nil))))
				require.NoError(t, chunks.Close())
			}
		}

		var sets []storage.ChunkSeriesSet
		for _, meta := range scattered {
			q := s.ChunkQuerier([]Meta{meta}, earliest, latest)
			defer q.Close()
			sets = append(sets, q.Select(t.Context(), true, nil))
		}
		require.Equal(t, want, lines(drainChunks(t, storage.NewMergeChunkSeriesSet(sets, 0, MergeChunkSeries))))

		prometheus, err := tsdb.NewBlockQuerier(download(t, s, merged[0]), earliest, latest)
		require.NoError(t, err)
		defer prometheus.Close()
		got, err := drain(prometheus.Select(t.Context(), true, nil, selector(t, `{id!=""}`)...))
		require.NoError(t, err)
		require.Equal(t, want, lines(got))
	})
}

func TestSelectionsAndLookUpsAgreeWithPrometheus(t *testing.T) {
	shrink(t)
	random := rand.New(rand.NewPCG(7, 0))
	s := newStore(t, buckettest.NewMemory())
	meta := write(t, s, untidy(random, 400)...)[0]
	require.Greater(t, meta.Segments, 2)
	ours := s.Querier([]Meta{meta}, -Window/2, -Window/4)
	defer ours.Close()
	theirs, err := tsdb.NewBlockQuerier(download(t, s, meta), -Window/2, -Window/4)
	require.NoError(t, err)
	defer theirs.Close()

	sameStrings := func(text string, ask func(storage.Querier, *storage.LabelHints) ([]string, error)) {
		want, err := ask(theirs, nil)
		require.NoError(t, err)
		for _, limit := range []int{0, 3} {
			if limit > 0 {
				want = want[:min(len(want), limit)]
			}
			got, err := ask(ours, &storage.LabelHints{Limit: limit})
			require.NoError(t, err)
			assert.True(t, slices.Equal(want, got), "%s: want %q, got %q", text, want, got)
		}
	}
	for _, text := range append(selectors, `{}`) {
		sameStrings(text, func(q storage.Querier, hints *storage.LabelHints) ([]string, error) {
			names, _, err := q.LabelNames(t.Context(), hints, selector(t, text)...)
			return names, err
		})
		for _, name := range []string{"__name__", "id", "zone", "missing"} {
			sameStrings(name+" of "+text, func(q storage.Querier, hints *storage.LabelHints) ([]string, error) {
				values, _, err := q.LabelValues(t.Context(), name, hints, selector(t, text)...)
				return values, err
			})
		}
	}
	for _, text := range selectors {
		for _, hints := range []*storage.SelectHints{nil, {Start: -Window / 3, End: -Window / 4, ShardIndex: 1, ShardCount: 2}} {
			want, err := drain(theirs.Select(t.Context(), true, hints, selector(t, text)...))
			require.NoError(t, err)
			got, err := drain(ours.Select(t.Context(), true, hints, selector(t, text)...))
			require.NoError(t, err)
			assert.Len(t, got, len(want), text)
			assert.Equal(t, lines(want), lines(got), text)
		}
	}
}

func TestSeriesCanBeReadInAnyOrderAndSought(t *testing.T) {
	shrink(t)
	random := rand.New(rand.NewPCG(8, 0))
	s := newStore(t, buckettest.NewMemory())
	written := untidy(random, 200)
	const mint, maxt = -Window * 3 / 4, Window / 8
	q := s.Querier(scatter(t, s, random, written), mint, maxt)
	defer q.Close()
	var listed []storage.Series
	for set := q.Select(t.Context(), true, nil); set.Next(); {
		listed = append(listed, set.At(), set.At())
	}
	require.Greater(t, len(listed), 200)
	random.Shuffle(len(listed), func(i, j int) { listed[i], listed[j] = listed[j], listed[i] })

	written = within(written, mint, maxt)
	var got chunkenc.Iterator
	for _, one := range listed {
		i := slices.IndexFunc(written, func(w series.Series) bool { return labels.Equal(w.Labels, one.Labels()) })
		want := series.NewIterator(written[i].Samples, nil)
		got = one.Iterator(got)
		target := -Window
		for range 60 {
			move := chunkenc.Iterator.Next
			if random.IntN(2) == 0 {
				target += random.Int64N(Window/10) - Window/100
				move = func(it chunkenc.Iterator) chunkenc.ValueType { return it.Seek(target) }
			}
			found := move(want) != chunkenc.ValNone
			require.Equal(t, found, move(got) != chunkenc.ValNone)
			if found {
				require.Equal(t, want.AtT(), got.AtT())
			}
		}
		require.NoError(t, got.Err())
	}
}

func floats(name string, timesAndValues ...int64) series.Series {
	one := series.Series{Labels: labels.FromStrings("__name__", name)}
	for pair := range slices.Chunk(timesAndValues, 2) {
		one.Samples = append(one.Samples, series.Sample{T: pair[0], F: float64(pair[1])})
	}
	return one
}

func TestTheFirstBlocksValueStays(t *testing.T) {
	s := newStore(t, buckettest.NewMemory())
	metas := slices.Concat(write(t, s, floats("a", 2, 1)), write(t, s, floats("a", 1, 9, 2, 9, 3, 9)))
	merged, err := s.Merge(t.Context(), metas)
	require.NoError(t, err)
	for _, metas := range [][]Meta{metas, merged} {
		got, err := readAll(t, s, metas)
		require.NoError(t, err)
		assert.Equal(t, []series.Series{floats("a", 1, 9, 2, 1, 3, 9)}, got)
	}
}

func TestLateSamplesGetBlocksOfTheirOwn(t *testing.T) {
	s := newStore(t, buckettest.NewMemory())
	metas := write(t, s, floats("a", 5*Window, 1), floats("a", 6*Window-1, 1), floats("b", -1, 1, 0, 1), floats("c"))
	var got [][3]int64
	for _, meta := range metas {
		got = append(got, [3]int64{meta.MinTime, meta.MaxTime, meta.Series})
	}
	assert.Equal(t, [][3]int64{{-1, -1, 1}, {0, 0, 1}, {5 * Window, 6*Window - 1, 1}}, got)
	assert.Empty(t, write(t, s))
}

func TestTheLargestHistogramsAndLongEntriesComeBack(t *testing.T) {
	large := floats("large")
	for i := range 3 {
		h := &histogram.FloatHistogram{Schema: 8, Count: 1e9, PositiveSpans: []histogram.Span{{Length: native.MaxBuckets}}}
		for j := range native.MaxBuckets {
			h.PositiveBuckets = append(h.PositiveBuckets, float64(i+j)+0.1)
		}
		large.Samples = append(large.Samples, series.Sample{T: int64(i), H: h})
	}
	mixed := floats("mixed")
	for i := range int64(5000) {
		mixed.Samples = append(mixed.Samples, series.Sample{T: 2 * i}, series.Sample{T: 2*i + 1, H: &histogram.FloatHistogram{}})
	}
	s := newStore(t, buckettest.NewMemory())
	got, err := readAll(t, s, write(t, s, large, mixed))
	require.NoError(t, err)
	assert.Equal(t, lines([]series.Series{large, mixed}), lines(got))
}

func TestWriteRefusesWhatABlockCannotHold(t *testing.T) {
	invalid := floats("a", 1, 0)
	invalid.Samples[0].H = &histogram.FloatHistogram{PositiveBuckets: []float64{1}}
	twice := floats("a", 1, 0)
	twice.Labels = labels.FromStrings("a", "1", "a", "2")
	for cause, all := range map[string][]series.Series{
		"sorts after it":           {floats("b", 1, 1), floats("a", 1, 1)},
		"samples are not in order": {floats("a", 2, 1, 1, 1)},
		"follows one at 1":         {floats("a", 1, 1, 1, 2)},
		"parts are not in order":   {floats("a", 2, 1), floats("a", 2, 1)},
		"out of range":             {floats("a", latest, 1)},
		"the histogram at 1":       {invalid},
		"twice":                    {twice},
	} {
		s := newStore(t, buckettest.NewMemory())
		_, err := s.Write(t.Context(), Window, each(all...))
		assert.ErrorContains(t, err, cause)
		left, err := os.ReadDir(s.Scratch)
		require.NoError(t, err)
		assert.Empty(t, left)
	}
}

func TestSubtractLeavesOnlyNewTimes(t *testing.T) {
	b := buckettest.NewMemory()
	s := newStore(t, b)
	metas := write(t, s, floats("a", 1, 1), floats("c", 2, 2, 4, 4, 6, 6), floats("d", 1, 1))
	incoming := each(floats("b", 1, 1), floats("c", 1, 1, 2, 2), floats("c", 4, 9, 7, 7, 8, 8), floats("d", 1, 1), floats("e", 1, 1))
	subtract := func() (kept []string, counts Counts, err error) {
		q := cold(s).Querier(metas, earliest, latest)
		defer q.Close()
		for one, err := range Subtract(t.Context(), incoming, q.Select(t.Context(), true, nil), &counts) {
			if err != nil {
				return nil, counts, err
			}
			kept = append(kept, lines([]series.Series{one})...)
		}
		return kept, counts, nil
	}
	kept, counts, err := subtract()
	require.NoError(t, err)
	assert.Equal(t, lines([]series.Series{floats("b", 1, 1), floats("c", 1, 1, 7, 7, 8, 8), floats("e", 1, 1)}), kept)
	assert.Equal(t, Counts{Added: 5, Repeated: 2, Conflicts: 1}, counts)

	for _, part := range []string{"chunks", "index"} {
		b.Lose(b.Keys(part)...)
		_, _, err = subtract()
		assert.ErrorIs(t, err, ErrDamaged)
	}
}
