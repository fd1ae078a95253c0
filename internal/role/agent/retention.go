package agent

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	// sampleBytes is about what the sample store takes for a sample, with its share of the labels.
	sampleBytes = 5
	// rateSpan is the time over which the samples that a plan reads are counted.
	rateSpan = int64(5 * time.Minute / time.Millisecond)
)

// older is the history that only some metrics are kept for. The zero value is none.
type older struct {
	// Metrics are sorted, and kept up to Age.
	Metrics []string
	Age     int64
	// Before is the time before which a holding speaks of those metrics alone.
	Before int64
}

// covers reports whether all of some metrics are kept. No metrics stand for all.
func (o older) covers(metrics []string) bool {
	return len(metrics) > 0 && !slices.ContainsFunc(metrics, func(name string) bool { return !slices.Contains(o.Metrics, name) })
}

func (h *holdings) kept() plan.Keep {
	return plan.Keep{All: h.Retention, Metrics: h.Older.Metrics, Longest: max(h.Retention, h.Older.Age)}
}

// keep changes what is kept. Whatever it now wants and may have deleted is struck from the holdings, and so refilled.
func (h *holdings) keep(k plan.Keep) {
	if was := h.kept(); was.All != k.All || was.Longest != max(k.All, k.Longest) || !slices.Equal(was.Metrics, k.Metrics) {
		h.afforded = 0
	}
	if len(h.Older.Metrics) > 0 && !h.Older.covers(k.Metrics) {
		h.lose(pane.Set(pane.Span{From: -rawclient.EndOfTime, To: h.Older.Before - 1}))
		h.Older.Before = 0
	}
	h.Retention, h.Older.Metrics, h.Older.Age = k.All, k.Metrics, k.Longest
	h.moveOlder()
}

// moveOlder brings Older.Before up to the clock. It moves back for a plan that needs more of all metrics,
// and when a clock that was ahead is set right.
func (h *holdings) moveOlder() {
	if len(h.Older.Metrics) == 0 {
		return
	}
	if before := h.whole().From; before < h.Older.Before-retentionMargin/2 {
		h.lose(pane.Set(pane.Span{From: before, To: h.Older.Before - 1}))
		h.Older.Before = before
	} else {
		h.Older.Before = max(h.Older.Before, before)
	}
}

// afford gives up the oldest days if the history that plans call for has outgrown the disk budget. Stand-ins answer for those.
// The next checkpoint deletes them, since samples go only after the note that gives them up. What may be owed to the raw store is not charged.
func (a *Agent) afford(store Samples, owed int64) {
	if a.opts.DiskBudget == 0 {
		return
	}
	from := store.Fitting(owed, a.opts.DiskBudget)
	a.mu.Lock()
	first, more := a.holdings.afforded == 0, from > a.holdings.wanted().From
	if more {
		a.holdings.afforded = from
	}
	a.mu.Unlock()
	if more && first {
		a.opts.Log.Warn("the history that the plan calls for has outgrown --disk, so panes that reach further back are evaluated from the raw store; "+
			"raise it, or shorten the longest queries", "kept_from", time.UnixMilli(from).UTC())
	}
	if more {
		a.checkpointSoon()
	}
}

// checkDisk refuses a plan whose history would outgrow the disk budget, at the rate that its metrics are written now.
// The two days that an agent keeps anyway are not charged. Nor is a plan refused for what the agent already keeps.
func (a *Agent) checkDisk(ctx context.Context, p *plan.Plan) error {
	k := plan.KeepFor(p)
	if k.Longest <= plan.AgentsKeep || a.opts.DiskBudget == 0 || !a.isRecovered() {
		return nil
	}
	a.mu.Lock()
	sources, all, older := slices.Collect(maps.Keys(a.holdings.Sources)), a.holdings.Retention, a.holdings.Older
	a.mu.Unlock()
	if len(sources) == 0 || k.Longest <= all || k.All <= all && k.Longest <= older.Age && older.covers(k.Metrics) {
		return nil
	}
	var bytes int64
	err := a.inTurn(schedule.With(ctx, schedule.Query), "", func(ctx context.Context, store Samples) error {
		bytes = 0
		for _, part := range []struct {
			metrics []string
			length  int64
		}{{nil, k.All - plan.AgentsKeep}, {k.Metrics, k.Longest - k.All}} {
			if part.length == 0 {
				continue
			}
			now := a.wall.now()
			count, err := evaluate.Count(ctx, store, a.sourceLabels, sources, pane.Span{From: now - rateSpan + 1, To: now}, math.MaxInt, plan.MatchMetrics(part.metrics)...)
			if err != nil {
				return err
			}
			bytes += int64(count) * sampleBytes * part.length / rateSpan
		}
		return nil
	})
	if err == nil && bytes > a.opts.DiskBudget {
		return wire.Errorf(wire.OverBudget, "the plan needs about %s of disk for %.0f days of the metrics that its long queries read, on an agent whose budget is %s; "+
			"shorten those queries' windows or history, or raise the agent's --disk", size(bytes), math.Ceil(float64(k.Longest)/float64(24*time.Hour.Milliseconds())), size(a.opts.DiskBudget))
	}
	return err
}
