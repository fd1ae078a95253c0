package collector

import (
	"cmp"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/storage/columns"
)

// ledger records which panes of one summary this engine holds, and how fresh each is.
// All its spans are snapped, and fresh, coarse and stale are disjoint.
type ledger struct {
	summary *plan.Summary
	bundle  *bundle
	// moved is when the catalog was found to have given the summary to others, or zero.
	moved time.Time
	// forgottenBefore is the collector's. Agents may still have older samples, so a pane that reaches them is left to raw.
	forgottenBefore int64
	// lastOlder is what older last returned, for the through and the forgottenBefore in olderAsOf.
	lastOlder pane.Span
	olderAsOf [2]int64
	// fresh panes reflect the engine's cursors, and so everything acknowledged before its as_of.
	fresh pane.Spans
	// coarse is like fresh, but of its spans only the panes at the coarse steps are held.
	coarse pane.Spans
	// stale panes were touched by a later change. Each run keeps the as_of at which it was last fresh.
	stale   []pane.Run
	fetches []*paneFetch
	// unoffered are panes that the other holders were asked for and did not have.
	unoffered pane.Spans
	// copied is when a copy last landed, or zero. Its panes can be joined with others only after a round.
	copied time.Time
	// panes are what queries read. They change in one step with fresh, stale and landings.
	panes        columns.Panes
	landings     []landing
	revisions    Revisions
	confirmation confirmation
	// savedLandings are the checkpoint's, until the first round ends. Like its as_of, they do not move with this run's clock.
	savedLandings []pane.Landing
	// paneBytes is the size of one pane as each lane last pulled it, or 0. A live pane comes alone with all its keys, which
	// are several times its values, so it says little of how much history makes a batch.
	paneBytes [ages]int64
	// longest is the most panes that each lane asks for since it was refused more, or 0. It creeps back up.
	longest [ages]int
	// problem is the last failure of each lane, until that lane next succeeds.
	problem [ages]*wire.Error
	// damage is why a read has lost saved panes, until a round finds the history whole again.
	damage error
}

// paneFetch is a span being pulled. No two fetches of a ledger overlap, so a pane never replaces a fresher one.
type paneFetch struct {
	ledger *ledger
	span   pane.Span
	// coarse fetches bring only the coarse steps, of a span in which no other pane is held.
	coarse bool
	// bytes is the size that it is expected to have.
	bytes int64
	// invalidated are the panes that changes touched after the fetch began.
	invalidated []pane.Run
}

// history returns the panes that the summary should have when through is the newest time sealed.
func (l *ledger) history(through int64) pane.Span {
	return pull.Bounds{Through: through, ForgottenBefore: l.forgottenBefore}.History(l.summary)
}

// older returns the part of the history that is behind the live panes. The caller holds the lock for writing.
func (l *ledger) older(through int64) pane.Span {
	if l.olderAsOf != [...]int64{through, l.forgottenBefore} {
		l.lastOlder = pull.Bounds{Through: through, ForgottenBefore: l.forgottenBefore}.Older(l.summary)
		l.olderAsOf = [...]int64{through, l.forgottenBefore}
	}
	return l.lastOlder
}

// markStale marks the panes that depend on changed samples as no fresher than asOf.
func (l *ledger) markStale(changed pane.Changes, asOf int64) {
	touched := l.summary.Touched(changed)
	minutes := coarseMinutes(touched)
	l.stale = addRun(l.stale, l.fresh.Intersect(touched).Union(l.summary.Grid.Coarse(l.coarse.Intersect(minutes))), asOf)
	l.fresh, l.coarse = l.fresh.Subtract(touched), l.coarse.Subtract(minutes)
	for _, f := range l.fetches {
		touched := touched
		if f.coarse {
			touched = minutes
		}
		f.invalidated = addRun(f.invalidated, touched.Intersect(pane.Spans{f.span}).Subtract(spansOf(f.invalidated)), asOf)
	}
}

// needed returns the panes in span that are neither fresh nor being pulled.
func (l *ledger) needed(span pane.Span) pane.Spans { return l.notFetching(span).Subtract(l.fresh) }

