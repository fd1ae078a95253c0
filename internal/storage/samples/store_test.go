package samples

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

const (
	hour  = 3_600_000
	start = 1_800_000_000_000
)

var stale = math.Float64frombits(value.StaleNaN)

func open(tb testing.TB, dir string) *Store {
	s, err := Open(dir, plan.DefaultSourceLabels(), nil)
	require.NoError(tb, err)
	tb.Cleanup(func() { require.NoError(tb, s.Close()) })
	return s
}

func one(pod int, t int64, f float64) series.Series {
	return series.Series{Labels: labels.FromStrings("__name__", "x", "host", "a", "pod", fmt.Sprint(pod)), Samples: []series.Sample{{T: t, F: f}}}
}

// contents is the bits of each value, by series and time.
type contents map[string]string

func place(ls labels.Labels, t int64) string { return fmt.Sprint(ls, "@", t) }

func bitsOf(s series.Sample) string {
	if h := s.H; h != nil {
		text := fmt.Sprint(h.CounterResetHint, h.Schema, h.PositiveSpans, h.NegativeSpans)
		for _, floats := range [][]float64{{h.ZeroThreshold, h.ZeroCount, h.Count, h.Sum}, h.PositiveBuckets, h.NegativeBuckets, h.CustomValues} {
			for _, f := range floats {
				text += fmt.Sprintf(" %x", math.Float64bits(f))
			}
			text += ";"
		}
		return text
	}
	return fmt.Sprintf("%x", math.Float64bits(s.F))
}

func (c contents) add(batch []series.Series) {
	for _, series := range batch {
		for _, s := range series.Samples {
			c[place(series.Labels, s.T)] = bitsOf(s)
		}
	}
}

func readQuerier(q storage.Querier) (contents, error) {
	got := contents{}
	var run Run
	set := q.Select(context.Background(), true, nil)
	for set.Next() {
		if _, err := run.Drain(set.At().Iterator(nil), allTime, math.MaxInt64); err != nil {
			return nil, err
		}
		samples := slices.Collect(run.All())
		if len(newest(slices.Clone(samples))) != len(samples) || !slices.IsSorted(run.T) {
			return nil, errors.New("samples are repeated or out of order")
		}
		got.add([]series.Series{{Labels: set.At().Labels(), Samples: samples}})
	}
	return got, set.Err()
}

func readSpan(s *Store, span pane.Span) (contents, error) {
	q, err := s.Querier(span.From, span.To)
	if err != nil {
		return nil, err
	}
	defer q.Close()
	return readQuerier(q)
}

func requireHolds(t *testing.T, s *Store, want contents) {
	t.Helper()
	got, err := readSpan(s, allTime)
	require.NoError(t, err)
	require.Equal(t, want, got)
}

func randomSample(r *rand.Rand, t int64, kind int) series.Sample {
	odd := []float64{stale, math.NaN(), math.Float64frombits(0x7ff8000000000123), math.Inf(-1), math.Copysign(0, -1), 1 << 53, -(1 << 53), 5e-324}
	f := []float64{float64(r.IntN(1000)), float64(r.IntN(1e6)-5e5) / 100, r.NormFloat64(), odd[r.IntN(len(odd))]}[kind%4]
	if kind < 4 || r.IntN(3) == 0 {
		return series.Sample{T: t, F: f}
	}
	return series.Sample{T: t, H: &histogram.FloatHistogram{
		CounterResetHint: histogram.CounterResetHint(r.IntN(4)), Schema: int32(r.IntN(8) - 4), ZeroThreshold: 1e-9, ZeroCount: 2, Count: 9, Sum: f,
		PositiveSpans: []histogram.Span{{Offset: -3, Length: 2}, {Offset: 4, Length: 1}}, PositiveBuckets: []float64{1, 2, 3},
		NegativeSpans: []histogram.Span{{Length: 1}}, NegativeBuckets: []float64{r.Float64()},
	}}
}

// randomBatch has samples of many series around now, and some at any earlier time, even before 1970.
func randomBatch(r *rand.Rand, now int64) (batch []series.Series) {
	for range 1 + r.IntN(30) {
		n := r.IntN(160)
		s := series.Series{Labels: labels.FromStrings("__name__", []string{"x", "xy", "y"}[n%3], "Upper", "é", "host", fmt.Sprint(n%2), "n", fmt.Sprint(n))}
		t := now
		if r.IntN(4) == 0 {
			t = (r.Int64N(now+hour) - hour) / 600_000 * 600_000
		}
		for range r.IntN(6) {
			s.Samples, t = append(s.Samples, randomSample(r, t, n%8)), t+60_000
		}
		batch = append(batch, s)
	}
	return batch
}

