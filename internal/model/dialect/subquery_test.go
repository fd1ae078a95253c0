package dialect

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSubqueriesOfTooManySteps(t *testing.T) {
	const day = 24 * 3600 * 1000
	for text, fits := range map[string]bool{
		"max_over_time(m[1y:])":                            true,
		"max_over_time(m[7d:1s])":                          true,
		"1 + max_over_time(m[11d:1s])":                     false,
		"max_over_time(m[1s:1ms])":                         false,
		"max_over_time(max_over_time(m[1m:1s])[100d:10d])": false,
	} {
		expr, err := Parse(text)
		require.NoError(t, err)
		require.Equal(t, fits, CheckSubqueries(expr, day) == nil, text)
	}
}
