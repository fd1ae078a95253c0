package native

import (
	"errors"
	"maps"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/parser/posrange"
	"github.com/prometheus/prometheus/util/annotations"
)

// Merges is the set of operations that met histograms with different custom bounds, and kept only the bounds that
// those share. A quantile may then be far coarser than its reader expects, so Prometheus adds a notice for each.
type Merges uint8

// The members, as blocks store them.
const (
	InAggregation Merges = 1 << iota
	InAddition
	InSubtraction

	AllMerges = InAggregation | InAddition | InSubtraction
)

// operations is indexed by bit.
var operations = [...]annotations.HistogramOperation{annotations.HistogramAgg, annotations.HistogramAdd, annotations.HistogramSub}

// MergesOf returns the merges that notices tell of.
func MergesOf(notices annotations.Annotations) (m Merges) {
	for _, notice := range notices {
		for bit, operation := range operations {
			if errors.Is(notice, annotations.MismatchedCustomBucketsHistogramsInfo) && strings.Contains(notice.Error(), "during "+operation.String()) {
				m |= 1 << bit
			}
		}
	}
	return m
}

// Tell adds Prometheus's notices for m.
func (m Merges) Tell(notices *annotations.Annotations, where posrange.PositionRange) {
	for bit, operation := range operations {
		if m&(1<<bit) != 0 {
			notices.Add(annotations.NewMismatchedCustomBucketsHistogramsInfo(where, operation))
		}
	}
}

// Hush returns a function that takes back the notices about merges which have been added since.
func Hush(notices *annotations.Annotations) func() {
	before := maps.Clone(*notices)
	return func() {
		maps.DeleteFunc(*notices, func(key string, notice error) bool {
			return before[key] == nil && errors.Is(notice, annotations.MismatchedCustomBucketsHistogramsInfo)
		})
	}
}

// ShowsBuckets reports whether the value of a node may depend on the buckets of the histograms that it reads.
// If not, as under histogram_count, merged bounds change nothing and Prometheus has no notice.
func ShowsBuckets(node parser.Node) bool {
	switch e := node.(type) {
	case *parser.VectorSelector:
		return true
	case *parser.Call:
		if name := e.Func.Name; name == "histogram_count" || name == "histogram_sum" || name == "histogram_avg" {
			return false
		}
	}
	for child := range parser.ChildrenIter(node) {
		if ShowsBuckets(child) {
			return true
		}
	}
	return false
}
