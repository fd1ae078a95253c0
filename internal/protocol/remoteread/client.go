// Package remoteread speaks Prometheus's Remote Read, as a server and as a client.
//
// Terrace's own client adds two parameters, which other servers ignore. docs/formats/store-calls.md describes them.
package remoteread

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/storage"
)

const (
	// anyOrderParameter lets the server leave its series unsorted, and put several in a frame.
	// Sorting them takes longer than sending a chunk of each.
	anyOrderParameter = "any_order"
	// endedParameter asks the server to end its stream with an empty frame. It answers with endedHeader if it will.
	// Behind a proxy that speaks HTTP/1.0, nothing else tells the end of an answer from the server's death.
	endedParameter = "ended"
	endedHeader    = "Terrace-Ended"
	// errorTrailer says why a stream lacks the empty frame that was promised.
	errorTrailer = "Terrace-Error"
)

// Fetch makes one request, with options as its URL's query. It passes a streamed response to Reads.Stream.
type Fetch func(ctx context.Context, options string, queries ...*prompb.Query) storage.SeriesSet

// Reads is the requests of one querier. The zero value has none. It is safe for concurrent use.
type Reads struct {
	mu     sync.Mutex
	unsent *jointRead
	bodies []io.Closer
	closed bool
}

// Stream returns the series of a streamed response, trimmed to a range of time. The response ends with Close.
func (q *Reads) Stream(resp *http.Response, from, to int64) storage.SeriesSet {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.closed {
		_ = resp.Body.Close()
		return storage.ErrSeriesSet(errors.New("the querier was closed before its series were read"))
	}
	q.bodies = append(q.bodies, resp.Body)
	s := newStream(resp.Body, from, to)
	s.awaitsEnd = resp.Header.Get(endedHeader) != ""
	s.response = resp
	return s
}

// Close ends the responses that are still arriving.
func (q *Reads) Close() error {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, body := range q.bodies {
		_ = body.Close()
	}
	q.bodies, q.closed = nil, true
	return nil
}

// NewQuery returns the query for a selector.
func NewQuery(from, to int64, matchers []*labels.Matcher) *prompb.Query {
	query := &prompb.Query{StartTimestampMs: from, EndTimestampMs: to}
	for _, m := range matchers {
		// The two enumerations have the same values.
		query.Matchers = append(query.Matchers, &prompb.LabelMatcher{Type: prompb.LabelMatcher_Type(m.Type), Name: m.Name, Value: m.Value})
	}
	return query
}
