package samples

import (
	"math"

	"github.com/prometheus/prometheus/model/value"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	// Silence is how long a source stays live after its newest sample: PromQL's lookback.
	Silence = 5 * 60_000
	// Patience is the longest that a source's next sample is waited for, whatever its interval.
	Patience = 60_000
)

// Tail is the end of one series. Its zero value has seen no sample.
type Tail struct {
	newest int64
	// gap is the time from the sample before the newest, capped at Patience. It is 0 before any sample.
	gap   int32
	stale bool
}

// Observe takes in a sample of the series. Samples may come in any order, and more than once.
func (t *Tail) Observe(s rawclient.Sample) {
	switch {
	case t.gap == 0:
		t.gap = Patience
	case s.T > t.newest:
		t.gap = int32(min(s.T-t.newest, Patience))
	case s.T < t.newest:
		t.gap = int32(min(t.newest-s.T, int64(t.gap)))
		return
	}
	t.newest, t.stale = s.T, IsStale(s)
}

// IsStale reports whether s is a staleness marker.
func IsStale(s rawclient.Sample) bool {
	if s.H != nil {
		return value.IsStaleNaN(s.H.Sum)
	}
	return value.IsStaleNaN(s.F)
}

// Progress is how far one source has sent. It is the one rule for when a source counts as behind.
type Progress struct {
	newest int64 // of any series
	live   int64 // the newest sample that no staleness marker follows
	due    int64 // when a series with a sample at live should have its next
}

// NewProgress returns the progress of a source without series.
func NewProgress() Progress { return Progress{math.MinInt64, math.MinInt64, math.MinInt64} }

// Add takes in one of the source's series.
func (p *Progress) Add(t Tail) {
	if t.gap == 0 {
		return
	}
	p.newest = max(p.newest, t.newest)
	due := t.newest + int64(t.gap)
	if !t.stale && (t.newest > p.live || t.newest == p.live && due < p.due) {
		p.live, p.due = t.newest, due
	}
}

// Behind returns the times at which the source is behind unless it sends more: from when its next sample
// is due, for as long as PromQL still sees its last. It reports false if the source has ended.
func (p *Progress) Behind() (pane.Span, bool) {
	if p.live == math.MinInt64 {
		return pane.Span{}, false
	}
	span := pane.Span{From: max(p.due, p.newest+1), To: p.live + Silence - 1}
	return span, !span.Empty()
}
