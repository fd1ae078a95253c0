package check

import (
	"math"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
)

// roundAbove is the most points that an answer may have and not be rounded.
const roundAbove = 100_000

// mayEstimate reports whether summaries may give an estimate for an expression: a quantile from a sketch, a ranking,
// or an increase over an hour or more. Any other answer has an error bound only because it was rounded.
func mayEstimate(expr parser.Expr) bool {
	return dialect.Contains(expr, func(node parser.Node) bool {
		switch e := node.(type) {
		case *parser.AggregateExpr:
			return e.Op == parser.QUANTILE || e.Op == parser.TOPK || e.Op == parser.BOTTOMK
		case *parser.Call:
			return strings.HasPrefix(e.Func.Name, "quantile_over_time")
		case *parser.MatrixSelector:
			return e.Range >= time.Hour
		}
		return false
	})
}

// rounded reports whether an answer with this claim was rounded.
func (p *program) rounded(c claim) bool { return !p.estimated && c.bound.Relative > roundoff }

// judgeRounding checks that a rounded answer is one that may be.
func judgeRounding(r *Response, c claim) *fault {
	if !c.draw {
		return wrong("an answer that is not for drawing was rounded")
	}
	points := 0
	for _, s := range r.Data.Result {
		points += max(1, len(s.Values))
	}
	if points <= roundAbove || r.Terrace.Source != "summary" {
		return wrong("an answer of %d points from %s was rounded", points, r.Terrace.Source)
	}
	return nil
}

// isBucket reports whether a series is a bucket of a histogram. Rounding must leave that alone.
func isBucket(series labels.Labels) bool { return series.Has("le") || series.Has("vmrange") }

// whole reports whether v is known to be one whole number, up to the order of sums. Rounding must leave that alone.
func (v value) whole() bool {
	return !v.doubt && math.Ceil(v.lo) <= v.hi && v.hi-v.lo <= 4*roundoff*math.Abs(v.hi)
}
