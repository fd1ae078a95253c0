//go:build linux

package ledger

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
	"unique"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

// fingerprint stands for a sample's value. The query API shows only its coarse part.
type fingerprint struct{ exact, coarse string }

var stale = fingerprint{"stale", "stale"}

func fingerprintOf(s series.Sample) fingerprint {
	h := s.H
	switch {
	case h == nil && value.IsStaleNaN(s.F), h != nil && value.IsStaleNaN(h.Sum):
		return stale
	case h == nil:
		return fingerprint{strconv.FormatUint(math.Float64bits(s.F), 16), fmt.Sprint(s.F)}
	}
	// As in Prometheus, sums are compared by their bits, so two NaNs can differ.
	sum := math.Float64bits(h.Sum)
	exact := fmt.Sprint(h.CounterResetHint == histogram.GaugeType, h.Schema, h.ZeroThreshold, h.ZeroCount, h.Count, sum, h.CustomValues)
	for side, buckets := range []histogram.BucketIterator[float64]{h.PositiveBucketIterator(), h.NegativeBucketIterator()} {
		for buckets.Next() {
			if buckets.At().Count != 0 {
				exact += fmt.Sprintf(" %d/%d:%v", side, buckets.At().Index, buckets.At().Count)
			}
		}
	}
	return fingerprint{exact, fmt.Sprint(h.Count, h.Sum)}
}

func TestFingerprintsTellApartWhatPrometheusDoes(t *testing.T) {
	one, other := &histogram.FloatHistogram{Sum: math.NaN()}, &histogram.FloatHistogram{Sum: math.Float64frombits(0x7ff0000000000bad)}
	if one.Equals(other) || fingerprintOf(series.Sample{H: one}) == fingerprintOf(series.Sample{H: other}) {
		t.Error("two histograms whose sums are different NaNs pass for one")
	}
}

// ledger is all that clients have sent and been told.
type ledger struct {
	t *testing.T

	mu     sync.Mutex
	series map[string]*account
	counts map[string]int
}

// account is the record of one series.
type account struct {
	labels labels.Labels
	slots  map[int64]*slot
}

// slot is the record of one series at one time.
type slot struct {
	sent, refused []unique.Handle[fingerprint]
	// settled is the value that was first acknowledged or read. From settledAt on, every read must have it.
	settled   unique.Handle[fingerprint]
	settledAt time.Time
}

func newLedger(t *testing.T) *ledger {
	l := &ledger{t: t, series: map[string]*account{}, counts: map[string]int{}}
	t.Cleanup(func() { t.Log(l.counts) })
	return l
}

func (l *ledger) count(event string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.counts[event]++
}

// violate must be called with l.mu held.
func (l *ledger) violate(kind, format string, args ...any) {
	l.counts["BROKEN: "+kind]++
	if l.counts["BROKEN: "+kind] <= 4 {
		l.t.Errorf("%s %s: %.900s", time.Now().Format(time.TimeOnly), kind, fmt.Sprintf(format, args...))
	}
}

// nameOf returns a series' labels as a user sees those of each replica.
func nameOf(stored labels.Labels) labels.Labels {
	replica := stored.Get("__terrace_replica")
	if replica == "" {
		return stored
	}
	return labels.NewBuilder(stored).Del("__terrace_replica").Set("__replica__", replica[1:]).Labels()
}

// send must come before a write leaves.
func (l *ledger) send(write []series.Series) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, one := range write {
		name := nameOf(one.Labels)
		key := name.String()
		if l.series[key] == nil {
			l.series[key] = &account{name, map[int64]*slot{}}
		}
		slots := l.series[key].slots
		for _, sample := range one.Samples {
			if slots[sample.T] == nil {
				slots[sample.T] = new(slot)
			}
			s, sent := slots[sample.T], unique.Make(fingerprintOf(sample))
			if !slices.Contains(s.sent, sent) {
				s.sent = append(s.sent, sent)
			}
		}
	}
}

// outcome is what a reply said of a sample.
type outcome int

const (
	accepted outcome = iota
	conflicting
	// acceptedUnlessContested is for a 400, which does not name every conflict.
	acceptedUnlessContested
)

func (l *ledger) answered(write []series.Series, outcomeOf func(series int, at int64) outcome) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, one := range write {
		key := nameOf(one.Labels).String()
		for _, sample := range one.Samples {
			s, sent := l.series[key].slots[sample.T], unique.Make(fingerprintOf(sample))
			switch told := outcomeOf(i, sample.T); {
			case told == conflicting:
				l.counts["samples refused"]++
				s.refused = append(s.refused, sent)
				if len(s.sent) == 1 || s.settled == sent {
					l.violate("false conflict", "at %d, %v of %s", sample.T, sent.Value(), key)
				}
			case told == accepted || len(s.sent) == 1:
				l.counts["samples acknowledged"]++
				if !s.isSettledButForHint(sent.Value()) {
					l.settle(s, sent, key, sample.T)
				}
			}
		}
	}
}

