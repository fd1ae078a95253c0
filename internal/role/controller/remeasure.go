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
	summaries  []*plan.Summary
	last       time.Time
	pause      time.Duration
	// held has the size of each summary at which the plan was last found to hold it.
	held []summary.Size
	// unfit are the summaries that have turned out too large for the plan.
	unfit []overrun
}

// remeasure measures a generation's guessed summaries, if it is time to. It notes in r those that the plan cannot hold.
//
// It returns those whose series are scraped too seldom for their panes. Their bounds then decide no request.
// No engine can tell, since that shows only when a window is read.
func (c *controller) remeasure(ctx context.Context, r *guesses, track plan.Track, g *rules.Installed, catalog *plan.Catalog) (slow []*plan.Summary) {
	if r.generation != g.Plan.Generation {
		guessed := outlineOf(g).guessed(g.Plan)
		*r = guesses{generation: g.Plan.Generation, summaries: guessed, last: time.Now(), pause: firstRemeasurement, held: make([]summary.Size, len(guessed))}
	}
	if len(catalog.Shards) == 0 {
		r.last = time.Now()
	}
	if len(r.summaries) == 0 || time.Since(r.last) < r.pause {
		return nil
	}
	measured, _ := measure(ctx, c.node.Transport, catalog, r.summaries) // A part of the fleet gives a lower bound, which is enough.
	larger, isNews := map[*plan.Summary]summary.Size{}, false
	for i, size := range measured.Sizes {
		s := r.summaries[i]
		if planner.DependsOnRate(s) && planner.IsSlow(size) {
			slow = append(slow, s)
		}
		if planner.ExceedsGuess(s, size) {
			larger[s] = size
			isNews = isNews || planner.HasGrown(r.held[i], size)
		}
	}
	if isNews {
		holds, err := c.holds(ctx, track, g, larger)
		c.warn(ctx, "Cannot check a plan that was admitted on guessed sizes", err)
		switch {
		case err != nil:
		case holds:
			r.held, r.unfit = measured.Sizes, nil
		default:
			r.unfit = overrunsOf(larger)
		}
	}
	r.last, r.pause = time.Now(), min(2*r.pause, lastRetry)
	return slow
}

func overrunsOf(sizes map[*plan.Summary]summary.Size) (all []overrun) {
	for _, s := range slices.SortedFunc(maps.Keys(sizes), func(a, b *plan.Summary) int { return a.Key.Summary - b.Key.Summary }) {
		all = append(all, overrun{Summary: s})
	}
	return all
}

// holds reports whether a generation may stay, now that some summaries are larger than was guessed. It may if its engines have room
// for them, and if an install of its queries today would be admitted and would serve as many.
func (c *controller) holds(ctx context.Context, track plan.Track, from *rules.Installed, larger map[*plan.Summary]summary.Size) (bool, error) {
	ctx, end, err := c.beginPlan(ctx, c.planning[track])
	if err != nil {
		return false, err
	}
	defer end()
	g, err := c.gatherPlanInputs(ctx, track, from.Queries)
	if err != nil {
		return false, err
	}
	if len(rules.Engines(g.catalog)) < len(from.Engines) {
		return false, errEngineLost
	}
	if !rules.Admissible(planner.Resized(from.Plan, larger), g.catalog) {
		return false, nil
	}
	report, _ := g.plan(effective(from.Intent))
	return report.Fits && countPlanned(report.Queries) >= countPlanned(outlineOf(from).Queries), nil
}

// errEngineLost puts a check off, so that the loss of an engine sends no query to raw.
var errEngineLost = errors.New("an engine is down, so it is checked later")

// countPlanned counts the queries of which no request reads the raw store.
func countPlanned(rows []planner.QueryReport) (count int) {
	for _, q := range rows {
		if q.Served == planner.FromSummary || q.Served == planner.FromAgents {
			count++
		}
	}
	return count
}

// outline is the part of a generation's report that says what was guessed, and what is served.
type outline struct {
	Queries   []planner.QueryReport `json:"queries"`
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
