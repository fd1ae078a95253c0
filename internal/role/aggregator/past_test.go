package aggregator

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

const hour = 60 * minute

// The pods' samples are older than their records, so that the test need not wait for days. Such a pod is listed when it is
// written, and moves to the past when an aggregator starts, or when unlistOld makes it.
func (w *world) unlistOld() {
	s := w.shards[0]
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, src := range s.table.sources {
		if src.span.To < w.at-plan.AgentsKeep {
			src.newest.Time = src.span.To
		}
	}
	s.table.unlistedAt = 0
}

func (w *world) listed() int { return len(w.shards[0].table.sources) }

// sumsAt returns a pane as a plan gets it, and as a query does.
func (w *world) sumsAt(at int64) [2]float64 {
	request := w.requestFor(pane.Span{From: at, To: at})
	planned, _ := w.pull(w.Context(), request)
	request.Plan = w.plan
	asked, _ := w.pull(w.Context(), request)
	return [2]float64{planned, asked}
}

// Each sample has its own power of two, so a sum tells which it has, and how often.
func TestEndedSourcesLeaveTheTableAndStayInEveryMergeOnce(t *testing.T) {
	for seed := range uint64(4) {
		inWorld(t, func(w *world) {
			random := rand.New(rand.NewPCG(seed, 24))
			times := []int64{w.at, w.at - 60*hour, w.at - 70*hour, w.at - 80*hour}
			want, unlisted := map[int64]float64{}, false
			w.raw.Write(sample("y", "live", w.at, 1))
			for n := range 40 {
				at := times[min(random.IntN(12), 1+random.IntN(3))]
				w.raw.Write(sample("x", fmt.Sprint("pod-", random.IntN(12)), at, float64(uint64(1)<<n), "n", fmt.Sprint(n)))
				want[at] += float64(uint64(1) << n)
				w.round()
				before := w.listed()
				switch random.IntN(4) {
				case 0:
					w.restart()
				case 1:
					w.unlistOld()
				}
				w.round()
				unlisted = unlisted || w.listed() < before
				if random.IntN(2) == 0 {
					w.merged.Clear()
				}
				for _, at := range times {
					require.Equal(w, [2]float64{want[at], want[at]}, w.sumsAt(at), "write %d", n)
				}
			}
			require.True(w, unlisted)
		})
	}
}

func TestAnEngineWithNoCursorIsToldOfThePast(t *testing.T) {
	inWorld(t, func(w *world) {
		old := w.at - 60*hour
		w.raw.Write(sample("x", "pod", old, 1), sample("y", "live", w.at, 1))
		w.cursor = &objectlog.Position{}
		changed := w.round().Changed
		require.Equal(w, 1, w.listed())
		require.True(w, changed.Times().Has(old))
	})
}

func TestAPlanWithALongWindowHasItsSourcesListedAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		w.raw.Write(sample("x", "pod", w.at-60*hour, 1), sample("x", "live", w.at, 1))
		w.round()
		require.Equal(w, 1, w.listed())
		longer := &plan.Plan{SourceLabels: w.plan.SourceLabels, Summaries: []*plan.Summary{new(*w.plan.Summaries[0])}}
		longer.Summaries[0].Reach = 72 * hour
		longer.SetGeneration(2)
		w.follower = followerOf(w.T, &plan.Catalog{}, w.plan, longer)
		time.Sleep(time.Second)
		w.round()
		require.Equal(w, 2, w.listed())
	})
}
