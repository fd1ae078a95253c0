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

func TestAWindowIsPrintedWithItsFractionOfAMillisecond(t *testing.T) {
	for _, query := range []string{
		`rate(x[100.0005] anchored)`,
		`rate((rate(x[1m]) + rate(y{a="["}[2.0005]))[100.0005:10s]) / rate(z[5m])`,
		`topk(scalar(rate(x[3.0005])), rate(y[1m]))`,
	} {
		expr, err := Parse(query)
		require.NoError(t, err)
		require.Equal(t, query, Text(expr))
	}
}
