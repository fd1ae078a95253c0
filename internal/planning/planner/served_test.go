package planner

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/planning/importer"
)

func TestAQueryIsMixedIfAnyRequestThatItDeclaresIsRaw(t *testing.T) {
	for _, c := range []struct{ expr, inPanel, reason string }{
		{`sum(rate(x{a=~"$v"}[$__rate_interval])) / sum(rate(x[$__rate_interval]))`, "", ""},
		{`sum(x{a=~"$v"} or x * 0)`, "", "requests that set its variables are raw"},
		{`sum by (a) (label_replace(x{a=~"$v"}, "a", "$1", "b", "(.*)"))`, "", "rewrites or drops that label"},
		{`sum(x)`, `"timeShift": "1y",`, "reaches back more than"},
	} {
		file, err := importer.Parse("file", fmt.Appendf(nil, `{"panels": [{%s "targets": [{"expr": %q}]}]}`, c.inPanel, c.expr))
		require.NoError(t, err)
		r := Plan(file.Queries, laptop(), Measured{}, nil)
		requireSound(t, r, laptop(), nil)
		require.Contains(t, r.Queries[0].Reason, c.reason)
		require.Equal(t, map[bool]Served{true: FromSummary, false: Mixed}[c.reason == ""], r.Queries[0].Served, c.expr)
	}
}
