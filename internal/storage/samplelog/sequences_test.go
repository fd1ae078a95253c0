package samplelog

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// Each test here is a sequence that loses samples, answers wrongly or stalls in a simpler design.

// hold delays the requests of one kind whose keys contain part, until release is called.
func (w *world) hold(op buckettest.Op, part string) (release func()) {
	released := make(chan struct{})
	w.path.SetPlan(func(r buckettest.Request) buckettest.Fault {
		if r.Op == op && strings.Contains(r.Key, part) {
			<-released
		}
		return buckettest.Fault{}
	})
	return func() { close(released) }
}

// fail refuses the requests whose keys contain part.
func (w *world) fail(part string) {
	w.path.SetPlan(func(r buckettest.Request) (fault buckettest.Fault) {
		if strings.Contains(r.Key, part) {
			fault.Err = buckettest.ErrInjected
		}
		return fault
	})
}

// recordsFolder is in the key of each object that holds records.
const recordsFolder = "/segment/"

func every(step, from, to int64) (times []int64) {
	for t := from; t <= to; t += step {
		times = append(times, t)
	}
	return times
}

func TestImportedHistoryHasARecordBeforeAnAgentsFirstWrite(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		old := now() - 900*hour
		history := []series.Series{floats(`cpu{host="h"}`, 1, old, old+5*hour), floats(`disk{host="retired"}`, 2, old)}
		require.Equal(w.t, ImportResult{Added: 3}, must(w.Import(w.ctx, stream(history...))))

		live := floats(`cpu{host="h"}`, 1, now())
		require.NotZero(w.t, w.put("a", live).Previous, "an agent with an empty disk would take its copy for whole")
		w.inEveryForm(func() {
			retired, found := w.look().Source("host=retired")
			require.True(w.t, found)
			require.Equal(w.t, pane.MetricsOf("disk"), retired.Metrics)
			require.Empty(w.t, retired.Hints)
			first := w.headersAfter(objectlog.Position{})[0]
			require.Equal(w.t, pane.Spans{{From: old, To: old}, {From: old + 5*hour, To: old + 5*hour}}, first.Written.Times())
			require.Equal(w.t, ImportResult{Repeated: 3}, must(w.Import(w.ctx, stream(history...))))
			w.requireStored(floats(`cpu{host="h"}`, 1, old, old+5*hour, live.Samples[0].T), history[1])
		})
	})
}

func TestAnImportThatIsKilledBeforeItsRecordShowsNothing(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		history := floats(`cpu{host="h"}`, 1, now()-hour)
		w.fail(recordsFolder)
		time.AfterFunc(time.Minute, w.Close)
		_, err := w.Import(w.ctx, stream(history))
		require.ErrorIs(w.t, err, objectlog.ErrClosed)
		require.NotEmpty(w.t, w.memory.Keys("/index"))

		w.takeOver()
		w.requireStored()
		require.Equal(w.t, ImportResult{Added: 1}, must(w.Import(w.ctx, stream(history))))
	})
}

// loseLastRecords loses the newest object that holds records, if one is left.
func (w *world) loseLastRecords() {
	objects := w.memory.Keys(recordsFolder)
	w.memory.Lose(objects[max(len(objects)-1, 0):]...)
}

func TestAnImportThatWasAcknowledgedOutlivesItsRecord(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		history := floats(`cpu{host="h"}`, 1, now()-900*hour)
		must(w.Import(w.ctx, stream(history)))
		w.Close()
		w.loseLastRecords()
		w.takeOver()
		w.requireStored(history)
	})
}

func TestNoBlockShowsWithoutItsRecord(t *testing.T) {
	for name, lost := range map[string]bool{"record lost": true, "record kept": false} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, manual, func(w *world) {
				old := now() - 900*hour
				want := []series.Series{floats(`cpu{host="a"}`, 1, old, now()), floats(`cpu{host="b"}`, 1, old)}
				must(w.Import(w.ctx, stream(want[0])))
				must(w.importBlocks(w.ctx, stream(want[1])))
				w.must(w.Compact)
				require.NoError(w.t, w.SetRetention(w.ctx, never))
				w.Close()
				if lost {
					w.loseLastRecords()
					want = want[:1]
				}
				w.takeOver()
				w.requireStored(want...)
				require.Len(w.t, w.look().Sources(), len(want))
			})
		})
	}
}

