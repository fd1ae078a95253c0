package samplelog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/cardinality"
)

// restoreOverLaterSettings restores a backup whose retention is 3 hours, and then stores 20 hours of samples.
func restoreOverLaterSettings(w *world, later time.Duration, inherit objectlog.Inherit) series.Series {
	require.NoError(w.t, w.SetRetention(w.ctx, 3*time.Hour))
	backup := buckettest.NewMemory()
	must(must(objectlog.Open(w.ctx, w.memory)).Backup(w.ctx, backup, nil))
	require.NoError(w.t, w.SetRetention(w.ctx, later))
	w.limit(cardinality.Limits{SeriesPerSource: 12345})
	w.Close()
	info := must(objectlog.Restore(w.ctx, backup, w.memory, objectlog.RestoreOptions{Replace: true, Inherit: inherit}))
	require.Equal(w.t, inherit != nil, info.Inherited)
	w.takeOver()
	history := floats(`cpu{host="h"}`, 1, every(minute, now()-20*hour, now())...)
	w.put("a", history)
	w.must(w.Cut, w.Compact)
	return history
}

func TestARestoreKeepsTheSettingsOfTheStoreThatItReplaces(t *testing.T) {
	for later, want := range map[time.Duration]time.Duration{30 * time.Hour: 30 * time.Hour, time.Hour: 3 * time.Hour} {
		t.Run(later.String(), func(t *testing.T) {
			inWorld(t, manual, func(w *world) {
				restoreOverLaterSettings(w, later, KeepSettings)
				require.Equal(w.t, want, w.Retention())
				require.EqualValues(w.t, 12345, w.SeriesLimits().SeriesPerSource)
			})
		})
	}
}

func TestABackupsRetentionDeletesNothingUntilTheGapIsCleared(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		w.requireStored(restoreOverLaterSettings(w, 30*time.Hour, nil))
		require.NoError(w.t, w.Objects().ClearGap(w.ctx, w.Objects().Applied().Gaps[0].ID))
		w.must(w.Compact)
		require.Greater(w.t, w.look().Head().ForgottenBefore, now()-10*hour)
	})
}
