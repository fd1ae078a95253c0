package engine

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

func TestWhichLossesKeepRecordedPointsAsTheyAre(t *testing.T) {
	gap := func(from, to int64, mended, final bool) objectlog.Loss {
		return objectlog.Loss{Gap: objectlog.Gap{From: from, To: to, Written: to - 5, Mended: mended}, Final: final}
	}
	damaged := gap(300, 350, false, true)
	damaged.Cause = objectlog.Damaged
	losses := lossesOf([]header.Losses{
		{ForgottenBefore: math.MinInt64, Gaps: []objectlog.Loss{gap(math.MinInt64, 150, false, false), gap(200, 250, true, false)}},
		{ForgottenBefore: 100, Gaps: []objectlog.Loss{damaged, gap(400, 450, false, true)}},
	})
	require.Equal(t, pane.Spans{{From: 0, To: 99}, {From: 300, To: 345}}, losses.Final)
	require.Equal(t, pane.Spans{{From: 0, To: 150}}, losses.Unmended)
	require.Len(t, losses.Gaps, 4)
	require.False(t, losses.Gaps[2].IsGivenUp)
	require.True(t, losses.Gaps[3].IsGivenUp)
}
