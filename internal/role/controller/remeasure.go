package controller

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/planning/planner"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
)

// A query that is installed before its data is admitted on a guess. An engine says when a summary has no room left, but a disk
// takes as long as the history to fill, and nobody says that agents cannot keep up. So the leader measures such summaries again.
// It makes a new generation only if the plan is wrong for what it finds, since that builds all history anew.

// firstRemeasurement is how long after its first source a cluster is first measured. Later pauses double, up to lastRetry.
const firstRemeasurement = 5 * time.Second

// guesses times the measurements of one generation's summaries whose sizes were not measured.
type guesses struct {
	generation uint64
	// open are those that have no series yet, or are still growing. The others are as well known as any that an install has measured.
	open  []*plan.Summary
	last  time.Time
	pause time.Duration
	// sizes has the size of each summary at which the plan was last found to hold it.
	sizes map[*plan.Summary]summary.Size
	// unfit are the summaries that have turned out too large for the plan.
	unfit []overrun
}

// remeasure measures a generation's guessed summaries, if it is time to. It notes in r those that the plan cannot hold.
//
// It returns those whose series are scraped too seldom for their panes. Their bounds then decide no request.
// No engine can tell, since that shows only when a window is read.
func (c *controller) remeasure(ctx context.Context, r *guesses, track plan.Track, g *rules.Installed, catalog *plan.Catalog) (slow []*plan.Summary) {
	if r.generation != g.Plan.Generation {
		*r = guesses{
			generation: g.Plan.Generation, open: outlineOf(g).guessed(g.Plan), last: time.Now(), pause: firstRemeasurement,
			sizes: map[*plan.Summary]summary.Size{},
		}
	}
	if len(catalog.Shards) == 0 {
		r.last = time.Now()
	}
	if len(r.open) == 0 || time.Since(r.last) < r.pause {
		return nil
	}
	measured, notes := measure(ctx, c.node.Transport, catalog, r.open) // A part of the fleet gives a lower bound, which can show that it is too much.
	sizes, isNews := maps.Clone(r.sizes), false
	var open []*plan.Summary
	for i, size := range measured.Sizes {
		s := r.open[i]
		isSlow, grows := planner.DependsOnRate(s) && planner.IsSlow(size), planner.HasGrown(r.sizes[s], size)
		if isSlow {
			slow = append(slow, s)
		}
		if grows {
			sizes[s], isNews = size, isNews || planner.ExceedsGuess(s, size)
		}
		if isSlow || grows || size.Series == 0 || len(notes) > 0 {
			open = append(open, s)
		}
	}
	var err error
	if isNews {
		r.unfit, err = c.findOverruns(ctx, track, g, sizes)
		c.warn(ctx, "Cannot check a plan that was admitted on guessed sizes", err)
	}
	if err == nil && len(r.unfit) == 0 {
		r.open, r.sizes = open, sizes
	}
	r.last, r.pause = time.Now(), min(2*r.pause, lastRetry)
	return slow
}

// findOverruns returns the summaries that are larger than was guessed, unless the generation holds them.
func (c *controller) findOverruns(ctx context.Context, track plan.Track, g *rules.Installed, sizes map[*plan.Summary]summary.Size) (all []overrun, _ error) {
	larger := maps.Clone(sizes)
	maps.DeleteFunc(larger, func(s *plan.Summary, size summary.Size) bool { return !planner.ExceedsGuess(s, size) })
	holds, err := c.holds(ctx, track, g, larger)
	if err != nil || holds {
		return nil, err
	}
	for s := range larger {
		all = append(all, overrun{Summary: s})
	}
	slices.SortFunc(all, func(a, b overrun) int { return a.Key.Summary - b.Key.Summary })
	return all, nil
}

// holds reports whether a generation may stay, now that some summaries are larger than was guessed. It may if its engines have room
// for them, and if an install of its queries today would be admitted, and would store and serve as many.
func (c *controller) holds(ctx context.Context, track plan.Track, from *rules.Installed, larger map[*plan.Summary]summary.Size) (bool, error) {
	ctx, end, err := c.beginPlan(ctx, c.planning[track])
	if err != nil {
		return false, err
	}
	defer end()
	catalog := c.catalogCopy.current().Catalog()
	if len(rules.Engines(catalog)) < len(from.Engines) {
		return false, errEngineLost
	}
	if !rules.Admissible(planner.Resized(from.Plan, larger), catalog) {
		return false, nil
	}
	planOf := func(queries []plan.Query) (*planner.Report, error) {
		g, err := c.gatherPlanInputs(ctx, track, queries)
		if err != nil {
			return nil, err
		}
		report, _ := g.plan(queries)
		return report, nil
	}
	// Among many teams, some metric is always new. Its readers alone are quick to plan, and mostly fit beside all the rest.
	all, reads := effective(from.Intent), map[int]bool{}
	for s := range larger {
		for _, query := range from.Readers[s.Key.Summary] {
			reads[query] = true
		}
	}
	report, err := planOf(planner.Select(all, func(query int) bool { return reads[query] }))
	if err != nil || report.Fits && countServed(report.Queries, planner.FromSummary) == len(report.Queries) && from.Use.Plus(report.Use).All.Fit() {
		return err == nil, err
	}
	report, err = planOf(all)
	if err != nil {
		return false, err
	}
	// A plan that fits by asking agents says nothing of one that stores the same queries.
	was := outlineOf(from)
	before := slices.Concat(was.Queries, was.DropDowns)
	storesAsMany := countServed(report.Queries, planner.FromSummary) >= countServed(before, planner.FromSummary)
	return report.Fits && storesAsMany && countPlanned(report.Queries) >= countPlanned(before), nil
}

// errEngineLost puts a check off, so that the loss of an engine sends no query to raw.
var errEngineLost = errors.New("an engine is down, so it is checked later")

// countPlanned counts the queries of which no request reads the raw store.
func countPlanned(rows []planner.QueryReport) int {
	return countServed(rows, planner.FromSummary) + countServed(rows, planner.FromAgents)
}

func countServed(rows []planner.QueryReport, served planner.Served) (count int) {
	for _, q := range rows {
		if q.Served == served {
			count++
		}
	}
	return count
}

// outline is the part of a generation's report that says what was guessed, and what is served.
type outline struct {
	Queries   []planner.QueryReport `json:"queries"`
	DropDowns []planner.QueryReport `json:"drop_downs"`
	Summaries []struct {
		Basis string `json:"basis"`
	} `json:"summaries"`
}

func outlineOf(g *rules.Installed) (o outline) {
	_ = json.Unmarshal(g.Report, &o) // Without it, nothing is known to have been measured.
	return o
}

// guessed returns the summaries of a plan that were not measured.
func (o outline) guessed(p *plan.Plan) (guessed []*plan.Summary) {
	for i, s := range p.Summaries {
		if i >= len(o.Summaries) || o.Summaries[i].Basis != "measured" {
			guessed = append(guessed, s)
		}
	}
	return guessed
}
