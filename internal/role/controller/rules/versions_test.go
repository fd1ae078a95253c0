package rules

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/rulegroup"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
)

// installRules installs groups that each record one expression, at some minute.
func (w *world) installRules(minute int64, exprs map[string]string) {
	var groups []plan.RuleGroup
	for _, name := range slices.Sorted(maps.Keys(exprs)) {
		groups = append(groups, plan.RuleGroup{File: name, Text: fmt.Sprintf("groups: [{name: %s, rules: [{record: r, expr: %s}]}]", name, exprs[name])})
	}
	w.atMinute(minute, func(c *Change) error {
		owned := controlapi.Owned{Groups: rulegroup.Identify(groups, c.WantedBy(plan.DefaultOwner).Groups)}
		return c.Install(Edit{Owner: plan.DefaultOwner, ID: uint64(len(w.records) + 1), Wanted: NewWanted(owned)})
	})
}

func (w *world) atMinute(minute int64, edit func(*Change) error) {
	record, err := w.Propose(minute*time.Minute.Milliseconds(), 1, edit)
	require.NoError(w.t, err)
	w.add(storeapi.CatalogRecord{Data: record})
}

// requireVersions checks those that an engine is given, each as its group, its expression and its minutes.
func (w *world) requireVersions(want ...string) {
	w.t.Helper()
	versions, err := w.kept()[0].Versions()
	require.NoError(w.t, err)
	var got []string
	for _, v := range versions {
		_, expr, _ := strings.Cut(strings.TrimRight(v.Text, "}]"), "expr: ")
		text := fmt.Sprintf("%s=%s %d-%d", v.File, expr, v.Since/time.Minute.Milliseconds(), v.Until/time.Minute.Milliseconds())
		if v.Undrafted {
			text += " undrafted"
		}
		got = append(got, text)
	}
	require.Equal(w.t, want, got)
}

func TestTheCatalogKeepsEachVersionOfAGroupFor50Hours(t *testing.T) {
	w := newWorld(t)
	w.installRules(1, map[string]string{"a": "x", "b": "x", "c": "x"})
	w.installRules(2, map[string]string{"a": "x", "b": "y"})
	w.installRules(3, map[string]string{"a": "x", "b": "x"})
	w.requireVersions("b=x 1-2", "c=x 1-2", "b=y 2-3", "a=x 1-0", "b=x 3-0")
	w.installRules(50*60+3, map[string]string{"b": "x"})
	w.requireVersions("b=y 2-3", "a=x 1-3003", "b=x 3-0")
}

func TestAnAbortIsAnEditOfTheRulesThatItTakesBack(t *testing.T) {
	w := newWorld(t)
	w.installRules(1, map[string]string{"a": "x"})
	w.stageIntent(plan.Large, w.Intent())
	w.activate()
	w.atMinute(2, func(c *Change) error {
		owned := summing("new")
		return c.Install(Edit{Owner: plan.DefaultOwner, ID: 100, Wanted: NewWanted(owned)})
	})
	w.atMinute(3, func(c *Change) error {
		_, err := c.Abort(plan.DefaultOwner, 0, 101)
		return err
	})
	w.requireVersions("a=x 1-2", "a=x 3-0")
}

func TestTheVersionsOfALostInstallAreKept(t *testing.T) {
	w := newWorld(t)
	w.installRules(1, map[string]string{"a": "x"})
	backup, records := w.State, slices.Clone(w.records)
	w.installRules(2, map[string]string{"a": "y"})
	kept := w.kept()
	w.State, w.records = backup, records
	w.gap()
	w.do(func(c *Change) { require.NoError(t, c.TakeBack(kept)) })
	w.installRules(3, map[string]string{"a": "x"})
	w.requireVersions("a=x 1-2", "a=y 2-3", "a=x 3-0")
}

func TestTheGroupsOfAnEarlierReleaseCountFromItsLastInstall(t *testing.T) {
	w := newWorld(t)
	w.atMinute(1, func(c *Change) error {
		old := NewWanted(controlapi.Owned{Groups: []plan.RuleGroup{{File: "a", Text: "groups: [{name: a, rules: [{record: r, expr: x}]}]"}}})
		return c.keepInstall(plan.DefaultOwner, plan.Install{Number: 1, ID: 100, Time: c.now}, &Wanted{}, old)
	})
	w.requireVersions("a=x 1-0 undrafted")
	w.installRules(2, map[string]string{"a": "x", "b": "x"})
	w.requireVersions("a=x 1-0 undrafted", "b=x 2-0")
}

func TestVersionsAreDatedByTheEnginesTime(t *testing.T) {
	w := newWorld(t)
	w.installRules(60, map[string]string{"a": "x"})
	w.atMinute(1, func(c *Change) error {
		c.EnginesAhead = time.Hour.Milliseconds()
		return c.Install(Edit{Owner: plan.DefaultOwner, ID: 100})
	})
	w.requireVersions("a=x 60-61")
}
