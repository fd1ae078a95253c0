package dialect

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"
)

func TestALabelWithAKeywordsNameIsParsedAgain(t *testing.T) {
	forms := []string{
		`sum by (a, NAME) (x{NAME="by (inf)"})`, `max without (NAME, z) (sum by (NAME) (x))`,
		`x * on (NAME) y`, `x * ignoring (NAME) group_left (NAME) (y + Inf)`, `x * on () group_right (NAME) y`,
		`x * on () group_left () (y + NaN)`,
	}
	for _, name := range append(parser.Keywords(), "inf", "NaN", "Without", "plain", "a.b") {
		for _, form := range forms {
			expr, err := Parse(strings.ReplaceAll(form, "NAME", fmt.Sprintf("%q", name)))
			require.NoError(t, err)
			again, err := Parse(Text(expr))
			require.NoError(t, err, Text(expr))
			require.Equal(t, expr.String(), again.String())
		}
	}
}
