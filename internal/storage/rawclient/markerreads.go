package rawclient

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

const (
	// markerMuster is how long a read of markers waits for others to share it.
	markerMuster = 20 * time.Millisecond
	// maxWriters keeps a shared read's selector one that a store matches by looking up each value.
	maxWriters = 200
	// markerSlack is how much further back than it asked a call may be made to read, in milliseconds.
	markerSlack = plan.Position(time.Hour / time.Millisecond)
)

// markerReads lets calls for several writers' markers share a read. A distributed store asks all its nodes for
// each read, and an aggregator that has lost a region makes hundreds in each round.
//
// A call joins only a read that has yet to begin, so it sees every write that returned before it did.
type markerReads struct {
	mu sync.Mutex
	// mustering has the reads that may be joined, by their position in units of markerSlack.
	mustering map[plan.Position]*markerRead
}

type markerRead struct {
	writers []string
	after   plan.Position
	// waiting counts the calls. The last to leave ends the read.
	waiting int
	cancel  context.CancelFunc

	done  chan struct{}
	found map[string][]Marker
	err   error
}

func (m *markerReads) read(ctx context.Context, store storage.Queryable, writer string, after plan.Position) ([]Marker, error) {
	key := after / markerSlack
	m.mu.Lock()
	r := m.mustering[key]
	if r == nil || r.waiting == 0 || len(r.writers) == maxWriters {
		shared, cancel := context.WithCancel(context.WithoutCancel(ctx))
		r = &markerRead{after: after, cancel: cancel, done: make(chan struct{})}
		if m.mustering == nil {
			m.mustering = map[plan.Position]*markerRead{}
		}
		m.mustering[key] = r
		go m.run(shared, store, key, r)
	}
	r.writers, r.after, r.waiting = append(r.writers, writer), min(r.after, after), r.waiting+1
	m.mu.Unlock()
	defer func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		if r.waiting--; r.waiting == 0 {
			r.cancel()
		}
	}()
	select {
	case <-r.done:
		return slices.DeleteFunc(slices.Clone(r.found[writer]), func(m Marker) bool { return m.Position <= after }), r.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (m *markerReads) run(ctx context.Context, store storage.Queryable, key plan.Position, r *markerRead) {
	defer close(r.done)
	time.Sleep(markerMuster)
	m.mu.Lock()
	if m.mustering[key] == r {
		delete(m.mustering, key)
	}
	m.mu.Unlock()
	slices.Sort(r.writers)
	r.found, r.err = readWriters(ctx, store, slices.Compact(r.writers), r.after)
}
