package samplelog

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/cardinality"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// pods returns series of one metric and host, with the pods numbered from one number up to another.
func pods(metric string, from, to int, times ...int64) (all []series.Series) {
	for pod := from; pod < to; pod++ {
		all = append(all, floats(fmt.Sprintf(`%s{host="h",pod="%d"}`, metric, pod), 1, times...))
	}
	return all
}

func TestLimitsNameTheOffenderAndSpareTheRest(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		w.limit(cardinality.Limits{SeriesPerSource: 3, SeriesPerMetric: 2})
		at := now()
		sent := append(pods("flood", 0, 3, at), floats(`cpu{host="h"}`, 1, at), floats(`disk{host="h"}`, 1, at), floats(`flood{host="other"}`, 1, at))
		refusals := w.write(sent...)
		require.Equal(w.t, []series.RefusalKind{series.KindLimit, series.KindLimit}, kinds(refusals))
		require.Contains(w.t, refusals[0].Cause, `the metric "flood" of the source "host=h"`)
		require.Contains(w.t, refusals[1].Cause, `the source "host=h" is at its series limit of 3`)
		w.requireStored(sent[0], sent[1], sent[3], sent[5])

		require.Empty(w.t, w.send(Write{Series: sent, Mending: true, Lost: anyTime}).Refusals)
		w.inEveryForm(func() {
			w.requireStored(sent...)
			require.EqualValues(w.t, 2, w.look().Sources()[0].Mended)
		})
	})
}

func TestAFloodAfterACutAndATakeoverDisplacesNoActiveSeries(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		w.limit(cardinality.Limits{SeriesPerSource: 10})
		first := pods("cpu", 0, 10, now())
		w.put("a", first...)
		w.must(w.Cut)
		time.Sleep(50 * time.Minute)
		w.restart()
		require.NotEmpty(w.t, w.write(pods("flood", 0, 100, now())...))
		w.put("a", pods("cpu", 0, 10, now())...)

		w.must(w.Cut)
		time.Sleep(61 * time.Minute)
		w.put("a", pods("next", 0, 10, now())...)
		require.Len(w.t, w.write(pods("cpu", 0, 10, now())...), 10, "they have been silent for an hour")
		require.Empty(w.t, w.write(first...), "a repeat is never refused")
	})
}

func TestMemoryIsBoundedWhileCutsFailAndKnownSeriesLastLongest(t *testing.T) {
	const budget = 1 << 20
	inWorld(t, manual, func(w *world) {
		resources := NewResources(ResourceConfig{Bytes: budget})
		w.config.Resources = resources
		w.restart()
		w.fail("/data/")
		at := now()
		fill := func(next func(i int) []series.Series) (accepted int) {
			for ; ; accepted++ {
				_, err := w.Write(w.ctx, Write{Series: next(accepted)})
				if err != nil {
					require.ErrorIs(w.t, err, memory.ErrShort)
					return accepted
				}
				require.LessOrEqual(w.t, resources.Bytes(), int64(budget+budget/100))
			}
		}
		require.Positive(w.t, fill(func(i int) []series.Series { return pods("cpu", 500*i, 500*i+500, at-2*hour) }))
		require.Positive(w.t, fill(func(i int) []series.Series {
			return pods("cpu", 0, 500, every(1, at+int64(i)*50, at+int64(i)*50+49)...)
		}))

		w.path.SetPlan(nil)
		time.Sleep(3 * time.Minute)
		w.put("a", pods("disk", 0, 500, now())...)
		w.Close()
		require.Zero(w.t, resources.Bytes())
	})
}

// withMemory restarts the log with so many bytes.
func (w *world) withMemory(bytes int64) {
	w.config.Resources = NewResources(ResourceConfig{Bytes: bytes})
	w.restart()
}

func TestAFloodNeverStopsAKnownHost(t *testing.T) {
	const budget = 4 << 20
	for name, c := range map[string]struct {
		format string
		// churn is how many of the known host's series are new in each scrape.
		churn int
	}{
		"sources":                  {`up{host="%d-%d"}`, 10},
		"series of another source": {`up{host="other",id="%d-%d"}`, 0},
		"series of the same host":  {`up{host="h",id="%d-%d"}`, 0},
		"long labels":              {`up{host="h",id="%01000d-%d"}`, 0},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, Config{}, func(w *world) {
				w.withMemory(budget)
				limited := 0
				known := pods("cpu", 0, 1500+60*c.churn, 0)
				for round := range 60 {
					for _, s := range known {
						s.Samples[0].T = now()
					}
					w.put("a", known[round*c.churn:][:1500]...)
					var flood []series.Series
					for i := range 400 {
						flood = append(flood, floats(fmt.Sprintf(c.format, round, i), 1, now()))
					}
					reply, err := w.Write(w.ctx, Write{Series: flood})
					if err != nil {
						require.ErrorIs(w.t, err, memory.ErrShort)
					}
					require.Subset(w.t, []series.RefusalKind{series.KindLimit}, kinds(reply.Refusals))
					limited += len(reply.Refusals)
					require.LessOrEqual(w.t, w.resources.Bytes(), int64(budget))
					time.Sleep(15 * time.Second)
				}
				require.Positive(w.t, limited, "a sender repeats a 503 for ever, and sends nothing else meanwhile")
			})
		})
	}
}

