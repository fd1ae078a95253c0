package series

import "regexp"

// Causes of refusals.
const (
	// Conflict is the cause when the store holds another value at the same time.
	Conflict = "a different value is already stored at that time, and the first one is kept"
	// UnevenLimit is the cause when only some of Cortex's replicas have room for a series.
	UnevenLimit = "only some replicas take so large a native histogram, and too few of those answer"
)

// Refusal names samples that the store does not hold as they were sent, and never will by that write.
type Refusal struct {
	// Series indexes the series that were written.
	Series int
	Times  []int64
	Cause  string
	// ForNow is set if the store may take the samples in a later write, as it does once it has room for more series.
	ForNow bool `json:",omitempty"`
	// Kind is the cause in a form that a program can act on.
	Kind RefusalKind `json:",omitempty"`
}

// RefusalKind classes the causes of refusals. Zero means that the store did not say.
type RefusalKind uint8

const (
	// KindConflict is for a sample whose series has another value at that time.
	KindConflict RefusalKind = iota + 1
	// KindLimit is for a new series past a limit.
	KindLimit
	// KindAge is for a sample that is too old, or too far ahead.
	KindAge
	// KindInvalid is for a series or a sample that no store could keep.
	KindInvalid
)

// NamesSeriesLimit matches the ways in which stores say that they hold as many series as they may.
var NamesSeriesLimit = regexp.MustCompile(`(?i)series limit|max.series|too many series`)

// AtSeriesLimit reports whether the store turned the series away because it holds as many as it may.
func (r Refusal) AtSeriesLimit() bool { return r.ForNow && NamesSeriesLimit.MatchString(r.Cause) }

// MayLast reports whether a refusal for now may last until an operator acts, while the store takes other series.
func (r Refusal) MayLast() bool { return r.AtSeriesLimit() || r.Cause == UnevenLimit }