func TestStoreEqualsAMap(t *testing.T) {
	for seed := range uint64(3) {
		r, dir := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
		s, held, synced := open(t, dir), contents{}, contents{}
		var note []byte
		for round := range int64(80) {
			batch := randomBatch(r, round*2*60_000)
			before, err := s.Querier(allTime.From, allTime.To)
			require.NoError(t, err)
			heldBefore := maps.Clone(held)
			require.NoError(t, s.Add(batch))
			held.add(batch)
			switch r.IntN(12) {
			case 0, 1:
				note, synced = fmt.Append(nil, round), maps.Clone(held)
				require.NoError(t, s.Sync(note))
			case 2, 3:
				require.NoError(t, s.flush())
			case 4: // a crash leaves the files as they are
				crashed := t.TempDir()
				require.NoError(t, os.CopyFS(crashed, os.DirFS(dir)))
				require.NoError(t, s.Close())
				dir, s, held = crashed, open(t, crashed), maps.Clone(synced)
			}
			require.Equal(t, note, s.Note())
			if round%8 == 0 {
				got, err := readQuerier(before)
				require.NoError(t, err)
				require.Equal(t, heldBefore, got, "a querier sees the store as it was")
				requireHolds(t, s, held)
			}
			require.NoError(t, before.Close())
		}
		requireHolds(t, s, held)
	}
}

func TestLargeSegmentsAreLayeredAndTheNewestWins(t *testing.T) {
	s, held := open(t, t.TempDir()), contents{}
	for round, pods := range []int{30_000, 100, 100} {
		var batch []series.Series
		for pod := range pods {
			batch = append(batch, one(pod, start+int64(pod%2*round), float64(round)))
		}
		require.NoError(t, errors.Join(s.Add(batch), s.Sync(nil)))
		held.add(batch)
	}
	require.Len(t, s.segments, 2)
	requireHolds(t, s, held)
}

func TestCompactionRunsBesideWritesTrimsAndClose(t *testing.T) {
	dir, held := t.TempDir(), contents{}
	s := open(t, dir)
	write := func(round int, at int64) {
		var batch []series.Series
		for pod := range 1200 { // 5 MB, too much for a flush to merge
			batch = append(batch, one(pod, at+int64(pod%2*round), float64(round)))
			batch[pod].Labels = labels.NewBuilder(batch[pod].Labels).Set("text", strings.Repeat("x", 4000)).Labels()
		}
		require.NoError(t, errors.Join(s.Add(batch), s.Sync(nil)))
		if at >= start+hour {
			held.add(batch)
		}
	}
	write(0, start)
	write(1, start)
	require.NoError(t, s.Trim(start+hour))
	for round := range 4 {
		write(round, start+hour)
	}
	requireHolds(t, s, held)
	for running := true; running; {
		s.writing.Lock()
		c := s.compaction
		s.writing.Unlock()
		running = c != nil
		if running {
			<-c.done
		}
	}
	require.Len(t, s.segments, 1)
	write(4, start+hour)
	require.NoError(t, s.Close())
	s = open(t, dir)
	requireHolds(t, s, held)
	files, err := filepath.Glob(filepath.Join(dir, "*"+segmentSuffix))
	require.NoError(t, err)
	require.Len(t, files, len(s.segments))
}

func TestDamageIsNeverReadAsSamples(t *testing.T) {
	r, dir, held := rand.New(rand.NewPCG(7, 0)), t.TempDir(), contents{}
	s := open(t, dir)
	for round := range int64(4) {
		batch := randomBatch(r, round*hour/2)
		require.NoError(t, s.Add(batch))
		held.add(batch)
	}
	require.NoError(t, errors.Join(s.Sync([]byte("note")), s.Close()))
	files, err := filepath.Glob(filepath.Join(dir, "*"))
	require.NoError(t, err)
	for trial := range 400 {
		name := files[r.IntN(len(files))]
		good, err := os.ReadFile(name)
		require.NoError(t, err)
		bad := slices.Clone(good)
		if at := r.IntN(len(bad)); trial%4 == 0 {
			bad = bad[:at]
		} else {
			bad[at] ^= 1 << r.IntN(8)
		}
		require.NoError(t, os.WriteFile(name, bad, 0o600))
		if trial%10 == 0 && filepath.Base(name) != manifestName {
			require.NoError(t, os.Remove(name))
		}
		s, err := Open(dir, plan.DefaultSourceLabels(), nil)
		if err == nil {
			_, err = readSpan(s, allTime)
			require.ErrorIs(t, s.Add(nil), ErrCorrupt, "damage is remembered")
			require.NoError(t, s.Close())
		}
		require.ErrorIs(t, err, ErrCorrupt)
		require.NoError(t, os.WriteFile(name, good, 0o600))
	}
	requireHolds(t, open(t, dir), held)
}