func TestANewHostIsTakenOnceAFloodOfSourcesHasEnded(t *testing.T) {
	longtest.Skip(t)
	inWorld(t, manual, func(w *world) {
		w.withMemory(128 << 10)
		pass := func(length time.Duration) {
			time.Sleep(length)
			w.put("a", floats(`up{host="known"}`, 1, now()))
			w.must(w.Cut)
		}
		pass(0)
		refused := 0
		for round := range 40 {
			var flood []series.Series
			for i := range 10 {
				flood = append(flood, floats(fmt.Sprintf(`up{host="%d-%d"}`, round, i), 1, now()))
			}
			refused += len(w.write(flood...))
			pass(30 * time.Minute)
		}
		require.Positive(w.t, refused)

		for range 7 {
			pass(24 * time.Hour)
		}
		w.put("a", floats(`up{host="new"}`, 1, now()))
	})
}

func TestSourcesAndMetadataThatWereAdmittedNeverFillTheNode(t *testing.T) {
	longtest.Skip(t)
	inWorld(t, Config{}, func(w *world) {
		w.withMemory(2 << 20)
		for round := range 200 {
			all := []series.Series{{Labels: labels.FromStrings("__name__", fmt.Sprint("m", round)), Metadata: metadata.Metadata{Help: strings.Repeat("x", 20_000)}}}
			for host := range 300 {
				all = append(all, series.Series{Labels: labels.FromStrings("host", fmt.Sprint(host)), Samples: []series.Sample{{T: now()}}})
			}
			require.Less(w.t, len(w.write(all...)), 270)
			time.Sleep(15 * time.Second)
		}
	})
}

func TestTheNodesLimitCountsOnlySeriesOfTheLastHour(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		w.withMemory(4000 * bytesPerSeries)
		send := func(metric string, at int64) (refused int) {
			for some := range slices.Chunk(pods(metric, 0, 3200, at), 500) {
				refused += len(w.write(some...))
				time.Sleep(2 * time.Second)
			}
			return refused
		}
		require.Zero(w.t, send("cpu", now()))
		require.InDelta(w.t, 6400-4000*sourceShare/(sourceShare+1), send("disk", now()), 10)
		for day := range int64(4) {
			require.Zero(w.t, send(fmt.Sprint("history", day), now()-24*hour*(1+day)))
		}

		w.must(w.Cut)
		w.restart()
		w.put("a", floats(`up{host="other"}`, 1, now()))
		require.Positive(w.t, send("flood", now())+send("more", now()))
		require.Zero(w.t, send("cpu", now()), "only blocks know that these are active")

		time.Sleep(62 * time.Minute)
		require.Zero(w.t, w.resources.Series())
		require.Zero(w.t, send("disk", now()))
	})
}

func TestAnOwnersClockThatIsAheadEndsNoSeries(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		w.limit(cardinality.Limits{SeriesPerSource: 10})
		send := func(metric string, count int) []series.Refusal {
			clock := time.Now().Add(-3 * time.Hour)
			return w.send(Write{Series: pods(metric, 0, count, clock.UnixMilli()), Clock: clock}).Refusals
		}
		require.Empty(w.t, send("cpu", 10))
		for range 2 {
			require.Empty(w.t, send("cpu", 1))
			time.Sleep(2 * time.Minute)
			require.Len(w.t, send("flood", 10), 10)
			require.EqualValues(w.t, 10, w.resources.Series())
		}
		require.Empty(w.t, send("cpu", 10))
	})
}

func TestCountedMemoryIsNearTheHeap(t *testing.T) {
	for name, next := range map[string]func(i int) []series.Series{
		"hosts":                    func(i int) []series.Series { return slices.Concat(scrapes(i%10, now()-int64(10-i/10)*minute)...) },
		"labels that never repeat": func(i int) []series.Series { return pods("cpu", 300*i, 300*i+300, now()) },
		"sources of one series": func(i int) (all []series.Series) {
			for host := range 30 {
				all = append(all, floats(fmt.Sprintf(`up{host="%d-%d",job="node"}`, i, host), 1, now()))
			}
			return all
		},
	} {
		t.Run(name, func(t *testing.T) {
			log := openOn(t, newFolder(t))
			before := heapBytes()
			for i := range 100 {
				must(log.Append(t.Context(), Write{Writer: agent("a"), Series: next(i)}))
			}
			for _, step := range []func(context.Context) error{log.drain, log.RollUp, log.Cut} {
				require.NoError(t, step(t.Context()))
				ratio := float64(log.resources.Bytes()) / (heapBytes() - before)
				t.Logf("%d bytes are counted, %.2f of the heap", log.resources.Bytes(), ratio)
				assert.InDelta(t, 1.1, ratio, 0.3)
			}
		})
	}
}

