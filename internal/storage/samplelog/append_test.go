package samplelog

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/segment"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

func TestAgeRefusesOnlyWhatBothClocksRefuse(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		at := now()
		sent := []series.Series{floats(`cpu`, 1, at-107*hour, at-105*hour, at+9*minute, at+11*minute)}
		refusals := w.send(Write{Series: sent, Clock: time.Now()}).Refusals
		require.Equal(w.t, []series.RefusalKind{series.KindAge, series.KindAge}, kinds(refusals))
		_, err := w.Write(w.ctx, Write{Series: sent, Clock: time.Now().Add(time.Hour)})
		require.ErrorIs(w.t, err, ErrClock)
		w.requireStored(floats(`cpu`, 1, at-105*hour, at+9*minute))

		require.Empty(w.t, w.send(Write{Series: sent, Mending: true, Lost: anyTime}).Refusals)
		w.requireStored(sent...)
	})
}

func TestWhatNoBlockCouldHoldIsRefusedAlone(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		good := floats(`cpu`, 1, -5, now())
		bad := floats(`latency`, 0, now())
		bad.Samples[0].H = &histogram.FloatHistogram{PositiveBuckets: []float64{1}}
		sent := []series.Series{good, bad, floats(`cpu`, 1, math.MinInt64, math.MaxInt64)}
		for _, pairs := range [][]string{nil, {"a", ""}, {"a", "\xff"}, {"a", "1", "a", "2"}} {
			sent = append(sent, series.Series{Labels: labels.FromStrings(pairs...), Samples: good.Samples})
		}
		refusals := w.send(Write{Series: sent, Mending: true, Lost: anyTime}).Refusals
		require.Len(w.t, refusals, len(sent)-1)
		for i, refusal := range refusals {
			require.Equal(w.t, series.KindInvalid, refusal.Kind)
			require.Equal(w.t, series.Times(sent[i+1].Samples), refusal.Times)
		}
		w.inEveryForm(func() { w.requireStored(good) })
	})
}

func TestMendedSamplesThatAreYearsApartMakeFewBlocks(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		scattered := floats(`cpu`, 1, every(100*hour, 0, 20_000*hour)...)
		w.send(Write{Series: []series.Series{scattered}, Mending: true, Lost: anyTime})
		w.must(w.Cut)
		require.LessOrEqual(w.t, w.Stats().Blocks, maxCutBlocks)
		w.requireStored(scattered)
	})
}

func TestTheLatestMetadataComesFirstAndMakesNoSource(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		old, latest := metadata.Metadata{Type: "gauge", Help: "Old."}, metadata.Metadata{Type: "gauge", Help: "New.", Unit: "seconds"}
		var want []header.Description
		for _, m := range []metadata.Metadata{latest, old, latest} {
			want = append([]header.Description{{Metadata: m, Sent: now()}}, want[:min(len(want), 1)]...)
			w.write(series.Series{Labels: labels.FromStrings("__name__", "cpu"), Metadata: m})
			time.Sleep(2 * time.Minute)
		}
		w.inEveryForm(func() {
			require.Equal(w.t, map[string][]header.Description{"cpu": want}, w.look().Metadata(""))
			require.Empty(w.t, w.look().Metadata("disk"))
			require.Empty(w.t, w.look().Sources())
		})
	})
}

func TestAFullDiskServesReadsAndALowerRetentionFreesIt(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		at := now()
		stored := floats(`cpu`, 1, every(minute, at-10*hour, at-minute)...)
		w.put("a", stored)
		w.must(w.Cut)
		w.path.SetPlan(buckettest.Full)
		for _, name := range []string{`queued`, `refused`} {
			_, err := w.Write(w.ctx, Write{Series: []series.Series{floats(name, 1, at)}})
			require.ErrorIs(w.t, err, bucket.ErrFull)
		}
		w.requireStored(stored)
		require.NoError(w.t, w.SetRetention(w.ctx, time.Hour))
		time.Sleep(20 * time.Minute)
		require.Len(w.t, w.memory.Keys("/index"), 1)

		w.path.SetPlan(nil)
		time.Sleep(time.Minute)
		w.put("a", floats(`refused`, 2, at))
		w.requireStored(floats(`cpu`, 1, every(minute, at-2*hour, at-minute)...), floats(`queued`, 1, at), floats(`refused`, 2, at))
	})
}

