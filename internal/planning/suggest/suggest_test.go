package suggest

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/planning/importer"
	"github.com/pellucid-freight/terrace/internal/planning/planner"
	"github.com/pellucid-freight/terrace/internal/storage/memstore"
)

func TestSuggestionsAreAQueryFileOfWhatAPlanWouldHelp(t *testing.T) {
	const quoted = `sum by (job) (rate(b{path="a: #1"}[5m]))`
	topology := planner.DefaultTopology()
	topology.Labels = map[string]int{"id": 100_000_000}
	check := func(queries []plan.Query) (*planner.Report, error) {
		return planner.Plan(queries, topology, planner.Measured{}, nil), nil
	}
	var out strings.Builder
	require.NoError(t, Write(&out, []query.Fallback{
		{Query: `max(a)`, Unplanned: true, Count: 1, Seconds: 3, Step: 7000, Range: 48 * 3600_000},
		{Query: quoted, Unplanned: true, Count: 2, Seconds: 2},
		{Query: quoted, Unplanned: true, Count: 5, Seconds: 2},
		{Query: `up{host="h1"}`, Unplanned: true, Count: 9, Seconds: 9},
		{Query: `sum(planned_but_late)`, Count: 9, Seconds: 9},
		{Query: `sum(odd_step)`, Unplanned: true, Count: 1, Seconds: 1, Step: 7500},
		{Query: `sum(years)`, Unplanned: true, Count: 1, Seconds: 1, Range: 400 * 24 * 3600_000},
		{Query: `sum by (id) (huge)`, Unplanned: true, Count: 1, Seconds: 8},
	}, check))
	require.Contains(t, out.String(), `# Left out, since the plan would be refused: "sum by (id) (huge)"`)
	require.Contains(t, out.String(), "7 requests took 4.00 s")

	read, err := importer.Parse("suggested.yaml", []byte(out.String()))
	require.NoError(t, err)
	require.True(t, planner.Plan(read.Queries, topology, planner.Measured{}, nil).Fits)
	require.Len(t, read.Queries, 2)
	require.Equal(t, quoted, read.Queries[0].Expr)
	require.EqualValues(t, 48*3600_000, read.Queries[1].History)
	require.Contains(t, read.Queries[1].Forms[0].Steps, int64(7000))
}

func TestAQueryThatAPlanWouldServeFromRawIsNotSuggested(t *testing.T) {
	const join = `sum by (owner) (rate(requests[5m]) * on (pod) group_left (owner) pod_owner)`
	var fits bool
	check := func(queries []plan.Query) (*planner.Report, error) {
		candidates := planner.Candidates(queries, plan.DefaultSourceLabels())
		sizes := make([]summary.Size, len(candidates))
		for i, s := range candidates {
			sizes[i] = summary.Size{Series: 1, AgentSeries: 1, AgentGroups: 1}
			if s.Kind == plan.Series { // No agent has room for all that the join needs.
				sizes[i] = summary.Size{Series: 1e8, AgentSeries: 1e7, AgentGroups: 1e7}
			}
		}
		report := planner.Plan(queries, planner.DefaultTopology(), planner.NewMeasured(candidates, sizes), nil)
		fits = report.Fits
		return report, nil
	}
	var out strings.Builder
	require.NoError(t, Write(&out, []query.Fallback{{Query: join, Unplanned: true}, {Query: `max(a)`, Unplanned: true}}, check))
	require.True(t, fits)
	require.Contains(t, out.String(), `# Left out, since a plan would serve it from raw too: "sum by (owner)`)

	read, err := importer.Parse("suggested.yaml", []byte(out.String()))
	require.NoError(t, err)
	require.Len(t, read.Queries, 1)
	require.Equal(t, `max(a)`, read.Queries[0].Expr)
}

// unplanned is an engine's summaries under an empty plan.
type unplanned struct {
	plan *plan.Plan
	now  int64
}

func (u unplanned) Now() time.Time { return time.UnixMilli(u.now) }

