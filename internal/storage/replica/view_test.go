package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/annotations"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

// mixedStore has x from a pair, from a lone sender, and from a pair with older samples that have no replica.
func mixedStore(t *testing.T) *testStore {
	s := newTestStore(t)
	s.write(`x{host="1",__replica__="a"}`, scrapes(100, 110, 0)...)
	s.write(`x{host="1",prometheus_replica="b"}`, scrapes(103, 113, 0)...)
	s.write(`x{host="2"}`, scrapes(100, 110, 0)...)
	s.write(`x{host="3"}`, scrapes(85, 105, 0)...)
	s.write(`x{host="3",__replica__="b"}`, scrapes(100, 110, 0)...)
	s.write(`x{host="4"}`, scrapes(100, 110, 0)...)
	return s
}

func TestEachSeriesIsShownOnceAndInOrder(t *testing.T) {
	s := mixedStore(t)
	want := []string{
		`{__name__="x",host="1"} 100@100 110@110`,
		`{__name__="x",host="2"} 100@100 110@110`,
		`{__name__="x",host="3"} 85@85 95@95 100@100 110@110`,
		`{__name__="x",host="4"} 100@100 110@110`,
	}
	assert.Equal(t, want, s.read(`{host!=""}`, allTimes))
	assert.ElementsMatch(t, want, lines(t, s.view(allTimes).Select(t.Context(), false, nil, labels.MustNewMatcher(labels.MatchEqual, "", ""))))
	assert.Empty(t, s.read(BeatName, allTimes))
}

func TestAMatcherOnTheStoredLabelSeesNoSuchLabel(t *testing.T) {
	s := mixedStore(t)
	assert.Empty(t, s.read(`x{__terrace_replica="/b"}`, allTimes))
	assert.Equal(t, s.read(`x`, allTimes), s.read(`x{__terrace_replica=""}`, allTimes))
	values, _, err := s.view(allTimes).LabelValues(t.Context(), "host", nil, s.matchers(`{__terrace_replica="/b"}`)...)
	require.NoError(t, err)
	assert.Empty(t, values)
}

func TestAMatcherOnTheReplicaShowsEachReplicasOwn(t *testing.T) {
	s := mixedStore(t)
	assert.Equal(t, []string{
		`{__name__="x",__replica__="b",host="1"} 103@103 113@113`,
		`{__name__="x",__replica__="b",host="3"} 100@100 110@110`,
	}, s.read(`{__replica__="b"}`, allTimes))
	assert.Equal(t, []string{
		`{__name__="x",__replica__="b",host="3"} 100@100`,
		`{__name__="x",host="3"} 95@95 105@105`,
	}, s.read(`x{host="3",__replica__=~".*"}`, seconds(90, 105)))
}

func TestLookUpsHideBeatsAndReplicas(t *testing.T) {
	s := mixedStore(t)
	q := s.view(allTimes)
	found := func(list []string, _ annotations.Annotations, err error) []string {
		require.NoError(t, err)
		return list
	}
	ctx := t.Context()
	assert.Equal(t, []string{"__name__", "host"}, found(q.LabelNames(ctx, nil)))
	assert.Equal(t, []string{"__name__", "host"}, found(q.LabelNames(ctx, &storage.LabelHints{Limit: 2}, s.matchers(`x`)...)))
	assert.Equal(t, []string{"x"}, found(q.LabelValues(ctx, "__name__", &storage.LabelHints{Limit: 1})))
	assert.Empty(t, found(q.LabelValues(ctx, Label, nil)))
	assert.Empty(t, found(q.LabelValues(ctx, ShownLabel, nil)))
	assert.Empty(t, found(q.LabelValues(ctx, "host", nil, s.matchers(`{host!="",__name__!="x"}`)...)))
	assert.Equal(t, []string{"a", "b"}, found(q.LabelValues(ctx, ShownLabel, nil, s.matchers(`x{__replica__!=""}`)...)))
	assert.Equal(t, []string{"1"}, found(q.LabelValues(ctx, "host", nil, s.matchers(`x{__replica__="a"}`)...)))
	assert.Equal(t, []string{"__name__", ShownLabel, "host"}, found(q.LabelNames(ctx, nil, s.matchers(`x{__replica__="a"}`)...)))

	hints := &storage.SelectHints{Start: 0, End: 200_000, Func: labelsOnly}
	assert.Equal(t, []string{`{__name__="x",host="1"}`, `{__name__="x",host="3"}`}, lines(t, q.Select(ctx, true, hints, s.matchers(`{host=~"1|3"}`)...)))
}

// watched is a querier that lets a test see, and replace, each set.
type watched struct {
	storage.Querier
	watch func(hints *storage.SelectHints, matchers []*labels.Matcher, set storage.SeriesSet) storage.SeriesSet
}

