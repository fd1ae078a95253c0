package objectlog_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pellucid-freight/terrace/test/support/xfail"
)

func TestTheLossOfACrashedOwnersNewestSegmentIsAGap(t *testing.T) {
	xfail.Always(t, "no other object shows that a log's newest segment was written")
	inWorld(t, func(t *testing.T, w *world) {
		w.fill().Close()
		w.Lose(slices.Max(w.Keys("/0/segment/")))
		assert.NotEmpty(t, w.take().gaps(t))
	})
}
