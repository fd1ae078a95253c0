package dialect

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/prometheus/promql/parser"
)

// Text prints an expression, a matcher or other PromQL whose strings are in double quotes, so that it can be parsed again.
// Go's quoting leaves U+FFFD as it is, and the parser takes that for a broken character unless it is escaped.
func Text(promQL fmt.Stringer) string {
	text := strings.ReplaceAll(promQL.String(), string(utf8.RuneError), `\ufffd`)
	if _, isExpr := promQL.(parser.Expr); isExpr {
		return quoteReservedLabels(text)
	}
	return text
}

var beforeLabels = []parser.ItemType{parser.BY, parser.WITHOUT, parser.ON, parser.IGNORING, parser.GROUP_LEFT, parser.GROUP_RIGHT}

// quoteReservedLabels quotes inf, nan and without in lists of labels. Prometheus prints them bare, and cannot parse that.
func quoteReservedLabels(text string) string {
	var quoted strings.Builder
	var item parser.Item
	inList, copied := false, 0
	for lexer := parser.Lex(text); item.Typ != parser.EOF && item.Typ != parser.ERROR; {
		previous := item.Typ
		lexer.NextItem(&item)
		switch {
		case item.Typ == parser.LEFT_PAREN:
			inList = slices.Contains(beforeLabels, previous)
		case item.Typ == parser.RIGHT_PAREN:
			inList = false
		case inList && (item.Typ == parser.NUMBER || item.Typ == parser.WITHOUT):
			quoted.WriteString(text[copied:item.Pos])
			quoted.WriteString(strconv.Quote(item.Val))
			copied = int(item.Pos) + len(item.Val)
		}
	}
	return quoted.String() + text[copied:]
}
