package query

import (
	"errors"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"
)

// unreadableSet has one series, whose chunks cannot be read.
type unreadableSet struct {
	storage.SeriesSet
	calls int
}

func (s *unreadableSet) Next() bool {
	s.calls++
	return s.calls == 1
}

func (*unreadableSet) At() storage.Series {
	return &storage.SeriesEntry{
		Lset:             labels.FromStrings("__name__", "x"),
		SampleIteratorFn: func(chunkenc.Iterator) chunkenc.Iterator { return unreadableChunk{chunkenc.NewNopIterator()} },
	}
}

type unreadableChunk struct{ chunkenc.Iterator }

func (unreadableChunk) Err() error { return errors.New("the bucket denies the read") }

func TestAChunkThatCannotBeReadIsTheStoresFailure(t *testing.T) {
	store := &storage.MockQueryable{MockQuerier: &storage.MockQuerier{
		SelectMockFunction: func(bool, *storage.SelectHints, ...*labels.Matcher) storage.SeriesSet {
			return &unreadableSet{SeriesSet: storage.EmptySeriesSet()}
		},
	}}
	for _, text := range []string{"x", "x[1m]", "rate(x[1m])", "sum(timestamp(x))"} {
		_, err := New(nil, store, Limits{}, nil).Query(t.Context(), Request{Query: text, Start: now, End: now})
		require.ErrorContains(t, err, "denies the read", text)
		require.Equal(t, Unavailable, FailureOf(err), text)
	}
}
