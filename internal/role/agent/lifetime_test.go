package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

func TestOnlyTheAbsencesOfThisReleaseCountAsUnchecked(t *testing.T) {
	l := lifetime{Began: 1000, Heard: 5000, Absences: pane.Spans{{From: 2000, To: 3000}}} // As release 0.5.0 saved it.
	for range 2 {
		l.resume()
		l.noteAnswer(l.Heard + 1000)
		told := l.towards(0)
		require.False(t, told.CouldRecallAt(told.Began))
		require.False(t, told.CouldRecallAt(told.Absences[0].To))
		require.True(t, told.CouldRecallAt(told.Absences[1].To))
	}
}
