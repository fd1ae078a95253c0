package dialect

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql/parser"
)

// Text prints an expression, a matcher or other PromQL whose strings are in double quotes, so that it can be parsed again.
// Go's quoting leaves U+FFFD as it is, and the parser takes that for a broken character unless it is escaped.
func Text(promQL fmt.Stringer) string {
	text := strings.ReplaceAll(promQL.String(), string(utf8.RuneError), `\ufffd`)
	if expr, isExpr := promQL.(parser.Expr); isExpr {
		return mendPrinted(text, windowsOf(expr))
	}
	return text
}

// WindowText keeps a fraction of a millisecond, since a rate divides by the whole window.
func WindowText(window time.Duration) string {
	if window%time.Millisecond != 0 {
		return strconv.FormatFloat(window.Seconds(), 'f', -1, 64)
	}
	return model.Duration(window).String()
}

// windowsOf returns the ranges of an expression's selectors and subqueries, in the order in which they are printed.
func windowsOf(node parser.Node) (windows []time.Duration) {
	switch e := node.(type) {
	case *parser.MatrixSelector:
		return []time.Duration{e.Range}
	case *parser.SubqueryExpr:
		return append(windowsOf(e.Expr), e.Range)
	case *parser.AggregateExpr:
		if e.Param != nil {
			windows = windowsOf(e.Param)
		}
		return append(windows, windowsOf(e.Expr)...)
	}
	for _, child := range parser.Children(node) {
		windows = append(windows, windowsOf(child)...)
	}
	return windows
}

var beforeLabels = []parser.ItemType{parser.BY, parser.WITHOUT, parser.ON, parser.IGNORING, parser.GROUP_LEFT, parser.GROUP_RIGHT}

// mendPrinted corrects what Prometheus has printed. It cuts windows to whole milliseconds.
// It also leaves inf, nan and without bare in a list of labels, and cannot parse that.
func mendPrinted(text string, windows []time.Duration) string {
	var mended strings.Builder
	var item parser.Item
	inList, copied := false, 0
	replaceItem := func(with string) {
		mended.WriteString(text[copied:item.Pos])
		mended.WriteString(with)
		copied = int(item.Pos) + len(item.Val)
	}
	for lexer := parser.Lex(text); item.Typ != parser.EOF && item.Typ != parser.ERROR; {
		previous := item.Typ
		lexer.NextItem(&item)
		switch {
		case previous == parser.LEFT_BRACKET && len(windows) > 0:
			if item.Typ == parser.DURATION && windows[0]%time.Millisecond != 0 {
				replaceItem(WindowText(windows[0]))
			}
			windows = windows[1:]
		case item.Typ == parser.LEFT_PAREN:
			inList = slices.Contains(beforeLabels, previous)
		case item.Typ == parser.RIGHT_PAREN:
			inList = false
		case inList && (item.Typ == parser.NUMBER || item.Typ == parser.WITHOUT):
			replaceItem(strconv.Quote(item.Val))
		}
	}
	return mended.String() + text[copied:]
}
