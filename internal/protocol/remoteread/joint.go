package remoteread

import (
	"context"
	"fmt"
	"sync"

	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// maxEarlyBytes bounds the series that wait because their reader took a later set first.
const maxEarlyBytes = 256 << 20

// maxJointBytes keeps a request well within what the store takes. Only a stand-in's list of very long names passes it,
// and its selectors for different sources need not share a snapshot.
const maxJointBytes = 8 << 20

// jointRead is several Selects that go to a store as one request, which it answers from one snapshot.
// Sent apart, the selectors of `finished - started` could fall on either side of a write that has both.
//
// The request leaves when any of its sets is first used. PromQL makes all of a query's Selects before that.
type jointRead struct {
	fetch Fetch
	ctx   context.Context

	mu sync.Mutex
	// sorted is set if any Select wants that.
	sorted  bool
	queries []*prompb.Query
	bytes   int
	sent    bool
	// answer has the series of each query in turn. It has got as far as those of query reached.
	answer  *stream
	reached int
	// early holds, by query, the series that were passed on the way to those of a later one. PromQL seldom reads out of turn.
	early      map[int][]*chunkSeries
	earlyBytes int
	charged    memory.Charge
	// apart takes the place of answer if the store does not stream.
	apart []storage.SeriesSet
	err   error
}

// Select adds a query to the request that has not left yet, or else begins a new one.
func (q *Reads) Select(ctx context.Context, sorted bool, query *prompb.Query, fetch Fetch) storage.SeriesSet {
	q.mu.Lock()
	r := q.unsent
	q.mu.Unlock()
	// A request has one context, so only Selects that end together can share it.
	if r != nil && r.ctx.Done() == ctx.Done() {
		if set := r.add(sorted, query); set != nil {
			return set
		}
	}
	r = newJointRead(ctx, fetch)
	set := r.add(sorted, query)
	q.mu.Lock()
	defer q.mu.Unlock()
	q.unsent = r
	return set
}

// SelectAlone is Reads.Select for a query that must have a request to itself.
func SelectAlone(ctx context.Context, sorted bool, query *prompb.Query, fetch Fetch) storage.SeriesSet {
	return newJointRead(ctx, fetch).add(sorted, query)
}

func newJointRead(ctx context.Context, fetch Fetch) *jointRead {
	return &jointRead{fetch: fetch, ctx: ctx, early: map[int][]*chunkSeries{}, charged: memory.Charge{Hold: memory.HoldOf(ctx)}}
}

// add returns nil if the request has left, or is full.
func (r *jointRead) add(sorted bool, query *prompb.Query) storage.SeriesSet {
	r.mu.Lock()
	defer r.mu.Unlock()
	size := query.Size()
	if r.sent || r.bytes > 0 && r.bytes+size > maxJointBytes {
		return nil
	}
	r.bytes += size
	r.sorted, r.queries = r.sorted || sorted, append(r.queries, query)
	return &jointSet{read: r, query: len(r.queries) - 1}
}

// send makes the request, unless that has been done. The caller holds mu.
func (r *jointRead) send() {
	if r.sent {
		return
	}
	r.sent = true
	options := endedParameter
	if !r.sorted {
		options += "&" + anyOrderParameter
	}
	first := r.fetch(r.ctx, options, r.queries...)
	r.answer, _ = first.(*stream)
	if r.answer != nil {
		return
	}
	// Of an answer that is not streamed, fetch gives the first query's part.
	r.apart, r.err = []storage.SeriesSet{first}, first.Err()
	for i := 1; i < len(r.queries) && r.err == nil; i++ {
		r.apart = append(r.apart, r.fetch(r.ctx, options, r.queries[i]))
		r.err = r.apart[i].Err()
	}
}

// next returns a query's next series, or nil at its end or on an error.
func (r *jointRead) next(query int) storage.Series {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.send()
	if r.apart != nil {
		if r.err != nil || !r.apart[query].Next() {
			return nil
		}
		return r.apart[query].At()
	}
	if len(r.early[query]) > 0 {
		series := r.early[query][0]
		r.early[query][0], r.early[query] = nil, r.early[query][1:]
		r.earlyBytes -= series.bytes
		return series
	}
	for r.err == nil && r.reached <= query {
		if !r.answer.Next() {
			r.err, r.reached = r.answer.Err(), len(r.queries)
			break
		}
		series := r.answer.current
		if series.query < r.reached || series.query >= len(r.queries) {
			r.err = fmt.Errorf("the raw store answered query %d of %d out of turn", series.query, len(r.queries))
			break
		}
		r.reached = series.query
		series.from, series.to = r.queries[r.reached].StartTimestampMs, r.queries[r.reached].EndTimestampMs
		if r.reached == query {
			return series
		}
		r.early[r.reached] = append(r.early[r.reached], series)
		// The reader's own limits count only the series that it has been handed.
		r.earlyBytes += series.bytes
		if r.earlyBytes > maxEarlyBytes {
			r.err = wire.Errorf(wire.TooLarge, "over %d MiB arrived for one selector before its turn", maxEarlyBytes>>20)
		} else if err := r.charged.Cover(int64(r.earlyBytes)); err != nil {
			r.err = wire.Errorf(wire.MemoryCode(err), "%v", err)
		}
	}
	return nil
}

// jointSet is the series of one query of a jointRead. If any part of the read fails, all its sets do.
type jointSet struct {
	read  *jointRead
	query int
	at    storage.Series
}

func (s *jointSet) Next() bool {
	s.at = s.read.next(s.query)
	return s.at != nil
}

func (s *jointSet) Err() error {
	s.read.mu.Lock()
	defer s.read.mu.Unlock()
	s.read.send()
	return s.read.err
}

func (s *jointSet) At() storage.Series              { return s.at }
func (*jointSet) Warnings() annotations.Annotations { return nil }
