package collector

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
)

const (
	// An engine reports every second. What it says of a generation's summaries is worked out anew once it is
	// reportAge old for each whole thousand of them, but at most oldestReport.
	reportAge, oldestReport = time.Second, 10 * time.Second
	// rolloutSpeedup divides that while the controller waits for the generation.
	rolloutSpeedup = 5
	// reportedAtOnce is how many are looked at without letting go of the lock. A landing that waits for it holds up queries.
	reportedAtOnce = 256
)

// reported is what was last said of a generation's summaries. It is immutable.
type reported struct {
	at        time.Time
	summaries controlapi.SummaryReports
	// lag is that of the summary that is furthest behind.
	lag time.Duration
}

// ReportGenerations returns the state of each summary, for the controller.
func (c *Collector) ReportGenerations() (reports []controlapi.GenerationReport) {
	c.mu.RLock()
	generations := maps.Clone(c.generations)
	c.mu.RUnlock()
	for _, number := range slices.Sorted(maps.Keys(generations)) {
		g := generations[number]
		reports = append(reports, controlapi.GenerationReport{Generation: number, ID: g.plan.ID, Summaries: c.reportSummaries(g)})
	}
	return reports
}

func (c *Collector) reportSummaries(g *generation) controlapi.SummaryReports {
	last := g.reported.Load()
	if last != nil && time.Since(last.at) < c.reportLife(g, len(last.summaries)) {
		return last.summaries
	}
	c.mu.RLock()
	ledgers := slices.Clone(g.ledgers)
	c.mu.RUnlock()
	next := &reported{at: time.Now(), summaries: slices.Grow(controlapi.SummaryReports(nil), len(ledgers))}
	for some := range slices.Chunk(ledgers, reportedAtOnce) {
		c.mu.RLock()
		for _, l := range some {
			next.summaries = append(next.summaries, c.reportSummary(l))
			next.lag = max(next.lag, c.lagOf(l))
		}
		c.mu.RUnlock()
	}
	g.reported.Store(next)
	return next.summaries
}

func (c *Collector) reportLife(g *generation, summaries int) time.Duration {
	life := min(time.Duration(summaries/1000)*reportAge, oldestReport)
	listed := c.listed(g.plan.Generation)
	if listed.State == plan.Staged || listed.Partial {
		return life / rolloutSpeedup
	}
	return life
}

// reportSummary returns the state of one summary, for the controller. The caller holds the lock.
func (c *Collector) reportSummary(l *ledger) controlapi.SummaryReport {
	held, progress := c.holdingOf(l)
	key := l.summary.Key
	report := controlapi.SummaryReport{
		Key: key, Ready: held.whole && l.confirmation.wasWhole, Coarse: held.coarse, Progress: progress,
		Bytes: c.store.Bytes(key), Disk: c.store.DiskBytes(key), Problem: l.lastProblem(),
		Crossed: l.summary.Local != nil && c.store.EndsUndecided(key),
	}
	report.Holes, report.Crowded = l.holes(c.through)
	if report.Problem != nil && report.Problem.Code == wire.OverBudget {
		report.Ready, report.Coarse = false, false
	}
	if report.Problem == nil {
		report.Problem = wire.ErrorOf(c.problem)
	}
	return report
}

// lagOf returns how far a graph of a summary's whole history is behind: by its stalest pane, or by the first pane that it lacks.
// It is 0 for a summary that has never served, or has outgrown its room. The caller holds the lock.
func (c *Collector) lagOf(l *ledger) time.Duration {
	runs, problem := l.runs(c.asOf, c.through), l.lastProblem()
	if len(runs) == 0 || problem != nil && problem.Code == wire.OverBudget {
		return 0
	}
	held := spansOf(runs)
	reaches := held.Hull().To
	if l.confirmation.wasWhole && l.damage == nil { // Otherwise its holes are history that is being built.
		reaches = held[0].To
	}
	since := l.summary.Grid.Next(reaches)
	for _, run := range runs {
		since = min(since, cmp.Or(run.AsOf, since))
	}
	return c.clock.Now().Sub(time.UnixMilli(since))
}

// LaggingPanes returns the highest lagOf in the last reports of the installed generations that are active.
func (c *Collector) LaggingPanes() (lag time.Duration) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for _, track := range InstalledTracks {
		g := c.generations[c.follower.Catalog().Rollout(track).Active]
		if g == nil {
			continue
		}
		if last := g.reported.Load(); last != nil {
			lag = max(lag, last.lag)
		}
	}
	return lag
}
