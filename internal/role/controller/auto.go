package controller

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/planning/planner"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/guard"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
)

const (
	// A query is planned once it has been drawn in minDraws different spans of drawSpan milliseconds, with no pause of over forgetAfter.
	minDraws, drawSpan, forgetAfter = 3, 10_000, 10 * time.Minute
	// It leaves when it has not been drawn for unusedAfter. One that has no exact summary in the spare room is tried again after that too.
	unusedAfter = time.Hour
	// Each change builds all automatic queries again, so there are at most maxAuto, and changes are autoGap apart.
	maxAuto, autoGap = 32, 20 * time.Second
	// maxWatched bounds the queries whose draws are counted.
	maxWatched = 4096
)

// queryUsage is how one query has been drawn.
type queryUsage struct {
	// Drawn has the last time, the longest history, the last step that was off the grid, and the sum of the seconds.
	plan.Drawn
	draws int
	// seen is when it was last reported, and refused when it last found no place, by the leader's clock.
	seen, refused time.Time
}

// queryUsages are by expression.
type queryUsages map[string]*queryUsage

func (all queryUsages) note(reports rules.Reports) {
	for _, id := range slices.Sorted(maps.Keys(reports)) {
		for _, d := range reports[id].Drawn {
			if all[d.Expr] == nil && len(all) < maxWatched {
				all[d.Expr] = &queryUsage{Drawn: plan.Drawn{Expr: d.Expr}}
			}
			h := all[d.Expr]
			if h == nil || d.Time/drawSpan <= h.Time/drawSpan {
				continue
			}
			h.draws, h.seen = h.draws+1, time.Now()
			h.Time = d.Time
			h.Seconds = h.Seconds + d.Seconds
			h.History = max(h.History, d.History)
			if len(d.Steps) > 0 {
				h.Steps = d.Steps
			}
		}
	}
}

// inUse returns the planned queries that are still drawn, and drops the usage of queries that no longer are.
func (all queryUsages) inUse(planned []plan.Query) (used []plan.Query) {
	isPlanned := map[string]bool{}
	for _, q := range planned {
		isPlanned[q.Expr] = true
		if all[q.Expr] == nil { // This leader has only now begun to watch.
			all[q.Expr] = &queryUsage{Drawn: plan.Drawn{Expr: q.Expr}, seen: time.Now()}
		}
		if time.Since(all[q.Expr].seen) < unusedAfter {
			used = append(used, q)
		}
	}
	maps.DeleteFunc(all, func(expr string, h *queryUsage) bool { return !isPlanned[expr] && time.Since(h.seen) > forgetAfter })
	return used
}

// candidates returns the queries that should be tried beside some queries, the most time-consuming first.
func (all queryUsages) candidates(beside []plan.Query) (due []*queryUsage) {
	for expr, h := range all {
		planned := slices.ContainsFunc(beside, func(q plan.Query) bool { return q.Expr == expr })
		if !planned && h.draws >= minDraws && time.Since(h.seen) < forgetAfter && time.Since(h.refused) > unusedAfter {
			due = append(due, h)
		}
	}
	slices.SortFunc(due, func(a, b *queryUsage) int {
		return cmp.Or(cmp.Compare(b.Seconds, a.Seconds), cmp.Compare(a.Expr, b.Expr))
	})
	return due[:min(len(due), max(0, maxAuto-len(beside)))]
}

// query asks for exact answers, since nobody has agreed to others.
func (h *queryUsage) query() plan.Query {
	const day, slack = 24 * time.Hour, time.Minute
	q := plan.Query{Name: h.Expr, Expr: h.Expr, Error: new(0.0), GraphOnly: true}
	if len(h.Steps) > 0 {
		q.Forms = []plan.Form{{Expr: h.Expr, Steps: append(pane.DefaultGrid(), h.Steps...)}}
	}
	if history := time.Duration(h.History)*time.Millisecond - slack; history > day {
		q.History = (history.Truncate(time.Hour) + time.Hour).Milliseconds()
	}
	return q
}

// planWhatIsDrawn is the duty that keeps the queries of the owner auto.
func (c *controller) planWhatIsDrawn(ctx context.Context) {
	all, changed := queryUsages{}, time.Time{}
	for await.Sleep(ctx, time.Second) {
		state, leads := c.leading()
		if !leads {
			clear(all)
			continue
		}
		reports := c.reports.within(recent)
		all.note(reports)
		planned := autoQueries(state)
		used := all.inUse(planned)
		candidates := all.candidates(used)
		var err error
		switch {
		case len(planned) > 0 && (len(used) == 0 || !state.Taken(plan.Auto, 0).Plus(state.Newest(plan.Auto).Use.All).Fit()):
			err = c.changeAsLeader(ctx, func(ch *rules.Change) { ch.Vacate(plan.Auto) })
		case len(candidates) == 0 && len(used) == len(planned):
		case time.Since(changed) < autoGap, state.Catalog().Rollout(plan.Auto).Building(), state.Catalog().Restage != 0, !canServe(state.Catalog()):
		case reports.CatchingUp(): // A change measures the fleet, and builds every automatic query again.
		default:
			err = guard.Run(func() error { return c.stageAuto(ctx, used, candidates) })
			changed = time.Now()
		}
		if !errors.Is(err, rules.ErrOvertaken) {
			c.warn(ctx, "Cannot plan the queries that are drawn", err)
		}
	}
}

// stageAuto stages some queries with each candidate that leaves them all served from summaries.
func (c *controller) stageAuto(ctx context.Context, queries []plan.Query, candidates []*queryUsage) error {
	ctx, end, err := c.beginPlan(ctx, c.planning[plan.Auto])
	if err != nil {
		return err
	}
	defer end()
	// Each is measured and planned by itself: folded into one, copies would serve values that nobody draws.
	measured := slices.Clone(queries)
	for _, h := range candidates {
		measured = append(measured, planner.Apart(h.query()))
	}
	g, err := c.gatherPlanInputs(ctx, plan.Auto, measured)
	if err != nil || len(g.notes) > 0 { // Room that only seems spare must not be taken.
		return err
	}
	g.retention = cmp.Or(g.catalog.Retention, plan.DefaultRetention)
	for _, h := range candidates {
		more := append(slices.Clip(queries), planner.Apart(h.query()))
		if g.servesAll(more) {
			queries = more
		} else {
			h.refused = time.Now()
		}
	}
	if len(queries) == 0 || g.newest.Serves(queries) {
		return nil
	}
	d, err := c.draft(ctx, g, rules.Intent{Queries: queries})
	if err != nil {
		return err
	}
	if !d.Fits {
		for _, h := range candidates {
			h.refused = time.Now()
		}
	}
	return c.stage(ctx, g, &d, rules.Cause{Reason: "drawn again and again", Owner: plan.AutoOwner})
}

func (g *planInputs) servesAll(queries []plan.Query) bool {
	report, _ := g.plan(queries)
	unserved := func(q planner.QueryReport) bool { return q.Served != planner.FromSummary }
	return report.Fits && !slices.ContainsFunc(report.Queries, unserved) && beyondRetention(report.Plan, g.retention) == ""
}
