package aggregator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/census"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// behind runs a round, and counts the sources that are behind now.
func (w *world) behind() int {
	return census.New(census.Shard{Report: w.round().Sources}).Count(time.Now().UnixMilli(), nil).Behind
}

// queue returns a series of host h with a sample every 15 s, from one age until now.
func queue(name string, from, to time.Duration) series.Series {
	s := sample("x", "h", time.Now().Add(-from).UnixMilli(), 1, "queue", name)
	for age := from - 15*time.Second; age >= to; age -= 15 * time.Second {
		s.Samples = append(s.Samples, series.Sample{T: time.Now().Add(-age).UnixMilli(), F: 1})
	}
	return s
}

func TestALateQueueCountsByWhateverWayItComes(t *testing.T) {
	type write func(series.Series)
	through := func(a *testAgent) write { return func(s series.Series) { a.write(s) } }
	ways := map[string]func(w *world, own *testAgent) (punctual, late write){
		"straight to the store": func(w *world, _ *testAgent) (punctual, late write) {
			direct := func(s series.Series) { w.raw.Write(s) }
			return direct, direct
		},
		"through another agent": func(w *world, own *testAgent) (punctual, late write) {
			return through(own), through(w.agent("other"))
		},
		"through an agent that misses calls": func(_ *world, own *testAgent) (punctual, late write) {
			own.dead = true
			return through(own), through(own)
		},
	}
	for name, way := range ways {
		for _, lag := range []time.Duration{6 * time.Minute, time.Hour, 25 * time.Hour} {
			run := func(ending string, end func(w *world, late write, pass func(time.Duration))) {
				t.Run(name+"/"+lag.String()+"/"+ending, func(t *testing.T) {
					inWorld(t, func(w *world) {
						punctual, late := way(w, w.agent("own"))
						pass := func(d time.Duration) {
							for range d / (15 * time.Second) {
								time.Sleep(15 * time.Second)
								punctual(queue("punctual", 0, 0))
							}
						}
						pass(time.Minute)
						require.Zero(w, w.behind())
						for range 2 {
							pass(15 * time.Second)
							late(queue("a", lag, lag))
							late(queue("b", lag, lag))
						}
						require.Equal(w, 1, w.behind())
						end(w, late, pass)
					})
				})
			}
			run("until it has caught up", func(w *world, late write, _ func(time.Duration)) {
				late(queue("a", lag, 0))
				require.Equal(w, 1, w.behind())
				late(queue("b", lag, 0))
				require.Zero(w, w.behind())
			})
			run("until five minutes after its last write", func(w *world, _ write, pass func(time.Duration)) {
				pass(4*time.Minute + 45*time.Second)
				require.Equal(w, 1, w.behind())
				pass(15 * time.Second)
				require.Zero(w, w.behind())
			})
		}
	}
}

func TestASenderThatStopsThreeMinutesLateCountsForFiveMore(t *testing.T) {
	inWorld(t, func(w *world) {
		w.raw.Write(queue("a", time.Hour, 3*time.Minute))
		w.round()
		for range 2 {
			time.Sleep(15 * time.Second)
			w.raw.Write(queue("a", 3*time.Minute, 3*time.Minute))
		}
		for range 20 {
			require.Equal(w, 1, w.behind())
			time.Sleep(15 * time.Second)
		}
		require.Zero(w, w.behind())
	})
}

func TestASlowLoadOfALiveSeriesHistoryIsNoBacklog(t *testing.T) {
	inWorld(t, func(w *world) {
		for range 8 {
			w.raw.Write(queue("a", time.Hour, time.Hour))
			w.raw.Write(queue("a", 0, 0))
			require.Zero(w, w.behind())
			time.Sleep(15 * time.Second)
		}
	})
}