func TestAWindowTooLargeToKeepStillShowsConflicts(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		w.resources.maxWindowBytes = 1000
		at := now()
		w.put("a", pods("cpu", 0, 100, at)...)
		w.must(w.Cut)
		for _, pod := range pods("cpu", 90, 95, at) {
			pod.Samples[0].F = 2
			require.Len(w.t, w.write(pod), 1)
		}
		require.EqualValues(w.t, 5, w.Stats().BlockReads)
	})
}

func TestAWindowOfOnlyTheWantedChunksShowsConflictsInEach(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		w.resources.maxWindowBytes = -1
		times := every(second, now()-hour, now()-30*minute)
		w.put("a", pods("cpu", 0, 3, times...)...)
		w.must(w.Cut)
		other := func(pod int, at int64) series.Series {
			return floats(fmt.Sprintf(`cpu{host="h",pod="%d"}`, pod), 2, at)
		}
		require.Len(w.t, w.write(other(0, times[900]), other(1, times[300]), other(2, times[1500])), 3)
		require.Len(w.t, w.write(other(0, times[0])), 1)
	})
}

func TestMergedHeadersStayFewAndKeepALateSpanApart(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		start := now()
		var positions []objectlog.Position
		for i := range 500 {
			positions = append(positions, w.put("a", floats(`cpu{host="h"}`, 1, now())).Position)
			if i == 20 {
				w.put("a", floats(`late{host="h"}`, 1, start-5*hour))
			}
			time.Sleep(15 * time.Second)
		}
		w.restart()
		headers := w.headersAfter(positions[10])
		require.Less(w.t, len(headers), 50)
		var all pane.Changes
		for _, h := range headers {
			all = all.Merge(h.Written...)
		}
		require.Equal(w.t, pane.Spans{{From: start - 5*hour, To: start - 5*hour}}, all.Of(pane.MetricsOf("late")))
		require.GreaterOrEqual(w.t, all.Of(pane.MetricsOf("cpu")).Hull().From, start)

		recent := must(w.look().Headers(w.ctx, nil, positions[495], positions[497]))
		require.Len(w.t, recent, 2)
		require.Equal(w.t, positions[495:498], []objectlog.Position{recent[0].Previous, recent[0].Position, recent[1].Position})
	})
}

func TestHeadersStaySmallThoughEachWriteHasOtherMetrics(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		random := rand.New(rand.NewPCG(1, 0))
		var scrape []series.Series
		for i := range 300 {
			scrape = append(scrape, floats(fmt.Sprintf(`metric%d{host="h"}`, i), 1, 0))
		}
		for range 240 {
			random.Shuffle(len(scrape), func(i, j int) { scrape[i], scrape[j] = scrape[j], scrape[i] })
			for _, s := range scrape {
				s.Samples[0].T = now()
			}
			for some := range slices.Chunk(scrape, 100) {
				w.put("a", some...)
			}
			time.Sleep(15 * time.Second)
		}
		w.must(w.RollUp)
		require.Less(w.t, w.current().sources.tableBytes, int64(32<<10))
	})
}

