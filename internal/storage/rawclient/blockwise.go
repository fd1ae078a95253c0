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
	"github.com/pellucid-freight/terrace/internal/platform/protofield"
	"github.com/pellucid-freight/terrace/internal/protocol/remoteread"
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
	// shortestHalf is enough for 145 samples a second. It bounds the reads that a series with brief bursts costs.
	shortestHalf = BlockSpan / 16
	// denseRun is over how many samples a series' pace is taken.
	denseRun = 8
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

// filled returns the length of the part of a span that can have samples.
func filled(span pane.Span, now int64) int64 {
	return min(span.To, now+furthestAhead.Milliseconds()) - span.From
}

// isHalvable reports whether a part that byBlocks has made may be cut further.
func isHalvable(part pane.Span, now int64) bool {
	return part.From >= BlockOf(now-unmovedReach).From && filled(part, now) > shortestHalf
}

// pace finds sampledSeries.gap from a series' encoded samples.
type pace struct {
	seen int
	last int64
	gap  float64
}

func (p *pace) see(encoded []byte, histogram bool) {
	if p.seen++; p.seen%denseRun != 1 {
		return
	}
	// Damage shows when the samples are decoded.
	var t int64
	if histogram {
		const timestamp = 15
		for fields := protofield.Read(encoded); fields.Next(); {
			if fields.Number == timestamp {
				t = int64(fields.Value)
			}
		}
	} else {
		t, _, _ = protofield.Sample(encoded)
	}
	if gap := float64(t-p.last) / denseRun; p.seen > 1 && gap > 0 && (p.gap == 0 || gap < p.gap) {
		p.gap = gap
	}
	p.last = t
}

// fetchByBlocks is fetch for another store. Markers are in order, and so are read at once.
//
// Agents limit a block's late samples, but live ones join any chain that overlaps them. A chunk whose count has wrapped still shows
// its first samples. So a part is read again in halves if any series in it has a pace at which it could have too many.
func (q *remoteQuerier) fetchByBlocks(ctx context.Context, span pane.Span, matchers []*labels.Matcher) storage.SeriesSet {
	whole := func() storage.SeriesSet { return q.fetch(ctx, "", remoteread.NewQuery(span.From, span.To, matchers)) }
	now := time.Now().UnixMilli()
	parts := byBlocks(span, now)
	if len(parts) == 1 && !isHalvable(span, now) || q.remote.streams.Load() || slices.ContainsFunc(matchers, func(m *labels.Matcher) bool {
		return m.Type == labels.MatchEqual && m.Name == model.MetricNameLabel && m.Value == MarkerName
	}) {
		return whole()
	}
	ctx, room := withRoom(ctx)
	gathered := arriving{memory.Share{Hold: memory.HoldOf(ctx)}}
	defer gathered.Release()
	found := map[string][]sampledSeries{}
	var key []byte
	for len(parts) > 0 {
		part := parts[len(parts)-1] // The newest is the likeliest to be too large.
		parts = parts[:len(parts)-1]
		set := q.fetch(ctx, "", remoteread.NewQuery(part.From, part.To, matchers))
		if remoteread.IsStream(set) { // It is not Cortex.
			if q.remote.streams.Store(true); part == span {
				return set
			}
			return whole()
		}
		var some []storage.Series
		bytes, dense := 0, false
		for set.Next() {
			series := set.At().(sampledSeries) //nolint:forcetypeassert // an answer that is not streamed has no others
			some, bytes = append(some, set.At()), bytes+series.bytes
			dense = dense || series.gap > 0 && float64(filled(part, now)) > series.gap*MostInBlock
		}
		switch {
		case set.Err() != nil:
			return set
		case dense && isHalvable(part, now):
			room.series.Add(-int64(len(some)))
			room.bytes.Add(-int64(bytes))
			middle := part.From + filled(part, now)/2
			parts = append(parts, pane.Span{From: part.From, To: middle}, pane.Span{From: middle + 1, To: part.To})
			continue
		case part == span:
			return sortedSet(some)
		}
		for _, series := range some {
			if key = series.Labels().Bytes(key); found[string(key)] != nil {
				room.series.Add(-1)
			}
			found[string(key)] = append(found[string(key)], series.(sampledSeries)) //nolint:forcetypeassert // as above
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
