package store

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/memnet"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog"
)

type lockedFolder struct{ bucket.Bucket }

func (lockedFolder) Exclusive() bool { return true }

func TestOnlyAnAdminShortensAFoldersRetention(t *testing.T) {
	for seed := range uint64(5) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			anyRetention := func() time.Duration { return time.Duration(3+random.IntN(5)*20) * 24 * time.Hour }
			w := newWorld(t, memnet.New(), buckettest.NewMemory(), 1)
			w.isFolder, w.config.Retention = true, anyRetention()
			want := w.config.Retention
			for range 15 {
				n := w.start("a")
				time.Sleep(10 * time.Second)
				logs, err := w.admin().Status(t.Context())
				require.NoError(t, err)
				require.Equal(t, want, time.Duration(logs[0].RetentionSeconds)*time.Second, "seed %d", seed)

				next := anyRetention()
				if random.IntN(2) == 0 {
					want = next
					require.NoError(t, w.admin().SetRetention(t.Context(), next))
				} else if next != w.config.Retention {
					want = max(want, next)
					w.config.Retention = next
				}
				n.kill()
			}
		})
	}
}

func TestAReadOfSeveralLogsShowsNoTimeThatOnlySomeStillHave(t *testing.T) {
	inWorld(t, 2, twoNodes, func(t *testing.T, w *world) {
		const day = blocks.Day
		first := blocks.WindowStart(now(), day) - 10*day
		for log := range 2 {
			for start := first; start < first+10*day; start += day {
				if log == 1 && start > first+5*day { // Time without samples does not count towards the retention.
					continue
				}
				var batch samplelog.Batch
				one := point(w.hostIn(log), start, 1)
				one.Samples = append(one.Samples, series.Sample{T: start + day/2, F: 1}, series.Sample{T: start + day - 1, F: 1})
				batch.Add(one)
				_, err := w.admin().Import(t.Context(), log, batch.Encode())
				require.NoError(t, err)
			}
		}
		require.NoError(t, w.admin().SetRetention(t.Context(), 7*24*time.Hour))

		stored, err := read(t.Context(), w.admin(), everything)
		require.NoError(t, err)
		oldest := stored[w.hostIn(0)][0].T
		require.Greater(t, oldest, first+day)
		assert.Equal(t, oldest, stored[w.hostIn(1)][0].T)

		p := &plan.Plan{SourceLabels: plan.DefaultSourceLabels(), Summaries: []*plan.Summary{
			{Kind: plan.Sum, Input: "m", Grid: pane.Grid{day / 2}, Reach: 300_000, Grouping: plan.Grouping{Labels: []string{"host"}}},
		}}
		p.SetGeneration(0)
		processor := schedule.New(schedule.Config{Processor: schedule.Resource{Lanes: []schedule.Lane{{Slots: 1}}}}).Processor
		hostsAt := func(at int64) int {
			nodes := &pull.RawNodes{Store: w.client(wire.Engine, "engine"), Room: pull.NewRoom(plan.Engine, 1<<30, processor), Logs: []int{0, 1}, Observe: func(int, storeapi.View) {}}
			wants := []pull.Want{{Key: p.Summaries[0].Key, Span: pane.Span{From: at, To: at}}}
			results, _, err := nodes.Evaluate(t.Context(), pull.LogPanesRequest{Plan: p, Wants: wants})
			require.NoError(t, err)
			require.Nil(t, results[0].Err)
			return results[0].Blocks[0].Len()
		}
		assert.Equal(t, 0, hostsAt(oldest-day/2))
		assert.Equal(t, 2, hostsAt(oldest+day/2))
	})
}

func (w *world) requireRetention(want time.Duration) {
	time.Sleep(time.Minute)
	logs, err := w.admin().Status(w.t.Context())
	require.NoError(w.t, err)
	require.Equal(w.t, want, time.Duration(logs[0].RetentionSeconds)*time.Second)
}

func TestAFlagThatWasRaisedAfterABackupCountsAfterItsRestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const short, long = 3 * 24 * time.Hour, 30 * 24 * time.Hour
		w := newWorld(t, memnet.New(), buckettest.NewMemory(), 1)
		run := func(flag time.Duration) {
			w.isFolder, w.config.Retention = true, flag
			n := w.start("a")
			w.requireRetention(flag)
			n.kill()
		}
		run(short)
		backup := w.bucket.Clone()
		run(long)
		w.bucket = backup
		run(long)
	})
}

func TestAFlagThatTheLastReleaseAppliedDoesNotCountAgain(t *testing.T) {
	const short, long = 10 * 24 * time.Hour, 90 * 24 * time.Hour
	for name, c := range map[string]struct {
		hasCounted, restored bool
		want                 time.Duration
	}{
		"remembered":              {hasCounted: true, want: short},
		"new":                     {want: long},
		"raised after the backup": {hasCounted: true, restored: true, want: long},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 1, nil, func(t *testing.T, w *world) {
				store, err := objectlog.OpenOrCreate(t.Context(), w.bucket, w.config.newSettings(true))
				require.NoError(t, err)
				log, err := samplelog.Open(t.Context(), store, objectlog.Claim{After: w.status(0).Epoch}, samplelog.Config{})
				require.NoError(t, err)
				require.NoError(t, log.SetRetention(t.Context(), short))
				log.Close()
				if c.restored {
					backup := w.backUp()
					w.bucket = buckettest.NewMemory()
					_, err = objectlog.Restore(t.Context(), backup, w.bucket, objectlog.RestoreOptions{})
					require.NoError(t, err)
				}
				w.isFolder, w.config.Retention = true, long
				for _, w.config.RetentionHasCounted = range []bool{c.hasCounted, false} {
					n := w.start("a")
					logs, err := w.admin().Status(t.Context())
					require.NoError(t, err)
					require.Equal(t, c.want, time.Duration(logs[0].RetentionSeconds)*time.Second)
					n.kill()
				}
			})
		})
	}
}
