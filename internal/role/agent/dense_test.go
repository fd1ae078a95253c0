package agent_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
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

func TestADenseLiveSeriesIsSentAgainOnlyOnce(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		w.foreign = true
		h := w.host("a")
		pass(time.Until(time.UnixMilli(rawclient.BlockOf(now()).To)) + 5*time.Minute)
		h.steady("one", time.Minute)
		since := now()
		refusals, err := h.agent.Write(t.Context(), []rawclient.Series{history(90*time.Second, rawclient.MostInBlock+1)})
		require.NoError(t, err)
		require.Empty(t, refusals)
		for notice := w.announce(since); !h.confirmed(notice); {
			pass(time.Second)
		}
		w.loseSamples(rawclient.NewMemory())
		pass(3 * time.Minute)
		held, err := rawclient.Compare(t.Context(), w.store(), []rawclient.Series{history(time.Hour, 1)}, pane.Span{From: ago(time.Hour), To: now()}, true)
		require.NoError(t, err)
		require.Less(t, held[0].Newest, ago(time.Hour), "a second copy would overlap the first")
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
