package pane

import (
	"slices"

	"github.com/cespare/xxhash/v2"
)

// Metric is the hash of a metric's name, which is a tenth of its size. Two names may share one. That can cost
// an evaluation or count a source as behind for one more query, and never hides a write or a late source.
type Metric uint32

// MetricOf returns the hash of a name.
func MetricOf(name string) Metric { return Metric(xxhash.Sum64String(name)) }

// Metrics is a sorted set of metrics. The empty set stands for all metrics.
type Metrics []Metric

// MetricsOf returns the set of the given names.
func MetricsOf(names ...string) (set Metrics) {
	for _, name := range names {
		set = append(set, MetricOf(name))
	}
	slices.Sort(set)
	return slices.Compact(set)
}

// Meets reports whether m and o have a metric in common. It is quickest if o is the smaller.
func (m Metrics) Meets(o Metrics) bool {
	return len(m) == 0 || len(o) == 0 || slices.ContainsFunc(o, func(metric Metric) bool {
		_, found := slices.BinarySearch(m, metric)
		return found
	})
}

// MostMetrics is the most that a change names. One of more says that all may have changed.
const MostMetrics = 256

// Union returns the metrics in m or o, or all metrics if those are over MostMetrics.
func (m Metrics) Union(o Metrics) Metrics {
	both := slices.Concat(m, o)
	slices.Sort(both)
	both = slices.Compact(both)
	if len(m) == 0 || len(o) == 0 || len(both) > MostMetrics {
		return nil
	}
	return both
}
