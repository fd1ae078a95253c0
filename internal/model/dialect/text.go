package dialect

import (
	"fmt"
	"strings"
	"unicode/utf8"
)

// Text prints an expression, a matcher or other PromQL whose strings are in double quotes, so that it can be parsed again.
// Go's quoting leaves U+FFFD as it is, and the parser takes that for a broken character unless it is escaped.
func Text(promQL fmt.Stringer) string {
	return strings.ReplaceAll(promQL.String(), string(utf8.RuneError), `\ufffd`)
}
