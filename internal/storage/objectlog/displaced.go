package objectlog

import (
	"context"
	"slices"
)

// maxDisplacedBytes bounds the values that one gap lists, since every manifest has them until the gap is cleared.
const maxDisplacedBytes = 1 << 20

// DisplacedValue is a lost sample whose place another value has taken.
type DisplacedValue struct {
	// At is its time, in Unix milliseconds, and Text describes it for an admin.
	At   int64
	Text string
}

// Displaced lists the lost samples of a gap that could not come back. Manifests keep it until the gap is cleared.
type Displaced struct {
	// Values has the Text of each, sorted.
	Values []string `cbor:",omitempty"`
	// IsFull says that there were more, which only their owners have logged.
	IsFull bool `cbor:",omitempty"`
}

// equal relies on a list's only growing.
func (d Displaced) equal(other Displaced) bool {
	return len(d.Values) == len(other.Values) && d.IsFull == other.IsFull
}

// take adds those of some values that a gap covers and has room for, and returns the others.
func (g *storedGap) take(values []DisplacedValue) (rest []DisplacedValue) {
	listed := g.Displaced.Values
	room := maxDisplacedBytes
	for _, text := range listed {
		room -= len(text)
	}
	var added []string
	for _, value := range values {
		_, isListed := slices.BinarySearch(listed, value.Text)
		switch {
		case isListed: // An agent repeats a resend whose reply it did not get.
		case value.At < g.From || value.At > g.To:
			rest = append(rest, value)
		case len(value.Text) > room:
			g.Displaced.IsFull = true
			rest = append(rest, value)
		default:
			room -= len(value.Text)
			added = append(added, value.Text)
		}
	}
	all := slices.Concat(listed, added)
	slices.Sort(all)
	g.Displaced.Values = slices.Compact(all)
	return rest
}

// NoteDisplaced lists each of some values under an open gap that covers it, and returns once every later owner will
// know that. It returns those that no gap could list.
func (l *Log) NoteDisplaced(ctx context.Context, values []DisplacedValue) (unlisted []DisplacedValue, _ error) {
	l.mu.Lock()
	l.gaps = slices.Clone(l.gaps) // Manifests share the slice.
	for i := range l.gaps {
		if l.gaps[i].ClearedAt == 0 {
			values = l.gaps[i].take(values)
		}
	}
	l.mu.Unlock()
	return values, l.SaveGaps(ctx)
}

// Displaced returns the list of a gap. The caller must not change it.
func (l *Log) Displaced(ctx context.Context, gapID string) (Displaced, error) {
	err := l.barrier(ctx)
	if err != nil {
		return Displaced{}, err
	}
	gap, err := l.findGap(gapID)
	return gap.Displaced, err
}
