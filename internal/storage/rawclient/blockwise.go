package rawclient

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

// Cortex 1.21 merges a series' late chunks that overlap, and all that overlap those, into one chunk, whose count of samples wraps at 65,536.
// It does that for the span of each read, and for each block that it writes.
const (
	// BlockSpan is the length of Cortex's blocks, which begin at its multiples.
	BlockSpan = int64(2 * time.Hour / time.Millisecond)
	// MostInBlock is how many samples of a series it can safely merge in one, beside those of the chunks that reach over its ends.
	MostInBlock = 60_000
	// unmovedReach is how old a sample can be that it has yet to move to a block, with some hours to spare for clocks.
	unmovedReach = int64(64 * time.Hour / time.Millisecond)
)

// BlockOf returns the span of the block that holds a time.
func BlockOf(t int64) pane.Span {
	from := t / BlockSpan * BlockSpan
	return pane.Span{From: from, To: from + BlockSpan - 1}
}

// byBlocks cuts a span wherever a block begins that may have late samples, and returns the parts in order.
func byBlocks(span pane.Span, now int64) (parts []pane.Span) {
	if span.To-span.From >= MostInBlock {
		for cut := BlockOf(max(span.From, now-unmovedReach)).To + 1; cut <= min(span.To, now+furthestAhead.Milliseconds()); cut += BlockSpan {
			parts, span.From = append(parts, pane.Span{From: span.From, To: cut - 1}), cut
		}
	}
	return append(parts, span)
}

// fetchByBlocks is fetch for another store. Markers are in order, and so are read at once.
func (q *remoteQuerier) fetchByBlocks(ctx context.Context, span pane.Span, matchers []*labels.Matcher) storage.SeriesSet {
	whole := func() storage.SeriesSet { return q.fetch(ctx, "", newQuery(span.From, span.To, matchers)) }
	parts := byBlocks(span, time.Now().UnixMilli())
	if len(parts) == 1 || q.remote.streams.Load() || slices.ContainsFunc(matchers, func(m *labels.Matcher) bool {
		return m.Type == labels.MatchEqual && m.Name == model.MetricNameLabel && m.Value == MarkerName
	}) {
		return whole()
	}
	ctx, room := withRoom(ctx)
	gathered := arriving{memory.Share{Hold: memory.HoldOf(ctx)}}
	defer gathered.Release()
	found := map[string][]sampledSeries{}
	var key []byte
	for _, part := range slices.Backward(parts) { // The newest is the likeliest to be too large.
		set := q.fetch(ctx, "", newQuery(part.From, part.To, matchers))
		if _, streams := set.(*stream); streams { // It is not Cortex.
			q.remote.streams.Store(true)
			return whole()
		}
		bytes := 0
		for set.Next() {
			series := set.At().(sampledSeries) //nolint:forcetypeassert // an answer that is not streamed has no others
			if key = series.Labels().Bytes(key); found[string(key)] != nil {
				room.series.Add(-1)
			}
			found[string(key)], bytes = append(found[string(key)], series), bytes+series.bytes
		}
		if set.Err() != nil {
			return set
		}
		if err := gathered.Grow(int64(bytes)); err != nil {
			return storage.ErrSeriesSet(wire.Errorf(wire.TooLarge, "%v", err))
		}
	}
	all := make([]storage.Series, 0, len(found))
	for parts := range maps.Values(found) {
		all = append(all, joined(parts))
	}
	return sortedSet(all)
}

// joined makes one series of its parts, given newest first.
func joined(parts []sampledSeries) sampledSeries {
	whole := sampledSeries{listSeries: listSeries{parts[0].Labels(), func() (all []Sample, _ error) {
		for _, part := range slices.Backward(parts) {
			some, err := part.samples()
			if err != nil {
				return nil, err
			}
			all = append(all, some...)
		}
		checkResetHints(all)
		return all, nil
	}}}
	for _, part := range parts {
		whole.bytes += part.bytes
	}
	return whole
}
