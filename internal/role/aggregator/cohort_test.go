package aggregator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// cohortWorld has a plan of two summaries, two punctual hosts, and one that has just been found late.
// Each sample is a new series with the value 1.
type cohortWorld struct {
	*world
	punctual, other, late *testAgent
	written               int
}

func withACohort(t *testing.T, story func(*cohortWorld)) {
	inWorld(t, func(w *world) {
		w.plan.Summaries = append(w.plan.Summaries, new(*w.plan.Summaries[0]))
		w.plan.Summaries[1].Input, w.plan.Summaries[1].Metrics = "y", []string{"y"}
		w.plan.SetGeneration(1)
		w.env.Follower = followerOf(t, w.follower.Catalog(), w.plan)
		w.restart()
		c := &cohortWorld{world: w, punctual: w.agent("a"), other: w.agent("b"), late: w.agent("c")}
		c.add(c.punctual, "x")
		c.add(c.other, "x")
		for range 1 + lateWritesToLeave {
			c.add(c.late, "x")
			require.InDelta(c, c.written, c.liveSum(0), 0)
		}
		c.asked()
		story(c)
	})
}

// add has a host write a sample that the pane at w.at depends on, and does a round.
func (c *cohortWorld) add(host *testAgent, metric string) {
	c.written++
	host.write(sample(metric, host.writer.ID, c.at, 1, "n", string(rune('a'+c.written))))
	c.round()
}

func (c *cohortWorld) liveSum(summary int) float64 {
	request := c.requestFor(pane.Span{From: c.at, To: c.at})
	request.Wants[0].Key = c.plan.Summaries[summary].Key
	sum, _ := c.pull(schedule.With(c.Context(), schedule.Live), request)
	return sum
}

// asked returns how often each of the three has been asked for panes since the last time.
func (c *cohortWorld) asked() (calls [3]int) {
	for i, a := range []*testAgent{c.punctual, c.other, c.late} {
		calls[i] = a.callsOf(pull.AgentPanes.Name)
	}
	return calls
}

func TestALateHostIsAskedAloneBesideTheCohortsSum(t *testing.T) {
	withACohort(t, func(c *cohortWorld) {
		kept := c.recent.Used()
		c.add(c.late, "x")
		require.InDelta(c, c.written, c.liveSum(0), 0)
		require.Equal(c, [3]int{0, 0, 1}, c.asked())

		c.shards[0].table.cohort.cache.Clear()
		require.InEpsilon(c, kept/2, c.recent.Used(), 0.2, "the two punctual hosts took as much as the late one")
	})
}

func TestAMembersLateWriteCutsTheCohortsSum(t *testing.T) {
	withACohort(t, func(c *cohortWorld) {
		c.add(c.punctual, "x")
		require.InDelta(c, c.written, c.liveSum(0), 0)
		require.Equal(c, [3]int{1, 1, 0}, c.asked())
	})
}

func TestAMemberThatGainsAMetricIsAskedForIt(t *testing.T) {
	withACohort(t, func(c *cohortWorld) {
		c.add(c.late, "y")
		require.InDelta(c, 1, c.liveSum(1), 0)
		c.add(c.other, "y")
		require.InDelta(c, 2, c.liveSum(1), 0)
	})
}

func TestEachHostCountsOnceAsTheCohortChanges(t *testing.T) {
	withACohort(t, func(c *cohortWorld) {
		for range lateWritesToLeave + 1 {
			c.add(c.other, "x")
			require.InDelta(c, c.written, c.liveSum(0), 0)
		}
		c.add(c.agent("new"), "x")
		require.InDelta(c, c.written, c.liveSum(0), 0)

		time.Sleep(pull.Recent)
		c.add(c.late, "x")
		require.InDelta(c, c.written, c.liveSum(0), 0)
	})
}
