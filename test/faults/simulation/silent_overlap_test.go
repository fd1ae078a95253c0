package simulation

import (
	"testing"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

func TestAHostThatIsLateWithOneMetricAndStoppedAnotherCountsOnce(t *testing.T) {
	longtest.Skip(t)
	inTwoRegions(t, func(s twoRegions) {
		requireOfBoth := func(want absent) {
			for _, m := range s.all("engine") {
				s.requireAnswer(m, query.Request{Query: "sum(up) or sum(dropped)", End: time.Now().UnixMilli()}, want)
			}
		}
		for range 3 {
			s.send(s.west[0], s.west[0], "dropped", time.Now(), 1)
			s.run(s.all("agent"), 30*time.Second)
		}
		s.run(s.all("agent"), 6*time.Minute)
		requireOfBoth(absent{silent: hostsPerAgent})

		s.run(s.east, 2*time.Minute)
		requireOfBoth(westIsOverdue)

		// The store has this write before any round has.
		s.report(s.west[:1], time.Now(), 1)
		requireOfBoth(absent{behind: hostsPerAgent, silent: hostsPerAgent})
	})
}