func TestLookUpsHonourTheirLimit(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		w.put("a", pods("cpu", 3, 9, now())...)
		w.must(w.Cut)
		w.put("a", pods("cpu", 1, 5, now()+1)...)
		querier := must(w.look().Querier(0, math.MaxInt64))
		defer querier.Close()
		values, _, err := querier.LabelValues(w.ctx, "pod", &storage.LabelHints{Limit: 5})
		require.NoError(w.t, err)
		require.Equal(w.t, []string{"1", "2", "3", "4", "5"}, values)

		var listed []string
		set := querier.Select(w.ctx, true, &storage.SelectHints{End: math.MaxInt64, Limit: 5, Func: "series"})
		for set.Next() {
			listed = append(listed, set.At().Labels().Get("pod"))
		}
		require.Equal(w.t, values, listed)

		for limit := 1; limit < 10; limit++ {
			unsorted := querier.Select(w.ctx, false, &storage.SelectHints{End: math.MaxInt64, Limit: limit, Func: "series"})
			require.Equal(w.t, min(limit, 8), countSamples(unsorted, math.MaxInt))
		}
	})
}

func TestAReadIsChargedUntilItIsClosed(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		w.put("a", pods("cpu", 0, 1000, now())...)
		hold := memory.New(1<<30).Open(memory.Query, func(error) {})
		querier := must(w.look().Querier(0, math.MaxInt64))
		querier.Select(memory.With(w.ctx, hold), true, nil)
		require.Greater(w.t, hold.Bytes(), int64(4*1000), "it lists each series by four bytes")
		require.NoError(w.t, querier.Close())
		require.Zero(w.t, hold.Bytes())
	})
}

// This one runs on the real clock, so that writes, cuts and reads truly overlap.
func TestEveryReadShowsEachRecordWholeWhileAllStepsRace(t *testing.T) {
	t.Parallel()
	log := openOn(t, buckettest.NewMemory())
	const writes = 1500
	start := now()
	var writers, others sync.WaitGroup
	for writer := range 4 {
		writers.Go(func() {
			for _, i := range rand.New(rand.NewPCG(uint64(writer), 0)).Perm(writes) {
				pair := []series.Series{floats(fmt.Sprintf(`started{id="%d"}`, i/10), float64(writer), start+int64(i)), floats(`finished`, float64(writer), start+int64(i))}
				_, err := log.Write(t.Context(), Write{Series: pair})
				assert.NoError(t, err)
			}
		})
	}
	check := func() int {
		byTime := map[int64][]float64{}
		for _, s := range read(t, must(log.Snapshot(t.Context())), 0, math.MaxInt64) {
			for _, sample := range s.Samples {
				byTime[sample.T] = append(byTime[sample.T], sample.F)
			}
		}
		for _, values := range byTime {
			assert.True(t, len(values) == 2 && values[0] == values[1], values)
		}
		return len(byTime)
	}
	var done atomic.Bool
	for _, step := range []func(){
		func() { check() },
		func() { assert.NoError(t, log.RollUp(t.Context())) },
		func() { assert.NoError(t, log.mergeDueSegments(t.Context())) },
		func() { assert.NoError(t, errors.Join(log.Cut(t.Context()), log.Compact(t.Context()))) },
	} {
		others.Go(func() {
			for !done.Load() {
				step()
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	writers.Wait()
	done.Store(true)
	others.Wait()
	require.Equal(t, writes, check())
	require.EqualValues(t, 2*writes, log.Stats().Appended)
}

func TestLongSeriesThatInterleaveKeepTheirValuesInEveryForm(t *testing.T) {
	longtest.Skip(t)
	inWorld(t, manual, func(w *world) {
		u, model := newUntidy(1), naive{}
		for range 5 {
			write := []series.Series{floats(`dense`, 0), floats(`sparse`, 0)}
			for i := range 3 * segment.BatchCells {
				s := &write[0]
				if i%segment.BatchCells == 0 {
					s = &write[1]
				}
				s.Samples = append(s.Samples, series.Sample{T: now() - u.Int64N(3*hour), F: float64(u.IntN(1000)) / 100})
			}
			model.write(write)
			w.write(write...)
		}
		w.inEveryForm(func() { w.requireStored(model.answer(question{Span: allTime})...) })
	})
}
