package planner

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/planning/importer"
	"github.com/pellucid-freight/terrace/internal/planning/teams"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

func queriesOf(t testing.TB, all []teams.Team) []plan.Query {
	t.Helper()
	folder := t.TempDir()
	require.NoError(t, teams.Write(folder, all))
	read, err := importer.Read(folder)
	require.NoError(t, err)
	return FoldCopies(read.Queries)
}

// measureTeams returns what agents would measure of the teams' metrics.
func measureTeams(all []teams.Team, queries []plan.Query) Measured {
	type owned struct {
		teams.Metric
		hosts, services float64
	}
	metrics, fleet := map[string]owned{}, 0.0
	for _, t := range all {
		fleet += float64(t.Hosts)
		for _, m := range t.Own {
			metrics[m.Name] = owned{m, float64(t.Hosts), 1}
		}
	}
	for _, m := range teams.Shared() {
		metrics[m.Name] = owned{m, fleet, float64(len(all))}
	}
	measured := Measured{sizes: map[string]cardinality{}}
	for _, s := range Candidates(queries, nil) {
		m := metrics[s.Metrics[0]]
		c := cardinality{agentGroups: 1, agentSeries: 1, rate: rateAssumed, keyBytes: 14 * float64(len(s.Labels))}
		labels := slices.Clone(m.Labels)
		if m.Kind == teams.Histogram {
			labels = append(labels, teams.Label{Name: "le", Values: teams.Buckets})
		}
		for _, l := range labels {
			c.agentSeries *= float64(l.Values)
			if s.Keeps(l.Name) {
				c.agentGroups *= float64(l.Values)
			}
		}
		c.groups, c.series = c.agentGroups, c.agentSeries*m.hosts
		for label, values := range map[string]float64{"service": m.services, "region": 4, "host": m.hosts} {
			if s.Keeps(label) {
				c.groups = min(c.groups*values, c.agentGroups*m.hosts)
			}
		}
		measured.sizes[identity(s.Kind, s.Grouping, s.Input)] = c
	}
	return measured.WithProfiles(profilesOf(all))
}

// profilesOf gives each team's hosts an agent each.
func profilesOf(all []teams.Team) (profiles []plan.Profile) {
	var agents uint64
	for _, t := range all {
		var names []string
		for _, m := range slices.Concat(t.Own, teams.Shared()) {
			names = append(names, m.Name)
		}
		profile := plan.Profile{Metrics: pane.MetricsOf(names...)}
		for range t.Hosts {
			agents++
			profile.Agents = append(profile.Agents, agents)
		}
		profiles = append(profiles, profile)
	}
	return profiles
}

func countServed(r *Report) map[Served]int {
	served := map[Served]int{}
	for _, q := range r.Queries {
		served[q.Served]++
	}
	return served
}

func TestSmallQueriesAreCrowdedOutAndALargeOneIsRefused(t *testing.T) {
	longtest.Skip(t)
	company := teams.Company(1)
	company.Teams = 40
	all := company.Generate()
	queries, topology := queriesOf(t, all), DefaultTopology()
	topology.Agents.Memory = 2 << 20
	measured := measureTeams(all, queries)
	measured.presences = nil // Every agent has every metric.
	r := Plan(queries, topology, measured, nil)
	requireSound(t, r, topology, nil)
	crowded, copies := 0, map[string]int{}
	for _, q := range r.Queries {
		copies[q.CopyOf]++
	}
	for _, q := range r.Queries {
		if strings.Contains(q.Reason, "crowded out") {
			crowded++
			require.Less(t, copies[q.Name], 5, "what many teams share gives way last")
		}
	}
	require.Positive(t, crowded)
	require.Equal(t, crowded, r.CrowdedOut)
	require.Greater(t, countServed(r)[FromSummary], len(queries)/2)

	large := plan.Query{Name: "large", Expr: `quantile by (customer) (0.99, x)`, Groups: 100_000_000}
	r = Plan(Concat(queriesOf(t, all[:2]), []plan.Query{large}), DefaultTopology(), Measured{}, nil)
	require.False(t, r.Fits)
	require.Equal(t, "large", r.Refusal.Query)
}

