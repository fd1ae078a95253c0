package objectlog

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

// pace is how long the bucket took over the last request of one kind that it answered. Time limits grow with it, so
// that a slow bucket is not taken for one that has lost the request. The zero value is that of a fast bucket.
type pace struct {
	nanoseconds atomic.Int64

	mu sync.Mutex
	// successive has the durations of the last two requests that did not overlap. The later one ended at ended.
	successive [2]time.Duration
	ended      time.Time
}

func (p *pace) latest() time.Duration { return time.Duration(p.nanoseconds.Load()) }

// note takes in a request that has just ended. transfer is the time that its size excuses.
func (p *pace) note(began time.Time, transfer time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	took := max(now.Sub(began)-transfer, 0)
	p.nanoseconds.Store(int64(took))
	if !began.Before(p.ended) {
		p.successive = [2]time.Duration{p.successive[1], took}
		p.ended = now
	}
}

// steady leaves out a single pause, however many requests it held up.
func (p *pace) steady() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return min(p.successive[0], p.successive[1])
}

// paces has one pace for each kind of request, since a bucket may be slow at only one.
type paces struct{ reads, writes, listings pace }

// pacedBucket is a part of a Store's bucket.
type pacedBucket struct {
	bucket.Bucket
	paces *paces
}

func (s *Store) paced(b bucket.Bucket) bucket.Bucket { return pacedBucket{b, &s.paces} }

// pacesOf knows nothing of a bucket that is not a Store's.
func pacesOf(b bucket.Bucket) *paces {
	if paced, ok := b.(pacedBucket); ok {
		return paced.paces
	}
	return new(paces)
}

// TimeFor returns how long so many requests in a row may take at the bucket's present pace.
func (s *Store) TimeFor(requests int) time.Duration {
	slowest := max(s.paces.reads.latest(), s.paces.writes.latest(), s.paces.listings.latest())
	return time.Duration(requests) * slowest
}

// SteadyPace returns how long the bucket steadily takes over the slowest kind of request.
func (s *Store) SteadyPace() time.Duration {
	return max(s.paces.reads.steady(), s.paces.writes.steady(), s.paces.listings.steady())
}

// steadyDelay tells a slow bucket from a pause or an outage, for a step that is taken again and again.
type steadyDelay struct{ previous time.Duration }

// of returns the part of a step's duration that the step before it took too.
func (d *steadyDelay) of(took time.Duration) time.Duration {
	steady := min(took, d.previous)
	d.previous = took
	return steady
}
