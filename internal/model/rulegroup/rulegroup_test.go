package rulegroup

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// All groups have one name and one file name. Each install has other ones, in another order, at other lines, from another folder.
func TestAGroupKeepsItsIDWhateverElseChanges(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var before []plan.RuleGroup
		had := map[int]plan.RuleGroupID{}
		for install := range 8 {
			places := random.Perm(9)[:1+random.IntN(9)]
			var groups []plan.RuleGroup
			for _, place := range places {
				groups = append(groups, plan.RuleGroup{
					File:   fmt.Sprintf("/build/%d/rules/team%d/alerts.yaml:%d", install, place/3, random.IntN(3)),
					Object: fmt.Sprint("object", place%3),
					Text:   fmt.Sprintf("groups: [{name: alerts, limit: %d}]", random.IntN(3)),
				})
			}
			before = Identify(groups, before)
			has, distinct := map[int]plan.RuleGroupID{}, map[plan.RuleGroupID]bool{}
			for i, place := range places {
				has[place], distinct[before[i].ID] = before[i].ID, true
				if id, stays := had[place]; stays {
					require.Equal(t, id, has[place], "seed %d", seed)
				}
			}
			require.Len(t, distinct, len(places), "seed %d", seed)
			had = has
		}
	}
}

func TestAGroupOfAnInstallWithNoIDsKeepsTheOneThatItsAlertsHave(t *testing.T) {
	const pumps, fans = "groups: [{name: g, limit: 1}]", "groups: [{name: g, limit: 2}]"
	before := []plan.RuleGroup{{File: "a/all.yaml", Text: pumps}, {File: "a/all.yaml", Text: fans}, {File: "a/map.yaml:6", Text: pumps}}
	groups := Identify([]plan.RuleGroup{
		{File: "a/map.yaml:7", Object: "map", Text: fans}, {File: "a/all.yaml", Object: "fans", Text: fans}, {File: "a/all.yaml", Object: "pumps", Text: pumps},
	}, before)
	require.Equal(t, plan.RuleGroupID{File: "map.yaml:6", Number: 1}, groups[0].ID)
	require.Equal(t, plan.RuleGroupID{File: "all.yaml", Number: 2}, groups[1].ID)
	require.Equal(t, plan.RuleGroupID{File: "all.yaml", Number: 1}, groups[2].ID)
}

func TestAFileWithRunningRulesMayNotBeSkipped(t *testing.T) {
	db, web := plan.RuleGroup{File: "/1/rules/db.yaml", Text: "groups: [{name: g}]"}, plan.RuleGroup{File: "/1/rules/web.yaml", Text: "groups: [{name: g}]"}
	for skipped, want := range map[string]bool{"/2/rules/db.yaml": true, "db.yaml": true, "/1/rules/tests/db.yaml": false, "/1/rules/other.yaml": false, "web.yaml": false} {
		_, found := SkippedFileOf([]plan.RuleGroup{web}, []plan.RuleGroup{db, web}, []string{skipped})
		require.Equal(t, want, found, skipped)
	}
}

func TestAnEntryOfAConfigMapWithRunningRulesMayNotBeSkipped(t *testing.T) {
	running := []plan.RuleGroup{{File: "rules/map.yaml:4", Object: "prod/fans/a.yml", Text: "groups: [{name: g}]"}}
	for skipped, want := range map[string]bool{"rules/map.yaml#prod/fans/a.yml": true, "rules/map.yaml#prod/fans/README": false, "rules/other.yaml#prod/fans/a.yml": false} {
		_, found := SkippedFileOf(nil, running, []string{skipped})
		require.Equal(t, want, found, skipped)
	}
}
