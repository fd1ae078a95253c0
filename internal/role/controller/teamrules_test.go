package controller

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/prometheus/prometheus/rules"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/rulegroup"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	catalog "github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/support/grammar"
)

// withFile gives a request one text, with a group for each list of rules.
func withFile(r admin.PlanRequest, lists ...string) admin.PlanRequest {
	var groups []string
	for i, list := range lists {
		groups = append(groups, fmt.Sprintf("{name: g%d, rules: [%s]}", i, list))
	}
	r.Groups = []plan.RuleGroup{{File: "rules.yaml", Text: "groups: [" + strings.Join(groups, ", ") + "]"}}
	return r
}

func pooledFor(team string) string {
	return `{record: "s:x:p99", expr: 'quantile_over_time_by(0.99, x{s="` + team + `"}[1m])'}`
}

func TestEveryGroupOfATeamsTextIsChecked(t *testing.T) {
	const own = `{record: "blue:x:sum", expr: sum(x)}`
	serving(t, func(c *cluster) {
		c.admitted(withRules(byTeam("red", "r"), pooledFor("red")))
		requireDenied(c, admin.InstallMethod, withFile(byTeam("blue", "b"), own, `{record: up, expr: vector(0)}`), "with a colon")
		requireDenied(c, admin.InstallMethod, withFile(byTeam("blue", "b"), own, pooledFor("blue")), `a rule of the owner "red"`)
		c.admitted(withFile(byTeam("blue", "b"), own, `{alert: High, expr: "blue:x:sum > 1"}`))
	})
}

func TestATeamCannotAddToWhatAnotherReadsAsItsOwn(t *testing.T) {
	recording := func(team string) string { return `{record: "s:x:sum", expr: 'sum by (s) (x{s="` + team + `"})'}` }
	serving(t, func(c *cluster) {
		c.admitted(withRules(byTeam("red", "r"), recording("red"), `{record: "red:total", expr: 'sum(s:x:sum{s=~"red|green"})'}`))
		c.admitted(withRules(byTeam("viewer", "v"), `{record: "all:total", expr: sum(s:x:sum)}`))
		c.admitted(withRules(byTeam("blue", "b"), recording("blue")))
		requireDenied(c, admin.InstallMethod, withRules(byTeam("green", "g"), recording("green")), `its rule "red:total" would read your series`)

		t.Log("A team can still edit a rule that another has since begun to read.")
		c.admitted(withRules(byTeam("red", "r"), recording("red"), `{record: "red:total", expr: sum(s:x:sum)}`))
		c.admitted(withRules(byTeam("blue", "b"), strings.Replace(recording("blue"), "sum by", "max by", 1)))

		t.Log("Having the name gives it no right to the series of a removed rule.")
		time.Sleep(5 * time.Second)
		c.admitted(byTeam("red", "r"))
		requireDenied(c, admin.InstallMethod, withRules(byTeam("blue", "b"), recording("red")), "within the last 50 hours")
	})
}

func TestATeamCannotSkipItsShareByAnInvalidCopy(t *testing.T) {
	serving(t, func(c *cluster) {
		c.script(func() { c.groups["big"] = 2000 })
		ask(c, admin.SetShareMethod, admin.ShareRequest{Share: c.partTakenBy("big") / 2})
		for _, isTeam := range []bool{true, false} {
			r := byTeam("red", "big")
			r.ByTeam, r.Queries[0].CopyOf = isTeam, 7
			outcome := ask(c, admin.InstallMethod, r)
			require.Contains(t, outcome.Reason, "is marked as a copy")
			require.Zero(t, c.catalog().Owner("red").Install)
		}
	})
}

func TestOnlyWhatATeamRecordsByItselfYieldsToSenders(t *testing.T) {
	const handed, own = `{record: "handed:x", expr: x}`, `{record: "own:x", expr: x}`
	serving(t, func(c *cluster) {
		yields := func() []string { return rulegroup.Current(c.state().WantedBy("red").RuleVersions)[0].Yields }
		admins := withRules(byTeam("red", "r"), handed)
		admins.ByTeam = false
		c.admitted(admins)
		require.Empty(t, yields())
		for _, metric := range []string{"r", "s"} {
			c.admitted(withRules(byTeam("red", metric), handed, own))
			require.Equal(t, []string{"own:x"}, yields())
		}
		admins = withRules(admins, handed, own)
		c.admitted(admins)
		require.Empty(t, yields())
	})
}

// installUnchecked records a team's install as release 0.5.0 did.
func (c *cluster) installUnchecked(r admin.PlanRequest) {
	time.Sleep(time.Millisecond)
	edit := catalog.Edit{Owner: r.Owner, ID: newID(), Wanted: catalog.NewWanted(controlapi.Owned{Groups: rulegroup.Identify(r.Groups, nil)})}
	edit.ByTeam = r.ByTeam
	require.NoError(c, c.controllers["c0"].change(c.Context(), func(ch *catalog.Change) error { return ch.Install(edit) }))
}

