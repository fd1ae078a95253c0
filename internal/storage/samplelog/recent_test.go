package samplelog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

func TestTheChangesOfTheLastWhileOutlastTheOwner(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		at := now()
		w.put("a", floats(`old{host="h"}`, 1, at-hour))
		time.Sleep(time.Hour)
		w.put("a", floats(`new{host="h"}`, 1, at-2*hour))
		time.Sleep(time.Minute)
		w.inEveryForm(func() {
			changed := w.look().ChangedWithin(10 * time.Minute)
			require.True(w.t, changed.Of(pane.MetricsOf("new")).Has(at-2*hour))
			require.Empty(w.t, changed.Of(pane.MetricsOf("old")))
		})
	})
}

// To an owner whose clock has just been set right, a record of a moment ago looks as old as the clock was behind.
func TestTheChangesOfTheLastWhileAllowForAClockThatWasBehind(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		at := now()
		w.put("a", floats(`late{host="h"}`, 1, at-hour))
		time.Sleep(9 * time.Minute)
		require.True(w.t, w.look().ChangedWithin(time.Second).Of(pane.MetricsOf("late")).Has(at-hour))
	})
}

func TestABlockThatWasGivenUpStaysAFinalLoss(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		at := now()
		w.put("a", floats(`cpu{host="h"}`, 1, at))
		w.must(w.Cut)
		require.Empty(w.t, must(w.Losses(w.ctx)).Gaps)
		block := w.current().Blocks[0]
		w.memory.Lose(w.memory.Keys(block.ID + "/chunks/")...)
		w.restart()
		require.Positive(w.t, must(w.RepairBlock(w.ctx, block.ID)))
		for _, gap := range w.objects.OpenGaps() {
			require.NoError(w.t, w.objects.ClearGap(w.ctx, gap.ID))
		}
		w.restart()
		gaps := must(w.Losses(w.ctx)).Gaps
		require.Len(w.t, gaps, 1)
		require.True(w.t, gaps[0].Final && gaps[0].From <= at && at <= gaps[0].To, "%+v", gaps[0])
	})
}
