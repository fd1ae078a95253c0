package cardinality

import (
	"sync"
	"time"

	"github.com/axiomhq/hyperloglog"
	"github.com/cespare/xxhash/v2"
)

const (
	// RememberEvery is how often a History should be given a survey. Growth is then over the last 50 to 60 minutes.
	RememberEvery = 10 * time.Minute
	remembered    = 6
)

// History has a log's earlier surveys. Its zero value has none. It is safe for concurrent use.
type History struct {
	mu        sync.Mutex
	baselines []*baseline
}

// baseline is what is kept of a survey. It never changes.
type baseline struct {
	at, series                     int64
	metrics, sources, teams, pairs pastCounts
	labels                         map[string]*hyperloglog.Sketch
}

// pastCounts has the largest counts by a hash of their names. None of the others is above floor.
type pastCounts struct {
	byHash map[uint64]int64
	floor  int64
}

func pastOf(counts map[string]int64) pastCounts {
	past := pastCounts{byHash: map[uint64]int64{}}
	for _, c := range countsOf(counts).Top(MaxListed, ByValue) {
		past.byHash[xxhash.Sum64String(c.Name)] = c.Value
		if len(counts) > MaxListed {
			past.floor = c.Value
		}
	}
	return past
}

// compare never overstates growth.
func (p pastCounts) compare(now map[string]int64, limit int) Counts {
	counts := countsOf(now)
	for i, c := range counts {
		before, found := p.byHash[xxhash.Sum64String(c.Name)]
		if !found {
			before = min(p.floor, c.Value)
		}
		counts[i].Growth = c.Value - before
	}
	counts = counts.notable(limit)
	for i := range counts {
		counts[i].Name = Shorten(counts[i].Name)
	}
	return counts
}

func baselineOf(s *Survey) *baseline {
	pairs := s.commonPairs()
	b := &baseline{
		at: s.At, series: s.series(), labels: map[string]*hyperloglog.Sketch{},
		metrics: pastOf(s.Metrics), sources: pastOf(s.Sources), teams: pastOf(s.Teams), pairs: pastOf(pairs),
	}
	if len(pairs) < len(s.pairs) {
		common := countsOf(pairs).Top(len(pairs), ByValue)
		b.pairs.floor = common[len(common)-1].Value
	}
	for _, l := range s.widestLabels() {
		b.labels[l.Name] = l.Values
	}
	return b
}

// Remember keeps a survey, which must not be used again.
func (h *History) Remember(s *Survey) {
	b := baselineOf(s)
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.baselines) == remembered {
		h.baselines[0] = nil
		h.baselines = h.baselines[1:]
	}
	h.baselines = append(h.baselines, b)
}

func (h *History) oldest() *baseline {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.baselines) == 0 {
		return nil
	}
	return h.baselines[0]
}

// Report compares a survey with the oldest that is remembered. It has enough for the store's first few in either Order.
func (h *History) Report(s *Survey, limit int) (report Report) {
	b := h.oldest()
	if b == nil {
		b = baselineOf(s)
	} else {
		report.Since = b.at
	}
	report.Series = Count{Value: s.series(), Growth: s.series() - b.series}
	// A source lies in one log. The others are summed over all.
	report.Sources = b.sources.compare(s.Sources, limit)
	report.Metrics = b.metrics.compare(s.Metrics, MaxListed/2)
	report.Teams = b.teams.compare(s.Teams, MaxListed/2)
	report.Pairs = b.pairs.compare(s.commonPairs(), reportedPairs)
	for _, l := range s.widestLabels() {
		l.Before = newSketch()
		if b.labels[l.Name] != nil {
			l.Before = b.labels[l.Name].Clone()
		}
		report.Labels = append(report.Labels, l)
	}
	return report
}