func TestAFailedSyncLosesNothing(t *testing.T) {
	dir, held := t.TempDir(), contents{}
	s := open(t, dir)
	batch := []series.Series{one(0, start, 1), one(0, start+hour, 2)}
	held.add(batch)
	require.NoError(t, s.Add(batch))
	// A folder in a file's place fails the second segment of a flush, and then the manifest.
	for _, name := range []string{segmentInfo{Number: 2}.name(), manifestName} {
		require.NoError(t, os.Mkdir(filepath.Join(dir, name), 0o700))
		require.Error(t, s.Sync([]byte("lost")))
		require.NoError(t, os.Remove(filepath.Join(dir, name)))
		require.Nil(t, s.Note())
		requireHolds(t, s, held)
	}
	require.NoError(t, errors.Join(s.Sync(nil), s.Close()))
	requireHolds(t, open(t, dir), held)
}

func TestTrimFreesWholeHoursAtTheNextSync(t *testing.T) {
	dir := t.TempDir()
	s, kept := open(t, dir), contents{}
	recent := []series.Series{one(0, start+hour, 2), one(0, start+2*hour, 3)}
	kept.add(recent)
	require.NoError(t, errors.Join(s.Add(append(recent, one(1, start, 1))), s.Sync(nil), s.Trim(start+hour+1), s.Sync(nil)))
	requireHolds(t, s, kept)
	files, err := filepath.Glob(filepath.Join(dir, "*"+segmentSuffix))
	require.NoError(t, err)
	require.Len(t, files, 2)

	got, err := readSpan(s, pane.Span{From: start + hour + 1, To: start + 2*hour})
	require.NoError(t, err)
	require.Len(t, got, 1)
}

func TestReadersSeeWholeBatches(t *testing.T) {
	const pods = 20
	s := open(t, t.TempDir())
	ctx, stop := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for ctx.Err() == nil {
				got, err := readSpan(s, allTime)
				assert.NoError(t, err)
				assert.Zero(t, len(got)%pods)
			}
		})
	}
	readers.Go(func() {
		for ctx.Err() == nil {
			assert.NoError(t, s.Sync(nil))
		}
	})
	for round := range int64(300) {
		var batch []series.Series
		for pod := range pods {
			batch = append(batch, one(pod, start+round*60_000, 1))
		}
		require.NoError(t, s.Add(batch))
	}
	stop()
	readers.Wait()
}

// churn writes scrapes of 500 pods that all have new names, and returns the most memory that the store reported.
func churn(tb testing.TB, s *Store, scrapes int) (peak int64) {
	for scrape := range scrapes {
		var batch []series.Series
		for pod := range 500 {
			batch = append(batch, one(500*scrape+pod, start+int64(scrape)*15_000, 1))
		}
		require.NoError(tb, s.Add(batch))
		memory, _ := s.Bytes()
		peak = max(peak, memory)
	}
	return peak
}

func TestChurnLeavesMemoryFlat(t *testing.T) {
	s := open(t, t.TempDir())
	require.Less(t, churn(t, s, 300), int64(5<<20))
}

func TestKeysAloneFillTheHeadOnlyWhereMemoryIsShort(t *testing.T) {
	for room, flushes := range map[int64]bool{256 << 20: false, 18 << 20: true} {
		s := open(t, t.TempDir())
		for scrape := range int64(4) {
			var batch []series.Series
			for pod := range 50_000 {
				batch = append(batch, one(pod, start+scrape*30_000, 1))
			}
			require.Empty(t, s.Crowded(batch, room))
			require.NoError(t, s.Add(batch))
		}
		_, disk := s.Bytes()
		require.Equal(t, flushes, disk > 0)
	}
}

func FuzzDecodeChunk(f *testing.F) {
	r := rand.New(rand.NewPCG(1, 0))
	for kind := range 8 {
		var run Run
		for t := range int64(9) {
			run.Append(randomSample(r, t*t, kind))
		}
		f.Add(new(chunkEncoder).encode(&run))
	}
	f.Fuzz(func(t *testing.T, chunk []byte) {
		var run Run
		if decodeChunk(&run, chunk, Needs{{2, NeedEnds}, {4, 0}, {40, NeedFalls}, {math.MaxInt64, NeedSamples}}, new(scrapeTimes)) {
			require.Len(t, run.V, len(run.T))
		}
	})
}

func FuzzFloatColumn(f *testing.F) {
	f.Add(0.1, 0.25, 1e15)
	f.Add(float64(1<<53), -float64(1<<53), float64(1<<53))
	f.Fuzz(func(t *testing.T, a, b, c float64) {
		want := []float64{a, b, c, b}
		column, _ := appendFloats(nil, want, nil)
		decoded := readFloats(&varint.Reader{Rest: append(column, make([]byte, padding)...)}, len(want))
		got := decoded.appendTo(nil, 0, len(want))
		require.Len(t, got, len(want))
		for i := range want {
			require.Equal(t, math.Float64bits(want[i]), math.Float64bits(got[i]))
		}
	})
}
