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
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/role/agent/disk"
)

const (
	hour = int64(time.Hour / time.Millisecond)
	// retentionMargin allows for clocks that differ.
	retentionMargin = hour
	// readMargin also allows for some of what a merge of replicas reads before a window. A pane that needs more comes from the raw store.
	readMargin = 2 * hour
	// resendWindow is how long after a write the agent can still send its samples again.
	resendWindow = plan.AgentsKeep + retentionMargin
	// rateSpan is the time over which the samples that a plan reads are counted.
	rateSpan = int64(5 * time.Minute / time.Millisecond)
)

// retention says how far back the holdings count. The zero value has deleted nothing.
type retention struct {
	// Keep is what the plans call for. It is saved, because plans are not.
	Keep plan.Keep
	// Samples may have been deleted before From, and all but those of Metrics before Thinned. 0 means never.
	From, Thinned int64
	Metrics       []string
	// Pins has, for each hour, the span from the oldest sample of that hour's records to the time of the last of them.
	// A journal cannot tell that, since it merges a late sample's entry with later ones.
	Pins map[int64]pane.Span
	// Witnessed is a time that is known to have passed, because the raw store accepted a sample with it.
	Witnessed int64
	Running   runningTime

	// witnessedAt is a reading of the monotonic clock by which Witnessed had passed.
	witnessedAt time.Time
	// diskBudgetFrom is the oldest time that the disk budget has room for, or 0. It is found anew after a restart or for another plan.
	diskBudgetFrom int64
}

// covers reports whether the holdings count for some metrics from a time on. An empty list means all metrics.
func (r *retention) covers(metrics []string, from int64) bool {
	return (r.From == 0 || from >= r.From) && (r.Thinned == 0 || from >= r.Thinned || hasAll(r.Metrics, metrics))
}

func hasAll(kept, metrics []string) bool {
	return len(metrics) > 0 && !slices.ContainsFunc(metrics, func(name string) bool { return !slices.Contains(kept, name) })
}

// observeSampleTime takes in the time of a sample that the raw store took, and returns the latest that is known to have come.
func (r *retention) observeSampleTime(t int64) int64 {
	now := time.Now()
	if !r.witnessedAt.IsZero() {
		r.Witnessed += now.Sub(r.witnessedAt).Milliseconds()
	}
	r.Witnessed, r.witnessedAt = max(r.Witnessed, t), now
	return r.Witnessed
}

// pin keeps some samples for as long as a record of some time may have to be resent. It leaves out history that was older than that.
func (r *retention) pin(written int64, samples pane.Spans) {
	if len(samples) == 0 {
		return
	}
	if r.Pins == nil {
		r.Pins = map[int64]pane.Span{}
	}
	pin := pane.Span{From: max(samples[0].From, written-resendWindow), To: written}
	other, found := r.Pins[written/hour]
	if found {
		pin = pane.Span{From: min(pin.From, other.From), To: max(pin.To, other.To)}
	}
	r.Pins[written/hour] = pin
}

// setKeep reports whether that changes anything. The change takes effect at the next checkpoint.
func (r *retention) setKeep(k plan.Keep) bool {
	if r.Keep.All == k.All && r.Keep.Longest == k.Longest && slices.Equal(r.Keep.Metrics, k.Metrics) {
		return false
	}
	r.Keep, r.diskBudgetFrom = k, 0
	return true
}

// expiry is what may be deleted: all before one time, and all but some metrics before another.
type expiry struct {
	before, thinBefore int64
	metrics            []string
	// pinned is the time from which samples are kept for resending, whatever the disk budget.
	pinned int64
}

// expire brings the retention up to the clock, and returns what the holdings no longer count on.
func (h *holdings) expire(wall int64) expiry {
	r := &h.Retention
	// Deleting cannot be undone, so the wall clock's word is not enough.
	witnessed := r.observeSampleTime(0)
	now := min(wall, witnessed+retentionMargin/2, r.Running.limit(h.Heard)+retentionMargin/2)
	whole := min(now-resendWindow, max(now-r.Keep.All-readMargin, r.diskBudgetFrom))
	from := min(whole, max(now-r.Keep.Longest-readMargin, r.diskBudgetFrom))
	thinned := int64(0)
	if from < whole && len(r.Keep.Metrics) > 0 {
		thinned = whole
	}

	// Whatever is wanted again may have been deleted.
	if r.From != 0 && from < r.From {
		h.markIncomplete(pane.Span{From: -endOfTime, To: r.From - 1})
	}
	if r.Thinned != 0 && !hasAll(r.Metrics, r.Keep.Metrics) {
		h.markIncomplete(pane.Span{From: -endOfTime, To: r.Thinned - 1})
	} else if r.Thinned != 0 && whole < r.Thinned {
		h.markIncomplete(pane.Span{From: whole, To: r.Thinned - 1})
	}
	r.From = from
	r.Thinned = thinned
	r.Metrics = r.Keep.Metrics

	maps.DeleteFunc(r.Pins, func(_ int64, pin pane.Span) bool { return pin.To < now-resendWindow })
	pinned := h.oldestResendable(now)
	e := expiry{before: min(from, pinned), pinned: pinned}
	if thinned != 0 {
		e.thinBefore, e.metrics = min(thinned, pinned), r.Metrics
	}
	for _, held := range h.Sources {
		held.trim(e.before - hour) // The sample store deletes whole hours.
	}
	maps.DeleteFunc(h.Sources, func(_ plan.Source, held *holding) bool { return held.isIdle(now - resendWindow) })
	h.Overflow.expire(now - resendWindow)
	h.updateBytes()
	return e
}

