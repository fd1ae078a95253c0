package agent_test

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// reading is increases, declared to read some metrics.
func reading(generation uint64, history time.Duration, metrics ...string) *plan.Plan {
	p := increases(generation, history, 0)
	p.Summaries[0].Metrics = metrics
	return p
}

// hasOld reports whether the agent's disk has a sample of a metric that is older than its two days.
func (h *host) hasOld(metric string) bool {
	store, err := h.disk.Mount(nil).OpenSamples(plan.DefaultSourceLabels())
	require.NoError(h.t, err)
	q, err := store.Querier(0, ago(52*time.Hour))
	require.NoError(h.t, err)
	defer q.Close()
	for set := q.Select(h.t.Context(), false, nil, labels.MustNewMatcher(labels.MatchEqual, "__name__", metric)); set.Next(); {
		if it := set.At().Iterator(nil); it.Next() != 0 && it.AtT() <= ago(52*time.Hour) {
			return true
		}
	}
	return false
}

func TestPastTwoDaysOnlyWhatThePlansReadIsKept(t *testing.T) {
	for name, later := range map[string][]string{"another metric": {"c"}, "any metric": nil} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, w *world) {
				h, then := w.host("a"), now()
				h.write(w.counter("one", then-600_000, then), point("x", "one", then, 1))
				pass(49 * time.Hour)
				h.write(point("x", "one", now(), 1))
				_, err := w.raw.Write(t.Context(), []rawclient.Series{point("unread", "one", ago(60*time.Hour), 1)}, nil)
				require.NoError(t, err)
				require.NoError(t, h.prepare(reading(2, 72*time.Hour, "x")))
				pass(time.Minute)
				require.False(t, h.hasOld("unread"), "it is not refilled")
				pass(4 * time.Hour)
				require.True(t, h.hasOld("x"))
				require.False(t, h.hasOld("c"))

				h.reboot(nil)
				w.setDown("raw", true)
				require.NoError(t, h.prepare(reading(1, 72*time.Hour, later...), 2))
				h.requireNotReady(h.request("one", then))
				w.setDown("raw", false)
				pass(2 * time.Minute)
				h.requireIncrease("one", then, 300)
			})
		})
	}
}

func TestALateSampleOfAMetricThatNoPlanReadsStaysForTwoDaysAfterItCame(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		h.write(point("late", "one", ago(49*time.Hour), 1))
		require.NoError(t, h.prepare(reading(1, 72*time.Hour, "x")))
		pass(50 * time.Hour)
		require.True(t, h.hasOld("late"))
		pass(2 * time.Hour)
		require.False(t, h.hasOld("late"))
	})
}

func TestAPlanMustFitTheDiskBudget(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		batch := []rawclient.Series{w.counter("one", ago(time.Hour), now()), w.counter("two", ago(time.Hour), now())}
		h.write(append(batch, point("x", "one", now(), 1))...)
		admit := func(p *plan.Plan) error {
			_, err := h.agent.Prepare(t.Context(), pull.PrepareRequest{Plan: p, DryRun: true})
			return err
		}
		const day = 24 * time.Hour
		require.NoError(t, admit(reading(1, 30*day, "x")))
		require.NoError(t, admit(reading(1, 10*day, "c")))
		err := admit(reading(1, 30*day, "c"))
		require.True(t, wire.Is(err, wire.OverBudget))
		require.ErrorContains(t, err, "--disk")
		require.Error(t, admit(reading(1, 30*day)))

		require.NoError(t, h.prepare(reading(1, 30*day, "c")), "a plan that is already installed")
		require.NoError(t, admit(reading(2, 30*day, "c")))
	})
}

func TestHistoryThatOutgrowsTheDiskBudgetGoesOldestFirst(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		h.write(point("c", "one", now(), 1))
		h.diskBudget = 5 * int64(time.Hour/scrape) // an hour of one series
		h.reboot(nil)
		_, err := w.raw.Write(t.Context(), []rawclient.Series{w.counter("one", ago(54*time.Hour), ago(50*time.Hour))}, nil)
		require.NoError(t, err)
		require.NoError(t, h.prepare(reading(1, 54*time.Hour, "c")))
		pass(10 * time.Minute)
		store, err := h.disk.Mount(nil).OpenSamples(plan.DefaultSourceLabels())
		require.NoError(t, err)
		require.InDelta(t, ago(52*time.Hour), store.Oldest(), float64(20*time.Minute.Milliseconds()))
		h.requireNotReady(h.request("one", ago(53*time.Hour)))
		h.requireIncrease("one", w.start-(51*time.Hour+30*time.Minute).Milliseconds(), 300)

		calls := w.count(nil)
		pass(time.Hour)
		require.Zero(t, calls()["raw read"], "what it has given up is not refilled")
	})
}
