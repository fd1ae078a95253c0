package query

import (
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/dialect"
)

// A query's bytes are mostly the values of variables, and cost little. Its tokens bound its depth,
// which costs stack, and time that grows as its square.
const (
	maxQueryBytes  = 1 << 20
	maxQueryTokens = 10_000
)

// Parse parses a query that a user sent, and refuses one that is too large.
func Parse(text string) (parser.Expr, error) {
	if len(text) > maxQueryBytes {
		return nil, failf(Invalid, "the query is longer than %d bytes: use a shorter pattern in place of a list of values", maxQueryBytes)
	}
	if len(text) > maxQueryTokens {
		lexer, item := parser.Lex(text), parser.Item{}
		for tokens := 0; item.Typ != parser.EOF && item.Typ != parser.ERROR; tokens++ {
			if tokens > maxQueryTokens {
				return nil, failf(Invalid, "the query has more than %d tokens: split it into several", maxQueryTokens)
			}
			lexer.NextItem(&item)
		}
	}
	expr, err := dialect.Parse(text)
	if err != nil {
		return nil, failure{Invalid, err}
	}
	return expr, nil
}
