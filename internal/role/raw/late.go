package raw

import (
	"sync"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

var errLateFull = remotewrite.NothingStored("the raw store has as many late samples as its memory allows, and is moving them to disk; retry, or raise its --max-memory")

// lateSamples counts the memory of the samples that were added out of order since the last move to blocks began.
// A move starts at half of the limit, and at the limit late writes wait for it.
type lateSamples struct {
	limit int64
	// hurry asks for a move.
	hurry await.Signal

	mu    sync.Mutex
	bytes int64
	open  map[storage.SeriesRef]openChunk
	// freed is closed and replaced by each move.
	freed chan struct{}
}

// openChunk is a series' newest late samples, up to lateChunk, which the TSDB holds decoded.
type openChunk struct{ samples, bytes int32 }

// lateRun is the samples that a write adds out of order to one series.
type lateRun struct {
	series  storage.SeriesRef
	labels  labels.Labels
	samples []rawclient.Sample
}

func newLateSamples(limit int64) *lateSamples {
	return &lateSamples{limit: limit, hurry: await.NewSignal(), open: map[storage.SeriesRef]openChunk{}, freed: make(chan struct{})}
}

// sizeOfLate allows for a slice that doubles, and for the padding of a gauge. index is what stays once the sample's chunk is on disk,
// where a histogram may have one to itself.
func sizeOfLate(s rawclient.Sample) (decoded int32, index int64) {
	const slot = 56
	switch {
	case s.H == nil:
		return slot, 1
	case s.H.CounterResetHint == histogram.GaugeType:
		return slot + 2*int32(s.H.Size()), 8
	}
	return slot + int32(s.H.Size()), 8
}

func (l *lateSamples) add(runs []lateRun) {
	const perSeries = 400
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, run := range runs {
		chunk, known := l.open[run.series]
		if l.bytes -= int64(chunk.bytes); !known {
			l.bytes += perSeries
		}
		for _, s := range run.samples {
			if chunk.samples == lateChunk {
				chunk = openChunk{}
			}
			decoded, index := sizeOfLate(s)
			chunk, l.bytes = openChunk{chunk.samples + 1, chunk.bytes + decoded}, l.bytes+index
		}
		l.open[run.series], l.bytes = chunk, l.bytes+int64(chunk.bytes)
	}
	if l.bytes >= l.limit/2 {
		l.hurry.Send()
	}
}

// has reports whether a series has late samples that no move has listed.
func (l *lateSamples) has(series storage.SeriesRef) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, open := l.open[series]
	return open
}

// state reports whether a move is due, and whether writes must wait for freed.
func (l *lateSamples) state() (due, full bool, freed <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.bytes >= l.limit/2, l.bytes >= l.limit, l.freed
}

// free is called once a move has written all open chunks to disk, before any late write goes on.
func (l *lateSamples) free() {
	l.mu.Lock()
	defer l.mu.Unlock()
	close(l.freed)
	l.bytes, l.open, l.freed = 0, map[storage.SeriesRef]openChunk{}, make(chan struct{})
}
