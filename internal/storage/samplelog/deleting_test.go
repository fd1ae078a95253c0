package samplelog

import (
	"fmt"
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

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

func TestRetentionFreesThePlacesOfItsSourcesInShards(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		enrol := func(from, to int, at int64) {
			for host := from; host < to; host++ {
				id := fmt.Sprint(host)
				must(w.Append(w.ctx, Write{Writer: agent(id), Series: []series.Series{floats(`up{host="`+id+`"}`, 1, at)}}))
			}
			w.must(w.Cut)
		}
		const room = defaultMinShards*shardWriters - 1
		w.put("a", floats(`cpu{host="h"}`, 1, every(minute, now()-4*hour, now())...))
		enrol(0, room, now()-30*hour)
		require.NoError(w.t, w.SetRetention(w.ctx, time.Hour))
		w.must(w.Cut)
		enrol(room, 2*room, now())
		require.Len(w.t, w.look().Head().Shards, defaultMinShards)
	})
}
