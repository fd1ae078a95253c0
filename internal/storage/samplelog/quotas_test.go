package samplelog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/cardinality"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

func (w *world) limit(limits cardinality.Limits) {
	w.t.Helper()
	require.NoError(w.t, w.SetSeriesLimits(w.ctx, limits))
}

// numbered returns series with one sample each, and the labels that name gives for their numbers.
func numbered(from, to int, at int64, name func(i int) []string) (all []series.Series) {
	for i := from; i < to; i++ {
		all = append(all, series.Series{Labels: labels.FromStrings(append(name(i), "id", fmt.Sprint(i))...), Samples: []series.Sample{{T: at}}})
	}
	return all
}

func alike(pairs ...string) func(int) []string { return func(int) []string { return pairs } }

func TestByDefaultAFloodLeavesRoomForOthersNewSeries(t *testing.T) {
	for name, c := range map[string]struct {
		flood     func(i int) []string
		offender  string
		bystander string
	}{
		"one metric of one host":   {alike("__name__", "clicks", "host", "h"), "clicks", "h"},
		"one metric of many hosts": {func(i int) []string { return []string{"__name__", "clicks", "host", fmt.Sprint(i / 20 % 25)} }, "clicks", "0"},
		"many metrics of one host": {func(i int) []string { return []string{"__name__", fmt.Sprint("m", i%100), "host", "h"} }, "host=h", "other"},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, Config{}, func(w *world) {
				w.withMemory(20_000 * bytesPerSeries)
				for some := range slices.Chunk(numbered(0, 30_000, now(), c.flood), 500) {
					w.write(some...)
					time.Sleep(2 * time.Second)
				}
				require.Greater(w.t, w.resources.Series(), int64(15_000))
				w.put("b", numbered(0, 1000, now(), alike("__name__", "payments", "host", c.bystander))...)
				require.Len(w.t, w.Offenders(), 1)
				require.Equal(w.t, c.offender, w.Offenders()[0].Name)
				require.Equal(w.t, 31_000-w.resources.Series(), w.Offenders()[0].Refusals)
				time.Sleep(offenderLasts)
				require.Empty(w.t, w.Offenders())
			})
		})
	}
}

func TestAQuotaHoldsAcrossSourcesAndOwners(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		w.limit(cardinality.Limits{SeriesPerTeam: 5, Teams: map[string]int64{"big": 8, "none": 0}})
		refused := func(team, host string, count int) int {
			return len(w.write(numbered(0, count, now(), alike("host", host, "team", team))...))
		}
		require.Zero(w.t, refused("small", "a", 3))
		require.Equal(w.t, 1, refused("small", "b", 3))
		require.Equal(w.t, 2, refused("big", "a", 10))
		require.Equal(w.t, 1, refused("none", "a", 1))
		w.put("a", pods("teamless", 0, 100, now())...)
		w.inEveryForm(func() {
			time.Sleep(time.Second)
			require.Zero(w.t, refused("small", "a", 3))
			require.Equal(w.t, 1, refused("small", "b", 3))
		})

		w.limit(cardinality.Limits{SeriesPerTeam: 1})
		w.must(w.Cut)
		w.restart()
		time.Sleep(time.Second)
		require.Zero(w.t, refused("small", "a", 3), "a lower quota ends no series")
		time.Sleep(62 * time.Minute)
		require.Zero(w.t, refused("small", "c", 1))
	})
}

func TestANewTeamLabelCountsTheSeriesThatThereAre(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		w.put("a", numbered(0, 2, now(), alike("host", "h", "squad", "x"))...)
		release := w.hold(buckettest.Put, recordsFolder)
		must(w.Append(w.ctx, Write{Series: numbered(2, 4, now(), alike("host", "h", "squad", "x"))}))
		time.AfterFunc(time.Second, release)
		w.limit(cardinality.Limits{TeamLabel: "squad", SeriesPerTeam: 5})
		require.Len(w.t, w.write(numbered(0, 7, now()+1, alike("host", "h", "squad", "x"))...), 2)
		require.Equal(w.t, map[string]int64{"x": 5}, w.Teams())
		w.inEveryForm(func() { require.Len(w.t, read(w.t, w.look(), 0, now()+1), 5) })
	})
}

func TestASeriesThatIsListedTwiceIsHeldToTheLimits(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		w.limit(cardinality.Limits{SeriesPerSource: 10})
		w.put("a", pods("cpu", 0, 8, now())...)
		old := now() - 2*hour
		refusals := w.write(slices.Concat(pods("flood", 0, 5, old), pods("flood", 0, 5, now()), pods("flood", 0, 2, now()+1))...)
		require.Len(w.t, refusals, 3)
		require.Equal(w.t, 7, refusals[0].Series)
		require.EqualValues(w.t, 10, w.resources.Series())
		require.Len(w.t, read(w.t, w.look(), old, old), 5)
	})
}

