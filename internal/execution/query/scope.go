package query

import (
	"context"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// scope is the sources and the times that a request is evaluated for.
type scope struct {
	// onlySources, unless nil, are the only sources that have series which the query reads.
	onlySources []plan.Source
	// asked are the request's steps, and asOf is its arrival. Both go back a little if only some sources are asked.
	asked steps
	asOf  int64
	// finderViews are the views of the summaries that named those sources.
	finderViews []View
}

// narrowScope confines the request to the sources that have its series, if the plan's summaries can name them all.
// Those summaries end a little before now, so the request then has their lag: a host that has only just begun to
// run a service is not among them, and the steps that might show it are left out.
//
// It returns unserved if that lag would take a refresh back in time. Otherwise it returns nil, whether or not it has narrowed the scope.
func (r *request) narrowScope(ctx context.Context) error {
	if r.Origin != "" || r.Punctual || r.Agents == nil || r.endsInFuture() {
		return nil
	}
	lag := min(r.MaxLag.Milliseconds(), fragment.WidePresence)
	reads, sources := samplesOf(r.prepared.beforeTieRule, r.asked), map[plan.Source]bool{}
	names := r.active.index.Sources()
	p := presence{r.withScratchAnswer(), Lookup{Start: reads.From - lag, End: reads.To}, names, func(series labels.Labels) { sources[names.Of(series)] = true }}
	p.bindLookUp(r.active)
	p.answer.EvaluatedAt, p.answer.AsOf = reads.To, r.arrival
	for _, finder := range r.active.index.Finders(r.prepared.beforeTieRule) {
		if p.cover(ctx, finder) != nil {
			return nil
		}
	}
	s, known := r.asked, p.answer.EvaluatedAt
	switch {
	case known >= reads.To:
	case s.step == 0 && s.end-known <= lag:
		s = steps{known, known, 0}
	case s.step > 0 && s.start <= known:
		s.end = min(s.end, known)
	}
	if samplesOf(r.prepared.beforeTieRule, s).To > known { // An @ does not move.
		return nil
	}
	if r.isBelowFloor(s.last()) {
		// Without the wait, quick refreshes would stay on the store for good, since each raises the floor past the next pane.
		next := pane.Grid{fragment.NarrowPresence}.Next(r.floor - 1)
		return unserved{reason: r.whyBelowFloor(known), soon: r.mayAwait(next)}
	}
	if len(sources) == 0 {
		sources[plan.Unlabelled] = true // An empty list would stand for all.
	}
	r.scope = scope{onlySources: slices.Sorted(maps.Keys(sources)), asked: s, asOf: p.answer.AsOf, finderViews: p.views}
	return nil
}

// fromNarrowScope answers the request from the agents of its few sources, or returns unserved.
func (r *request) fromNarrowScope(ctx context.Context, reason string) (err error) {
	r.resetAnswer()
	r.answer.Reason = reason
	r.countSourcesBehindInStore(ctx, r.prepared.whole)
	r.answer.Value, err = r.fromFleet(ctx, r.prepared.whole, r.asked)
	return err
}

// resetScope gives the request all sources and its own times again, and so no lag.
func (r *request) resetScope() {
	r.onlySources = nil
	r.asked = steps{r.Start, r.End, r.Step}
	r.asOf = r.arrival
}

// widenToAllSources has all sources asked until restore is called. The times stay as they are.
func (s *scope) widenToAllSources() (restore func()) {
	narrowed := s.onlySources
	s.onlySources = nil
	return func() { s.onlySources = narrowed }
}
