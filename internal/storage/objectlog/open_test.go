package objectlog_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/test/support/xfail"
)

func TestTheLossOfACrashedOwnersNewestSegmentIsAGap(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		owner := w.fill()
		time.Sleep(2 * time.Second)
		owner.Close()
		w.Lose(slices.Max(w.Keys("/0/segment/")))
		assert.NotEmpty(t, w.take().gaps(t))
	})
}

func TestTheLossOfASegmentFromTheSecondBeforeACrashIsAGap(t *testing.T) {
	xfail.Always(t, "limit A: no write waits for the note that shows its segment")
	inWorld(t, func(t *testing.T, w *world) {
		w.fill().Close()
		w.Lose(slices.Max(w.Keys("/0/segment/")))
		assert.NotEmpty(t, w.take().gaps(t))
	})
}

// A store that was copied while it ran can show as damage first. Only the second gap tells the other logs.
func TestALostSegmentWhosePositionIsShownIsALostEpochToo(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		owner := w.fill()
		lost := owner.write(t, "c")
		time.Sleep(2 * time.Second)
		owner.Close()
		w.Lose(slices.Max(w.Keys("/0/segment/")))
		next := w.take()
		verdicts, err := next.Check(t.Context(), lost)
		assert.NoError(t, err)
		assert.Equal(t, []objectlog.Verdict{objectlog.Lacking}, verdicts)
		var causes []objectlog.Cause
		for _, gap := range next.gaps(t) {
			causes = append(causes, gap.Cause)
		}
		assert.Equal(t, []objectlog.Cause{objectlog.Damaged, objectlog.LostEpoch}, causes)
	})
}
