package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

func TestAHostThatIsGoneCostsNoReadsThoughLongWindowsStillReachIt(t *testing.T) {
	longtest.Skip(t)
	long := []shape{
		{`sum by (service) (count_over_time(g[1h]))`, time.Hour.Milliseconds(), counted, false},
		{`sum by (service) (count_over_time(g[1d]))`, 24 * time.Hour.Milliseconds(), counted, false},
	}
	tell(t, func(s *story) {
		s.installQueries(s.rng, []plan.Query{
			{Name: "hour", Expr: long[0].expr, History: time.Hour.Milliseconds()}, {Name: "day", Expr: long[1].expr, History: time.Hour.Milliseconds()},
		})
		agent := s.all("agent")[0]
		for range 10 {
			s.writeOne(agent, sample{0, time.Now().UnixMilli() / interval * interval})
			time.Sleep(time.Minute)
		}
		s.crash(agent, s.rng)
		time.Sleep(20 * time.Minute)
		reads := s.count(func(m message) bool { return strings.HasPrefix(m.from, "aggregator") && readsSamples(m) }, func() {
			for range 40 {
				time.Sleep(time.Minute)
				for _, window := range long {
					r := lastMinutes(window, 5*time.Minute)
					r.Origin = query.FromSummary
					require.NoError(s.t, s.answer(s.all("engine")[0], window, r, s.sent))
				}
			}
		})
		require.Zero(s.t, reads)
	})
}
