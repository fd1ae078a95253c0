package census

import (
	"encoding/binary"
	"maps"
	"slices"
	"unique"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// Stopped is the metrics that one source has left unended, and from when each counts as silent. Its zero value has none.
//
// An aggregator keeps one for a day for each pod that has ended without markers. Pods of one kind have the same metrics,
// so each set of those is in memory once.
type Stopped struct {
	// stops are in order of time, with one for each.
	stops []stoppedSet
}

type stoppedSet struct {
	since   int64
	metrics metricSet
}

// metricSet is the keyOf some sorted metrics.
type metricSet = unique.Handle[string]

func metricsIn(set metricSet) (metrics pane.Metrics) {
	for key := []byte(set.Value()); len(key) > 0; key = key[4:] {
		metrics = append(metrics, pane.Metric(binary.LittleEndian.Uint32(key)))
	}
	return metrics
}

func setOf(metrics pane.Metrics) metricSet {
	slices.Sort(metrics)
	return unique.Make(keyOf(metrics))
}

// joined returns the set of all that some have.
func joined(stops []stoppedSet) metricSet {
	if len(stops) == 1 {
		return stops[0].metrics
	}
	var all pane.Metrics
	for _, stop := range stops {
		all = append(all, metricsIn(stop.metrics)...)
	}
	return setOf(all)
}

// StoppedOf takes the time from which each metric counts as silent.
func StoppedOf(byMetric map[pane.Metric]int64) (s Stopped) {
	bySince := map[int64]pane.Metrics{}
	for metric, since := range byMetric {
		bySince[since] = append(bySince[since], metric)
	}
	for _, since := range slices.Sorted(maps.Keys(bySince)) {
		s.stops = append(s.stops, stoppedSet{since, setOf(bySince[since])})
	}
	return s
}

// ByMetric is the reverse of StoppedOf. The map is the caller's.
func (s Stopped) ByMetric() map[pane.Metric]int64 {
	byMetric := map[pane.Metric]int64{}
	for _, stop := range s.stops {
		for _, metric := range metricsIn(stop.metrics) {
			byMetric[metric] = stop.since
		}
	}
	return byMetric
}

// IsEmpty reports whether no metric is silent.
func (s Stopped) IsEmpty() bool { return len(s.stops) == 0 }

// After leaves out the metrics that were silent by some time.
func (s Stopped) After(t int64) Stopped {
	for len(s.stops) > 0 && s.stops[0].since <= t {
		s.stops = s.stops[1:]
	}
	return s
}
