package summary

import "github.com/pellucid-freight/terrace/internal/model/table"

// Constant is some terms of a Sum that are the same at a run of times. They are added to each other once, and not
// at each time. The zero value has none.
type Constant struct {
	total            total
	begun, fractions bool
}

// IsConstantTerm reports whether a Constant can take v.
func IsConstantTerm(v float64) bool { return isPlain(v) }

// Add takes a value for which IsConstantTerm holds.
func (c *Constant) Add(v float64) {
	if c.begun {
		c.total.add(v)
	} else {
		c.total.begin(v, true)
	}
	c.begun, c.fractions = true, c.fractions || isFraction(v)
}

// AddConstant is Add for each of c's terms, at the times from times[from] up to times[to]. It is only for a Sum, and c must have a term.
func (b *Builder) AddConstant(ref Ref, from, to int, c Constant) {
	if b.totals == nil { // It has failed.
		return
	}
	row, terms := b.totals.row(b.placeOf(ref))[from:to], b.totals.terms[from:to]
	for i := range row {
		t := &row[i]
		terms[i].Fractions = terms[i].Fractions || c.fractions
		if table.IsAbsent(t.sum) {
			*t = c.total
			continue
		}
		t.add(c.total.sum)
		t.compensation += c.total.compensation
		if t.sum == -t.compensation && c.total.sum != 0 {
			terms[i].Cancelled = true
		}
	}
}