func TestAnImportAndWritesKeepTheFirstValue(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		at := now() - hour
		release := w.hold(buckettest.Put, "/index")
		var importing sync.WaitGroup
		importing.Go(func() {
			assert.Equal(w.t, ImportResult{Added: 1, Conflicts: 1}, must(w.Import(w.ctx, stream(floats(`cpu{host="h"}`, 1, at, at+1)))))
		})
		synctest.Wait()
		w.put("a", floats(`cpu{host="h"}`, 2, at))
		release()
		importing.Wait()

		require.Equal(w.t, []series.RefusalKind{series.KindConflict}, kinds(w.write(floats(`cpu{host="h"}`, 2, at+1))))
		want := floats(`cpu{host="h"}`, 1, at, at+1)
		want.Samples[0].F = 2
		w.requireStored(want)
	})
}

func TestRetentionCountsOnlyTimeThatBlocksCover(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		start := now()
		require.NoError(w.t, w.SetRetention(w.ctx, 5*time.Hour))
		old := floats(`cpu{host="retired"}`, 1, every(minute, start-4*hour, start-minute)...)
		w.put("a", old)
		w.must(w.Cut)

		// The next owner's clock is a year ahead.
		w.Close()
		time.Sleep(365 * 24 * time.Hour)
		w.takeOver()
		require.Equal(w.t, 5*time.Hour, w.Retention())
		later := now()
		w.put("a", floats(`cpu{host="h"}`, 1, later))
		w.must(w.Cut, w.Compact)
		w.requireStored(old, floats(`cpu{host="h"}`, 1, later))
		require.EqualValues(w.t, math.MinInt64, w.look().Head().ForgottenBefore)

		recent := floats(`cpu{host="h"}`, 1, every(minute, later-6*hour, later)...)
		w.put("a", recent)
		w.must(w.Cut, w.Compact)
		w.inEveryForm(func() {
			w.requireStored(recent)
			require.Equal(w.t, start-minute+1, w.look().Head().ForgottenBefore)
		})
		require.Len(w.t, w.look().Sources(), 1)
		require.Equal(w.t, ImportResult{Expired: 240}, must(w.Import(w.ctx, stream(old))))
	})
}

func TestASilentSourceStaysInTheTableWhileBlocksHaveIt(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		start := now()
		for i := range int64(30) {
			w.put("a", floats(`cpu{host="retired"}`, 1, start+i))
		}
		w.Close()
		time.Sleep(60 * time.Hour)
		w.takeOver()
		w.put("a", floats(`cpu{host="z"}`, 1, now()))
		w.must(w.Cut, w.Cut, w.Compact)
		w.restart()
		headers := w.headersAfter(objectlog.Position{})
		require.Len(w.t, headers, 2)
		require.Equal(w.t, pane.Spans{{From: start, To: start + 29}}, headers[0].Written.Of(pane.MetricsOf("cpu")))
	})
}

func TestAMergeDeletesNoBlockUnderARead(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		times := []int64{now() - 5*hour, now() - 5*hour + 1, now()}
		for _, at := range times {
			w.put("a", floats(`cpu{host="h"}`, 1, at))
			w.must(w.Cut)
		}
		before := w.look()
		w.must(w.Compact, w.objects.Sweep)
		require.Equal(w.t, 2, w.Stats().Blocks)
		time.Sleep(4 * time.Minute)
		requireSame(w.t, []series.Series{floats(`cpu{host="h"}`, 1, times...)}, read(w.t, before, 0, math.MaxInt64))

		time.Sleep(20 * time.Minute)
		require.Len(w.t, w.memory.Keys("/index"), 2)
		w.requireStored(floats(`cpu{host="h"}`, 1, times...))
	})
}

func TestALostBlockFailsReadsAndComparisons(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		at := now()
		w.put("a", floats(`cpu{host="h"}`, 1, at))
		w.must(w.Cut)
		w.put("a", floats(`cpu{host="h"}`, 1, at+1))
		w.memory.Lose(w.memory.Keys("/chunks/")...)

		querier := must(w.look().Querier(0, math.MaxInt64))
		defer querier.Close()
		_, err := drainSet(querier.Select(w.ctx, true, nil))
		require.ErrorIs(w.t, err, blocks.ErrDamaged)
		_, err = w.Write(w.ctx, Write{Series: []series.Series{floats(`cpu{host="h"}`, 2, at)}})
		require.ErrorIs(w.t, err, blocks.ErrDamaged)
	})
}

func TestAPausedOwnerDeletesNoBlockOfItsSuccessor(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		at, former := now(), w.Log
		w.put("a", floats(`cpu{host="h"}`, 1, at))
		release := w.hold(buckettest.Put, "/index")
		var cutting sync.WaitGroup
		cutting.Go(func() { assert.ErrorIs(w.t, former.Cut(w.ctx), objectlog.ErrDeposed) })
		synctest.Wait()

		w.takeOver()
		w.put("a", floats(`cpu{host="h"}`, 1, at+1))
		w.must(w.Cut)
		_ = former.objects.Sweep(w.ctx)
		release()
		cutting.Wait()
		time.Sleep(20 * time.Minute)
		require.Len(w.t, w.memory.Keys("/index"), 1, "the block of the cut that failed is deleted")
		w.restart()
		w.requireStored(floats(`cpu{host="h"}`, 1, at, at+1))
	})
}

