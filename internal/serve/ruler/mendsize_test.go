package ruler

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// startSmall starts an engine with some ceiling, and rounds of 10 s.
func (w *world) startSmall(ceiling int64) *engine {
	w.ceiling = ceiling
	w.roundEvery.Store(int64(10 * time.Second))
	return w.start("0")
}

func TestAGroupWhoseLookbackFillsAMendsRoomCatchesUp(t *testing.T) {
	t.Parallel()
	longtest.Skip(t)
	for name, shape := range map[string]struct{ rules, hosts int }{"many rules": {5, 40}, "one rule": {1, 200}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 0, func(w *world) {
				w.startSmall(4 << 20)
				w.scrape(shape.hosts, "x", one)
				texts := []string{sumRule}
				for i := range shape.rules {
					texts = append(texts, fmt.Sprintf(`{record: "copy%d", expr: x}`, i))
				}
				w.install(8*time.Minute, groupOf("g, interval: 10s", texts...))
				from, to := time.Now().Add(-7*time.Minute), time.Now().Add(-5*time.Minute)
				w.sendBacklog("late", from, to)
				time.Sleep(2 * mendEvery)
				require.Equal(w.t, map[float64]int{float64(shape.hosts + 1): 12}, w.recordedIn("total", from, to))
				require.Equal(w.t, map[float64]int{1: 12 * (shape.hosts + 1)}, w.recordedIn("copy0", from, to))
				require.Less(w.t, time.Since(w.mendedThrough("0")), 2*time.Minute)
			})
		})
	}
}

// A hole has no points that would show its size before it is evaluated, and an alert's own mend takes no turn.
func TestTheResultsOfAMendKeepToTheirRoom(t *testing.T) {
	t.Parallel()
	inWorld(t, 0, func(w *world) {
		const hosts = 60
		w.startSmall(3 << 20)
		w.scrape(hosts, "x", one)
		w.scrape(1, "armed", oneFor(41*time.Minute, 0))
		w.install(time.Minute, groupOf("g", `{record: copy, expr: x}`, `{alert: Few, expr: "sum(count_over_time(copy[40m])) < 9000 and on () armed == 0"}`))
		w.stop("0")
		time.Sleep(40 * time.Minute)
		e := w.start("0")
		time.Sleep(3 * mendEvery)
		require.Equal(w.t, map[float64]int{1: 164 * hosts}, w.recordedIn("copy", w.installed, w.installed.Add(41*time.Minute)))
		w.requirePages()
		require.Zero(w.t, e.env.Memory.Usage().Refusals)
	})
}

func TestOpenSeriesKeepToTheirRoomAndAreEndedAllTheSame(t *testing.T) {
	t.Parallel()
	longtest.Skip(t)
	inWorld(t, 0, func(w *world) {
		const hosts, copies = 100, 20
		e := w.startSmall(8 << 20)
		w.scrape(hosts, "x", oneFor(2*time.Minute, math.NaN()), "padding", fmt.Sprintf("%0400d", 0))
		var groups []plan.RuleGroup
		for i := range copies {
			groups = append(groups, groupOf(fmt.Sprintf("g%d, interval: 1m", i), fmt.Sprintf(`{record: "copy%d", expr: "last_over_time(x[1m])"}`, i)))
		}
		w.install(110*time.Second, groups...)
		w.stop("0")
		var kept int64
		for _, g := range e.running {
			for key, name := range g.rules[0].written {
				kept += int64(len(key)) + int64(name.ByteSize())
			}
		}
		require.Positive(w.t, kept)
		require.Less(w.t, kept, w.ceiling/8)
		w.start("0")
		time.Sleep(4 * time.Minute)
		for i := range copies {
			require.Equal(w.t, hosts, w.recordedIn(fmt.Sprint("copy", i), w.installed, time.Now())[-1])
		}
	})
}
