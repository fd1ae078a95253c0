package check

import (
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
)

// fragment is what the Prometheus engine evaluates on one host at a time. Leaves that differ only in how they filter
// and group its series share it, so a dashboard's thousands of leaves cost a few dozen evaluations of each host.
type fragment struct {
	expr parser.Expr
	text string
	// metric is the name in the fragment's selector, if it has just one. A host without that metric has no results.
	metric string
	// reach is how far before a time the fragment reads.
	reach int64
	// pool is the only leaf of a fragment that is a window of samples.
	pool *leaf

	// A leaf whose filter lists a label's values is in index under each of them. All others are in rest.
	index   map[labels.Label][]*leaf
	indexed []string
	rest    []*leaf

	// widest holds the times that are needed, each with the earliest must and the latest may of the answers that read it.
	widest map[int64]view
	steps  map[int64]bool
	runs   []run
}

// run is evenly spaced times, which one range query evaluates. Those that an earlier run has are not its own.
type run struct {
	start, step int64
	own         []bool
}

func (r run) time(i int) int64 { return r.start + int64(i)*r.step }

// unfiltered moves the matchers out of an expression, if that treats each series of one metric by itself and keeps its labels.
func unfiltered(expr parser.Expr) (parser.Expr, []*labels.Matcher) {
	copied, err := dialect.Parse(expr.String())
	if err != nil {
		return expr, nil
	}
	var selectors []*parser.VectorSelector
	plain := true
	parser.Inspect(copied, func(n parser.Node, _ []parser.Node) error {
		switch e := n.(type) {
		case *parser.VectorSelector:
			selectors = append(selectors, e)
		case *parser.Call:
			plain = plain && !strings.HasPrefix(e.Func.Name, "histogram_")
		case *parser.BinaryExpr:
			plain = false
		}
		return nil
	})
	if !plain || len(selectors) != 1 || selectors[0].Name == "" {
		return expr, nil
	}
	isName := func(m *labels.Matcher) bool { return m.Name == "__name__" }
	s := selectors[0]
	filter := slices.DeleteFunc(slices.Clone(s.LabelMatchers), isName)
	s.LabelMatchers = slices.DeleteFunc(s.LabelMatchers, func(m *labels.Matcher) bool { return !isName(m) })
	return copied, filter
}

// attach gives a leaf the fragment of an expression.
func (c *compiler) attach(l *leaf, key string, expr parser.Expr) {
	f := c.fragments[key]
	if f == nil {
		oldest, _ := span(expr)
		f = &fragment{
			expr: expr, text: expr.String(), reach: -oldest,
			index: map[labels.Label][]*leaf{}, widest: map[int64]view{}, steps: map[int64]bool{},
		}
		if selectors := parser.ExtractSelectors(expr); len(selectors) == 1 {
			for _, m := range selectors[0] {
				if m.Name == "__name__" && m.Type == labels.MatchEqual {
					f.metric = m.Value
				}
			}
		}
		c.fragments[key] = f
	}
	l.fragment = f
}

// subscribe makes the fragment feed a leaf.
func (f *fragment) subscribe(l *leaf) {
	// A leaf's last matcher is a dashboard's variable, which tells leaves apart best.
	for _, m := range slices.Backward(l.filter) {
		var values []string
		switch m.Type {
		case labels.MatchEqual:
			values = []string{m.Value}
		case labels.MatchRegexp:
			values = slices.Compact(slices.Sorted(slices.Values(m.SetMatches())))
		default:
		}
		for _, value := range values {
			key := labels.Label{Name: m.Name, Value: value}
			f.index[key] = append(f.index[key], l)
		}
		if len(values) > 0 {
			if !slices.Contains(f.indexed, m.Name) {
				f.indexed = append(f.indexed, m.Name)
			}
			return
		}
	}
	f.rest = append(f.rest, l)
}

// route appends the leaves whose filters take a series.
func (f *fragment) route(to []*leaf, series labels.Labels) []*leaf {
	try := func(leaves []*leaf) {
		for _, l := range leaves {
			if matches(l.filter, series) {
				to = append(to, l)
			}
		}
	}
	try(f.rest)
	for _, name := range f.indexed {
		try(f.index[labels.Label{Name: name, Value: series.Get(name)}])
	}
	return to
}

// filters reports whether there may be series that no leaf takes.
func (f *fragment) filters() bool {
	return !slices.ContainsFunc(f.rest, func(l *leaf) bool { return len(l.filter) == 0 })
}

func matches(matchers []*labels.Matcher, series labels.Labels) bool {
	return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(series.Get(m.Name)) })
}

// plan covers the fragment's times with runs.
func (f *fragment) plan() {
	times, taken := slices.Sorted(maps.Keys(f.widest)), map[int64]bool{}
	needed := func(t int64) bool { _, ok := f.widest[t]; return ok }
	// Instant queries land on the times of these two steps. The last pass takes what is left one by one.
	f.steps[gridStep], f.steps[20_000] = true, true
	const single = 1 << 40
	for _, step := range append(slices.Sorted(maps.Keys(f.steps)), single) {
		for _, start := range times {
			if taken[start] || step != single && !needed(start+step) {
				continue
			}
			r := run{start: start, step: step}
			for t := start; needed(t); t += step {
				r.own, taken[t] = append(r.own, !taken[t]), true
			}
			f.runs = append(f.runs, r)
		}
	}
}