func TestAFormerOwnerRefusesNothing(t *testing.T) {
	for name, age := range map[string]int64{"a conflict": 0, "a new source that is too old": 200 * hour} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, manual, func(w *world) {
				at, former := now(), w.Log
				w.put("a", floats(`cpu{host="0"}`, 1, at))
				w.takeOver()
				_, err := former.Write(w.ctx, Write{Series: []series.Series{floats(fmt.Sprintf(`cpu{host="%d"}`, age), 2, at-age)}})
				require.ErrorIs(w.t, err, objectlog.ErrDeposed)
			})
		})
	}
}

func TestNoVerdictRestsOnARecordThatIsNeverDurable(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		w.fail(recordsFolder)
		at := now()
		var pending []*Pending
		for _, value := range []float64{1, 1, 2} {
			pending = append(pending, must(w.Append(w.ctx, Write{Series: []series.Series{floats(`cpu`, value, at)}})))
		}
		require.Empty(w.t, read(w.t, w.snapshot(), 0, math.MaxInt64))
		time.AfterFunc(time.Minute, w.Close)
		for _, p := range slices.Backward(pending) {
			_, err := p.Wait(w.ctx)
			require.Error(w.t, err)
		}
		w.takeOver()
		w.put("a", floats(`cpu`, 2, at))
	})
}

func (w *world) warnings(mint, maxt int64) int {
	querier := must(w.look().Querier(mint, maxt))
	defer querier.Close()
	warnings := querier.Select(w.ctx, false, nil).Warnings()
	_, ofLookUp, err := querier.LabelNames(w.ctx, nil)
	require.NoError(w.t, err)
	require.Len(w.t, ofLookUp, len(warnings))
	return len(warnings)
}

func TestALostObjectIsAGapAndTheRecordsAfterItAreKept(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		at := now()
		w.put("a", floats(`cpu{host="h"}`, 1, at))
		w.put("a", floats(`cpu{host="h"}`, 1, at+1), floats(`lost{host="h"}`, 2, at+1))
		objects := w.memory.Keys(recordsFolder)
		last := w.put("a", floats(`cpu{host="h"}`, 1, at+2), floats(`lost{host="h"}`, 2, at+2), floats(`disk{host="h"}`, 3, at+2))
		w.memory.Lose(objects[len(objects)-1])
		w.restart()

		require.ErrorIs(w.t, w.objects.Contains(w.ctx, last.Position), objectlog.ErrLacking, "or its agent would not mend it")
		w.inEveryForm(func() {
			w.requireStored(floats(`cpu{host="h"}`, 1, at, at+2), floats(`disk{host="h"}`, 3, at+2))
			require.Positive(w.t, w.warnings(at, at+1))
			require.Zero(w.t, w.warnings(0, at-objectlog.GapBefore.Milliseconds()-hour))
		})
	})
}

func TestAnyOneObjectOfARollUpCanBeLost(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		at := now()
		w.put("a", floats(`cpu{host="h"}`, 1, at))
		w.must(w.RollUp)
		objects := w.memory.Keys("/data/")
		require.Len(w.t, objects, 2)
		w.put("a", floats(`cpu{host="h"}`, 1, at+1))
		w.Close()
		sound := w.memory.Clone()

		for _, key := range objects {
			for _, harm := range []func(){func() { w.memory.Lose(key) }, func() { w.memory.Damage(key, 3) }} {
				w.Close()
				w.memory.Revert(sound)
				harm()
				w.restart()
				w.restart()
				w.requireStored(floats(`cpu{host="h"}`, 1, at, at+1))
				require.Zero(w.t, w.warnings(at, at))
			}
		}
		w.Close()
		w.memory.Lose(objects...)
		require.ErrorIs(w.t, w.tryTakeOver(), ErrDamaged)
	})
}

func TestShardsLieInOneLogAndFillTo125Writers(t *testing.T) {
	const logs = 4
	inWorldOf(t, logs, manual, func(w *world) {
		host := 0
		enrol := func(count int, writer func(id string) header.Writer) {
			for ; count > 0; host++ {
				id := fmt.Sprint(host)
				_, err := w.Append(w.ctx, Write{Writer: writer(id), Series: []series.Series{floats(`up{host="`+id+`"}`, 1, now())}})
				if series.LogOf(plan.Source("host="+id), logs) != 0 {
					require.ErrorIs(w.t, err, ErrWrongLog)
					continue
				}
				require.NoError(w.t, err)
				count--
			}
			w.must(w.drain)
		}
		enrol(100, agent)
		w.must(w.Cut)
		w.restart()
		enrol(30, agent)
		enrol(200, func(string) header.Writer { return header.Writer{ID: "relay", Region: "west"} })

		w.inEveryForm(func() {
			var got []string
			for _, shard := range w.look().Head().Shards {
				got = append(got, fmt.Sprintf("%d %s %d", shard.ID, shard.Region, len(w.look().Sources(shard.ID))))
				require.Empty(w.t, must(w.look().Headers(w.ctx, []int{shard.ID}, shard.Position, objectlog.Position{})))
			}
			require.Equal(w.t, []string{"0 east 125", "4 east 5", "8 west 200"}, got)
		})
	})
}