func TestOldSeriesAreHeldToTheLimitsOfTheirHour(t *testing.T) {
	for _, limit := range []int{100, 4000} {
		t.Run(fmt.Sprint(limit), func(t *testing.T) {
			inWorld(t, manual, func(w *world) {
				w.limit(cardinality.Limits{SeriesPerMetric: int64(limit)})
				start, name := now()/hour*hour-30*hour, alike("__name__", "cpu", "host", "h")
				each := limit * 8 / 10
				for h := range 6 {
					for _, at := range []int64{0, minute} {
						w.put("a", numbered(h*each, (h+1)*each, start+int64(h)*hour+at, name)...)
						w.must(w.Cut)
					}
				}
				taken := 0
				for some := range slices.Chunk(numbered(0, 5*limit, start+10*hour, name), limit/2) {
					taken += len(some) - len(w.write(some...))
					w.must(w.Cut)
				}
				require.InDelta(w.t, 1.25, float64(taken)/float64(limit), 0.45)
				w.put("a", numbered(0, limit, now(), name)...)
			})
		})
	}
}

func TestAFloodOfOldSamplesLeavesMemoryForNewSeries(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		w.withMemory(4 << 20)
		w.fail("/data/")
		var err error
		for i := 0; err == nil; i += 100 {
			_, err = w.Write(w.ctx, Write{Series: numbered(i, i+100, now()-2*hour, alike("host", fmt.Sprint(i/1000)))})
		}
		require.ErrorIs(w.t, err, memory.ErrShort)
		w.put("a", pods("cpu", 0, 1000, now())...)
	})
}

func TestAFloodOfSourcesLeavesRoomInItsShard(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		w.put("gateway", floats(`up{host="known"}`, 1, now()))
		for shard := range defaultMinShards {
			w.put(fmt.Sprint(shard), floats(fmt.Sprintf(`up{host="first-%d"}`, shard), 1, now()))
		}
		w.SetRoom(header.Room{Bytes: 10 << 20})
		flood := numbered(0, 12_000, now(), func(i int) []string { return []string{"host", fmt.Sprint(i)} })
		require.InDelta(w.t, 5000, len(w.send(Write{Writer: agent("gateway"), Series: flood}).Refusals), 200)
		require.Equal(w.t, "gateway", w.Offenders()[0].Name)

		last := fmt.Sprint(defaultMinShards - 1)
		require.Zero(w.t, w.put(last, floats(`up{host="of another agent"}`, 1, now())).Shard)
		time.Sleep(time.Minute)
		w.restart()
		w.SetRoom(header.Room{Bytes: 10 << 20})
		w.put("gateway", floats(`up{host="after the flood"}`, 1, now()))
	})
}

func TestTheTallyEqualsARecount(t *testing.T) {
	longtest.Skip(t)
	inWorld(t, manual, func(w *world) {
		random := rand.New(rand.NewPCG(1, 2))
		pick := func(n int) string { return fmt.Sprint("v", random.IntN(n)) }
		for range 600 {
			at := now() - random.Int64N(2)*random.Int64N(3*hour)
			w.write(numbered(0, 20, at, func(int) []string {
				return []string{"__name__", pick(4), "host", pick(5), "team", pick(3), "squad", pick(2)}
			})...)
			switch random.IntN(30) {
			case 0:
				w.must(w.Cut)
			case 1:
				w.restart()
			case 2:
				w.limit(cardinality.Limits{TeamLabel: []string{"team", "squad"}[random.IntN(2)], SeriesPerTeam: random.Int64N(200)})
			case 3, 4:
				time.Sleep(time.Duration(random.IntN(70))*time.Minute + time.Millisecond)
			}
			var byMetric, byTeam int64
			w.active.mu.Lock()
			for _, row := range w.active.metrics {
				require.NotEmpty(w.t, row.name)
				byMetric += int64(row.series)
			}
			w.active.mu.Unlock()
			for _, count := range w.Teams() {
				require.Positive(w.t, count)
				byTeam += count
			}
			require.Equal(w.t, w.resources.Series(), byMetric)
			require.Equal(w.t, w.resources.Series(), byTeam)
		}
	})
}

func TestATeamOrASourceAtItsLimitStillHasItsAlertsStored(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		w.limit(cardinality.Limits{SeriesPerTeam: 2, SeriesPerSource: 2, SeriesPerMetric: 3})
		for _, metric := range []string{"clicks", "ALERTS", "ALERTS_FOR_STATE"} {
			w.put("a", numbered(0, 2, now(), alike("__name__", metric, "host", "h", "team", "t"))...)
		}
		require.Len(w.t, w.write(numbered(0, 5, now(), alike("__name__", "ALERTS", "host", "h", "team", "t"))...), 2)
	})
}
