package controller

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// byTeam returns the request that an engine passes on for a team's install of one query on each metric.
func byTeam(team string, metrics ...string) admin.PlanRequest {
	r := summing(metrics...)
	r.Owner, r.IfChanged, r.ByTeam, r.StopRules = team, true, true, true
	return r
}

func withRules(r admin.PlanRequest, rules ...string) admin.PlanRequest {
	r.Groups = []plan.RuleGroup{{File: "rules.yaml", Text: "groups: [{name: g, rules: [" + strings.Join(rules, ", ") + "]}]"}}
	return r
}

func (c *cluster) admitted(r admin.PlanRequest) admin.Planned {
	c.Helper()
	outcome := ask(c, admin.InstallMethod, r)
	require.True(c, outcome.Fits, outcome.Reason)
	return outcome
}

// requireDenied also checks that the catalog has no new install.
func requireDenied[Request, Reply any](c *cluster, m wire.Method[Request, Reply], r Request, text string) {
	c.Helper()
	installs := c.catalog().Installs
	err := refusal(c, m, r)
	require.True(c, wire.Is(err, wire.Denied), err)
	require.ErrorContains(c, err, text)
	require.Equal(c, installs, c.catalog().Installs)
}

func TestATeamCannotWriteAnothersSeries(t *testing.T) {
	const reds, blues = `{record: "s:x:sum", expr: 'sum by (s) (x{s="red"})'}`, `{record: "s:x:sum", expr: 'sum by (s) (x{s="blue"})'}`
	serving(t, func(c *cluster) {
		c.admitted(withRules(byTeam("red", "r"), reds, `{alert: Down, expr: up == 0}`))
		c.admitted(withRules(byTeam("blue", "b"), blues))
		for rule, text := range map[string]string{
			`{record: "s:x:sum", expr: 'sum by (s) (x)'}`:                  `a rule of the owner "red"`,
			`{record: "s:x:sum", expr: vector(0), labels: {s: red}}`:       `a rule of the owner "red"`,
			`{alert: Down, expr: vector(0)}`:                               `a rule of the owner "red"`,
			`{record: up, expr: vector(0)}`:                                "with a colon",
			`{record: ALERTS, expr: vector(1), labels: {alertname: Down}}`: "with a colon",
			`{record: "terrace:rule:note", expr: vector(1)}`:               "by themselves",
			`{alert: TerraceRawStoreDown, expr: vector(1)}`:                "by themselves",
		} {
			requireDenied(c, admin.InstallMethod, withRules(byTeam("blue", "b"), blues, rule), text)
			requireDenied(c, admin.CheckMethod, withRules(byTeam("blue", "b"), blues, rule), text)
		}
		planned := byTeam("blue", "b")
		planned.Queries[0].Records = "up"
		requireDenied(c, admin.InstallMethod, planned, "with a colon")

		t.Log("A rule that has ended keeps its series, until an admin hands them over.")
		time.Sleep(5 * time.Second)
		c.admitted(byTeam("red", "r"))
		handover := withRules(byTeam("blue", "b"), reds, `{record: plain, expr: x}`)
		requireDenied(c, admin.InstallMethod, withRules(byTeam("green", "g"), reds), "within the last 50 hours")
		handover.ByTeam = false
		c.admitted(handover)
		c.admitted(withRules(byTeam("blue", "b"), strings.Replace(reds, "sum by", "max by", 1), `{record: plain, expr: y}`))

		t.Log("Neither a rollback nor an abort takes them back.")
		requireDenied(c, admin.RollbackMethod, admin.RollbackRequest{Owner: "red", ByTeam: true}, `a rule of the owner "blue"`)
		time.Sleep(5 * time.Second)
		c.holdBack(plan.Large, plan.Small)
		c.admitted(byTeam("blue", "b2"))
		handover = withRules(byTeam("red", "r"), reds)
		handover.ByTeam = false
		c.admitted(handover)
		requireDenied(c, admin.AbortMethod, admin.AbortRequest{Owner: "blue", ByTeam: true}, `a rule of the owner "red"`)
	})
}

