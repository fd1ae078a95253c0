package pairs

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// Kind is a kind of wrong point.
type Kind string

const (
	// Reset is a counter that seems to have been reset.
	Reset Kind = "reset"
	// Torn is a histogram, a ratio or a sum whose parts are of different moments.
	Torn Kind = "torn"
	// Double is a series or a sample too many.
	Double Kind = "double"
	// Join is a join that fails for that.
	Join Kind = "join"
	// Gap is a value that is absent or too low.
	Gap Kind = "gap"

	right Kind = ""
)

// Kinds lists them all.
var Kinds = []Kind{Reset, Torn, Double, Join, Gap}

// Step is the time between the points that are judged.
const Step = 5 * second

// check is a query, the kinds of error that too high and too low a value are, and the error that is allowed.
type check struct {
	expr               string
	high, low          Kind
	relative, absolute float64
}

// recordedCounter is the check of the values that rate and its like are given. It is read as their operand would be.
const recordedCounter = "shard:requests"

// checks have $w for a window of four intervals.
var checks = []check{
	{expr: "sum by (name) (resets(requests_total[$w]))", high: Reset, low: Gap},
	{expr: "resets(shard:requests[$w])", high: Reset, low: Gap},
	{expr: "sum by (name) (increase(requests_total[15m]))", high: Reset, low: Gap, relative: 0.15},
	{expr: "sum by (name) (increase(stamped_total[15m]))", high: Reset, low: Gap, relative: 0.15},
	{expr: "increase(shard:requests[15m])", high: Reset, low: Gap, relative: 0.15},
	{expr: "histogram_quantile(0.99, sum by (name, le) (rate(lat_bucket[$w])))", high: Torn, low: Torn, relative: 1e-6},
	{expr: "histogram_quantile(0.99, sum by (name, le) (rate(host:lat_bucket[$w])))", high: Torn, low: Torn, relative: 1e-6},
	{expr: "histogram_quantile(0.99, rate(shard:lat_bucket[$w]))", high: Torn, low: Torn, relative: 1e-6},
	{expr: "sum by (name) (rate(errors_total[$w])) / sum by (name) (rate(requests_total[$w]))", high: Torn, low: Torn, relative: 1e-6},
	{expr: "sum by (name) (requests_total - left_total - right_total)", high: Torn, low: Torn},
	{expr: "shard:requests - shard:left - shard:right", high: Torn, low: Torn},
	{expr: "count by (name) (state)", high: Double, low: Gap},
	{expr: "count by (name) (name:state)", high: Double, low: Gap},
	{expr: "count by (name) (host:state)", high: Double, low: Gap},
	{expr: "sum by (name) (count_over_time(requests_total[5m]))", high: Double, low: Gap, absolute: 1},
	{expr: "count(load * on (name) group_left (v) state) > bool 0", high: Join, low: Join},
	{expr: "count(load * on (name) group_left (v) name:state) > bool 0", high: Join, low: Join},
	{expr: "min by (name) (up)", high: Gap, low: Gap},
	{expr: "max by (name) (load)", high: Gap, low: Gap, absolute: 12},
	{expr: recordedCounter, high: Gap, low: Gap, relative: 0.01},
}

// verdict returns the kind of error in a value, given the truth's answers around its time.
func (c check) verdict(v float64, near []float64) Kind {
	if v == near[len(near)/2] {
		return right
	}
	present := slices.DeleteFunc(slices.Clone(near), math.IsNaN)
	switch {
	case math.IsNaN(v) && len(present) == len(near):
		return Gap
	case math.IsNaN(v):
		return right
	case len(present) == 0:
		return Double
	case v > slices.Max(present)*(1+c.relative)+c.absolute:
		return c.high
	case v < slices.Min(present)*(1-c.relative)-c.absolute:
		return c.low
	}
	return right
}

// Tally counts, by kind, the points that could have had an error and those that had it.
type Tally struct {
	Points, Wrong map[Kind]int
	// Unexcused counts the wrong points at which the replicas do not differ: each that has an answer has a right one.
	Unexcused map[Kind]int
}

func newTally() Tally {
	return Tally{Points: map[Kind]int{}, Wrong: map[Kind]int{}, Unexcused: map[Kind]int{}}
}

func (t Tally) String() string {
	var parts []string
	for _, kind := range Kinds {
		parts = append(parts, fmt.Sprintf("%s %d of %d (%d unexcused)", kind, t.Wrong[kind], t.Points[kind], t.Unexcused[kind]))
	}
	return strings.Join(parts, ", ")
}

// Asker runs a range query at every Step from one time to another.
type Asker func(ctx context.Context, expr string, from, to int64) (promql.Matrix, error)

var engine = promql.NewEngine(promql.EngineOpts{MaxSamples: 1e9, Timeout: time.Hour, LookbackDelta: 5 * time.Minute})

func askerOf(store storage.Queryable) Asker {
	return func(ctx context.Context, expr string, from, to int64) (promql.Matrix, error) {
		read := store
		if expr == recordedCounter {
			read = asCounters{store}
		}
		q, err := engine.NewRangeQuery(ctx, read, nil, expr, time.UnixMilli(from), time.UnixMilli(to), time.Duration(Step)*time.Millisecond)
		if err != nil {
			return nil, err
		}
		return q.Exec(ctx).Matrix() // Closing the query would recycle the points.
	}
}

// asCounters has each select made as for a function of counters.
type asCounters struct{ store storage.Queryable }

func (c asCounters) Querier(from, to int64) (storage.Querier, error) {
	q, err := c.store.Querier(from, to)
	return counterQuerier{q}, err
}

