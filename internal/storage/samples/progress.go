package samples

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

const (
	// Silence is how long a series stays live after its newest sample: PromQL's lookback.
	Silence = 5 * 60_000
	// Patience is the interval assumed of a series with one sample: Prometheus's default.
	Patience = 60_000
)

// tail is the end of one series. Its zero value has seen no sample.
type tail struct {
	newest int64
	// before has how much older the two samples before the newest are, nearest first, or 0 if there is none.
	before [2]int32
	// family is an index of Tails.families. A pointer would make the tail a third larger.
	family      uint32
	seen, stale bool
	// trails says that a write last moved it to a time long before its family's newest.
	trails bool
}

// observe takes in a sample of the series. Samples may come in any order, and more than once.
func (t *tail) observe(s series.Sample) {
	age := func(ms int64) int32 { return int32(min(ms, math.MaxInt32)) }
	switch {
	case !t.seen:
		t.seen = true
	case s.T > t.newest && t.before[0] == 0:
		t.before[0] = age(s.T - t.newest)
	case s.T > t.newest:
		t.before = [2]int32{age(s.T - t.newest), age(s.T - t.newest + int64(t.before[0]))}
	case s.T < t.newest:
		if older := age(t.newest - s.T); t.before[0] == 0 || older < t.before[0] {
			t.before = [2]int32{older, t.before[0]}
		} else if older > t.before[0] && (t.before[1] == 0 || older < t.before[1]) {
			t.before[1] = older
		}
		return
	}
	t.newest, t.stale = s.T, IsStale(s)
}

// interval is the shorter of the last two gaps, so that an outage does not pass for a slow scrape.
func (t *tail) interval() int64 {
	switch {
	case t.before[0] == 0:
		return Patience
	case t.before[1] <= t.before[0]:
		return int64(t.before[0])
	}
	return int64(min(t.before[0], t.before[1]-t.before[0]))
}

// overdue is the one rule for when a source counts as behind: from when the next sample of one of its series
// is due, for as long as PromQL still sees the last. It goes by each series, because a sender deals a host's
// series to several queues. If the one with a histogram's lower buckets is late, the others say nothing of it.
func (t *tail) overdue() pane.Span {
	if t.stale {
		return pane.Span{From: 0, To: -1}
	}
	return pane.Span{From: t.newest + t.interval(), To: t.newest + Silence - 1}
}

// IsStale reports whether s is a staleness marker.
func IsStale(s series.Sample) bool {
	if s.H != nil {
		return value.IsStaleNaN(s.H.Sum)
	}
	return value.IsStaleNaN(s.F)
}

// source is what the tails of one source have in common.
type source struct {
	labels   pane.LabelValues
	families map[familyKey]uint32
	newest   int64
}

func newSource() *source {
	return &source{families: map[familyKey]uint32{}, newest: math.MinInt64}
}

// familyKey tells a source's families apart. The hashes of target and replica are 0 for series without a replica.
type familyKey struct {
	metric          pane.Metric
	target, replica uint64
}

func (k familyKey) anyReplica() familyKey { return familyKey{metric: k.metric, target: k.target} }

var beats = pane.MetricOf(replica.BeatName)

// family is the series of one source and one metric. Replicated series have one for each target and replica.
type family struct {
	source *source
	// ofReplica has the ends of its series remembered, since they also end those of a dead partner.
	ofReplica bool
	// advance is that of all its series, and trailing that of those which trail.
	advance, trailing Advance
	// leftAt is how far all had come when some last leapt out of a backlog, or 0.
	leftAt int64
	// awaited has the backlogs that Await has found, in no order.
	awaited []pane.Span
	// overdue, trail and kept are scratch space for a pass over all tails.
	overdue pane.Spans
	trail   pane.Span
	kept    bool
}

// noTrail is the trail of a family in which no series trails.
var noTrail = pane.Span{From: math.MaxInt64}

func (f *family) add(span pane.Span) {
	switch last := len(f.overdue) - 1; {
	case span.Empty():
	case last < 0:
		f.overdue = append(f.overdue, span)
	case last == 0 && !f.overdue[0].Intersect(span).Empty(): // the usual case, which needs no memory
		f.overdue[0] = hull(f.overdue[0], span)
	default:
		f.overdue = f.overdue.Union(pane.Spans{span})
	}
}

