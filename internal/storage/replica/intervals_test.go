package replica

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

// gradesBeside returns the grades of some series, while replica b sends up and y every 10 s from second 3 to 153.
func gradesBeside(t *testing.T, all sent) []string {
	s := &ownedStore{testStore: newTestStore(t)}
	maps.Copy(all, sent{of("b", "up"): scrapes(3, 153, 0), of("b", "y"): scrapes(3, 153, 0)})
	s.play(all)
	return s.given
}

func TestARoundIsShortThoughTheReplicasOwnSamplesShowNoTrueInterval(t *testing.T) {
	for name, before := range map[string]samples{
		"after one round":              scrapes(100, 100, 0),
		"after every second round":     rounds(40_000, 110_000, 20_000, 1),
		"after every third round":      rounds(40_000, 110_000, 30_000, 1),
		"after gaps of unequal length": slices.Concat(scrapes(30, 30, 0), scrapes(60, 60, 0), scrapes(100, 100, 0)),
	} {
		up := slices.Concat(before, scrapes(110, 150, 0))
		late := gradesBeside(t, sent{of("a", "up"): up, of("a", "y"): before})
		assert.Equal(t, []string{"a (short) 110", "a (short) 120", "a (short) 130", "a (short) 140", "a (short) 150"}, late, name)

		lost := gradesBeside(t, sent{of("a", "up"): up, of("a", "y"): slices.Concat(before, scrapes(120, 150, 0))})
		assert.Equal(t, []string{"a (short) 110"}, lost, name)

		assert.Empty(t, gradesBeside(t, sent{of("a", "up"): up, of("a", "y"): up}), name)
	}
}

func TestAReplicaThatIsSetToScrapeLessOftenHasNoShortRound(t *testing.T) {
	slow := rounds(0, 150_000, 30_000, 1)
	assert.Empty(t, gradesBeside(t, sent{of("a", "up"): slow, of("a", "y"): slow}))
}

func TestARecordedLabelWithOneSampleMakesNoRoundShort(t *testing.T) {
	assert.Empty(t, gradesBeside(t, sent{of("a", "x"): scrapes(100, 150, 0), of("a", "y"): scrapes(100, 100, 0)}))
}
