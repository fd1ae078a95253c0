package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
)

func TestARestoredCatalogDoesNotTakeBackTheNewestInstall(t *testing.T) {
	older := controlapi.Kept{Owner: "a", Install: plan.Install{ID: 9, Time: 1}}
	lost := controlapi.Kept{Owner: "a", Install: plan.Install{ID: 3, Time: 2}}
	state := State{
		Catalog: &plan.Catalog{Owners: []plan.Owner{{Name: "a", Install: older.Install}}},
		Kept:    kept{Installs: map[uint64]controlapi.Kept{9: older, 3: lost}},
	}
	require.Equal(t, map[string]controlapi.Kept{"a": lost}, state.NewestInstalls())
}