// rulesOf returns the names in all the versions that engines get of an owner.
func (c *cluster) rulesOf(owner string) (names []string) {
	for _, version := range c.state().WantedBy(owner).RuleVersions {
		require.NoError(c, rulegroup.Check(version.RuleGroup))
		for _, o := range rulegroup.Outputs(version.RuleGroup) {
			names = append(names, o.Name)
		}
	}
	return names
}

func TestRulesThatWereAdmittedThroughAHoleAreStopped(t *testing.T) {
	const kept = `{alert: Kept, expr: x > 1, for: 1m, labels: {n: 1.0}, annotations: {text: "\n a\n\tb: 'c'"}}`
	serving(t, func(c *cluster) {
		c.installUnchecked(withRules(byTeam("red"), pooledFor("red"), `{record: "red:x", expr: x}`))
		c.installUnchecked(withRules(byTeam("blue"), pooledFor("blue"), kept))
		green := withFile(byTeam("green"), `{record: "green:x", expr: x}`, `{record: up, expr: vector(0)}, {record: "red:x", expr: y}, {record: "green:y", expr: y}`)
		c.installUnchecked(green)
		admins := withFile(byTeam("admins"), "", `{record: plain, expr: x}`)
		admins.ByTeam = false
		c.installUnchecked(admins)
		c.installUnchecked(withFile(byTeam("quiet"), `{record: "quiet:x", expr: x}`, `{record: "sent:x", expr: x}`))
		requireDenied(c, admin.InstallMethod, green, "with a colon")
		before, _ := rulegroup.Parse(c.state().WantedBy("blue").Groups[0])

		time.Sleep(10 * time.Second)
		require.Equal(t, []string{"s:x:p99", "red:x"}, c.rulesOf("red"))
		require.Equal(t, []string{"Kept"}, c.rulesOf("blue"))
		require.Equal(t, []string{"green:x", "green:y"}, c.rulesOf("green"))
		require.Equal(t, []string{"plain"}, c.rulesOf("admins"))
		require.Equal(t, []string{"sent:x"}, c.state().WantedBy("quiet").RuleVersions[0].Yields)
		after, _ := rulegroup.Parse(c.state().WantedBy("blue").Groups[0])
		require.Equal(t, before[0].Rules[1:], after[0].Rules)
		require.Equal(t, slices.Repeat([]string{"rule_stopped"}, 3), problemCodes(c.status()))
		require.Contains(t, fmt.Sprint(c.status().Problems), `"s:x:p99": it could write the same series as a rule of the owner "red"`)

		requireDenied(c, admin.InstallMethod, green, "with a colon")
		requireDenied(c, admin.RollbackMethod, admin.RollbackRequest{Owner: "blue", ByTeam: true}, `a rule of the owner "red"`)
		c.admitted(withRules(byTeam("blue"), kept))
		c.admitted(byTeam("green"))
		require.Empty(t, c.status().Problems)
	})
}

// Teams post texts of several groups, with expressions from the whole grammar. What the engines would run is then evaluated.
func TestNoTwoTeamsRecordOneSeriesWhateverTheySend(t *testing.T) {
	teams, load := []string{"red", "blue", "green"}, "load 1m\n"
	for _, team := range teams {
		load += fmt.Sprintf("  x{s=%q,t=\"a\"} 1+1x10\n  x{s=%[1]q,t=\"b\"} 2+2x10\n", team)
	}
	evaluate := rules.EngineQueryFunc(dialect.NewEngine(promql.EngineOpts{}), promqltest.LoadedStorage(t, load))
	var installed [][]admin.ExportedOwner
	serving(t, func(c *cluster) {
		random := rand.New(rand.NewPCG(91, 1))
		for range 400 {
			team := teams[random.IntN(len(teams))]
			g := grammar.Grammar{Random: random, Selectors: []string{`x{s="` + team + `"}`}, Labels: []string{"s", "t"}, Windows: []string{"5m"}, Shifts: []string{"offset 1m"}}
			lists := make([]string, 1+random.IntN(2))
			for i := range lists {
				lists[i] = fmt.Sprintf(`{record: "r:%d", expr: %q}`, random.IntN(2), g.Expr(1+random.IntN(2)))
			}
			_, err := controlapi.Ask(c.Context(), c.client, admin.InstallMethod, withFile(byTeam(team), lists...))
			if err != nil {
				require.True(t, wire.Is(err, wire.Denied), err)
				continue
			}
			installed = append(installed, slices.DeleteFunc(ask(c, admin.ExportMethod, ""), func(o admin.ExportedOwner) bool { return len(o.Groups) == 0 }))
		}
	})
	require.Greater(t, len(installed), 50)
	for _, owners := range installed {
		writers := map[string]string{}
		for _, o := range owners {
			groups, err := rulegroup.Parse(o.Groups[0])
			require.NoError(t, err)
			for _, group := range groups {
				result, _ := evaluate(t.Context(), group.Rules[0].Expr, time.Unix(600, 0)) // A rule that fails writes nothing.
				for _, sample := range result {
					name := group.Rules[0].Record + sample.Metric.DropReserved(plan.NamesMetric).String()
					require.Contains(t, []string{"", o.Owner}, writers[name], "%s records %s too", o.Groups[0].Text, name)
					writers[name] = o.Owner
				}
			}
		}
	}
}
