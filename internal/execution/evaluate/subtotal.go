package evaluate

import (
	"github.com/pellucid-freight/terrace/internal/execution/summary"
)

// subtotalTimes is the least number of times for which subtotals are quicker than a builder.
const subtotalTimes = 8

// subtotals add up a feed's floats group by group, for a Sum over many times. A builder lays its sums out
// time by time, so adding one series to it touches as many arrays as there are times.
type subtotals struct {
	// groups is indexed by summary.Ref.
	groups []subtotal
	bytes  int64
}

type subtotal struct {
	// always adds up the series that have one value at all times, as most do that ended inside a long window.
	always term
	each   []term
}

// term is a compensated sum of finite floats.
type term struct {
	sum, carry float64
	present    bool
}

// add finds the same rounding error as Prometheus's kahansum.Inc, without a branch.
func (t *term) add(v float64) {
	sum := t.sum + v
	taken := sum - t.sum
	t.carry += (t.sum - (sum - taken)) + (v - taken)
	t.sum, t.present = sum, true
}

// add takes a tame column of n times.
func (s *subtotals) add(ref summary.Ref, c *column, n int) {
	const termBytes = 24
	if more := int(ref) + 1 - len(s.groups); more > 0 {
		s.groups = append(s.groups, make([]subtotal, more)...)
		s.bytes += 2 * termBytes * int64(more)
	}
	g := &s.groups[ref]
	if c.constant {
		g.always.add(c.floats[0])
		return
	}
	if g.each == nil {
		g.each, s.bytes = make([]term, n), s.bytes+termBytes*int64(n)
	}
	each, floats := g.each[c.from:c.to], c.floats[c.from:c.to]
	for i, state := range c.states[c.from:c.to] {
		if state == isFloat {
			each[i].add(floats[i])
		}
	}
}

// flush moves the subtotals into a builder of n times.
func (s *subtotals) flush(b *summary.Builder, n int) {
	for i := 0; i < n && len(s.groups) > 0; i++ {
		for ref := range s.groups {
			g := &s.groups[ref]
			t := g.always
			if g.each != nil && g.each[i].present {
				t.add(g.each[i].sum)
				t.carry += g.each[i].carry
			}
			if t.present {
				b.Add(summary.Ref(ref), i, t.sum+t.carry)
			}
		}
	}
	*s = subtotals{}
}
