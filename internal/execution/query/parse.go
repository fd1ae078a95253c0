package query

import (
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
)

// A query's bytes are mostly the values of variables, and cost little beside its tokens.
const maxQueryBytes = 1 << 20

// parsedBytes is what a byte of a query takes while it is parsed. A list of hosts keeps 33 as a regular expression, and makes more garbage.
const parsedBytes = 64

// Parse parses a query that a user sent, and refuses one that is too large.
func Parse(text string) (parser.Expr, error) {
	if len(text) > maxQueryBytes {
		return nil, failf(Invalid, "the query is longer than %d bytes: use a shorter pattern in place of a list of values", maxQueryBytes)
	}
	if len(text) > dialect.MaxTokens && dialect.Tokens(text) > dialect.MaxTokens {
		return nil, failf(Invalid, "the query has more than %d tokens: split it into several", dialect.MaxTokens)
	}
	expr, err := dialect.Parse(text)
	if err != nil {
		return nil, failure{Invalid, err}
	}
	return expr, nil
}
