package fragment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

func TestRecordedMetricsAreKnownByRuleOrByName(t *testing.T) {
	index := NewIndex(&plan.Plan{Queries: []plan.Query{{Expr: "sum(x)", Records: "x_sum"}}})
	for query, want := range map[string]bool{
		`sum(x) / sum(x_sum)`:                  true,
		`sum({__name__=~"x_.+"})`:              true,
		`max_over_time(job:x:sum[5m])`:         true,
		`sum({__name__=~"y|job:y"})`:           true,
		`sum({__name__=~"job:.+"})`:            true,
		`count(ALERTS{alertstate="firing"})`:   true,
		`sum(x{instance="a:9100"})`:            false,
		`sum({__name__=~"(?:y|z).+"})`:         false,
		`sum({__name__=~"y.*",__name__!=":"})`: false,
	} {
		require.Equal(t, want, index.ReadsRecorded(parse(t, query)), query)
	}
}
