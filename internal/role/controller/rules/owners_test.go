package rules

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/rulegroup"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
)

// A rollback passes over installs with the same effect. Those of 0.4.0 have no ids and name no objects.
func TestARepeatOfAnInstallWithRulesHasTheSameEffect(t *testing.T) {
	install := func(groups []plan.RuleGroup) *Wanted { return new(NewWanted(controlapi.Owned{Groups: groups})) }
	old := []plan.RuleGroup{{File: "run1/rules.yml", Text: "groups: [{name: g, rules: [{alert: A, expr: m}]}]"}}
	repeat := func(group plan.RuleGroup) bool {
		return install(old).sameEffect(install(rulegroup.Identify([]plan.RuleGroup{group}, old)))
	}
	require.True(t, repeat(old[0]))
	require.True(t, repeat(plan.RuleGroup{File: "run2/rules.yml", Object: "team/rules", Text: old[0].Text}))
	require.False(t, repeat(plan.RuleGroup{File: "run1/other.yml", Text: old[0].Text}))
	require.False(t, repeat(plan.RuleGroup{File: old[0].File, Text: "groups: [{name: g, rules: [{alert: A, expr: n}]}]"}))

	a, b := old[0], plan.RuleGroup{File: "b.yml", Text: old[0].Text}
	require.True(t, install([]plan.RuleGroup{a, b}).sameEffect(install([]plan.RuleGroup{b, a})))
}
