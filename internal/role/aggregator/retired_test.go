package aggregator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// The member that has claimed it may never store the marker.
func TestASourceThatJoinsWithAPastChangesAllPanes(t *testing.T) {
	roster := &plan.Roster{Sources: []plan.Enrolment{{Claims: []plan.Claim{{Added: 10, Found: true}}}, {Claims: []plan.Claim{{Added: 20}}}}}
	require.True(t, unheard(roster, 9).Times().Has(1))
	require.Empty(t, unheard(roster, 10))
}
