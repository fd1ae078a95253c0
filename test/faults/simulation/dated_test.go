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
)

func TestAGraphOfAQuantileGoesOnWithoutTheStore(t *testing.T) { drawMedianWithoutStore(t, 100) }

func TestAGraphGoesOnWithoutTheStoreThoughOnePointNeedsRaw(t *testing.T) {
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

func TestWithoutTheStoreGraphsAndTablesAreAnsweredAtOnce(t *testing.T) {
	for name, stop := range map[string]func(*story, *machine){
		"dead":   func(s *story, m *machine) { s.crash(m, s.rng) },
		"frozen": func(s *story, m *machine) { s.pause(true, m) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *story) {
				s.threeEngines()
				stop(s, s.all("raw")[0])
				// The requests go on while the summaries pass max_lag.
				for second := 0; second < 100; second += 3 {
					graph, table := lastHalfHour(), lastHalfHour()
					table.Start, table.End, table.Step = time.Now().UnixMilli(), time.Now().UnixMilli(), 0
					for _, m := range s.all("engine") {
						for _, r := range []query.Request{graph, table} {
							asked := time.Now()
							a, err := m.engine.Queries.Query(s.ctx, r)
							require.NoError(s.t, err, "after %d s, with a step of %d", second, r.Step)
							require.Less(s.t, time.Since(asked), 300*time.Millisecond, "after %d s, with a step of %d", second, r.Step)
							require.NoError(s.t, s.sent.check(shapes[0], r, a, asked, 0))
							require.True(s.t, a.Outdated || second <= 60)
							a.Close()
						}
					}
					time.Sleep(3 * time.Second)
				}
				s.pause(false, s.machines...)
			})
		})
	}
}

func TestAGraphThatAnOutageHasOutlastedIsRefusedAtOnce(t *testing.T) {
	tell(t, func(s *story) {
		s.threeEngines()
		s.pause(true, s.all("raw")[0])
		time.Sleep(3 * time.Minute)
		for range 10 {
			for _, m := range s.all("engine") {
				r, asked := lastHalfHour(), time.Now()
				r.Start = r.End - r.Step
				_, err := m.engine.Queries.Query(s.ctx, r)
				require.ErrorContains(s.t, err, "the raw store has not answered")
				require.Less(s.t, time.Since(asked), 300*time.Millisecond)
			}
			time.Sleep(3 * time.Second)
		}
		s.pause(false, s.machines...)
	})
}
