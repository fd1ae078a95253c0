package fragment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

func TestLeadersServeOnlyTheirRanking(t *testing.T) {
	p := planOf(t, `sum by (a, b) (rate(x[5m]))`, `count by (a) (x)`)
	p.Summaries[0].Leaders, p.Summaries[1].Leaders = plan.Leaders{Top: 5}, plan.Leaders{Top: 1, Bottom: 2}
	for query, leaves := range map[string]int{
		`topk(5, sum by (a, b) (rate(x[5m])))`:                               1,
		`sort(topk(2, ((sum(rate(x[300s] offset 1h)) by (b, a))))) * 2`:      1,
		`max_over_time(topk(2, sum by (a, b) (rate(x[5m])))[10m:1m])`:        1,
		`bottomk(2, count by (a) (x)) or topk(1, count by (a) (x))`:          2,
		`topk(5, sum by (a, b) (rate(x[5m]))) / sum by (a, b) (rate(x[5m]))`: 0,
		`sum by (a, b) (rate(x[5m]))`:                                        0,
		`topk(6, sum by (a, b) (rate(x[5m])))`:                               0,
		`bottomk(1, sum by (a, b) (rate(x[5m])))`:                            0,
		`topk(scalar(y), sum by (a, b) (rate(x[5m])))`:                       0,
		`topk by (a) (1, sum by (a, b) (rate(x[5m])))`:                       0,
		`topk without () (1, sum by (a, b) (rate(x[5m])))`:                   0,
		`topk(1, sum by (a) (rate(x[5m])))`:                                  0,
		`topk(1, sum by (a, b) (rate(x{a="1"}[5m])))`:                        0,
		`topk(1, -sum by (a, b) (rate(x[5m])))`:                              0,
		`topk(1, sum by (a, b) (rate(x[5m])) < 3)`:                           0,
		`topk(1, sum by (a, b) (increase(x[5m])))`:                           0,
		`topk(1, sum by (a) (sum by (a, b) (rate(x[5m]))))`:                  0,
		`topk(1, avg by (a, b) (rate(x[5m])))`:                               0,
		`topk(1, group by (a) (x))`:                                          0,
		`topk(1, max_over_time(sum by (a, b) (rate(x[5m]))[10m:1m]))`:        0,
		`limit_ratio(1, sum by (a, b) (rate(x[5m])))`:                        0,
		`topk(1, sum by (a, b) (rate(x[5m]) * scalar(count by (a) (x))))`:    0,
	} {
		require.Len(t, NewIndex(p).Bind(parse(t, query), lastHour).Leaves, leaves, query)
	}
}
