package aggregator

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/catalog"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/storage/statefile"
)

func TestTheClaimsOfALostHistoryAreKeptForTheController(t *testing.T) {
	dir := t.TempDir()
	roster := &plan.Roster{Members: []plan.Member{{Name: "a~2", Agent: "a", URL: "http://a"}}, Sources: []plan.Enrolment{
		{Source: "host=held", Claims: []plan.Claim{{Member: "a~2", Since: 7}}},
		{Source: "host=released", Claims: []plan.Claim{{Member: "a~2", Since: 5, Released: 9}}},
	}}
	state := catalog.State{Catalog: &plan.Catalog{Shards: []plan.Shard{{Region: "east"}}}, Rosters: map[int]*plan.Roster{0: roster}}
	require.NoError(t, statefile.File[catalog.State](filepath.Join(dir, catalogFile)).Save(state))
	require.NoError(t, Forsake(dir))
	r, err := recallFile(dir).Load()
	require.NoError(t, err)
	require.Equal(t, []controlapi.EnrolRequest{{Agent: "a", Member: "a~2", URL: "http://a", Region: "east", Position: 7, ClaimsFirst: true, Claim: []plan.Source{"host=held"}}}, r.Held)
}

func TestTheControllerIsToldWhichClaimsWereOfAnEarlierRelease(t *testing.T) {
	roster := &plan.Roster{
		Members: []plan.Member{{Name: "a", Outdated: true}},
		Sources: []plan.Enrolment{{Source: "host=a", Claims: []plan.Claim{{Member: "a"}}}},
	}
	require.False(t, heldIn(roster, &plan.Catalog{Shards: make([]plan.Shard, 1)})[0].ClaimsFirst)
}
