package eval

import (
	"cmp"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
)

// Steps are the times of an evaluation, in milliseconds. Step is 0 for an instant.
type Steps struct{ Start, End, Step int64 }

// Instant returns the one step at t.
func Instant(t int64) Steps { return Steps{Start: t, End: t} }

// Count returns the number of steps.
func (s Steps) Count() int {
	if s.Step == 0 {
		return 1
	}
	return int((s.End-s.Start)/s.Step) + 1
}

// At returns the time of step i.
func (s Steps) At(i int) int64 { return s.Start + int64(i)*s.Step }

// Last returns the last time, which for a request's own range may be before its end.
func (s Steps) Last() int64 { return s.At(s.Count() - 1) }

// Slice returns the steps from up to, and not including, to.
func (s Steps) Slice(from, to int) Steps { return Steps{s.At(from), s.At(to - 1), s.Step} }

// Times returns the times, each moved back by offset.
func (s Steps) Times(offset int64) []int64 {
	times := make([]int64, s.Count())
	for i := range times {
		times[i] = s.At(i) - offset
	}
	return times
}

// Ordered reports whether the order of expr's series means something. If not, they are sorted by their labels.
func (s Steps) Ordered(expr parser.Expr) bool {
	return s.Step == 0 && dialect.Contains(expr, func(node parser.Node) bool {
		switch e := node.(type) {
		case *parser.Call:
			return sorts(e)
		case *parser.AggregateExpr:
			return e.Op == parser.TOPK || e.Op == parser.BOTTOMK
		}
		return false
	})
}

// Stretch is the steps with the indexes From up to, and not including, To.
type Stretch struct{ From, To int }

// Len returns the number of steps.
func (s Stretch) Len() int { return s.To - s.From }

// Stretches returns each longest stretch of steps whose mark is want.
func Stretches(marks []bool, want bool) []Stretch {
	var all []Stretch
	for i, mark := range marks {
		switch {
		case mark != want:
		case i > 0 && marks[i-1] == want:
			all[len(all)-1].To++
		default:
			all = append(all, Stretch{i, i + 1})
		}
	}
	return all
}

// maxRawStretches caps how many times one query goes to raw. Each time selects every series again,
// so past a few it is cheaper to take the steps in between from raw as well.
const maxRawStretches = 4

// JoinMarks marks the shortest stretches that lie between marked steps, until at most maxRawStretches of marked steps are left.
func JoinMarks(marks []bool) {
	between := slices.DeleteFunc(Stretches(marks, false), func(s Stretch) bool { return s.From == 0 || s.To == len(marks) })
	slices.SortStableFunc(between, func(a, b Stretch) int { return cmp.Compare(a.Len(), b.Len()) })
	for _, s := range between[:max(0, len(between)-(maxRawStretches-1))] {
		for i := s.From; i < s.To; i++ {
			marks[i] = true
		}
	}
}

// FormatTime spells a time in Unix milliseconds for a message.
func FormatTime(t int64) string { return time.UnixMilli(t).UTC().Format(time.RFC3339Nano) }
