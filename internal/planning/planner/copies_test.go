package planner

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// copiesOf returns n copies of some expressions, with TEAM replaced by another name in each.
func copiesOf(n int, texts ...string) (queries []plan.Query) {
	for team := range n {
		for i, text := range texts {
			queries = append(queries, plan.Query{Name: fmt.Sprint(team, "/", i), Expr: strings.ReplaceAll(text, "TEAM", fmt.Sprint("team-", team))})
		}
	}
	return queries
}

func TestCopiesShareTheirSummaries(t *testing.T) {
	for name, c := range map[string]struct {
		queries []plan.Query
		want    []string
	}{
		"a few values are listed": {
			copiesOf(2, `sum(rate(x{team="TEAM",code=~"5.."}[5m]))`),
			[]string{`sum by (team) (rate(x{code=~"5..",team=~"team-0|team-1"}[5m]))`},
		},
		"many are left out": {
			copiesOf(500, `topk(3, sum by (a) (x{team="TEAM", b="c"}))`, `max(y{"team name"=~"TEAM"})`),
			[]string{`sum by (a, team) (x{b="c"})`, `max by (team name) (y)`},
		},
		"so are many patterns": {
			copiesOf(50, `sum(x{job=~"TEAM/.*"})`), []string{`sum by (job) (x)`},
		},
		"a few patterns stay apart": {
			copiesOf(50, `sum(x{team="TEAM",code=~"5.."})`, `sum(x{team="TEAM",code=~"4.."})`),
			[]string{`sum by (team) (x{code=~"5.."})`, `sum by (team) (x{code=~"4.."})`},
		},
		"a label that is rewritten cannot wait": {
			copiesOf(2, `sum(label_replace(x{team="TEAM"}, "team", "all", "", ""))`),
			[]string{`sum(label_replace(x{team="team-0"}, "team", "all", "", ""))`, `sum(label_replace(x{team="team-1"}, "team", "all", "", ""))`},
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := Plan(c.queries, DefaultTopology(), Measured{}, nil)
			requireSound(t, r, DefaultTopology(), nil)
			var texts []string
			for _, s := range r.Summaries {
				texts = append(texts, s.Text)
			}
			require.Equal(t, c.want, texts)
			index := fragment.NewIndex(r.Plan)
			for i, q := range c.queries {
				require.Equal(t, []string{q.Name, string(FromSummary)}, []string{r.Queries[i].Name, string(r.Queries[i].Served)})
				expr, err := dialect.Parse(q.Expr)
				require.NoError(t, err)
				require.Empty(t, index.Bind(expr, fragment.Steps{End: day, Step: minute}).Reason, q.Expr)
			}
		})
	}
}

func TestCopiesThatAreRawSaySo(t *testing.T) {
	queries := append(copiesOf(40, `sum(x{host="TEAM"})`, `sum(y{job=~"TEAM.*"})`), plan.Query{Expr: `sum(y{job=~"team-("})`})
	r := Plan(queries, DefaultTopology(), Measured{}, nil)
	require.Len(t, r.Summaries, 1)
	require.Contains(t, r.Queries[78].Reason, "one host")
	require.Contains(t, r.Queries[80].Reason, "not valid PromQL")
}

func TestACopyKeepsItsErrorTarget(t *testing.T) {
	queries := copiesOf(3, `sum(x{team="TEAM"})`)
	for i := range queries {
		queries[i].Error = new(0.0)
	}
	expr, err := dialect.Parse(queries[2].Expr)
	require.NoError(t, err)
	require.Zero(t, fragment.NewIndex(Plan(queries, laptop(), Measured{}, nil).Plan).Bind(expr, fragment.Steps{}).Target)
}

func TestAnotherTeamsCopyHasTheSameNeeds(t *testing.T) {
	const text = `sum(x{team="TEAM"})`
	require.True(t, SameNeeds(copiesOf(100, text), copiesOf(101, text)[1:]))
	require.False(t, SameNeeds(copiesOf(3, text), copiesOf(4, text)))
}
