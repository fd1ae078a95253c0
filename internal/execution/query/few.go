package query

import (
	"context"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
	"github.com/pellucid-freight/terrace/internal/execution/query/raw"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// findFew sets r.few to the sources that have the request's series, if the plan's summaries can name them all.
// Those summaries end a little before now, so the request then has their lag: a host that has only just begun to
// run a service is not among them, and the steps that might show it are left out.
//
// It returns eval.Unserved if that lag would take a refresh back in time. Otherwise it returns nil, whether or not it has found them.
func (r *request) findFew(ctx context.Context) error {
	if r.Origin != "" || r.Punctual || r.Raw.Agents == nil || r.endsInFuture() {
		return nil
	}
	lag := min(r.MaxLag.Milliseconds(), fragment.WidePresence)
	reads, sources := raw.SamplesOf(r.prepared.Expr, r.asked), map[plan.Source]bool{}
	names := r.active.index.Sources()
	p := presence{Answerer: r.Answerer, lookup: Lookup{Start: reads.From - lag, End: reads.To, MaxLag: r.MaxLag}, arrival: r.arrival}
	p.begin(r.active, names, func(series labels.Labels) { sources[names.Of(series)] = true })
	for _, finder := range r.active.index.Finders(r.prepared.Expr) {
		if p.cover(ctx, finder) != nil {
			return nil
		}
	}
	s, known := r.asked, p.reached
	switch {
	case known >= reads.To:
	case s.Step == 0 && s.End-known <= lag:
		s = eval.Instant(known)
	case s.Step > 0 && s.Start <= known:
		s.End = min(s.End, known)
	}
	if raw.SamplesOf(r.prepared.Expr, s).To > known { // An @ does not move.
		return nil
	}
	if r.floor.isAbove(s.Last()) {
		// Without the wait, quick refreshes would stay on the store for good, since each raises the floor past the next pane.
		next := pane.Grid{fragment.NarrowPresence}.Next(r.floor.at - 1)
		return eval.Unserved{Reason: r.floor.whyAbove(known), Soon: r.mayAwait(next)}
	}
	if len(sources) == 0 {
		sources[plan.Unlabelled] = true // An empty list would stand for all.
	}
	r.few = &raw.Few{Sources: slices.Sorted(maps.Keys(sources)), Steps: s, AsOf: p.asOf}
	r.finders = p.views
	return nil
}
