package rules

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

func TestTheLossOfTheOldestStampShowsWhatTheStoreHasDeleted(t *testing.T) {
	w, _ := twins(t)
	began := w.now
	see := func(hours int64) int64 {
		w.do(func(c *Change) { c.SawOldestStamp(plan.Position(began+hours*int64(hour)), 3*hour) })
		return w.Catalog().Forgotten
	}
	require.Zero(t, see(0))
	w.idle(2)
	require.Zero(t, see(1), "a loss of power")
	w.idle(100)
	require.Zero(t, see(1))
	require.Equal(t, began+25*int64(hour), see(25))
}

func TestAFirstLookAtStampsThatAreAllThereForgetsNothing(t *testing.T) {
	w, _ := twins(t)
	stamped := w.now + int64(hour)/6 // within a step of the age
	w.idle(100)
	w.do(func(c *Change) { c.SawOldestStamp(plan.Position(stamped), 3*hour) })
	require.Zero(t, w.Catalog().Forgotten)
}
