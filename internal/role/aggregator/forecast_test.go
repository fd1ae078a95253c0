package aggregator

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

const day = 24 * 60 * minute

// goneHost is a world whose summary looks back a day, and whose only host wrote a 1 every hour of the last day and then died.
type goneHost struct {
	*world
	host    *testAgent
	written []int64
}

func withAGoneHost(t *testing.T, story func(*goneHost)) {
	inWorld(t, func(w *world) {
		w.plan.Summaries[0].Input, w.plan.Summaries[0].Reach = "sum_over_time(x[1d])", day
		w.env.Follower = followerOf(t, w.env.Follower.Catalog(), w.plan)
		w.restart()
		g := &goneHost{world: w, host: w.agent("a")}
		for at := w.at - day + 1; at <= w.at; at += 60 * minute {
			g.write(at)
		}
		g.write(w.at)
		g.host.set(func() { g.host.dead = true })
		ctx, stop := context.WithCancel(w.Context())
		defer stop()
		go w.forecasts.run(ctx)
		story(g)
	})
}

func (g *goneHost) write(at int64) {
	g.host.write(sample("x", "h", at, 1))
	g.written = append(g.written, at)
}

// pullLive checks the live pane of each of so many minutes, and returns how many stand-ins ran.
func (g *goneHost) pullLive(minutes int) int {
	before := g.standInRuns()
	for range minutes {
		time.Sleep(time.Minute)
		g.round()
		now := pane.Grid{minute}.Floor(time.Now().UnixMilli())
		expected := 0.0
		for _, at := range g.written {
			if at > now-day && at <= now {
				expected++
			}
		}
		sum, _ := g.pull(schedule.With(g.Context(), schedule.Live), g.requestFor(pane.Span{From: now, To: now}))
		require.InDelta(g, expected, sum, 0, "%d minutes after the last sample", (now-g.at)/minute)
	}
	return g.standInRuns() - before
}

func TestAHostThatIsGoneIsReadAFewTimesInTheDayThatWindowsReachIt(t *testing.T) {
	longtest.Skip(t)
	withAGoneHost(t, func(g *goneHost) {
		g.pullLive(20)
		require.LessOrEqual(g, g.pullLive(24*60), 5)
		g.pullLive(15)
		require.Empty(g, g.forecasts.byKey)
	})
}

func TestALateSampleOfAGoneHostEndsItsForecast(t *testing.T) {
	withAGoneHost(t, func(g *goneHost) {
		g.pullLive(20)
		require.Zero(g, g.pullLive(10))
		g.write(g.at - 90*minute)
		require.Positive(g, g.pullLive(15))
		require.Zero(g, g.pullLive(30), "it has a new one")
	})
}

func TestADamagedForecastOnlyCostsReads(t *testing.T) {
	withAGoneHost(t, func(g *goneHost) {
		g.pullLive(20)
		g.forecasts.mu.Lock()
		for _, fc := range g.forecasts.byKey {
			for _, sec := range fc.file.sections {
				_, err := fc.file.file.WriteAt([]byte("bad"), sec.offset+sec.size-4)
				require.NoError(g, err)
			}
		}
		g.forecasts.mu.Unlock()
		require.Positive(g, g.pullLive(10))
	})
}

func TestForecastsKeepToTheirShareOfTheDisk(t *testing.T) {
	withAGoneHost(t, func(g *goneHost) {
		const budget = 600
		g.forecasts.mu.Lock()
		g.forecasts.budget = budget
		g.forecasts.mu.Unlock()
		g.pullLive(20)
		for range 10 {
			g.pullLive(30)
			g.forecasts.mu.Lock()
			for _, fc := range g.forecasts.byKey {
				require.Positive(g, fc.file.size())
				require.LessOrEqual(g, fc.file.size(), int64(budget))
			}
			g.forecasts.mu.Unlock()
		}
	})
}
