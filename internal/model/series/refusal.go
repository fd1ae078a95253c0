package series

// Conflict is the cause of a refusal when the store holds another value at the same time.
const Conflict = "a different value is already stored at that time, and the first one is kept"

// Refusal names samples that the store does not hold as they were sent, and never will by that write.
type Refusal struct {
	// Series indexes the series that were written.
	Series int
	Times  []int64
	Cause  string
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
