// Package dialect is the PromQL that Terrace speaks: Prometheus 3's, with its experimental syntax
// switched on, one more function, and a rule for ties. Every tier parses and evaluates through it, so that a query has
// one meaning.
package dialect

import (
	"maps"
	"strings"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
)

const (
	// Lookback is how far back an instant selector looks for a sample.
	Lookback = 5 * time.Minute
	// SubqueryStep is the step of a subquery that names none.
	SubqueryStep = time.Minute
	// PooledQuantile is the name of the added function: quantile_over_time_by(q, range, labels...).
	PooledQuantile = "quantile_over_time_by"

	// PrometheusVersion is the release whose parser and engine these are.
	PrometheusVersion = "3.16.0"

	// These two are the defaults of a Prometheus server.
	defaultMaxSamples = 50_000_000
	defaultTimeout    = 2 * time.Minute
)

var shared = newParser()

func newParser() parser.Parser {
	functions := maps.Clone(parser.Functions)
	functions[PooledQuantile] = &parser.Function{
		Name:       PooledQuantile,
		ArgTypes:   []parser.ValueType{parser.ValueTypeScalar, parser.ValueTypeMatrix, parser.ValueTypeString},
		Variadic:   -1,
		ReturnType: parser.ValueTypeVector,
	}
	return parser.NewParser(parser.Options{
		EnableExperimentalFunctions: true,
		EnableBinopFillModifiers:    true,
		EnableUnquotedUTF8Names:     true,
		Functions:                   functions,
	})
}

// Parser returns the dialect's parser, which is safe for concurrent use.
func Parser() parser.Parser { return shared }

// Parse parses an expression. It refuses one that could exhaust memory whatever the samples are.
func Parse(query string) (parser.Expr, error) {
	if _, err := PatternsOf(query); err != nil {
		return nil, err
	}
	expr, err := shared.ParseExpr(query)
	if err == nil {
		_, err = labelSizes(expr)
	}
	if err != nil {
		return nil, err
	}
	orderAbsentMatchers(expr)
	return expr, nil
}

// NewEngine returns a Prometheus engine that evaluates the dialect. It sets the parser and enables the
// @ modifier and negative offsets. A zero lookback, subquery step, sample limit or timeout in opts
// becomes that of a Prometheus server.
func NewEngine(opts promql.EngineOpts) *promql.Engine {
	return newEngine(opts, func(expr parser.Expr) { ApplyTieRule(expr, nil, nil) })
}

// NewPartialEngine is NewEngine for a part of a query, over some of the sources. Its selectors stand for expressions.
// See ApplyTieRule and RequireUnique.
func NewPartialEngine(opts promql.EngineOpts, sources []string, standIn func(*parser.VectorSelector) Sums) *promql.Engine {
	return newEngine(opts, func(expr parser.Expr) {
		ApplyTieRule(expr, sources, standIn)
		RequireUnique(expr)
	})
}

// NewPlainEngine is NewEngine without the rule for ties, for tests that hold Terrace to Prometheus's own answers.
func NewPlainEngine(opts promql.EngineOpts) *promql.Engine {
	return newEngine(opts, func(parser.Expr) {})
}

func newEngine(opts promql.EngineOpts, applyTieRule func(parser.Expr)) *promql.Engine {
	opts.EnableAtModifier, opts.EnableNegativeOffset = true, true
	if opts.LookbackDelta == 0 {
		opts.LookbackDelta = Lookback
	}
	if opts.NoStepSubqueryIntervalFn == nil {
		opts.NoStepSubqueryIntervalFn = func(int64) int64 { return SubqueryStep.Milliseconds() }
	}
	if opts.MaxSamples == 0 {
		opts.MaxSamples = defaultMaxSamples
	}
	if opts.Timeout == 0 {
		opts.Timeout = defaultTimeout
	}
	opts.Parser = loweringParser{shared, opts.MaxSamples, applyTieRule}
	return promql.NewEngine(opts)
}

// loweringParser hands the engine only trees that it can evaluate.
type loweringParser struct {
	parser.Parser
	maxSamples   int
	applyTieRule func(parser.Expr)
}

func (p loweringParser) ParseExpr(query string) (parser.Expr, error) {
	expr, err := Parse(query)
	if err != nil {
		return nil, err
	}
	p.applyTieRule(expr)
	Lower(expr, p.maxSamples)
	return expr, nil
}

// MaxTokens bounds an expression's depth, which costs stack, and time that grows as its square.
const MaxTokens = 10_000

// Tokens counts the tokens of a text, and stops once they are more than MaxTokens.
func Tokens(text string) (n int) {
	lexer, item := parser.Lex(text), parser.Item{}
	for ; n <= MaxTokens; n++ {
		lexer.NextItem(&item)
		if item.Typ == parser.EOF || item.Typ == parser.ERROR {
			break
		}
	}
	return n
}

// IsRecorded reports whether a metric's name is a ruler's. Prometheus reserves the colon for recording rules,
// and every ruler writes the state of its alerts under two fixed names.
func IsRecorded(name string) bool {
	return strings.Contains(name, ":") || name == "ALERTS" || name == "ALERTS_FOR_STATE"
}