func TestOnlyNewSamplesOfAHostsMetricsMoveItsHint(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		hints := func() []header.Writer { return w.look().Sources()[0].Hints }
		scrape := floats(`cpu{host="h"}`, 1, now())
		w.put("own", scrape)
		time.Sleep(10 * time.Minute)
		repeat := w.put("repeater", scrape)
		require.Empty(w.t, w.headersAfter(repeat.Previous)[0].Written)
		w.put("ruler", floats(`recorded{host="h"}`, 1, now()))
		w.send(Write{Writer: header.Writer{ID: "direct"}, Series: []series.Series{floats(`cpu{host="h"}`, 1, now()-1)}})
		require.Equal(w.t, []header.Writer{agent("own"), agent("ruler")}, hints())

		w.put("moved", floats(`cpu{host="h"}`, 1, now()))
		w.inEveryForm(func() {
			require.Equal(w.t, []header.Writer{agent("moved"), agent("own"), agent("ruler")}, hints())
			require.True(w.t, w.look().HasWritten("repeater", "host=h"))
			require.False(w.t, w.look().HasWritten("stranger", "host=h"))
		})
	})
}

func TestWritersOfOneSourceShareARound(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		w.path.SetPlan(buckettest.Latency(40 * time.Millisecond))
		at := now()
		replies := make([]header.Reply, 200)
		want := make([]series.Series, len(replies))
		var writers sync.WaitGroup
		for i := range replies {
			want[i] = floats(fmt.Sprintf(`own{writer="%d"}`, i), 1, at)
			writers.Go(func() {
				replies[i] = must(w.Write(w.ctx, Write{Writer: agent(fmt.Sprint(i)), Series: []series.Series{want[i], floats(`shared`, float64(i), at)}}))
			})
		}
		writers.Wait()
		require.Less(w.t, now()-at, second)

		previous := map[objectlog.Position]bool{}
		for i, reply := range replies {
			previous[reply.Receipts[0].Previous] = true
			if len(reply.Refusals) == 0 {
				want = append(want, floats(`shared`, float64(i), at))
			}
		}
		require.Len(w.t, previous, len(replies))
		w.must(w.tidy)
		require.Less(w.t, len(w.look().source(plan.Unlabelled).parts[0].segments), tidySegments)
		w.inEveryForm(func() { w.requireStored(want...) })
	})
}

func TestABacklogBehindARulerReadsNoBlock(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		start := now() - hour
		w.put("own", floats(`cpu{instance="i"}`, 1, start))
		w.put("ruler", floats(`recorded{instance="i"}`, 1, every(minute, start, start+hour)...))
		w.must(w.Cut)
		w.restart()
		for _, at := range every(minute, start+minute, start+hour) {
			w.put("own", floats(`cpu{instance="i"}`, 1, at))
		}
		require.Zero(w.t, w.Stats().BlockReads)
	})
}

func TestABacklogReadsItsBlockOnceAndHoldsUpNobody(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		times := every(minute, now()-hour, now()-minute)
		w.put("a", floats(`cpu{host="h"}`, 1, times...), floats(`disk{host="h"}`, 1, times...))
		w.must(w.Cut)
		release := w.hold(buckettest.Get, "/index")
		var backlog sync.WaitGroup
		backlog.Go(func() {
			for _, at := range times {
				refusals := w.write(floats(`cpu{host="h"}`, 1, at, at+1), floats(`disk{host="h"}`, 2, at))
				assert.Equal(w.t, []series.Refusal{{Series: 1, Times: []int64{at}, Cause: series.Conflict, Kind: series.KindConflict}}, refusals)
			}
		})
		synctest.Wait()
		w.put("a", floats(`cpu{host="other"}`, 1, now()))
		w.put("a", floats(`cpu{host="h"}`, 1, now()))
		release()
		backlog.Wait()
		require.EqualValues(w.t, 1, w.Stats().BlockReads)

		// What was read is void once a cut has added to those times.
		w.must(w.Cut)
		require.Len(w.t, w.write(floats(`cpu{host="h"}`, 2, times[0]+1)), 1)
	})
}
