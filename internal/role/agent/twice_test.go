package agent_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

func TestLateSamplesThatCanFillAChunkGoToAForeignStoreTwice(t *testing.T) {
	for name, c := range map[string]struct {
		age          time.Duration
		writes, each int64
		again        bool
	}{
		"history":                    {3 * time.Hour, 1, 130, true},
		"history in small writes":    {3 * time.Hour, 13, 10, true},
		"a few late samples":         {3 * time.Hour, 2, 10, false},
		"a backlog that is in order": {10 * time.Minute, 1, 130, false},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, w *world) {
				w.foreign = true
				h := w.host("a")
				h.steady("one", time.Minute)
				all := point("history", "one", 0, 0)
				all.Samples = nil
				for i := range c.writes * c.each {
					all.Samples = append(all.Samples, rawclient.Sample{T: ago(c.age) + i})
				}
				for i := range c.writes {
					h.write(rawclient.Series{Labels: all.Labels, Samples: all.Samples[i*c.each:][:c.each]})
				}
				w.loseSamples(rawclient.NewMemory()) // as a compaction does, which no marker shows
				calls := w.count(nil)
				pass(3 * time.Minute)
				held, err := rawclient.Compare(t.Context(), w.store(), []rawclient.Series{all}, rawclient.Hull([]rawclient.Series{all}), false)
				require.NoError(t, err)
				require.Equal(t, c.again, len(held[0].Absent) == 0)
				calls()
				pass(10 * time.Minute)
				require.Zero(t, calls()["raw series"], "twice is all")
			})
		})
	}
}

// history returns so many samples of one series, from some time ago on.
func history(age time.Duration, n int64) rawclient.Series {
	all := point("history", "one", 0, 0)
	all.Samples = nil
	for i := range n {
		all.Samples = append(all.Samples, rawclient.Sample{T: ago(age) + i})
	}
	return all
}

func (w *world) holdsAll(series rawclient.Series) bool {
	held, err := rawclient.Compare(w.t.Context(), w.store(), []rawclient.Series{series}, rawclient.Hull([]rawclient.Series{series}), false)
	require.NoError(w.t, err)
	return len(held[0].Absent) == 0
}

func TestLateSamplesGoTwiceThoughTheAgentStopsInBetween(t *testing.T) {
	for name, stop := range map[string]func(*host){"stopped": (*host).stop, "killed": (*host).crash} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, w *world) {
				w.foreign = true
				h := w.host("a")
				h.steady("one", time.Minute)
				all := history(3*time.Hour, 130)
				h.write(all)
				for range 2 { // A run of under a minute sends nothing again.
					stop(h)
					pass(30 * time.Minute)
					h.boot()
					pass(20 * time.Second)
				}
				w.loseSamples(rawclient.NewMemory())
				pass(3 * time.Minute)
				require.True(t, w.holdsAll(all))

				pass(30 * time.Minute)
				h.stop()
				h.boot()
				calls := w.count(nil)
				pass(5 * time.Minute)
				require.Zero(t, calls()["raw series"], "a later start has nothing to make up for")
			})
		})
	}
}

func TestWhatIsSentAgainAfterALossGoesTwiceToo(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		w.foreign = true
		h := w.host("a")
		h.steady("one", time.Minute)
		all, since := history(3*time.Hour, 130), now()
		h.write(all)
		pass(10 * time.Minute)
		for notice := w.announce(since); !h.confirmed(notice); {
			pass(time.Second)
		}
		w.loseSamples(rawclient.NewMemory())
		pass(3 * time.Minute)
		require.True(t, w.holdsAll(all))
	})
}

// Two copies among a replica's late samples would overlap, and Cortex's own API would then cut the series short.
func TestALongSeriesGoesAgainOnlyOnceTheFirstHasMovedToBlocks(t *testing.T) {
	for _, restart := range []bool{false, true} {
		simulate(t, 1, func(t *testing.T, w *world) {
			w.foreign = true
			h := w.host("a")
			h.steady("one", time.Minute)
			day := point("day", "one", 0, 0)
			day.Samples = nil
			for i := range int64(rawclient.MostInBlock + 1000) {
				day.Samples = append(day.Samples, rawclient.Sample{T: ago(24*time.Hour) + 1000*i})
			}
			refusals, err := h.agent.Write(t.Context(), []rawclient.Series{day})
			require.NoError(t, err)
			require.Empty(t, refusals)
			calls := w.count(nil)
			if pass(10 * time.Minute); restart {
				h.stop()
				h.boot()
			}
			pass(3*time.Hour + 40*time.Minute)
			require.Zero(t, calls()["raw series"])
			h.steady("one", time.Minute)
			w.loseSamples(rawclient.NewMemory()) // as if no read had asked the replicas that lost them
			h.steady("one", 30*time.Minute)
			require.True(t, w.holdsAll(day))

			calls()
			h.stop()
			h.boot()
			pass(5 * time.Hour)
			require.Zero(t, calls()["raw series"], "twice is all")
		})
	}
}

func TestWhatAReadLacksOfALongSeriesGoesAgainAtOnce(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		w.foreign = true
		h := w.host("a")
		h.steady("one", time.Minute)
		all := history(5*time.Hour, rawclient.MostInBlock+1000)
		for i := range all.Samples {
			all.Samples[i].T += int64(i) * 200
		}
		_, err := h.agent.Write(t.Context(), []rawclient.Series{all})
		require.NoError(t, err)
		w.loseSamples(rawclient.NewMemory())
		pass(3 * time.Minute)
		require.True(t, w.holdsAll(all))
	})
}

func TestLongSeriesAreReadBackWithoutTheirNeighbours(t *testing.T) {
	simulate(t, 1, func(t *testing.T, w *world) {
		w.foreign = true
		h := w.host("a")
		h.steady("one", time.Minute)
		long := history(24*time.Hour, rawclient.MostInBlock+1000)
		for i := range long.Samples {
			long.Samples[i].T += int64(i) * 1000
		}
		var batch []rawclient.Series
		for n := range 103 {
			batch = append(batch, rawclient.Series{Labels: labels.NewBuilder(long.Labels).Set("n", strconv.Itoa(n)).Labels(), Samples: long.Samples})
			if n >= 3 {
				batch[n].Samples = long.Samples[30_000:][:1]
			}
		}
		_, err := h.agent.Write(t.Context(), batch)
		require.NoError(t, err)
		before := w.selected.Load()
		pass(130 * time.Second)
		require.InDelta(t, 10, w.selected.Load()-before, 7)
	})
}
