package samplelog

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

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
				must(w.importBlocks(w.ctx, stream(want[1]), importOptions{}))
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

func TestARestoreWarnsOfAnImportThatItLoses(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		live := floats(`cpu{host="h"}`, 1, now())
		w.put("a", live)
		backup := buckettest.NewMemory()
		must(must(objectlog.Open(w.ctx, w.memory)).Backup(w.ctx, backup, nil))
		old := now() - 900*hour
		require.Equal(w.t, ImportResult{Added: 1}, must(w.Import(w.ctx, stream(floats(`cpu{host="h"}`, 1, old)))))
		w.Close()

		must(objectlog.Restore(w.ctx, backup, w.memory, objectlog.RestoreOptions{Replace: true}))
		w.takeOver()
		w.requireStored(live)
		require.Equal(w.t, 1, w.warnings(old, old))
	})
}

func TestAnImportWaitsForALostValue(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		at := now() - hour
		w.put("a", floats(`cpu{host="h"}`, 1, at-1))
		backup := buckettest.NewMemory()
		must(must(objectlog.Open(w.ctx, w.memory)).Backup(w.ctx, backup, nil))
		w.Close()
		must(objectlog.Restore(w.ctx, backup, w.memory, objectlog.RestoreOptions{Replace: true, FindWriters: FindAgents}))
		w.takeOver()

		resend := time.AfterFunc(20*time.Second, func() {
			w.send(Write{Writer: agent("a"), Series: []series.Series{floats(`cpu{host="h"}`, 1, at)}, Mending: true})
		})
		defer resend.Stop()
		require.Equal(w.t, ImportResult{Conflicts: 1}, must(w.Import(w.ctx, stream(floats(`cpu{host="h"}`, 2, at)))))
		w.requireStored(floats(`cpu{host="h"}`, 1, at-1, at))
	})
}

func TestAnImportDoesNotWaitForAPerson(t *testing.T) {
	for name, story := range map[string]struct {
		findWriters objectlog.FindWriters
		within      time.Duration
		remedy      string
	}{
		"a blind restore": {nil, time.Second, "clear-gap --all"},
		"a silent agent":  {FindAgents, time.Minute, "start it, or give it up"},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, manual, func(w *world) {
				at := now() - hour
				w.put("a", floats(`cpu{host="h"}`, 1, at-1))
				backup := buckettest.NewMemory()
				must(must(objectlog.Open(w.ctx, w.memory)).Backup(w.ctx, backup, nil))
				w.Close()
				must(objectlog.Restore(w.ctx, backup, w.memory, objectlog.RestoreOptions{Replace: true, FindWriters: story.findWriters}))
				w.takeOver()

				limited, cancel := context.WithTimeout(w.ctx, story.within)
				defer cancel()
				_, err := w.Import(limited, stream(floats(`cpu{host="h"}`, 2, at)))
				require.ErrorContains(w.t, err, story.remedy)
				require.NoError(w.t, limited.Err())
			})
		})
	}
}
