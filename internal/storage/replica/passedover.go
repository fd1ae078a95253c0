package replica

import (
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// A round that is passed over is left out of every series of its target. See passOverReturn.

// isPassedOverIn reports whether any of the replica's rounds in a span is left out.
func (w *witness) isPassedOverIn(span pane.Span) bool { return anyIn(w.passedOver, span) }

func anyIn(times []int64, span pane.Span) bool {
	i, _ := slices.BinarySearch(times, span.From)
	return i < len(times) && times[i] <= span.To
}

// passedOverFrom returns the times of all replicas' rounds that are left out, from a time on.
func (l *timeline) passedOverFrom(t int64) (times []int64) {
	for _, w := range l.witnesses {
		first, _ := slices.BinarySearch(w.passedOver, t)
		times = append(times, w.passedOver[first:]...)
	}
	return times
}
