package export

import (
	"sync/atomic"
	"time"
)

const (
	// provenBits is the size of each of the two sets. With as many series as the whole fleet has, most unproven ones pass for proven.
	provenBits = 1 << 26
	// provenFor is the least time for which a series stays proven.
	provenFor = time.Hour
)

// provenSeries tells which series the receiver has lately taken a sample of. Most lasting refusals are of series that it has
// never taken, as at a limit, so those are kept apart from the rest. It may call a series proven that is not, which costs only requests.
// It is safe for concurrent use, but for age.
type provenSeries struct {
	newer, older []atomic.Uint64
	agedAt       time.Time
}

func newProvenSeries() *provenSeries {
	return &provenSeries{newer: make([]atomic.Uint64, provenBits/64), older: make([]atomic.Uint64, provenBits/64), agedAt: time.Now()}
}

func bitOf(hash seriesHash) (word, mask uint64) { return hash % provenBits / 64, 1 << (hash % 64) }

func (p *provenSeries) add(hashes []seriesHash) {
	for _, hash := range hashes {
		word, mask := bitOf(hash)
		if p.newer[word].Load()&mask == 0 {
			p.newer[word].Or(mask)
		}
	}
}

func (p *provenSeries) has(hash seriesHash) bool {
	word, mask := bitOf(hash)
	return (p.newer[word].Load()|p.older[word].Load())&mask != 0
}

// age must follow only takes, so that an outage forgets nothing.
func (p *provenSeries) age() {
	if time.Since(p.agedAt) < provenFor {
		return
	}
	p.newer, p.older = p.older, p.newer
	clear(p.newer)
	p.agedAt = time.Now()
}
