package fragment

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// printer writes an input's one spelling. Prometheus's printer keeps the author's parentheses and label order.
type printer struct {
	strings.Builder
	in       *Input
	matchers bool
	// next is the index of the next selector.
	next int
}

func (in *Input) print(matchers bool) string {
	p := printer{in: in, matchers: matchers}
	p.Grow(96)
	p.expr(in.expr)
	return dialect.Text(&p)
}

func (p *printer) write(texts ...string) {
	for _, text := range texts {
		p.WriteString(text)
	}
}

func (p *printer) expr(expr parser.Expr) {
	if v, ok := dialect.Constant(expr); ok {
		p.write(strconv.FormatFloat(v, 'g', -1, 64))
		return
	}
	switch e := dialect.Unparen(expr).(type) {
	case *parser.StringLiteral:
		p.write(strconv.Quote(e.Val))
	case *parser.UnaryExpr:
		p.write(e.Op.String())
		p.operand(e.Expr)
	case *parser.VectorSelector:
		p.selector(e, 0)
	case *parser.MatrixSelector:
		if selector, ok := e.VectorSelector.(*parser.VectorSelector); ok {
			p.selector(selector, e.Range)
		}
	case *parser.SubqueryExpr:
		step := e.Step
		if step == 0 {
			step = dialect.SubqueryStep
		}
		p.write("(")
		p.expr(e.Expr)
		p.write(")[", dialect.WindowText(e.Range), ":", model.Duration(step).String(), "]")
		p.offset(e.OriginalOffset)
	case *parser.Call:
		if p.in.rename != "" && e == p.in.expr {
			p.write(p.in.rename)
		} else {
			p.write(e.Func.Name)
		}
		p.arguments(e.Args...)
	case *parser.BinaryExpr:
		p.binary(e)
	case *parser.AggregateExpr:
		p.write(e.Op.String())
		if e.Without {
			p.labels(" without ", e.Grouping)
		} else {
			p.labels(" by ", e.Grouping)
		}
		p.write(" ")
		if e.Param != nil {
			p.arguments(e.Param, e.Expr)
		} else {
			p.arguments(e.Expr)
		}
	}
}

func (p *printer) arguments(args ...parser.Expr) {
	p.write("(")
	for i, arg := range args {
		if i > 0 {
			p.write(", ")
		}
		p.expr(arg)
	}
	p.write(")")
}

// operand writes expr in parentheses if an operator beside it could split it.
func (p *printer) operand(expr parser.Expr) {
	var splits bool
	switch dialect.Unparen(expr).(type) {
	case *parser.BinaryExpr, *parser.UnaryExpr:
		splits = true
	}
	if v, ok := dialect.Constant(expr); ok {
		splits = math.Signbit(v) && !math.IsNaN(v) || math.IsInf(v, 0)
	}
	if splits {
		p.arguments(expr)
	} else {
		p.expr(expr)
	}
}

func (p *printer) binary(e *parser.BinaryExpr) {
	p.operand(e.LHS)
	p.write(" ", e.Op.String())
	if e.ReturnBool {
		p.write(" bool")
	}
	if m := e.VectorMatching; m != nil {
		grouped := m.Card == parser.CardManyToOne || m.Card == parser.CardOneToMany
		if m.On {
			p.labels(" on ", m.MatchingLabels)
		} else if grouped || len(m.MatchingLabels) > 0 {
			p.labels(" ignoring ", m.MatchingLabels)
		}
		if m.Card == parser.CardManyToOne {
			p.labels(" group_left ", m.Include)
		} else if grouped {
			p.labels(" group_right ", m.Include)
		}
	}
	p.write(" ")
	p.operand(e.RHS)
}

func (p *printer) labels(keyword string, names []string) {
	p.write(keyword, "(")
	for i, name := range sorted(names) {
		if i > 0 {
			p.write(", ")
		}
		if !model.LegacyValidation.IsValidLabelName(name) || isKeyword(name) {
			name = strconv.Quote(name)
		}
		p.write(name)
	}
	p.write(")")
}

func (p *printer) selector(e *parser.VectorSelector, window time.Duration) {
	filters := p.in.selectors[p.next]
	p.next++
	// The name goes in front of the braces only if nothing else constrains it, as the parser demands.
	isName := func(f filter) bool { return f.name == model.MetricNameLabel }
	bare := slices.IndexFunc(filters, isName)
	if bare >= 0 {
		f := filters[bare]
		if f.op == labels.MatchEqual && model.LegacyValidation.IsValidMetricName(f.value) && !isKeyword(f.value) &&
			!slices.ContainsFunc(filters[bare+1:], isName) {
			p.write(f.value)
		} else {
			bare = -1
		}
	}
	separator := "{"
	for i, f := range filters {
		if i == bare || !p.matchers && !plan.NamesMetric(f.name) {
			continue
		}
		name := f.name
		if !model.LegacyValidation.IsValidLabelName(name) {
			name = strconv.Quote(name)
		}
		p.write(separator, name, f.op.String(), strconv.Quote(f.value))
		separator = ","
	}
	if separator != "{" {
		p.write("}")
	}
	if window > 0 {
		p.write("[", dialect.WindowText(window), "]")
	}
	if e.Anchored {
		p.write(" anchored")
	}
	p.offset(e.OriginalOffset - time.Duration(p.in.shift)*time.Millisecond)
}

func (p *printer) offset(d time.Duration) {
	if d > 0 {
		p.write(" offset ", model.Duration(d).String())
	}
}

var keywords = func() map[string]bool {
	words := map[string]bool{"inf": true, "nan": true}
	for _, word := range parser.Keywords() {
		words[word] = true
	}
	return words
}()

func isKeyword(name string) bool { return keywords[strings.ToLower(name)] }
