package raw

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient/storetest"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// ceiling gives a store an account that counts only charges. 40 MiB holds about 1,900 series.
func ceiling(mebibytes int64) func(*store) {
	return func(s *store) { s.account = memory.New(mebibytes << 20) }
}

func many(name string, n int, samples ...rawclient.Sample) []rawclient.Series {
	series := make([]rawclient.Series, n)
	for i := range series {
		series[i] = storetest.Series(fmt.Sprint(name, i), "h", samples...)
	}
	return series
}

// fill returns how many series the store took before its limit.
func (o opened) fill(t *testing.T, sample rawclient.Sample) int {
	const offered = 5000
	refusals, err := o.write(t.Context(), many("filler", offered, sample), nil)
	require.NoError(t, err)
	require.NotEmpty(t, refusals)
	for _, r := range refusals {
		require.True(t, r.AtSeriesLimit(), r.Cause)
	}
	return offered - len(refusals)
}

func TestSeriesAreAdmittedByCount(t *testing.T) {
	dir, now := t.TempDir(), time.Now().UnixMilli()
	s := open(t, dir, ceiling(40))
	admitted := s.fill(t, rawclient.Sample{T: now})
	require.InDelta(t, 1950, admitted, 50)
	require.Equal(t, admitted, s.fill(t, rawclient.Sample{T: now + 1}), "known series go on, and no others get in")
	s.stop()

	s = open(t, dir, ceiling(34))
	require.Equal(t, admitted, s.fill(t, rawclient.Sample{T: now + 2}), "an overfull store opens, and its series go on")

	wide := &histogram.FloatHistogram{PositiveSpans: []histogram.Span{{Length: 100}}, PositiveBuckets: make([]float64, 100)}
	s = open(t, t.TempDir(), ceiling(40))
	admitted = s.fill(t, rawclient.Sample{T: now, H: wide})
	require.InDelta(t, 230, admitted, 10)
	require.Equal(t, admitted, s.fill(t, rawclient.Sample{T: now + 1, H: wide}))
}

func TestARepeatIsTakenAtTheSeriesLimit(t *testing.T) {
	s, now := open(t, t.TempDir(), ceiling(40)), time.Now().UnixMilli()
	s.take(t, storetest.Series("live", "h", rawclient.Sample{T: now}))
	old := rawclient.Sample{T: now - 10*hour, F: 1}
	s.take(t, many("history", 1000, old)...)
	require.NoError(t, s.db.moveLate(t.Context()))
	s.take(t, many("history", 1000, old)...)
	require.Greater(t, s.fill(t, rawclient.Sample{T: now}), 1900, "series that are only in blocks take no room")

	s.take(t, many("history", 1000, old)...)
	refusals, err := s.write(t.Context(), []rawclient.Series{
		storetest.Series("history0", "h", rawclient.Sample{T: old.T, F: 2}), storetest.Series("history1", "h", old, rawclient.Sample{T: now}),
	}, nil)
	require.NoError(t, err)
	require.Equal(t, []rawclient.Refusal{
		{Series: 0, Times: []int64{old.T}, Cause: rawclient.Conflict}, {Series: 1, Times: []int64{now}, Cause: full, ForNow: true},
	}, refusals)
}

func TestHistoryOfMoreSeriesThanFitIsTakenByRetrying(t *testing.T) {
	s, now := open(t, t.TempDir(), ceiling(40)), time.Now().UnixMilli()
	s.take(t, storetest.Series("live", "other", rawclient.Sample{T: now}))
	history := append(many("history", 5000, rawclient.Sample{T: now - 10*hour}), storetest.Series("new", "h", rawclient.Sample{T: now}))
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline))
		refusals, err := s.write(t.Context(), history, nil)
		require.NoError(t, err)
		if len(refusals) == 0 {
			break
		}
		for _, r := range refusals {
			require.True(t, r.ForNow && !r.AtSeriesLimit(), r.Cause)
		}
	}
	require.Len(t, storetest.Read(t, s, "h"), len(history))
}

func TestLateHistogramsStayWithinTheirShare(t *testing.T) {
	s, now := open(t, t.TempDir(), ceiling(40)), time.Now().UnixMilli()
	s.take(t, storetest.Series("live", "other", rawclient.Sample{T: now}))
	const writes = 60 // of 0.8 MB each
	for i := range int64(writes) {
		series := many("rpc", 100)
		for j := range series {
			h := &histogram.FloatHistogram{PositiveSpans: []histogram.Span{{Length: 1000}}, PositiveBuckets: make([]float64, 1000)}
			series[j].Samples = []rawclient.Sample{{T: now - 5*hour + i, H: h}}
		}
		require.Eventually(t, func() bool {
			refusals, err := s.write(t.Context(), series, nil)
			return err == nil && len(refusals) == 0
		}, time.Minute, time.Millisecond)
	}
	// A write waits for the walk of a move, and the move before that one has ended.
	var moved uint64
	for _, block := range s.db.Blocks() {
		moved += block.Meta().Stats.NumSamples
	}
	require.Greater(t, moved, uint64(100*(writes-15)))
	require.Len(t, storetest.Read(t, s, "h")["rpc0"], writes)
}