func TestATeamCannotWriteASendersSeries(t *testing.T) {
	serving(t, func(c *cluster) {
		stored := func(name labels.Labels) series.Series {
			return series.Series{Labels: name, Samples: []series.Sample{{T: now(), F: 1}}}
		}
		recording := func(job string) admin.PlanRequest {
			return withRules(byTeam("red", "r"), `{record: "job:x:sum", expr: 'sum by (job) (x{job=~"`+job+`"})'}`)
		}
		c.store.Write(stored(labels.FromStrings("__name__", "job:x:sum", "job", "sent")))
		_, err := c.store.Client(wire.Engine, "e0").Append(c.Context(), storeapi.Write{
			Series: []series.Series{stored(replica.Draft(labels.FromStrings("__name__", "job:x:sum", "job", "own"), "0123456789abcdef", 0))},
		})
		require.NoError(t, err)
		c.admitted(recording("own"))
		for _, wider := range []string{"sent", "own|sent", ".+"} {
			requireDenied(c, admin.InstallMethod, recording(wider), "as a sender has")
		}

		handover := recording("own|sent")
		handover.ByTeam = false
		c.admitted(handover)
		c.admitted(recording("sent"))
	})
}

func TestATeamCannotRebuildOrGiveUpAFold(t *testing.T) {
	servingMany(t, func(c *cluster) {
		rebuild := byTeam("red", "r")
		rebuild.IfChanged = false
		requireDenied(c, admin.InstallMethod, rebuild, "needs the admin's certificate")

		c.holdBack(plan.Large)
		c.installAs("blue", numbered("b", 60)...)
		time.Sleep(5 * time.Second)
		fold := c.catalog().Rollout(plan.Large).Staged
		require.NotZero(t, fold)
		requireDenied(c, admin.AbortMethod, admin.AbortRequest{Owner: "red", Generation: fold, ByTeam: true}, "was not staged for the team")
		require.Equal(t, fold, c.catalog().Rollout(plan.Large).Staged)
	})
}

func TestATeamTakesNoMoreThanItsShare(t *testing.T) {
	serving(t, func(c *cluster) {
		c.script(func() { c.groups["big"], c.groups["big2"] = 2000, 2000 })
		share := 1.5 * c.partTakenBy("big")
		ask(c, admin.SetShareMethod, admin.ShareRequest{Share: share})
		c.admitted(byTeam("red", "big"))
		time.Sleep(5 * time.Second)

		t.Log("What the plan has already counts too.")
		for _, method := range []wire.Method[admin.PlanRequest, admin.Planned]{admin.CheckMethod, admin.InstallMethod} {
			refused := ask(c, method, byTeam("red", "big", "big2"))
			require.False(t, refused.Fits)
			require.Contains(t, refused.Reason, "its share is "+plan.ShareText(share))
		}
		require.Equal(t, []string{"big"}, c.owned("red"))

		shares := ask(c, admin.SetShareMethod, admin.ShareRequest{Owner: "red", Share: 1})
		require.Equal(t, plan.TeamShares{Default: share, Owners: map[string]float64{"red": 1}}, shares)
		c.admitted(byTeam("red", "big", "big2", "small"))

		t.Log("A team that is over its share can shrink.")
		ask(c, admin.SetShareMethod, admin.ShareRequest{Owner: "red"})
		c.admitted(byTeam("red", "big", "big2"))

		for _, bad := range []admin.ShareRequest{{Share: -1}, {Share: 1.01}, {Share: math.NaN()}, {Owner: plan.AutoOwner, Share: 1}, {Owner: "\n", Share: 1}} {
			require.True(t, wire.Is(refusal(c, admin.SetShareMethod, bad), wire.Invalid), bad)
		}
		require.Equal(t, share, ask(c, admin.SharesMethod, wire.Empty{}).Of("red"))
	})
}

