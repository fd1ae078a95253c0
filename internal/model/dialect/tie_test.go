package dialect

import (
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/promqltest"
)

func TestTheRuleForTies(t *testing.T) {
	promqltest.RunTest(t, `
load 1m
  under{host="a"} 0.9999999999999999
  over{host="a"} 1.0000000000000002
  third{host="a"} 0.3333333333333333
  big{host="a"} 1000000000000001
  rank{s="c"} 1.0000000000000002
  rank{s="b"} 0.9999999999999999
  rank{s="a"} 1
  wait{le="0.1"} 98.99999999999999
  wait{le="2.5"} 98.99999999999999
  wait{le="5"} 100
  wait{le="+Inf"} 100
  wait{le="+Inf",host="b"} 0
  native {{count:10.000000000000002 sum:5 buckets:[9.000000000000002 0 0 1]}}
  native{host="b"} {{count:0 sum:0}}

# A sum that misses by its last digit ties, from either side of an operator.
eval instant at 0m (sum(under) >= bool 1) + (1 <= bool sum(under)) + (sum(over) <= bool sum(under)) + (sum(over) == bool 1)
  {} 4

eval instant at 0m sum(over) > 1 or 1 < sum(over) or sum(under) < 1 or sum(under) != sum(over) or sum(over) - sum(under) > 0

eval instant at 0m floor(sum(under)) + ceil(sum(over)) + round(sum(under) / 2) + sum(under) % 1
  {} 3

eval instant at 0m histogram_quantile(0.99, sum by (le) (wait))
  {} 0.1

eval instant at 0m histogram_quantile(0.9, sum(native))
  {} 4

eval instant at 0m topk(2, sum by (s) (rank))
  {s="a"} 1
  {s="b"} 1

# A histogram that is a sum of one series goes by its last digit.
eval instant at 0m histogram_quantile(0.99, sum by (le) (wait{host=""})) > bool 2
  {} 1

eval instant at 0m histogram_quantile(0.9, sum(native{host=""})) == bool histogram_quantile(0.9, native{host=""})
  {} 1

# What is no sum is compared to the last bit, and so are whole numbers.
eval instant at 0m count(under < 1) + count(max(over) > 1) + count(sum(big) > 1e15) + count(sum(big) != 1e15)
  {} 4

eval instant at 0m topk(1, rank)
  rank{s="c"} 1

# A filter hands on its values as they were.
eval instant at 0m ((sum(third) > 0.1) - sum(third)) * 1e20
  {} 0
`, NewEngine(promql.EngineOpts{}))
}
