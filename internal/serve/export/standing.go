package export

import (
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

// standing is how likely the receiver is to take a series. Most lasting refusals are of series that it has never taken,
// as at a limit. Series of different standings share no request, and the likelier are searched first. A wrong one costs only requests and time.
type standing int

const (
	// proven means that the receiver has lately taken a sample of the series.
	proven standing = iota
	unproven
	// doubtful means unproven, and that the receiver has lately refused another unproven series of the metric alone.
	doubtful
)

const (
	// With as many series as the whole fleet has, most pass for proven.
	seriesBits, metricBits = 1 << 26, 1 << 20
	// standsFor is the least time for which a take or a refusal counts.
	standsFor = time.Hour
)

// standings is safe for concurrent use, but for age.
type standings struct {
	takenSeries, refusedMetrics recentHashes
	agedAt                      time.Time
}

func newStandings() *standings {
	return &standings{takenSeries: newRecentHashes(seriesBits), refusedMetrics: newRecentHashes(metricBits), agedAt: time.Now()}
}

func metricHash(name labels.Labels) uint64 {
	return xxhash.Sum64String(name.Get(model.MetricNameLabel))
}

func (s *standings) of(name labels.Labels, hash seriesHash) standing {
	switch {
	case s.takenSeries.has(hash):
		return proven
	case s.refusedMetrics.has(metricHash(name)):
		return doubtful
	}
	return unproven
}

func (s *standings) noteTaken(hashes []seriesHash) {
	for _, hash := range hashes {
		s.takenSeries.add(hash)
	}
}

func (s *standings) noteRefusedAlone(name labels.Labels, hash seriesHash) {
	if !s.takenSeries.has(hash) {
		s.refusedMetrics.add(metricHash(name))
	}
}

// age must follow only takes, so that an outage forgets nothing.
func (s *standings) age() {
	if time.Since(s.agedAt) >= standsFor {
		s.takenSeries.forgetOlder()
		s.refusedMetrics.forgetOlder()
		s.agedAt = time.Now()
	}
}

// recentHashes is a set with a bit for each hash, which others may share.
type recentHashes struct{ newer, older []atomic.Uint64 }

func newRecentHashes(bits int) recentHashes {
	return recentHashes{make([]atomic.Uint64, bits/64), make([]atomic.Uint64, bits/64)}
}

func (r *recentHashes) bitOf(hash uint64) (word, mask uint64) {
	return hash / 64 % uint64(len(r.newer)), 1 << (hash % 64)
}

func (r *recentHashes) add(hash uint64) {
	word, mask := r.bitOf(hash)
	if r.newer[word].Load()&mask == 0 {
		r.newer[word].Or(mask)
	}
}

func (r *recentHashes) has(hash uint64) bool {
	word, mask := r.bitOf(hash)
	return (r.newer[word].Load()|r.older[word].Load())&mask != 0
}

func (r *recentHashes) forgetOlder() {
	r.newer, r.older = r.older, r.newer
	clear(r.newer)
}