// partTakenBy returns the largest part of a budget that one query takes.
func (c *cluster) partTakenBy(metric string) float64 {
	queries := summing(metric).Queries
	g, err := c.controllers["c0"].planInputsForUser(c.Context(), queries)
	require.NoError(c, err)
	return g.planAlone(queries).Use.All.Most()
}

func TestAQueryThatOutgrowsItsTeamsShareGoesToRawUntilThereIsRoom(t *testing.T) {
	serving(t, func(c *cluster) {
		c.script(func() { c.groups["big"] = 2000 })
		ask(c, admin.SetShareMethod, admin.ShareRequest{Share: c.partTakenBy("big") / 2})
		c.installAs("admins", "big")
		c.admitted(byTeam("red", "grows", "stays"))
		time.Sleep(10 * time.Second)
		require.ElementsMatch(t, []string{"a", "b", "big", "grows", "stays"}, c.served(plan.Large))

		c.script(func() {
			c.groups["grows"] = 2000
			c.judge = func(_ string, s *plan.Summary) controlapi.SummaryReport {
				if s.Input == "grows" && s.Reserved[plan.Engine].Groups < 2000 {
					return controlapi.SummaryReport{Problem: wire.Errorf(wire.OverBudget, "too many groups")}
				}
				return controlapi.SummaryReport{Ready: true}
			}
		})
		time.Sleep(20 * time.Second)
		require.ElementsMatch(t, []string{"a", "b", "big", "stays"}, c.served(plan.Large))
		require.Contains(t, fmt.Sprint(c.status().Problems), `the queries of the team "red" need`)

		next := c.state().Next()
		time.Sleep(90 * time.Second)
		require.Equal(t, next, c.state().Next(), "a try to serve it again builds nothing")

		ask(c, admin.SetShareMethod, admin.ShareRequest{Owner: "red", Share: 1})
		time.Sleep(2 * time.Minute)
		require.Contains(t, c.served(plan.Large), "grows")
	})
}

func TestRandomRequestsOfATeamChangeNothingOfOthers(t *testing.T) {
	servingMany(t, func(c *cluster) {
		random, teams := rand.New(rand.NewPCG(78, 4)), []string{"red", "blue", "green"}
		changes := 0
		for range 60 {
			team, before := teams[random.IntN(len(teams))], ask(c, admin.ExportMethod, "")
			generation := uint64(random.IntN(2)) * (c.state().Next() - 1)
			var err error
			switch random.IntN(6) {
			case 0:
				_, err = controlapi.Ask(c.Context(), c.client, admin.AbortMethod, admin.AbortRequest{Owner: team, Generation: generation, ByTeam: true})
			case 1:
				_, err = controlapi.Ask(c.Context(), c.client, admin.RollbackMethod, admin.RollbackRequest{Owner: team, Generation: generation, ByTeam: true})
			default:
				rule := fmt.Sprintf(`{record: "r:x", expr: x, labels: {n: "%d"}}`, random.IntN(9))
				_, err = controlapi.Ask(c.Context(), c.client, admin.InstallMethod, withRules(byTeam(team, fmt.Sprint("t", random.IntN(5))), rule))
			}
			after := ask(c, admin.ExportMethod, "")
			if err != nil {
				require.True(t, wire.Is(err, wire.Denied) || wire.Is(err, wire.Invalid), err)
				require.Equal(t, before, after)
			} else {
				changes++
			}
			recorders := map[string]string{}
			for _, o := range after {
				for _, group := range o.Groups {
					require.Empty(t, recorders[group.Text], "%s records the same series", o.Owner)
					recorders[group.Text] = o.Owner
				}
			}
			isOwn := func(o admin.ExportedOwner) bool { return o.Owner == team }
			require.Equal(t, slices.DeleteFunc(before, isOwn), slices.DeleteFunc(after, isOwn))
			time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
		}
		require.Greater(t, changes, 15)
		time.Sleep(20 * time.Second)
		require.Zero(t, c.catalog().Unserved)
	})
}