func TestAnAgentIsChargedOnlyForItsOwnMetrics(t *testing.T) {
	company := teams.Config{Seed: 1, Teams: 20, Queries: 10, OwnShare: 1}
	all := company.Generate()
	queries, topology := queriesOf(t, all), DefaultTopology()
	topology.Agents.Memory = 512 << 10
	measured := measureTeams(all, queries)
	r := Plan(queries, topology, measured, nil)
	requireSound(t, r, topology, nil)
	require.Equal(t, map[Served]int{FromSummary: len(queries)}, countServed(r))

	index, worst := plan.NewIndex(r.Plan.Summaries), int64(0)
	for _, profile := range profilesOf(all) {
		excerpt := r.Plan.Excerpt(index.Select(profile.Metrics))
		require.Equal(t, topology.Agents.Memory/4, excerpt.Reserved(plan.Agent, ""))
		worst = max(worst, excerpt.ReservedWithin(plan.Agent, "", 0))
	}
	require.Equal(t, worst, r.Tiers[agents].Reserved)

	// One agent has a host of each team, in as many shards.
	profiles := profilesOf(all)
	for i := range profiles {
		profiles[i].Agents[0] = 0
	}
	require.False(t, Plan(queries, topology, measured.WithProfiles(profiles), nil).Fits)
}

func TestEveryTeamsRatioIsReadFromOneBundle(t *testing.T) {
	company := teams.Company(1)
	company.Teams = longtest.Size(20, 100)
	all := company.Generate()
	queries := queriesOf(t, all)
	index, ratios := fragment.NewIndex(Plan(queries, DefaultTopology(), measureTeams(all, queries), nil).Plan), 0
	for _, team := range all {
		for _, text := range team.Exprs {
			expr, err := dialect.Parse(strings.NewReplacer("$region", "eu", "$__rate_interval", "1m").Replace(text))
			require.NoError(t, err)
			b := index.Bind(expr, fragment.Steps{Start: day, End: day + hour, Step: 15 * second})
			require.False(t, b.Raw, b.Reason)
			require.True(t, b.Together(), "%s", expr)
			ratios += len(b.Leaves) - 1
		}
	}
	require.Greater(t, ratios, 50)
}

func TestAPlanHasNoMoreThanSoManySummaries(t *testing.T) {
	longtest.Skip(t)
	queries := make([]plan.Query, maxSummaries+10)
	for i := range queries {
		queries[i] = plan.Query{Expr: fmt.Sprintf("sum(x%d)", i), Groups: 1}
	}
	topology := laptop()
	topology.Agents.Memory = 1 << 30
	r := Plan(queries, topology, Measured{}, nil)
	require.True(t, r.Fits, r.Reason)
	require.Len(t, r.Summaries, maxSummaries)
	require.Equal(t, 10, r.CrowdedOut)
}

func TestQueriesPastWhatIsReadAreRaw(t *testing.T) {
	long := plan.Form{Expr: "sum(x" + strings.Repeat("+x", 4000) + ")"}
	r := Plan([]plan.Query{{Forms: slices.Repeat([]plan.Form{long}, maxTokens/8000+1)}, {Expr: "sum(y)"}}, laptop(), Measured{}, nil)
	requireSound(t, r, laptop(), nil)
	require.Equal(t, []string{tooMany, ""}, []string{r.Queries[0].Reason, r.Queries[1].Reason})
	require.Equal(t, 1, r.CrowdedOut)
}

func BenchmarkTeams(b *testing.B) {
	for _, count := range []int{5, 50, 500} {
		for _, sizes := range []string{"assumed", "measured"} {
			b.Run(fmt.Sprint(count, "/", sizes), func(b *testing.B) {
				company := teams.Company(1)
				company.Teams = count
				all := company.Generate()
				queries := queriesOf(b, all)
				var measured Measured
				if sizes == "measured" {
					measured = measureTeams(all, queries)
				}
				var r *Report
				for b.Loop() {
					r = Plan(queries, DefaultTopology(), measured, nil)
				}
				requireSound(b, r, DefaultTopology(), nil)
				for served, n := range countServed(r) {
					b.ReportMetric(float64(n), string(served))
				}
				b.ReportMetric(float64(len(r.Summaries)), "summaries")
			})
		}
	}
}
