package agent_test

import (
	"math"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

func TestAForeignStoreGetsNoMoreLateSamplesOfASeriesThanItCanMerge(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		w.foreign = true
		h := w.host("a")
		h.steady("one", time.Minute)
		all := history(time.Since(time.UnixMilli(rawclient.BlockOf(ago(6*time.Hour)).From)), rawclient.MostInBlock+10)
		write := func(samples []rawclient.Sample) []rawclient.Refusal {
			refusals, err := h.agent.Write(t.Context(), []rawclient.Series{{Labels: all.Labels, Samples: samples}})
			require.NoError(t, err)
			return refusals
		}
		require.Empty(t, write(all.Samples[20_000:]))
		for range 2 {
			refusals := write(all.Samples[:30_000])
			require.Len(t, refusals, 1)
			require.Equal(t, rawclient.Times(all.Samples[19_990:20_000]), refusals[0].Times)
			require.False(t, refusals[0].ForNow)
		}
		require.Empty(t, write([]rawclient.Sample{{T: all.Samples[0].T - 1}}), "that is another block")
	})
}

func TestTwoAgentsKeepToThatLimitTogether(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		w.foreign = true
		hosts := w.sharing("a", "b")
		all := history(time.Since(time.UnixMilli(rawclient.BlockOf(ago(6*time.Hour)).From)), rawclient.MostInBlock+10_000)
		for i := range 7 {
			refusals, err := hosts[i%2].agent.Write(t.Context(), []rawclient.Series{{Labels: all.Labels, Samples: all.Samples[i*10_000:][:10_000]}})
			require.NoError(t, err)
			require.Equal(t, i == 6, len(refusals) > 0, i)
		}
	})
}

func TestQuickHistoryOfASharedSourceIsNotReadSeriesBySeries(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		w.foreign = true
		hosts := w.sharing("a", "b")
		quick := history(time.Since(time.UnixMilli(rawclient.BlockOf(ago(6*time.Hour)).From)), 10)
		var batch []rawclient.Series
		for n := range 1000 {
			batch = append(batch, rawclient.Series{Labels: labels.NewBuilder(quick.Labels).Set("n", strconv.Itoa(n)).Labels(), Samples: quick.Samples})
		}
		before := w.reads.Load()
		refusals, err := hosts[0].agent.Write(t.Context(), batch)
		require.NoError(t, err)
		require.Empty(t, refusals)
		require.Less(t, w.reads.Load()-before, int64(100))
	})
}

func TestNoMoreThanThatIsSentAgainOfALiveSeries(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		w.foreign = true
		h := w.host("a")
		pass(time.Until(time.UnixMilli(rawclient.BlockOf(now()).To)) + 5*time.Minute)
		h.steady("one", time.Minute)
		since, all := now(), history(90*time.Second, rawclient.MostInBlock+3)
		refusals, err := h.agent.Write(t.Context(), []rawclient.Series{all})
		require.NoError(t, err)
		require.Empty(t, refusals)
		w.loseSamples(rawclient.NewMemory())
		notice := w.announce(since)
		pass(5 * time.Minute)
		require.Equal(t, rawclient.Short, h.receipt(h.id, notice))
		held, err := rawclient.Compare(t.Context(), w.store(), []rawclient.Series{all}, rawclient.Hull([]rawclient.Series{all}), false)
		require.NoError(t, err)
		require.Equal(t, 3, len(held[0].Absent))

		notice = w.announce(since)
		pass(5 * time.Minute)
		require.Equal(t, rawclient.Short, h.receipt(h.id, notice))
		held, err = rawclient.Compare(t.Context(), w.store(), []rawclient.Series{all}, rawclient.Hull([]rawclient.Series{all}), false)
		require.NoError(t, err)
		require.Equal(t, 3, len(held[0].Absent), "a second resend must not add the rest to the same block")
	})
}

func TestANegativeZeroMovesFromTheEmbeddedStoreToAForeignOne(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		h := w.host("a")
		h.steady("one", time.Minute)
		since := now()
		h.write(point("zero", "one", since, math.Copysign(0, -1)))
		h.stop()
		w.foreign = true
		w.loseSamples(rawclient.NewMemory())
		h.boot()
		for notice := w.announce(since); !h.confirmed(notice); {
			require.Less(t, now()-since, (10 * time.Minute).Milliseconds())
			pass(time.Second)
		}
		require.True(t, w.holdsAll(point("zero", "one", since, 0)))
	})
}