// isSettledButForHint reports whether a histogram differs from the settled one only in whether it is a gauge.
// As in Prometheus that is a repeat, and reads must go on showing the first.
func (s *slot) isSettledButForHint(sent fingerprint) bool {
	if s.settledAt.IsZero() || s.settled.Value() == sent {
		return false
	}
	_, numbers, isHistogram := strings.Cut(sent.exact, " ")
	_, settled, _ := strings.Cut(s.settled.Value().exact, " ")
	return isHistogram && numbers == settled
}

func (l *ledger) settle(s *slot, value unique.Handle[fingerprint], key string, at int64) {
	if s.settledAt.IsZero() {
		s.settled, s.settledAt = value, time.Now()
	}
	if s.settled != value || slices.Contains(s.refused, value) {
		l.violate("two values", "at %d, %v after %v, and %d refused, of %s", at, value.Value(), s.settled.Value(), len(s.refused), key)
	}
}

// question is a read of some series from one time to another, inclusive.
type question struct {
	matchers []*labels.Matcher
	from, to int64
	// asOf is the moment before which whatever was settled must be in the answer.
	asOf time.Time
}

func (q question) selects(name labels.Labels) bool {
	return !slices.ContainsFunc(q.matchers, func(m *labels.Matcher) bool { return !m.Matches(name.Get(m.Name)) })
}

func (q question) needs(at int64, s *slot) bool {
	return q.from <= at && at <= q.to && !s.settledAt.IsZero() && s.settledAt.Before(q.asOf)
}

// answer is the samples of a read that succeeded.
type answer struct {
	samples map[string]map[int64]fingerprint
	// A coarse answer has no staleness markers, and no exact fingerprints.
	coarse, warned bool
}

func (a *answer) add(key string, at int64, value fingerprint) error {
	if a.samples == nil {
		a.samples = map[string]map[int64]fingerprint{}
	}
	if a.samples[key] == nil {
		a.samples[key] = map[int64]fingerprint{}
	}
	if _, twice := a.samples[key][at]; twice {
		return fmt.Errorf("%w: two samples at %d of %s", errMalformed, at, key)
	}
	a.samples[key][at] = value
	return nil
}

// check holds an answer to the record. One with a warning may lack samples.
func (l *ledger) check(route string, q question, a answer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.counts["reads by "+route]++
	for key, samples := range a.samples {
		known := l.series[key]
		if known == nil || !q.selects(known.labels) {
			l.violate("stray series", "%s of %v gave %s", route, q.matchers, key)
			continue
		}
		l.counts["samples read"] += len(samples)
		for at, got := range samples {
			l.checkSample(route, key, at, known.slots[at], got)
		}
	}
	if a.warned {
		l.counts["reads with a warning"]++
		return
	}
	for key, known := range l.series {
		if !q.selects(known.labels) {
			continue
		}
		shown := a.samples[key]
		for at, s := range known.slots {
			_, found := shown[at]
			if !found && q.needs(at, s) && (!a.coarse || s.settled.Value() != stale) {
				l.violate("lost sample", "%s of %v lacks the one at %d, settled at %s, of %s", route, q.matchers, at, s.settledAt.Format(time.StampMilli), key)
			}
		}
	}
}

func (l *ledger) checkSample(route, key string, at int64, s *slot, got fingerprint) {
	if s == nil {
		l.violate("stray sample", "%s gave %v at %d of %s", route, got, at, key)
		return
	}
	allowed := s.sent
	if !s.settledAt.IsZero() {
		allowed = []unique.Handle[fingerprint]{s.settled}
	}
	fits := func(sent unique.Handle[fingerprint]) bool {
		return sent.Value() == got || got.exact == "" && sent.Value().coarse == got.coarse
	}
	if !slices.ContainsFunc(allowed, fits) {
		l.violate("wrong value", "%s gave %v for %v at %d of %s", route, got, allowed[0].Value(), at, key)
	} else if got.exact != "" {
		l.settle(s, unique.Make(got), key, at)
	}
}

// checkLookUp holds a look-up to the record. textsOf returns what it must list for a series.
func (l *ledger) checkLookUp(route string, q question, listed []string, textsOf func(labels.Labels) []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.counts["look-ups"]++
	slices.Sort(listed)
	for _, known := range l.series {
		if !q.selects(known.labels) || !known.hasAnyFor(q) {
			continue
		}
		for _, text := range textsOf(known.labels) {
			_, found := slices.BinarySearch(listed, text)
			if !found {
				l.violate("short look-up", "%s of %v lacks %s", route, q.matchers, text)
			}
		}
	}
}

func (a *account) hasAnyFor(q question) bool {
	for at, s := range a.slots {
		if q.needs(at, s) {
			return true
		}
	}
	return false
}
