package rulegroup

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

func TestTheOldestVersionsGiveWayToManyEdits(t *testing.T) {
	var versions []plan.RuleVersion
	for edit := range int64(30) {
		text := fmt.Sprintf("groups: [{name: g}] # %02d", edit)
		versions = Revise(versions, []plan.RuleGroup{{File: "f", Text: text + strings.Repeat(" ", endedBytes/8-len(text))}}, edit+1)
	}
	require.Len(t, versions, 8+1)
	for i, version := range versions {
		require.EqualValues(t, 22+i, version.Since)
	}
}

func TestAnInstallTakesBackTheDatesOfAClockThatWasAhead(t *testing.T) {
	group := func(text string) []plan.RuleGroup {
		return []plan.RuleGroup{{File: "f", Text: "groups: [{name: g}] # " + text}}
	}
	versions := Revise(Revise(Revise(nil, group("a"), 10), group("b"), 1000), group("c"), 20)
	require.Len(t, versions, 2)
	require.Equal(t, [3]int64{10, 20, 20}, [3]int64{versions[0].Since, versions[0].Until, versions[1].Since})
}
