package raw

import (
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

var stripeSeed = maphash.MakeSeed()

// stripe admits one writer at a time to the series of some origins. Otherwise two values for one
// time could both pass their check, and the TSDB would drop one of them without a word.
type stripe struct {
	sync.Mutex
	// gaps spares a load of history from reading the store before each write. It is keyed by labels' hash.
	gaps map[uint64]gaps
	used bool
	// room is the bytes that all stripes together may still remember.
	room *atomic.Int64
}

// gaps is times at which a series has no samples, and at which the TSDB takes none in order.
type gaps struct {
	series labels.Labels
	free   pane.Spans
}

func (g gaps) bytes() int64 { return 160 + int64(g.series.ByteSize()) }

func (db *database) stripeOf(series labels.Labels) int {
	return int(maphash.String(stripeSeed, rawclient.Origin(series)) % uint64(len(db.stripes)))
}

// holdWrites waits for the writes in progress, and lets none begin until release is called.
func (db *database) holdWrites() (release func()) {
	for i := range db.stripes {
		db.stripes[i].Lock()
	}
	return func() {
		for i := range db.stripes {
			db.stripes[i].Unlock()
		}
	}
}

// await returns once the write in progress, if any, has ended.
func (s *stripe) await() {
	s.Lock()
	defer s.Unlock()
}

func (s *stripe) forgetIdle() {
	s.Lock()
	defer s.Unlock()
	if !s.used {
		for hash := range s.gaps {
			s.forget(hash)
		}
		s.gaps = nil
	}
	s.used = false
}

func (s *stripe) forget(hash uint64) {
	if g, ok := s.gaps[hash]; ok {
		s.room.Add(g.bytes())
		delete(s.gaps, hash)
	}
}

// take reports whether span is known to be free. Afterwards it is not.
func (s *stripe) take(series labels.Labels, span pane.Span) bool {
	hash := series.Hash()
	g := s.gaps[hash]
	at := slices.IndexFunc(g.free, func(free pane.Span) bool { return free.Has(span.From) && free.Has(span.To) })
	if at < 0 || len(g.free) > 8 || !labels.Equal(g.series, series) {
		s.forget(hash)
		return false
	}
	g.free = g.free.Subtract(pane.Spans{span})
	s.gaps[hash], s.used = g, true
	return true
}

func (s *stripe) remember(series labels.Labels, free ...pane.Span) {
	g, hash := gaps{series, pane.Set(free...)}, series.Hash()
	if s.forget(hash); s.room.Load() < g.bytes() {
		return
	}
	if s.room.Add(-g.bytes()); s.gaps == nil {
		s.gaps = map[uint64]gaps{}
	}
	s.gaps[hash], s.used = g, true
}
