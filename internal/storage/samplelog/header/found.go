package header

import (
	"cmp"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// MaxFound is the most sources that a search by name lists.
const MaxFound = 5

// Found is the outcome of a search for sources by name.
type Found struct {
	// Exact means that they have that very name. Those that only contain it are then left out.
	Exact bool
	// Sources are the first of Total, by name.
	Sources []FoundSource
	Total   int
}

// FoundSource is one source that a search has found.
type FoundSource struct {
	Source plan.Source
	Shard  int
	Region string
	// Newest is the time of its newest sample of any kind, or later. It is 0 if it has none.
	Newest int64
	// Agents are those that have added samples to it, the best to ask first.
	Agents []Agent
}

// Join returns the outcome of a search in the logs of both.
func (f Found) Join(other Found) Found {
	switch {
	case f.Exact && !other.Exact:
		return f
	case other.Exact && !f.Exact:
		return other
	}
	all := slices.Concat(f.Sources, other.Sources)
	slices.SortFunc(all, func(a, b FoundSource) int { return cmp.Compare(a.Source, b.Source) })
	return Found{Exact: f.Exact, Sources: all[:min(len(all), MaxFound)], Total: f.Total + other.Total}
}