// notFetching returns the panes in span that are not being pulled.
func (l *ledger) notFetching(span pane.Span) pane.Spans {
	free := pane.Set(span)
	for _, f := range l.fetches {
		free = free.Subtract(pane.Spans{f.span})
	}
	return free
}

func (l *ledger) beginFetch(span pane.Span) *paneFetch {
	f := &paneFetch{ledger: l, span: span}
	l.fetches = append(l.fetches, f)
	return f
}

func (f *paneFetch) want() pull.Want {
	return pull.Want{Key: f.ledger.summary.Key, Span: f.span, Coarse: f.coarse}
}

// part returns a fetch for some of f's panes, which can land while f goes on.
func (f *paneFetch) part(span pane.Span) *paneFetch {
	part := &paneFetch{ledger: f.ledger, span: span}
	for _, run := range f.invalidated {
		part.invalidated = addRun(part.invalidated, run.Spans.Intersect(pane.Spans{span}), run.AsOf)
	}
	return part
}

// abandon ends a fetch that stored nothing.
func (f *paneFetch) abandon() {
	f.ledger.fetches = slices.DeleteFunc(f.ledger.fetches, func(other *paneFetch) bool { return other == f })
}

// publish ends a fetch whose panes are in the store.
func (f *paneFetch) publish() {
	f.abandon()
	l := f.ledger
	l.drop(f.span)
	if f.span.From < l.confirmation.from {
		l.confirmation.held = nil
	}
	held := &l.fresh
	if f.coarse {
		held = &l.coarse
	}
	*held = held.Union(pane.Spans{f.span}.Subtract(spansOf(f.invalidated)))
	for _, run := range f.invalidated {
		if f.coarse {
			run.Spans = l.summary.Grid.Coarse(run.Spans)
		}
		l.stale = addRun(l.stale, run.Spans, run.AsOf)
	}
}

// drop marks the panes in span as not held.
func (l *ledger) drop(span pane.Span) {
	l.fresh, l.coarse = l.fresh.Subtract(pane.Spans{span}), l.coarse.Subtract(pane.Spans{span})
	l.unoffered = l.unoffered.Subtract(pane.Spans{span})
	var stale []pane.Run
	for _, run := range l.stale {
		stale = addRun(stale, run.Spans.Subtract(pane.Spans{span}), run.AsOf)
	}
	l.stale = stale
}

// runs returns the fresh and stale panes up to through, given the engine's as_of.
func (l *ledger) runs(asOf, through int64) []pane.Run {
	sealed := pane.Set(l.history(through))
	runs := addRun(make([]pane.Run, 0, 1+len(l.stale)), l.fresh.Intersect(sealed), asOf)
	for _, run := range l.stale {
		runs = addRun(runs, run.Spans.Intersect(sealed), run.AsOf)
	}
	return runs
}

// oldest returns the as_of of the stalest pane that is held or on its way, given the engine's.
func (l *ledger) oldest(asOf int64) int64 {
	asOf = oldestOf(l.stale, asOf)
	for _, f := range l.fetches {
		asOf = oldestOf(f.invalidated, asOf)
	}
	return asOf
}

// oldestOf returns the least of asOf and those of some runs.
func oldestOf(runs []pane.Run, asOf int64) int64 {
	for _, run := range runs {
		asOf = min(asOf, run.AsOf)
	}
	return asOf
}

func (l *ledger) lastProblem() *wire.Error { return cmp.Or(l.problem[:]...) }

func addRun(runs []pane.Run, spans pane.Spans, asOf int64) []pane.Run {
	if len(spans) == 0 {
		return runs
	}
	if last := len(runs) - 1; last >= 0 && runs[last].AsOf == asOf {
		runs[last].Spans = runs[last].Spans.Union(spans)
		return runs
	}
	return append(runs, pane.Run{Spans: spans, AsOf: asOf})
}

func spansOf(runs []pane.Run) (spans pane.Spans) {
	for _, run := range runs {
		spans = spans.Union(run.Spans)
	}
	return spans
}

// RunsWithin returns the parts of some runs that lie in spans.
func RunsWithin(runs []pane.Run, spans pane.Spans) (within []pane.Run) {
	for _, run := range runs {
		within = addRun(within, run.Spans.Intersect(spans), run.AsOf)
	}
	return within
}
