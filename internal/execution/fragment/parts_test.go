package fragment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

func TestWhichQueriesJoinParts(t *testing.T) {
	p := planOf(t, `sum by (a, b, le) (x)`, `sum by (a, b) (y)`, `sum by (a) (z)`, `sum without (c) (w)`)
	for _, s := range p.Summaries {
		s.Partitions = 4
	}
	p.Version = plan.Version
	for query, joins := range map[string]bool{
		`sum by (a, b, le) (x)`:                                                             false,
		`topk(3, histogram_quantile(0.9, sum by (a, b, le) (x)))`:                           false,
		`histogram_quantile(0.9, sum by (a, le) (x{b="1"}))`:                                false,
		`histogram_quantile(0.9, sum by (le) (x{a=~"1", b="1"}))`:                           false,
		`histogram_quantile(0.9, sum without (c) (w))`:                                      false,
		`sum by (a, b) (x{le="1"}) / sum by (a, b) (y)`:                                     false,
		`sum by (a, b, le) (x) / ignoring (le) group_left sum by (a, b) (y)`:                false,
		`label_replace(sum by (a, b) (y), "a", "1", "", "") or vector(0)`:                   false,
		`histogram_quantile(0.9, sum by (a, le) (x))`:                                       true,
		`histogram_quantile(0.9, sum by (a, le) (x{b=~"1|2"}))`:                             true,
		`histogram_quantile(0.9, sum by (a, le) (w))`:                                       true,
		`histogram_quantile(0.9, label_replace(sum by (a, b, le) (x), "b", "1", "", ""))`:   true,
		`max(histogram_quantile(0.9, sum by (a, b, le) (x)))`:                               true,
		`sum by (a) (y{b="1"}) / sum by (a) (y{b="2"})`:                                     true,
		`sum by (a, b) (y) / on (a) group_left sum by (a) (z)`:                              true,
		`sum by (a, b) (y) / on (a) sum by (a, b) (x)`:                                      true,
		`sum by (a, b) (y) / scalar(topk(1, sum by (a, b) (y)))`:                            true,
		`sum by (a, b) (y) / label_replace(sum by (a, b) (y), "b", "$1", "a", "(.*)") > 10`: true,
	} {
		b := NewIndex(p).Bind(parse(t, query), lastHour)
		require.NotEmpty(t, b.Leaves, query)
		require.Equal(t, joins, b.JoinsParts, query)
	}
}