// Progress returns that of each of the sources that sent lately and has not ended.
func (t *Tails) Progress(sources []plan.Source) []pane.Progress {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := range t.families {
		t.families[i].overdue, t.families[i].trail = t.families[i].overdue[:0], noTrail
	}
	for _, tail := range t.byHash {
		f := &t.families[tail.family]
		f.add(tail.overdue())
		if f.awaits(tail) {
			f.trail = pane.Span{From: min(f.trail.From, tail.newest+Silence), To: f.trailing.LiveUntil()}
		}
	}
	return t.progressOf(sources)
}

// progressOf is Progress, once every family has its overdue and its trail.
func (t *Tails) progressOf(sources []plan.Source) (all []pane.Progress) {
	for _, name := range sources {
		if s := t.sources[name]; s != nil {
			if lags := t.lags(s); len(lags) > 0 {
				all = append(all, pane.Progress{Source: string(name), Labels: s.labels, Lags: lags})
			}
		}
	}
	return all
}

// Sources lists those that were observed, in order.
func (t *Tails) Sources() []plan.Source {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Sorted(maps.Keys(t.sources))
}

// foremost returns the families that say whether a source is behind, in order of metric. Of a target's replicas that is
// the one which falls overdue last, so that a dead replica does not count while its partner goes on, or once that has ended the series.
func (t *Tails) foremost(s *source) []familyKey {
	of := func(key familyKey) *family { return &t.families[s.families[key]] }
	var keys []familyKey
	ended := map[familyKey]int64{}
	for key := range s.families {
		switch shown := key.anyReplica(); {
		case len(of(key).overdue) == 0:
			ended[shown] = max(ended[shown], of(key).advance.newest)
		case key.metric != beats || key == shown:
			keys = append(keys, key)
		}
	}
	keys = slices.DeleteFunc(keys, func(key familyKey) bool { return of(key).advance.newest < ended[key.anyReplica()] })
	slices.SortFunc(keys, func(a, b familyKey) int {
		if order := cmp.Or(cmp.Compare(a.metric, b.metric), cmp.Compare(a.target, b.target)); order != 0 {
			return order
		}
		return cmp.Or(cmp.Compare(of(b).overdue[0].From, of(a).overdue[0].From), cmp.Compare(a.replica, b.replica))
	})
	return slices.CompactFunc(keys, func(a, b familyKey) bool { return a.anyReplica() == b.anyReplica() })
}

// lags groups the metrics by when they are overdue. Those of one scrape make one group.
func (t *Tails) lags(s *source) (lags []pane.Lag) {
	add := func(metric pane.Metric, like pane.Lag) {
		if len(like.Spans) == 0 {
			return
		}
		i := slices.IndexFunc(lags, func(lag pane.Lag) bool {
			return lag.Backlog == like.Backlog && lag.Partial == like.Partial && slices.Equal(lag.Spans, like.Spans)
		})
		if i < 0 {
			like.Spans = slices.Clone(like.Spans)
			i, lags = len(lags), append(lags, like)
		}
		if n := len(lags[i].Metrics); n == 0 || lags[i].Metrics[n-1] != metric {
			lags[i].Metrics = append(lags[i].Metrics, metric)
		}
	}
	for _, key := range t.foremost(s) {
		metric, f := key.metric, &t.families[s.families[key]]
		add(metric, pane.Lag{Spans: f.overdue})
		// The source's other metrics may be in other queues, and keep it current.
		add(metric, pane.Lag{Spans: f.backlog(), Backlog: true, Partial: f.advance.newest < s.newest-Silence})
		if !f.trail.Empty() {
			add(metric, pane.Lag{Spans: pane.Spans{f.trail}, Backlog: true, Partial: true})
		}
		slices.SortFunc(f.awaited, func(a, b pane.Span) int { return cmp.Compare(a.From, b.From) })
		for _, span := range f.awaited {
			add(metric, pane.Lag{Spans: pane.Set(span), Backlog: true, Partial: span.From <= s.newest})
		}
	}
	return lags
}

// Progress returns that of each of the sources that sent lately and has not ended. It does not read the disk.
func (s *Store) Progress(sources []plan.Source) []pane.Progress { return s.tails.Progress(sources) }
