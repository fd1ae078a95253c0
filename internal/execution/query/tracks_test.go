package query

import (
	"testing"

	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/planning/planner"
)

// threeTracks has plans, and no panes.
type threeTracks struct {
	*world
	others map[plan.Track]*plan.Plan
}

func (w threeTracks) Rollout(track plan.Track) [2]*plan.Plan { return [2]*plan.Plan{w.others[track]} }

func (threeTracks) Staged() []*plan.Plan { return nil }

// staging has one plan, which is being built.
type staging struct {
	threeTracks
	staged *plan.Plan
}

func (w staging) Staged() []*plan.Plan { return []*plan.Plan{w.staged} }

func TestAutoIsNotToldOfWhatAStagedPlanWillServe(t *testing.T) {
	staged := planner.Plan([]plan.Query{{Expr: "sum(a)"}}, planner.DefaultTopology(), planner.Measured{}, nil).Plan
	answerer := New(staging{threeTracks{world: &world{t: t}}, staged}, &storage.MockQueryable{MockQuerier: storage.NoopQuerier()}, Limits{}, nil)
	for _, query := range []string{"2 * sum(a)", "sum(b)"} {
		_, err := answerer.Query(t.Context(), Request{Query: query, Start: 50 * minute, End: 60 * minute, Step: minute, MaxLag: DefaultMaxLag, Draw: true})
		require.NoError(t, err)
	}
	drawn := answerer.Drawn()
	require.Len(t, drawn, 1)
	require.Equal(t, "sum(b)", drawn[0].Expr)
}

func TestWhatOnePlanSaysOfAQueryHoldsInTheOthers(t *testing.T) {
	const median, sum, day = "quantile(0.5, a)", "sum(a)", 24 * 60 * minute
	other := plan.Query{Expr: "sum(other)"}
	for name, c := range map[string]struct {
		large, small, auto plan.Query
		asked              string
		back               int64
		// want has the generations that may answer, which are 1, 2 and 3 for the tracks.
		want []uint64
	}{
		"an edit":                  {other, plan.Query{Expr: sum}, other, sum, 0, []uint64{2}},
		"both have it":             {plan.Query{Expr: sum}, plan.Query{Expr: sum}, other, sum, 0, []uint64{1, 2}},
		"a longer history":         {plan.Query{Expr: sum}, plan.Query{Expr: sum, History: 2 * day}, other, sum, 2 * day, []uint64{2, 1}},
		"a tighter target":         {plan.Query{Expr: median}, plan.Query{Expr: median, Error: new(0.001)}, other, median, 0, []uint64{2}},
		"another's looser target":  {plan.Query{Expr: "quantile(0.9, a)", Error: new(0.1)}, plan.Query{Expr: median}, other, median, 0, []uint64{2}},
		"its own looser target":    {plan.Query{Expr: median, Error: new(0.1)}, plan.Query{Expr: median}, other, median, 0, []uint64{2}},
		"a looser, longer history": {plan.Query{Expr: median, Error: new(0.1), History: 2 * day}, plan.Query{Expr: median}, other, median, 2 * day, []uint64{1, 2}},
		"a rule records it":        {plan.Query{Expr: sum}, plan.Query{Expr: other.Expr, Records: "a"}, other, sum, 0, nil},
		"installed since its draw": {other, plan.Query{Expr: sum}, plan.Query{Expr: sum, Error: new(0.0)}, sum, 0, []uint64{2, 3}},
	} {
		planOf := func(generation uint64, q plan.Query) *plan.Plan {
			p := planner.Plan([]plan.Query{q}, planner.DefaultTopology(), planner.Measured{}, nil).Plan
			p.SetGeneration(generation)
			return p
		}
		w := threeTracks{&world{t: t, plan: planOf(1, c.large)}, map[plan.Track]*plan.Plan{plan.Small: planOf(2, c.small), plan.Auto: planOf(3, c.auto)}}
		req := Request{Query: c.asked, Start: 3*day - c.back, End: 3 * day, Step: min(c.back, minute)}
		r := &request{Answerer: New(w, nil, Limits{}, nil), Request: req, asked: req.steps(), arrival: now}
		r.track.seen = r.rollouts()
		choices, err := r.choices()
		require.NoError(t, err)
		var got []uint64
		for _, choice := range choices {
			if choice.reach() != reachesNothing {
				got = append(got, choice.plans[0].Generation)
			}
		}
		require.Equal(t, c.want, got, name)
	}
}

// folding is threeTracks whose large plan has only its coarse steps.
type folding struct {
	threeTracks
	outgoing *plan.Plan
}

func (w folding) Outgoing() *plan.Plan { return w.outgoing }

func TestTheSmallPlanServesTheFineStepsOfAnEditWhileItIsFoldedIn(t *testing.T) {
	const edit, old, day = "sum(a)", "sum(other)", 24 * 60 * minute
	planOf := func(generation uint64, exprs ...string) *plan.Plan {
		var queries []plan.Query
		for _, expr := range exprs {
			queries = append(queries, plan.Query{Expr: expr})
		}
		p := planner.Plan(queries, planner.DefaultTopology(), planner.Measured{}, nil).Plan
		p.SetGeneration(generation)
		return p
	}
	w := folding{threeTracks{&world{t: t, plan: planOf(3, old, edit)}, map[plan.Track]*plan.Plan{plan.Small: planOf(2, edit)}}, planOf(1, old)}
	for _, c := range []struct {
		asked string
		step  int64
		first uint64
	}{{edit, 15_000, 2}, {edit, minute, 3}, {old, 15_000, 3}} {
		req := Request{Query: c.asked, Start: 3*day - 60*minute, End: 3 * day, Step: c.step}
		r := &request{Answerer: New(w, nil, Limits{}, nil), Request: req, asked: req.steps(), arrival: 3 * day}
		r.track.seen = r.rollouts()
		choices, err := r.choices()
		require.NoError(t, err)
		require.Equal(t, c.first, choices[0].plans[0].Generation, "%+v", c)
	}
}
