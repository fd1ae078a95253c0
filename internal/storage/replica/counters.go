package replica

import (
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// Two replicas' values of one counter differ a little, so a change of replica can show a fall that would pass for a reset.
// A gauge that truly falls stores the same samples. Only the reader knows which it has, so only a reader of counters gets
// values other than those that were sent.

// TakesCounters reports whether a function of PromQL takes each fall in its window for a counter's reset.
func TakesCounters(function string) bool {
	return function == "rate" || function == "increase" || function == "irate" || function == "resets"
}

// ForCounters returns the hints of a select whose series are read as counters.
func ForCounters(hints storage.SelectHints) storage.SelectHints {
	hints.Func, hints.Range = "rate", 1
	return hints
}

// isForCounters reports whether a selector is itself the operand of such a function. One in a subquery has no range.
// It is read as any other, since a plan may summarise it apart from the function.
func isForCounters(hints storage.SelectHints) bool {
	return hints.Range > 0 && TakesCounters(hints.Func)
}

// Read says what a merge is for.
type Read struct {
	Span pane.Span
	// AsCounter keeps a change of replica from showing a fall.
	AsCounter bool
}