func (w watched) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	return w.watch(hints, matchers, w.Querier.Select(ctx, sorted, hints, matchers...))
}

func (s *testStore) watchedView(watch func(*storage.SelectHints, []*labels.Matcher, storage.SeriesSet) storage.SeriesSet) storage.Querier {
	q, err := View(storage.QueryableFunc(func(from, to int64) (storage.Querier, error) {
		q, err := s.Querier(from, to)
		return watched{q, watch}, err
	})).Querier(100_000, 110_000)
	require.NoError(s, err)
	s.Cleanup(func() { require.NoError(s, q.Close()) })
	return q
}

func TestOnlyTheBeatsOfTheSelectedTargetsAreRead(t *testing.T) {
	s := mixedStore(t)
	for selector, want := range map[string][]string{
		`x{host="2"}`:               nil,
		`x{host=~"2|3"}`:            {"3"},
		`{__name__=~"x",host!="1"}`: {"3"},
	} {
		var read []string
		q := s.watchedView(func(_ *storage.SelectHints, _ []*labels.Matcher, set storage.SeriesSet) storage.SeriesSet {
			var all []storage.Series
			for set.Next() {
				all = append(all, set.At())
				if IsBeat(set.At().Labels()) {
					read = append(read, set.At().Labels().Get("host"))
				}
			}
			return series.NewSet(all)
		})
		lines(t, q.Select(t.Context(), true, nil, s.matchers(selector)...))
		assert.Equal(t, want, read, selector)
	}
}

func TestAFailureOfAnyOfTheStoresSelectsFailsTheRead(t *testing.T) {
	s := mixedStore(t)
	errBroken := errors.New("broken")
	for _, failing := range []int{0, 2, 3, 4, 5} { // the scout, beats, up, copies, and plain series
		selects := 0
		q := s.watchedView(func(_ *storage.SelectHints, _ []*labels.Matcher, set storage.SeriesSet) storage.SeriesSet {
			selects++
			if selects == failing+1 {
				return storage.ErrSeriesSet(errBroken)
			}
			return set
		})
		set := q.Select(t.Context(), true, nil, s.matchers(`x`)...)
		assert.False(t, set.Next(), failing)
		assert.ErrorIs(t, set.Err(), errBroken, failing)
	}
}

func TestALongSeriesIsMergedWindowByWindow(t *testing.T) {
	const hour = 3600
	s := newTestStore(t)
	want := slices.Concat(scrapes(0, 5*hour, 0), scrapes(90*hour, 91*hour, 0))
	s.write(`x{__replica__="a"}`, want...)
	s.write(`x{__replica__="b"}`, scrapes(3, 5*hour, 0)...)
	set := s.view(allTimes).Select(t.Context(), false, nil, s.matchers(`x`)...)
	require.True(t, set.Next())

	var got []series.Sample
	it := set.At().Iterator(nil)
	for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
		got = append(got, sampleAt(it, kind))
	}
	require.Equal(t, want, got)

	it = set.At().Iterator(it)
	for _, seek := range [][2]int64{{5, 10}, {0, 10}, {2*hour + 1, 2*hour + 10}, {6 * hour, 90 * hour}} {
		require.Equal(t, chunkenc.ValFloat, it.Seek(seek[0]*1000))
		require.Equal(t, seek[1]*1000, it.AtT())
	}
	require.Equal(t, chunkenc.ValNone, it.Seek(92*hour*1000))
}

// BenchmarkRead reads 100 targets of 50 series each, from a lone sender and from a pair.
func BenchmarkRead(b *testing.B) {
	s := newTestStore(b)
	for i := range 5000 {
		name := fmt.Sprintf(`{host="%d",n="%d"`, i/50, i)
		s.write("lone"+name+`}`, scrapes(0, 7200, 0)...)
		s.write("pair"+name+`,__replica__="a"}`, scrapes(0, 7200, 0)...)
		s.write("pair"+name+`,__replica__="b"}`, scrapes(3, 7200, 0)...)
	}
	require.NoError(b, s.CompactOOOHead(b.Context()))
	for _, minutes := range []int64{5, 60} {
		for _, metric := range []string{"lone", "pair"} {
			b.Run(fmt.Sprintf("%s/%dm", metric, minutes), func(b *testing.B) {
				span := seconds(7200-60*minutes, 7200)
				for b.Loop() {
					q, err := View(s.DB).Querier(span.From, span.To)
					require.NoError(b, err)
					var it chunkenc.Iterator
					count := 0
					for set := q.Select(b.Context(), false, nil, s.matchers(metric)...); set.Next(); {
						for it = set.At().Iterator(it); it.Next() != chunkenc.ValNone; {
							count++
						}
					}
					require.NoError(b, q.Close())
					require.EqualValues(b, 5000*(6*minutes+1), count)
				}
			})
		}
	}
}
