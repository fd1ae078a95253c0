package samplelog

import (
	"fmt"
	"math"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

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
		w.must(w.mergeDueSegments)
		require.Less(w.t, len(w.look().source(plan.Unlabelled).parts[0].segments), maxUnmergedSegments)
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

func TestNamesThatNoOnePatternCouldHoldAreReadFromBlocks(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		var all []series.Series
		sources := []plan.Source{plan.Unlabelled}
		for i := range 1100 {
			name := strings.Repeat(".", 1+i)
			for _, label := range []string{"__name__", "host"} {
				all = append(all, series.Series{Labels: labels.FromStrings(label, name), Samples: []series.Sample{{T: now()}}})
			}
			sources = append(sources, plan.Source("host="+name))
		}
		require.Empty(w.t, w.write(all...))
		w.must(w.Cut)
		require.Empty(w.t, w.write(all...))
		require.EqualValues(w.t, len(all), w.Stats().Repeated)
		requireSame(w.t, sortedByLabels(all), read(w.t, w.look().Only(sources...), 0, math.MaxInt64))
	})
}
