package collector

import (
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// A day's graph reads one pane in six. So a new generation builds its history twice: first at the coarse steps, on
// which it becomes active, and then whole. The second pass brings the coarse panes again, which costs a sixth more,
// and leaves every run of panes from one pull.

// firstPassStalled is the least time after its last batch at which the first pass counts as held up by something other than the links.
const firstPassStalled = 3 * time.Second

// stage says how far the rollout of a lane's generation has come.
type stage int

const (
	staged stage = iota
	partial
	whole
)

func (l *lane) stage() stage {
	switch g := l.listed(l.plan.Generation); {
	case g.State == plan.Staged:
		return staged
	case g.Partial:
		return partial
	}
	return whole
}

// hasCoarse reports whether the bundle's coarse steps can go first, and are fewer than its panes.
func (b *bundle) hasCoarse() bool {
	finer := false
	for _, l := range b.ledgers {
		if !l.summary.HasCoarse() {
			return false
		}
		finer = finer || slices.Min(l.summary.Grid) < pane.CoarseStep
	}
	return finer
}

// firstPassSpans returns the part of span that the first pass is for: where no summary of the bundle has more than coarse panes,
// or is being pulled whole. Anywhere else, that pass would replace some of a summary's panes and not the others.
func (b *bundle) firstPassSpans(span pane.Span, stage stage) pane.Spans {
	if stage == whole || !b.hasCoarse() {
		return nil
	}
	bare := pane.Set(span)
	for _, l := range b.ledgers {
		bare = bare.Subtract(l.fresh)
		for _, run := range l.stale {
			bare = bare.Subtract(pane.Spans{run.Spans.Hull()})
		}
		for _, f := range l.fetches {
			if !f.coarse {
				bare = bare.Subtract(pane.Spans{f.span})
			}
		}
	}
	// Whole minutes are snapped spans on every grid of the bundle.
	minutes := pane.Grid{pane.CoarseStep}
	var trimmed []pane.Span
	for _, s := range bare {
		trimmed = append(trimmed, pane.Span{From: minutes.Next(s.From-2) + 1, To: minutes.Floor(s.To)})
	}
	return pane.Set(trimmed...)
}

// coarseMinutes returns the spans that the coarse panes among some panes stand for.
func coarseMinutes(panes pane.Spans) pane.Spans {
	minutes := make([]pane.Span, len(panes))
	for i, span := range panes {
		minutes[i] = pane.Grid{pane.CoarseStep}.Snap(span)
	}
	return pane.Set(minutes...)
}

// lacks returns the panes of one of a bundle's summaries that are this lane's to pull. The caller holds the lock.
func (l *pastLane) lacks(b *bundle, ledger *ledger, stage stage) pane.Spans {
	share := l.share(ledger)
	if ledger.fresh.Covers(share) {
		return nil
	}
	needed := ledger.needed(share)
	switch {
	case len(needed) == 0:
		return needed
	case stage != staged && b.awaitsCopy(l.through):
		return nil
	case l.age == fine:
		return needed.Intersect(ledger.coarse)
	case l.age == coarse:
		return needed.Subtract(ledger.coarse).Intersect(b.firstPassSpans(share, stage))
	}
	return needed.Subtract(ledger.coarse).Subtract(b.firstPassSpans(share, stage))
}

// awaitFirstPass makes the second pass wait for another batch like the one that has just landed. Priorities order the
// work of each node, but not the bytes on the links or the room on aggregators. An engine that has finished waits too,
// since the others most likely have not. The wait ends once batches stop landing, so that one slow summary does not
// hold up the rest. The caller holds the lock.
func (l *pastLane) awaitFirstPass(took time.Duration) {
	wait := firstPassStalled
	if l.pace == 0 { // The time went on the fleet's size, and not on a summary that agents are slow over.
		wait += 2 * took
	}
	if due := time.Now().Add(wait); due.After(l.generation.firstPassDue) {
		l.generation.firstPassDue = due
	}
}
