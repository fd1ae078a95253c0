package samplelog

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// After a second loss, aggregators tell the first one's gap of writes that came later than it.
func TestAWriteAfterAGapCastsNoDoubtOnItsAgent(t *testing.T) {
	const found = 100_000
	gap := objectlog.Gap{Cause: objectlog.LostEpoch, From: math.MinInt64, To: found + objectlog.GapAfter.Milliseconds(), Written: found, WholeAt: 1000, LostAt: 50_000}
	for name, life := range map[string]header.Lifetime{
		"it began to write the log afterwards": {Began: 5000, Recalled: found + 15_000, RecallsSince: 1},
		"it has restarted":                     {Absences: pane.Spans{{From: 60_000, To: 70_000}}, RecallsSince: 1},
	} {
		before := &roster{gap: gap, lastWrote: map[string]int64{"a": found - 1}}
		require.True(t, before.cannotKnow("a", life), name)
		after := &roster{gap: gap, lastWrote: map[string]int64{"a": found + 30_000}}
		require.False(t, after.cannotKnow("a", life), name)
	}
}