func TestAMergeWaitsForMemory(t *testing.T) {
	s, now := open(t, t.TempDir(), ceiling(64)), time.Now().UnixMilli()
	s.take(t, storetest.Series("live", "h", rawclient.Sample{T: now}))
	for i := range int64(2) {
		s.take(t, many("late", 2000, rawclient.Sample{T: now/hour*hour - 10*hour + i})...)
		require.NoError(t, s.db.moveLate(t.Context()))
	}
	var others []*memory.Hold
	for room := true; room; {
		others = append(others, s.account.Open(memory.Query, func(error) {}))
		room = others[len(others)-1].Add(256<<10) == nil
	}
	require.NoError(t, s.db.compact(t.Context(), false))
	require.Len(t, s.db.Blocks(), 2)
	for _, hold := range others {
		hold.Close()
	}
	require.NoError(t, s.db.compact(t.Context(), false))
	require.Len(t, s.db.Blocks(), 1)
}

func TestAnOverfullStoreShedsItsSeriesAndKeepsTheirSamples(t *testing.T) {
	dir, now := t.TempDir(), time.Now().UnixMilli()
	s := open(t, dir)
	s.take(t, many("filler", 5000, rawclient.Sample{T: now - 2*hour}, rawclient.Sample{T: now, F: 1})...)
	want := storetest.Read(t, s, "h")
	s.stop()

	s = open(t, dir, ceiling(40))
	require.NoError(t, s.db.shed())
	require.Zero(t, s.db.Head().NumSeries())
	s.take(t, many("filler", 5000, rawclient.Sample{T: now, F: 1})...)
	require.Len(t, s.writeOne(t, "filler0", time.UnixMilli(now), 2), 1)
	storetest.RequireSame(t, want, storetest.Read(t, s, "h"))
	next := rawclient.Sample{T: now + 1}
	refusals, err := s.write(t.Context(), append(many("filler", 5000, next), storetest.Series("longer_and_new", "h", next)), nil)
	require.NoError(t, err)
	require.InDelta(t, 1950, 5001-len(refusals), 50)
	for _, r := range refusals {
		require.True(t, r.ForNow)
		require.Equal(t, r.Series == 5000, r.AtSeriesLimit(), "only a new series is past a limit")
	}
	want = storetest.Read(t, s, "h")
	s.stop()
	storetest.RequireSame(t, want, storetest.Read(t, open(t, dir), "h"))
}

func TestAtTheSeriesLimitBeatsAreKeptOnlyWithTheirSamples(t *testing.T) {
	s, now := open(t, t.TempDir(), ceiling(40)), time.Now().UnixMilli()
	copyOf := func(name string, at int64) rawclient.Series {
		return rawclient.Series{Labels: labels.FromStrings("__name__", "x", replica.Label, name), Samples: []rawclient.Sample{{T: at}}}
	}
	s.take(t, copyOf("/known", now))
	s.fill(t, rawclient.Sample{T: now})

	batch := []rawclient.Series{copyOf("/new", now+1), copyOf("/known", now+1)}
	refusals, err := s.write(t.Context(), append(batch, replica.Beats(batch)...), nil)
	require.NoError(t, err)
	require.Len(t, refusals, 2)
	require.Equal(t, []int{0, 2}, []int{refusals[0].Series, refusals[1].Series}, "the new replica's series and beats")
}

func TestACopyOfASeriesThatWasStoredWithoutAReplicaIsPastNoLimit(t *testing.T) {
	s, now := open(t, t.TempDir(), ceiling(40)), time.Now().UnixMilli()
	series := storetest.Series("x", "h", rawclient.Sample{T: now})
	s.take(t, series)
	s.fill(t, rawclient.Sample{T: now})

	series.Labels = labels.NewBuilder(series.Labels).Set(replica.Label, "/a").Labels()
	refusals, err := s.write(t.Context(), []rawclient.Series{series}, nil)
	require.NoError(t, err)
	require.Len(t, refusals, 1)
	require.True(t, refusals[0].ForNow && !refusals[0].AtSeriesLimit(), refusals[0].Cause)
}
