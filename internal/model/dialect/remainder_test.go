package dialect

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Where no sums agree, the tickets must leave no trace: not in a value's last bit, a label, a notice or an error.
func TestARemainderIsPrometheussDifference(t *testing.T) {
	store := promqltest.LoadedStorage(t, `
load 1m
  end{job="a", host="1"} 1799145600.0261+60x9
  end{job="a", host="2"} 1799145600.0251+60x4 stale
  end{job="b", host="3"} NaN Inf -Inf 0 -0 1e300 5e-324 _ 1e15+1x1
  end{job="c", host="4"} 1.5+1x9
  end{job="h", host="5"} {{count:3 sum:4 buckets:[3]}}x9
  end{job="i", host="6"} {{count:3 sum:4 buckets:[3]}}x9
  start{job="a", host="1"} 1799145600.0237+60x9
  start{job="b", host="3"} 1 Inf Inf -0 0 -1e300 0 _ 1e15+0x1
  start{job="d", host="4"} _ _ 0.25+1x7
  start{job="h", host="5"} {{count:1 sum:1 buckets:[1]}}x9
  start{job="i", host="6"} 2+0x9
`)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	const ends, starts, each = `avg by (job) (end)`, `avg by (job) (start)`, `sum by (job, host) (end)`
	for _, difference := range []string{
		ends + ` - ` + starts, `-` + starts + ` + ` + ends, ends + ` - 2`, `time() - ` + ends, `vector(scalar(sum(end{job="c"})) - 0.75)`,
		ends + ` - fill_left(3) fill_right(5) ` + starts, each + ` - on (job) group_left ` + starts, starts + ` - on (job) group_right fill_left(3) fill_right(5) ` + each,
		each + ` - on (job) ` + starts, starts + ` - on (job) ` + each, ends + ` - avg by (job) (start @ 180)`, `avg by (job) (end @ 180) - avg by (job) (start @ 60)`,
		ends + ` - ` + starts + ` - ` + starts, `max_over_time((` + ends + ` - ` + starts + `)[3m:1m])`,
		`delta(` + ends + `[3m:1m])`, `deriv(` + ends + `[3m:1m])`, `stddev by (job) (avg by (job) (end{job="c"}) or ` + starts + `)`,
	} {
		for _, form := range []string{`(%s) != 0`, `1 / (%s)`} {
			text := fmt.Sprintf(form, difference)
			evaluate := func(engine *promql.Engine) (string, []string, []string) {
				q, err := engine.NewRangeQuery(t.Context(), store, nil, text, time.Unix(0, 0), time.Unix(540, 0), time.Minute)
				require.NoError(t, err, text)
				defer q.Close()
				result := q.Exec(t.Context())
				warnings, infos := result.Warnings.AsStrings(text, 0, 0)
				return result.String(), warnings, infos
			}
			got, gotWarnings, gotInfos := evaluate(NewEngine(promql.EngineOpts{}))
			want, wantWarnings, wantInfos := evaluate(NewPlainEngine(promql.EngineOpts{}))
			require.NotEmpty(t, want, text)
			assert.Equal(t, want, got, text)
			assert.ElementsMatch(t, wantWarnings, gotWarnings, text)
			assert.ElementsMatch(t, wantInfos, gotInfos, text)
		}
	}
}