// A cut that can never fit would keep the node full for good.
func TestACutNeedsLittleMoreMemoryThanItsTail(t *testing.T) {
	longtest.Skip(t)
	for name, write := range map[string]func(i int64) []series.Series{
		"one dense series": func(i int64) []series.Series {
			return []series.Series{floats(`cpu`, 1, every(20, now()/hour*hour-hour+i, now()/hour*hour-40*minute)...)}
		},
		"long labels in many windows": func(i int64) []series.Series {
			return []series.Series{floats(fmt.Sprintf(`cpu{id="%0100000d"}`, i), 1, every(2*hour, now()-100*hour, now())...)}
		},
		"a long label that series share": func(i int64) (all []series.Series) {
			shared := strings.Repeat("x", 50_000)
			for id := range 100 {
				all = append(all, series.Series{Labels: labels.FromStrings("id", fmt.Sprint(i, id), "shared", shared), Samples: []series.Sample{{T: now()}}})
			}
			return all
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, manual, func(w *world) {
				w.config.Resources = NewResources(ResourceConfig{Account: memory.New(80 << 20)})
				w.restart()
				for i := range int64(20) {
					w.put("a", write(i)...)
				}
				w.must(w.RollUp)
				for _, key := range w.memory.Keys("piece-") {
					require.Less(w.t, int64(len(must(bucket.ReadAll(w.ctx, w.memory, key)))), w.Stats().TailBytes)
				}
				for part := range seriesOfPeriod(w.ctx, w.current(), 1, allTime) {
					require.Less(w.t, series.Bytes(part), 2*batchBytes)
				}
				w.must(w.Cut)
				querier := must(w.look().Querier(0, math.MaxInt64))
				defer querier.Close()
				require.EqualValues(w.t, w.Stats().Appended, countSamples(querier.Select(w.ctx, false, nil), 0))
			})
		})
	}
}

func TestScatteredSamplesNeverFillTheNodeWithHeaders(t *testing.T) {
	longtest.Skip(t)
	inWorld(t, Config{}, func(w *world) {
		w.withMemory(1 << 20)
		var sent []series.Series
		for round := range int64(200) {
			for host := range 15 {
				from := now() - 10*hour*(1+round%8)
				sent = append(sent, floats(fmt.Sprintf(`m%d{host="%d"}`, round%8, host), 1, every(5*minute, from, from+5*hour)...))
			}
			require.Empty(w.t, w.write(sent[len(sent)-15:]...))
			time.Sleep(20 * time.Second)
		}
		w.restart()
		require.Less(w.t, w.current().sources.tableBytes, int64(600<<10))
		w.requireCovered(w.headersAfter(objectlog.Position{}), sent)
	})
}

func TestAFullLogOpensWithTheSameMemoryAndIsRefusedWithLess(t *testing.T) {
	const budget = 1 << 20
	for name, failing := range map[string]string{"in roll-ups": "/index", "in records": "/data/"} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, Config{RollUpEvery: time.Second}, func(w *world) {
				w.withMemory(budget)
				w.fail(failing)
				var scrape []series.Series
				for round := 0; ; round++ {
					if round%60 == 0 {
						scrape = nil
						for pod := range 500 {
							scrape = append(scrape, floats(fmt.Sprintf(`cpu{host="%d",pod="%d"}`, round, pod), 1e12, 0))
						}
					}
					for _, s := range scrape {
						s.Samples[0].T = now()
					}
					_, err := w.Write(w.ctx, Write{Series: scrape})
					if err != nil {
						require.ErrorIs(w.t, err, memory.ErrShort)
						break
					}
					time.Sleep(time.Second)
				}
				stored := read(w.t, w.look(), 0, math.MaxInt64)
				w.Close()

				w.config.Resources = NewResources(ResourceConfig{Bytes: budget / 2})
				require.ErrorIs(w.t, w.tryTakeOver(), memory.ErrShort)
				require.Zero(w.t, w.config.Resources.Bytes())
				w.withMemory(budget)
				w.requireStored(stored...)
				require.Empty(w.t, w.look().Head().Gaps)
			})
		})
	}
}
