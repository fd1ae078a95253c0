package simulation

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// While the aggregators are paused, every host sends 15 minutes of late samples. Agents and stand-ins are then so slow that each
// pull of live panes outlasts the next pane, and each repair its time limit.
func TestAfterABacklogEachAgentIsAskedOnceForEachPane(t *testing.T) {
	const backlog, liveCall, repairCall = 15 * time.Minute, 12 * time.Second, 200 * time.Second
	tell(t, func(s *story) {
		s.grow("agent", 4)
		s.twoEngines(false)
		s.writeNowEverywhere()
		s.installHours(shapes[0], shapes[2])
		_, _, engine := s.process(s.all("engine")[0])
		p := engine.Active()

		s.pause(true, s.all("aggregator")...)
		time.Sleep(90 * time.Second)
		end := time.Now().Truncate(time.Minute)
		for host, agent := range s.all("agent") {
			for ago := backlog; ago >= 0; ago -= time.Minute {
				s.writeOne(agent, sample{host, end.Add(-ago).UnixMilli() - interval})
			}
		}
		type ofAgent struct {
			// The pause may have a shard served by a second aggregator.
			aggregator, agent string
			key               pane.Key
		}
		var mu sync.Mutex
		asked, repairs := map[ofAgent]pane.Spans{}, map[ofAgent]int{}
		var twice []pull.Want
		s.meddle(func(m message) fate {
			var request pull.PanesRequest
			switch {
			case standInRead(m):
				return fate{delay: 2 * repairCall}
			case m.method != pull.AgentPanes.Name || wire.Decoder.Unmarshal(m.body, &request) != nil:
				return fate{}
			}
			mu.Lock()
			defer mu.Unlock()
			for _, want := range request.Wants {
				of := ofAgent{m.from, m.to, want.Key}
				if len(asked[of].Intersect(pane.Set(want.Span))) > 0 {
					twice = append(twice, want)
				}
				asked[of] = asked[of].Union(pane.Set(want.Span))
				if m.priority == schedule.Repair {
					repairs[of]++
				}
			}
			if m.priority == schedule.Live {
				return fate{delay: liveCall}
			}
			return fate{delay: repairCall}
		})
		s.pause(false, s.all("aggregator")...)
		time.Sleep(9 * time.Minute)

		for _, m := range s.all("engine") {
			for _, of := range []shape{shapes[0], shapes[2]} {
				r := lastMinutes(of, time.Hour)
				r.Origin = query.FromSummary
				require.NoError(s.t, s.answer(m, of, r, s.sent))
			}
		}
		s.meddle(nil)
		mu.Lock()
		defer mu.Unlock()
		require.Empty(s.t, twice)
		require.Len(s.t, repairs, len(s.all("agent"))*len(p.Summaries))
		for of, calls := range repairs {
			require.LessOrEqual(s.t, calls, 2, "%v: one for each swath that the backlog lies in", of)
		}
	})
}
