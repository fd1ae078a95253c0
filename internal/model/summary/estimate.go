package summary

// estimate is a value, and the interval that the exact one lies in.
type estimate struct{ value, low, high float64 }

func exactly(v float64) estimate { return estimate{v, v, v} }

// presence says whether a group has a value. If that is open, the time is undecided.
type presence int

const (
	absent presence = iota
	present
	open
)
