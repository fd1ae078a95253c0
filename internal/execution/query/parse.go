package query

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

// A query's bytes are mostly the values of variables, and cost little beside its tokens. The limit has room for the names of 40,000 hosts.
const maxQueryBytes = 2 << 20

// parsedBytes is what a byte of a query takes while it is parsed. A list of hosts keeps 33 as a regular expression, and makes more garbage.
const parsedBytes = 64

var (
	errTooLong       = eval.Failf(Invalid, "the query is longer than %d bytes: use a shorter pattern in place of a list of values", maxQueryBytes)
	errTooManyTokens = eval.Failf(Invalid, "the query has more than %d tokens: split it into several", dialect.MaxTokens)
)

// Parse parses a query that a user sent, and refuses one that is too large.
func Parse(text string) (parser.Expr, error) {
	if len(text) > maxQueryBytes {
		return nil, errTooLong
	}
	if len(text) > dialect.MaxTokens && dialect.Tokens(text) > dialect.MaxTokens {
		return nil, errTooManyTokens
	}
	expr, err := dialect.Parse(text)
	if err != nil {
		return nil, eval.Fail(Invalid, err)
	}
	return expr, nil
}

// ChargeParsing charges a request for parsing some texts of PromQL, until release is called. It refuses patterns that are too large.
func ChargeParsing(ctx context.Context, texts ...string) (release func(), err error) {
	var bytes int64
	for _, text := range texts {
		bytes += int64(len(text))
	}
	if bytes > maxQueryBytes {
		return nil, errTooLong
	}
	charged := &memory.Charge{Hold: memory.HoldOf(ctx)}
	if err := charged.Grow(parsedBytes * bytes); err != nil {
		return nil, eval.NoRoom(err)
	}
	patterns, err := dialect.PatternsOf(texts...)
	if err != nil {
		charged.Release()
		return nil, eval.Fail(Invalid, err)
	}
	if err := charged.Grow(patterns.Bytes()); err != nil {
		charged.Release()
		return nil, eval.NoRoom(err)
	}
	return charged.Release, nil
}

// ParseSelectors parses those of a look-up, which together have the limits of one query. They stay charged until the request ends.
func ParseSelectors(ctx context.Context, texts []string) ([][]*labels.Matcher, error) {
	if _, err := ChargeParsing(ctx, texts...); err != nil {
		return nil, err
	}
	tokens := 0
	for _, text := range texts {
		tokens += dialect.Tokens(text)
		if tokens > dialect.MaxTokens {
			return nil, errTooManyTokens
		}
	}
	selectors, err := dialect.Parser().ParseMetricSelectors(texts)
	if err != nil {
		return nil, eval.Fail(Invalid, err)
	}
	return selectors, nil
}

// maxFormatting bounds a query's bytes times the square of its depth. Prometheus prints each subtree again at every level above it.
const maxFormatting = 1 << 28

// Format returns a query as Prometheus formats it.
func Format(ctx context.Context, text string) (string, error) {
	release, err := ChargeParsing(ctx, text)
	if err != nil {
		return "", err
	}
	defer release()
	expr, err := Parse(text)
	if err != nil {
		return "", err
	}
	if depth := depthOf(expr); depth*depth*len(text) > maxFormatting {
		return "", eval.Failf(Invalid, "the query is nested %d deep, which at its length is too deep to format; it can still be evaluated", depth)
	}
	return expr.Pretty(0), nil
}

func depthOf(node parser.Node) (depth int) {
	for child := range parser.ChildrenIter(node) {
		depth = max(depth, depthOf(child))
	}
	return depth + 1
}
