package check

import (
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

// Verdict is what the checker makes of an answer. Any but Right counts as never arriving.
type Verdict string

// The verdicts.
const (
	Right   Verdict = "right"
	Wrong   Verdict = "wrong"
	Loose   Verdict = "loose"
	Stale   Verdict = "stale"
	Refused Verdict = "refused"
	Failed  Verdict = "failed"
)

type fault struct {
	verdict Verdict
	detail  string
	// at is the time whose values are wrong, if that is the fault.
	at int64
}

func wrong(format string, args ...any) *fault {
	return &fault{verdict: Wrong, detail: fmt.Sprintf(format, args...)}
}

// Points counts the points of answers that were compared.
type Points struct {
	// Exact points had one right value, up to roundoff and the answer's bound.
	Exact int64 `json:"exact"`
	// Interval points depended on a write in flight, so a range of values was accepted.
	Interval int64 `json:"interval"`
	// Rounded points are those of either kind in answers that were rounded.
	Rounded int64 `json:"rounded"`
	// sharp is the newest step that had points, all of them exact and without an error bound, or 0.
	sharp int64
}

type returned struct {
	series int
	value  float64
}

// judge compares an answer's data with what its claim allows, at the given steps, which are some of the claim's.
func (p *program) judge(r *Response, c claim, times []int64, target float64) (Points, *fault) {
	var points Points
	steps, largest, f := p.sort(r, c, times)
	if f == nil && p.rounded(c) {
		f = judgeRounding(r, c)
	}
	if f != nil {
		return points, f
	}
	if b := c.bound; b.Absolute > roundoff && b.Relative*largest+b.Absolute > target*largest*(1+roundoff) {
		return points, &fault{verdict: Loose, detail: fmt.Sprintf("an absolute error of %v misses the target even on the largest value, %v", b.Absolute, largest)}
	}

	shown := make([]bool, len(p.series.labels))
	for i, t := range times {
		if c.leavesOut(t) {
			continue
		}
		before := points.Interval
		if f := p.judgeStep(t, steps[i], c, shown, &points); f != nil {
			f.at = t
			return points, f
		}
		if len(steps[i]) > 0 && points.Interval == before && c.bound.Relative <= roundoff && c.bound.Absolute <= roundoff {
			points.sharp = t
		}
	}
	return points, nil
}

func (p *program) judgeStep(t int64, step []returned, c claim, shown []bool, points *Points) *fault {
	values := p.at(t, c.view)
	clear(shown)
	for _, got := range step {
		want := values[got.series]
		allowed := c.bound
		if p.rounded(c) {
			points.Rounded++
			if want.whole() || isBucket(p.series.labels[got.series]) {
				allowed = bound{}
			}
		}
		if !want.within(allowed).holds(got.value) {
			return wrong("%s at %d is %v, want %v within %+v", p.series.labels[got.series], t, got.value, want, allowed)
		}
		shown[got.series] = true
		if want.doubt {
			points.Interval++
		} else {
			points.Exact++
		}
	}
	if p.cut != nil {
		return p.judgeCut(t, values, shown, c.bound)
	}
	for series, want := range values {
		if want.presence == certain && !shown[series] {
			return wrong("%s at %d is missing, want %v", p.series.labels[series], t, want)
		}
	}
	return nil
}

// sort checks the shape of the data, and returns its points at each of times, and its largest finite magnitude.
func (p *program) sort(r *Response, c claim, times []int64) (steps [][]returned, largest float64, f *fault) {
	if want := map[bool]string{true: "vector", false: "matrix"}[c.step == 0]; r.Data.ResultType != want {
		return nil, 0, wrong("resultType is %q, want %q", r.Data.ResultType, want)
	}
	if c.leftOut != nil && len(r.Data.Result) == 0 {
		return nil, 0, wrong("the answer leaves out steps, and is empty")
	}
	var seen dictionary
	steps, step := make([][]returned, len(times)), max(c.step, 1)
	for n, s := range r.Data.Result {
		ls, points := labels.FromMap(s.Metric), s.Values
		if s.Value != nil {
			points = []Point{{T: c.last, V: s.Value.V}}
		}
		switch {
		case s.Value != nil && s.Value.T != c.asked:
			return nil, 0, wrong("%s has the timestamp %d, and %d was asked for", ls, s.Value.T, c.asked)
		case seen.add(ls) != n:
			return nil, 0, wrong("%s is in the answer twice", ls)
		case len(points) == 0 || len(s.Histograms) > 0 || (s.Value != nil) != (c.step == 0):
			return nil, 0, wrong("%s does not hold float samples in the form of its resultType", ls)
		}
		series, known := p.series.find(ls)
		for i, point := range points {
			switch at, judged := slices.BinarySearch(times, point.T); {
			case point.T < c.start || point.T > c.last || (point.T-c.start)%step != 0 || i > 0 && point.T <= points[i-1].T:
				return nil, 0, wrong("%s has a point at %d, which is out of order or not a step from %d to %d", ls, point.T, c.start, c.last)
			case c.leavesOut(point.T):
				return nil, 0, wrong("%s has a point at %d, which the answer says that it leaves out", ls, point.T)
			case !judged:
			case !known:
				return nil, 0, wrong("%s at %d is %v, want nothing", ls, point.T, point.V)
			default:
				steps[at] = append(steps[at], returned{series, point.V})
			}
			if magnitude := math.Abs(point.V); magnitude > largest && !math.IsInf(magnitude, 0) {
				largest = magnitude
			}
		}
	}
	return steps, largest, nil
}

// judgeCut checks that topk or bottomk chose enough members, and left out none that beats a chosen one beyond doubt.
func (p *program) judgeCut(t int64, values []value, shown []bool, b bound) *fault {
	type contest struct {
		chosen                 int
		weakest, strongest     int
		weakestBest, leftWorst float64
	}
	contests := make([]contest, p.contests)
	for i := range contests {
		contests[i] = contest{strongest: -1, weakestBest: math.Inf(1), leftWorst: math.Inf(-1)}
	}
	for series, v := range values {
		c, v := &contests[p.contest[series]], v.within(b)
		// NaN loses to every number, in either direction.
		worst, best := v.lo, v.hi
		if p.cut.Op == parser.BOTTOMK {
			worst, best = -v.hi, -v.lo
		}
		if v.nan {
			worst = math.Inf(-1)
		}
		switch {
		case shown[series]:
			c.chosen++
			if best < c.weakestBest {
				c.weakest, c.weakestBest = series, best
			}
		case v.presence == certain && (c.strongest < 0 || worst > c.leftWorst):
			c.strongest, c.leftWorst = series, worst
		}
	}
	names := p.series.labels
	for _, c := range contests {
		switch {
		case c.chosen > p.k:
			return wrong("%s at %d has %d members, want %d", p.cut.Op, t, c.chosen, p.k)
		case c.strongest < 0:
		case c.chosen < p.k:
			return wrong("%s at %d has only %d members, and lacks %s", p.cut.Op, t, c.chosen, names[c.strongest])
		case c.leftWorst > c.weakestBest:
			return wrong("%s at %d has %s, which is %v, but not %s, which is %v",
				p.cut.Op, t, names[c.weakest], values[c.weakest], names[c.strongest], values[c.strongest])
		}
	}
	return nil
}
