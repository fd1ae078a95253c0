package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/test/support/xfail"
)

func TestAGraphOfAQuantileGoesOnWithoutTheStore(t *testing.T) { drawMedianWithoutStore(t, 100) }

func TestAGraphGoesOnWithoutTheStoreThoughOnePointNeedsRaw(t *testing.T) {
	xfail.Always(t, "one point whose bound misses the target has the whole graph refused")
	drawMedianWithoutStore(t, -99)
}

// drawMedianWithoutStore has all hosts send 100, but for one scrape in which half of them send another value.
func drawMedianWithoutStore(t *testing.T, other float64) {
	const median, hosts, scrapes = "quantile(0.5, level)", 200, 20
	tell(t, func(s *story) {
		s.installQueries(s.rng, []plan.Query{{Name: "median", Expr: median, History: time.Hour.Milliseconds()}})
		for i := range scrapes {
			var scrape []series.Series
			for host := range hosts {
				level := 100.0
				if i == scrapes/2 && host%2 == 0 {
					level = other
				}
				scrape = append(scrape, one(time.Now().UnixMilli(), level, "__name__", "level", "host", fmt.Sprint("m", host)))
			}
			require.NoError(s.t, s.write(s.all("agent")[0], nil, scrape))
			time.Sleep(15 * time.Second)
		}
		time.Sleep(time.Minute)
		s.crash(s.all("raw")[0], s.rng)
		time.Sleep(2 * time.Minute)

		r := lastHalfHour()
		r.Query = median
		a, err := s.all("engine")[0].engine.Queries.Query(s.ctx, r)
		require.NoError(s.t, err)
		defer a.Close()
		require.True(s.t, a.Outdated)
		require.GreaterOrEqual(s.t, len(query.Plain(a.Value).(promql.Matrix)[0].Floats), scrapes-1)
	})
}