type counterQuerier struct{ storage.Querier }

func (q counterQuerier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	return q.Querier.Select(ctx, sorted, new(replica.ForCounters(*hints)), matchers...)
}

// Merged asks what a read shows once all of a trace has been stored.
func (tr Trace) Merged() Asker { return askerOf(replica.View(newStore(tr.stored()))) }

// Alone asks the samples of one replica.
func (tr Trace) Alone(name string) Asker {
	return askerOf(newStore(slices.DeleteFunc(slices.Clone(tr.Sent), func(s Sent) bool { return s.Replica != name })))
}

// Live asks each step at its own time, of what had been acknowledged by then.
func (tr Trace) Live() Asker {
	st := newStore(tr.stored())
	return func(ctx context.Context, expr string, from, to int64) (promql.Matrix, error) {
		var steps promql.Matrix
		for t := from; t <= to; t += Step {
			step, err := askerOf(replica.View(st.asOf(t)))(ctx, expr, t, t)
			if err != nil {
				return nil, err
			}
			steps = append(steps, step...)
		}
		return steps, nil
	}
}

// answer has each series' value at each step: NaN if it has none, and +Inf if a join failed.
type answer struct {
	from, to int64
	values   map[string][]float64
}

func (a answer) of(series string) []float64 {
	if a.values[series] == nil {
		a.values[series] = slices.Repeat([]float64{math.NaN()}, int((a.to-a.from)/Step+1))
	}
	return a.values[series]
}

// fill asks some steps. If a join fails, it finds the steps at which it does by halving.
func (a answer) fill(ctx context.Context, ask Asker, expr string, from, to int64) error {
	matrix, err := ask(ctx, expr, from, to)
	switch {
	case err == nil:
		for _, s := range matrix {
			values := a.of(s.Metric.String())
			for _, p := range s.Floats {
				values[(p.T-a.from)/Step] = p.F
			}
		}
		return nil
	case !strings.Contains(err.Error(), "matching"):
		return fmt.Errorf("%s: %w", expr, err)
	case from == to:
		a.of("{}")[(from-a.from)/Step] = math.Inf(1)
		return nil
	}
	middle := from + (to-from)/Step/2*Step
	if err := a.fill(ctx, ask, expr, from, middle); err != nil {
		return err
	}
	return a.fill(ctx, ask, expr, middle+Step, to)
}

func (tr Trace) answer(ctx context.Context, ask Asker, expr string) (answer, error) {
	a := answer{from: tr.From, to: tr.To, values: map[string][]float64{}}
	return a, a.fill(ctx, ask, expr, tr.From, tr.To)
}

// Judge counts wrong points. It knows nothing of how replicas are merged. Prometheus's engine answers each check on the
// truth, and a point is wrong if it lies outside all that the truth answers within about two intervals.
func (tr Trace) Judge(ctx context.Context, ask Asker) (Tally, error) {
	tally := newTally()
	truth := askerOf(newStore(tr.Truth))
	slack := int((2*tr.Scrape+tr.Eval+tr.Skew)/Step + 1)
	replicas := sync.OnceValue(tr.eachAlone)
	for _, c := range checks {
		expr := strings.ReplaceAll(c.expr, "$w", fmt.Sprint(max(minute, 4*tr.Scrape, 4*tr.Eval), "ms"))
		want, err := tr.answer(ctx, truth, expr)
		if err != nil {
			return tally, err
		}
		got, err := tr.answer(ctx, ask, expr)
		if err != nil {
			return tally, err
		}
		var wrong []wrongPoint
		for series, truths := range want.values {
			values := got.of(series)
			for i := slack; i < len(truths)-slack; i++ {
				near := truths[i-slack : i+slack+1]
				if kind := c.verdict(values[i], near); kind != right {
					wrong = append(wrong, wrongPoint{kind, series, i, near})
					tally.Wrong[kind]++
				}
			}
			judged := max(len(truths)-2*slack, 0)
			tally.Points[Gap] += judged
			if c.high != Gap {
				tally.Points[c.high] += judged
			}
		}
		unexcused, err := tr.unexcused(ctx, c, expr, wrong, replicas)
		if err != nil {
			return tally, err
		}
		for _, p := range unexcused {
			tally.Unexcused[p.kind]++
		}
	}
	return tally, nil
}

type wrongPoint struct {
	kind   Kind
	series string
	step   int
	// near has the truth's answers around it.
	near []float64
}

func (tr Trace) eachAlone() []Asker {
	var askers []Asker
	seen := map[string]bool{}
	for _, s := range tr.Sent {
		if !seen[s.Replica] {
			seen[s.Replica] = true
			askers = append(askers, tr.Alone(s.Replica))
		}
	}
	return askers
}

// unexcused returns those of a check's wrong points at which some replica alone has a right answer, and none a wrong value.
func (tr Trace) unexcused(ctx context.Context, c check, expr string, wrong []wrongPoint, replicas func() []Asker) ([]wrongPoint, error) {
	if len(wrong) == 0 {
		return nil, nil
	}
	var answers []answer
	for _, alone := range replicas() {
		own, err := tr.answer(ctx, alone, expr)
		if err != nil {
			return nil, err
		}
		answers = append(answers, own)
	}
	return slices.DeleteFunc(wrong, func(p wrongPoint) bool {
		isRight := func(a answer) bool { return c.verdict(a.of(p.series)[p.step], p.near) == right }
		differs := func(a answer) bool { return !isRight(a) && !math.IsNaN(a.of(p.series)[p.step]) }
		return !slices.ContainsFunc(answers, isRight) || slices.ContainsFunc(answers, differs)
	}), nil
}
