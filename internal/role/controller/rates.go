package controller

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/planning/planner"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
)

// firstRateCheck is how long after its first source a cluster is first measured. Later pauses double, up to lastRetry.
const firstRateCheck = 5 * time.Second

// rateChecks times the measurements of one generation's summaries that were planned for a guessed scrape interval.
type rateChecks struct {
	generation uint64
	guessed    []*plan.Summary
	last       time.Time
	pause      time.Duration
}

// tooFine returns the summaries whose series have turned out to be scraped too seldom for their panes, if it is time to look.
// Their bounds then decide no request. No engine can tell, since that shows only when a window is read.
func (c *controller) tooFine(ctx context.Context, r *rateChecks, g *rules.Installed, catalog *plan.Catalog) (slow []*plan.Summary) {
	if r.generation != g.Plan.Generation {
		*r = rateChecks{generation: g.Plan.Generation, guessed: guessedRates(g), last: time.Now(), pause: firstRateCheck}
	}
	if len(catalog.Shards) == 0 {
		r.last = time.Now()
	}
	if len(r.guessed) == 0 || time.Since(r.last) < r.pause {
		return nil
	}
	measured, _ := measure(ctx, c.node.Transport, catalog, r.guessed)
	r.last, r.pause = time.Now(), min(2*r.pause, lastRetry)
	for i, size := range measured.Sizes {
		if planner.IsSlow(size) {
			slow = append(slow, r.guessed[i])
		}
	}
	return slow
}

func guessedRates(g *rules.Installed) (guessed []*plan.Summary) {
	if !slices.ContainsFunc(g.Plan.Summaries, planner.DependsOnRate) {
		return nil
	}
	var report struct {
		Summaries []struct {
			Basis string `json:"basis"`
		} `json:"summaries"`
	}
	_ = json.Unmarshal(g.Report, &report) // Without it, nothing is known to have been measured.
	for i, s := range g.Plan.Summaries {
		if planner.DependsOnRate(s) && (i >= len(report.Summaries) || report.Summaries[i].Basis != "measured") {
			guessed = append(guessed, s)
		}
	}
	return guessed
}