// oldestResendable returns the time of the oldest sample that is owed, or that a recent write may have had.
func (h *holdings) oldestResendable(now int64) int64 {
	oldest := now - resendWindow
	for _, pin := range h.Retention.Pins {
		oldest = min(oldest, pin.From)
	}
	for _, held := range h.Sources {
		if len(held.Owed) > 0 {
			oldest = min(oldest, held.Owed[0].From)
		}
	}
	return oldest
}

// trim deletes what has expired. If the history that plans call for has outgrown the disk budget, it has the next
// checkpoint give up the oldest hours. Stand-ins answer for those.
func (a *Agent) trim(store disk.Samples, e expiry) error {
	err := store.Trim(e.before)
	if err == nil && len(e.metrics) > 0 {
		err = store.Thin(e.thinBefore, e.metrics)
	}
	if err != nil || a.opts.DiskBudget == 0 {
		return err
	}
	from := store.Fitting(e.pinned, a.opts.DiskBudget)
	a.mu.Lock()
	defer a.mu.Unlock()
	r := &a.holdings.Retention
	if from == 0 || from <= max(r.From, r.diskBudgetFrom) {
		return nil
	}
	if r.diskBudgetFrom == 0 {
		a.opts.Log.Warn("the history that the plan calls for has outgrown --disk, so panes that reach further back are evaluated from the raw store; "+
			"raise it, or shorten the longest queries", "kept_from", time.UnixMilli(from).UTC())
	}
	r.diskBudgetFrom = from
	a.checkpointer.Send()
	return nil
}

// checkDisk refuses a plan whose history would outgrow the disk budget, at the rate that its metrics are written now.
// The two days that an agent keeps anyway are not charged. Nor is a plan refused for what the agent already keeps.
func (a *Agent) checkDisk(ctx context.Context, p *plan.Plan) error {
	k := plan.KeepFor(p)
	if k.Longest <= plan.AgentsKeep || a.opts.DiskBudget == 0 || !a.isOpen() {
		return nil
	}
	a.mu.Lock()
	sources, kept := slices.Collect(maps.Keys(a.holdings.Sources)), a.holdings.Retention.Keep
	a.mu.Unlock()
	if len(sources) == 0 || k.Longest <= kept.All || k.All <= kept.All && k.Longest <= kept.Longest && hasAll(kept.Metrics, k.Metrics) {
		return nil
	}
	var bytes int64
	err := a.readScheduled(schedule.With(ctx, schedule.Query), "", func(ctx context.Context, store disk.Samples) error {
		bytes = 0
		for _, part := range []struct {
			metrics []string
			length  int64
		}{{nil, k.All - plan.AgentsKeep}, {k.Metrics, k.Longest - k.All}} {
			if part.length == 0 {
				continue
			}
			now := a.now()
			count, err := evaluate.Count(ctx, store, a.layout.SourceLabels, sources, pane.Span{From: now - rateSpan + 1, To: now}, math.MaxInt, plan.MatchMetrics(part.metrics)...)
			if err != nil {
				return err
			}
			bytes += int64(count) * plan.KeptSampleBytes * part.length / rateSpan
		}
		return nil
	})
	if err == nil && bytes > a.opts.DiskBudget {
		return wire.Errorf(wire.OverBudget, "the plan needs about %s of disk for %.0f days of the metrics that its long queries read, on an agent whose budget is %s; "+
			"shorten those queries' windows or history, or raise the agent's --disk", formatBytes(bytes),
			math.Ceil(float64(k.Longest)/float64(24*hour)), formatBytes(a.opts.DiskBudget))
	}
	return err
}
