package cardinality

import (
	"cmp"
	"slices"
)

// Kind says what an Offender is.
type Kind string

// A Writer is refused new sources, and the others new series. A Node is full, with no one metric or source to blame.
const (
	Metric Kind = "metric"
	Source Kind = "source"
	Team   Kind = "team"
	Writer Kind = "writer"
	Node   Kind = "node"
)

// Offender is what a limit has lately refused.
type Offender struct {
	Kind Kind   `json:"kind"`
	Name string `json:"name"`
	// Cause is what a sender was last told, and Example a series that it was told so for.
	Cause   string `json:"cause"`
	Example string `json:"example"`
	// Refusals counts a series each time that it is sent. Last is the time of the newest, in Unix milliseconds.
	Refusals int64 `json:"refusals"`
	Last     int64 `json:"last"`
}

// Offenders has each offender once, the most refused first.
type Offenders []Offender

// Add takes in more refusals. It changes the list in place, as append does.
func (all Offenders) Add(more ...Offender) Offenders {
	for _, next := range more {
		at := slices.IndexFunc(all, func(o Offender) bool { return o.Kind == next.Kind && o.Name == next.Name })
		if at < 0 {
			all = append(all, next)
			continue
		}
		refusals := all[at].Refusals + next.Refusals
		if next.Last >= all[at].Last {
			all[at] = next
		}
		all[at].Refusals = refusals
	}
	slices.SortStableFunc(all, func(a, b Offender) int { return cmp.Compare(b.Refusals, a.Refusals) })
	return all
}