func (u unplanned) Active() *plan.Plan { return u.plan }

func (unplanned) Open(context.Context, *plan.Summary) (query.View, error) {
	return nil, context.Canceled
}

func TestASuggestionCoversEveryRequestThatItCounts(t *testing.T) {
	const hour = 3600_000
	const now = 7000 * hour
	engine := query.New(unplanned{&plan.Plan{Generation: 1}, now + 2000}, memstore.New(), query.Limits{}, nil)
	for _, r := range []query.Request{
		{Query: `sum(two_panels)`, Start: now - 36*hour, End: now, Step: 600_000}, {Query: `sum(two_panels)`, Start: now - 7000*100, End: now, Step: 7000},
		{Query: `sum(two_panels)`, Start: now - hour, End: now, Step: 15_000},
		{Query: `sum(yesterday)`, Start: now - 31*hour, End: now - 30*hour, Step: 60_000},
		{Query: `sum(today)`, Start: now - 24*hour, End: now, Step: 15_000},
		{Query: `sum(unaligned)`, Start: now - hour - 7000, End: now, Step: 60_000},
	} {
		r.MaxLag = time.Minute
		answer, err := engine.Query(t.Context(), r)
		require.NoError(t, err)
		answer.Close()
	}
	got := map[string]string{}
	for _, e := range entriesOf(engine.Fallbacks()) {
		got[e.Expr] = fmt.Sprint(e.Steps, " ", e.History)
	}
	require.Equal(t, map[string]string{`sum(two_panels)`: "[15s 20s 7s] 1d12h", `sum(yesterday)`: "[] 1d7h", `sum(today)`: "[] 0s"}, got)
}

func TestASuggestionCoversTheRequestsOfEveryEngine(t *testing.T) {
	const hour = 3600_000
	for _, later := range []time.Duration{-time.Second, time.Second} {
		entries := entriesOf([]query.Fallback{
			{Query: `sum(a)`, Unplanned: true, Needs: query.NeedsOf(0, 7000, hour), Last: time.Unix(100, 0)},
			{Query: `sum(a)`, Unplanned: true, Needs: query.NeedsOf(0, hour, 48*hour), Last: time.Unix(100, 0).Add(later)},
		})
		require.Len(t, entries, 1)
		require.Equal(t, "[15s 20s 7s] 2d", fmt.Sprint(entries[0].Steps, " ", entries[0].History))
	}
}

func TestOneOddRequestCostsNoQueryItsSuggestion(t *testing.T) {
	const hour, retention = 3600_000, 15 * 24 * 3600_000
	usual := query.NeedsOf(0, 15_000, hour)
	var fallbacks []query.Fallback
	for text, needs := range map[string]*query.Needs{
		`sum(plain)`: usual, `sum(zoomed_out)`: usual.Join(query.NeedsOf(0, 2*hour, 90*24*hour)), `sum(zoomed_in)`: usual.Join(query.NeedsOf(0, 500, hour)),
		`sum(two_days)`: usual.Join(query.NeedsOf(0, hour, 48*hour)), `sum(quarter)`: query.NeedsOf(0, 2*hour, 90*24*hour),
	} {
		fallbacks = append(fallbacks, query.Fallback{Query: text, Unplanned: true, Needs: needs})
	}
	entries, leftOut, err := admitted(entriesOf(fallbacks), func(queries []plan.Query) (*planner.Report, error) {
		return &planner.Report{Fits: !slices.ContainsFunc(queries, func(q plan.Query) bool { return q.History > retention })}, nil
	})
	require.NoError(t, err)
	got := map[string]string{}
	for _, e := range entries {
		got[e.Expr] = e.History.String()
	}
	require.Equal(t, map[string]string{`sum(plain)`: "0s", `sum(zoomed_out)`: "0s", `sum(zoomed_in)`: "0s", `sum(two_days)`: "2d"}, got)
	require.Len(t, leftOut, 1)
}
