package samplelog

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/segment"
)

// LabelNames may also list labels whose samples lie just outside the querier's span, as in Prometheus.
func (q *querier) LabelNames(ctx context.Context, hints *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	inBlocks := func(selector []*labels.Matcher) ([]string, annotations.Annotations, error) {
		return q.stored.LabelNames(ctx, hints, selector...)
	}
	return q.lookUp(ctx, hints, matchers, inBlocks, (*lookUp).addNames)
}

// LabelValues is as inexact as LabelNames.
func (q *querier) LabelValues(ctx context.Context, name string, hints *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	inBlocks := func(selector []*labels.Matcher) ([]string, annotations.Annotations, error) {
		return q.stored.LabelValues(ctx, name, hints, selector...)
	}
	return q.lookUp(ctx, hints, matchers, inBlocks, func(u *lookUp) { u.addValues(name) })
}

type blockLookUp func(selector []*labels.Matcher) ([]string, annotations.Annotations, error)

func (q *querier) lookUp(ctx context.Context, hints *storage.LabelHints, matchers []*labels.Matcher, inBlocks blockLookUp, inPart func(*lookUp)) ([]string, annotations.Annotations, error) {
	charged := memory.Charge{Hold: memory.HoldOf(ctx)}
	defer charged.Release()
	u := &lookUp{search: newSearch(matchers, q.span), texts: map[string]bool{}, missing: map[segment.PairID]bool{}}
	for _, selector := range q.blockSelectors(q.span, matchers) {
		texts, _, err := inBlocks(selector)
		if err != nil {
			return nil, nil, err
		}
		for _, text := range texts {
			u.texts[text] = true
		}
	}
	for src := range q.snapshot.candidates(matchers...) {
		for i := range src.parts {
			worthIt := u.enter(&src.parts[i])
			if worthIt {
				inPart(u)
			}
		}
		err := errors.Join(ctx.Err(), charged.Cover(64*int64(len(u.texts))))
		if err != nil {
			return nil, nil, err
		}
	}
	texts := slices.Sorted(maps.Keys(u.texts))
	if hints != nil && hints.Limit > 0 {
		texts = texts[:min(len(texts), hints.Limit)]
	}
	return texts, q.warnings(q.span), nil
}

// lookUp gathers label names or values from the tail. Sources are much alike, so it searches each part only for those
// that it has not found yet.
type lookUp struct {
	*search
	texts map[string]bool
	// wanted is the pairs of the part whose texts were not found before it, and missing is the same as a set.
	wanted  []segment.PairID
	missing map[segment.PairID]bool
}

func (u *lookUp) addNames() {
	d := &u.part.dictionary
	u.wanted = u.wanted[:0]
	for _, name := range d.LabelNames() {
		if !u.texts[name] {
			u.wanted = append(u.wanted, d.PairsNamed(name)...)
		}
	}
	u.addWanted(func(id segment.PairID) string { return d.Label(id).Name })
}

func (u *lookUp) addValues(name string) {
	d := &u.part.dictionary
	u.wanted = u.wanted[:0]
	for _, id := range d.PairsNamed(name) {
		if !u.texts[d.Label(id).Value] {
			u.wanted = append(u.wanted, id)
		}
	}
	u.addWanted(func(id segment.PairID) string { return d.Label(id).Value })
}

// addWanted reads the series of the wanted pairs or the search's candidates, whichever are fewer.
func (u *lookUp) addWanted(textOf func(segment.PairID) string) {
	d := &u.part.dictionary
	if len(u.matchers) > 0 && u.candidates < d.Uses(u.wanted...) {
		u.addFromCandidates(textOf)
		return
	}
	for _, id := range u.wanted {
		if !u.texts[textOf(id)] && (len(u.matchers) == 0 || u.acceptsAnyWith(id)) {
			u.texts[textOf(id)] = true
		}
	}
}

func (u *lookUp) acceptsAnyWith(id segment.PairID) bool {
	for ref := range u.part.dictionary.Having(id) {
		if u.accepts(ref) {
			return true
		}
	}
	return false
}

func (u *lookUp) addFromCandidates(textOf func(segment.PairID) string) {
	clear(u.missing)
	for _, id := range u.wanted {
		u.missing[id] = true
	}
	for ref := range u.found {
		for rest := u.part.dictionary.Series(ref); len(rest) > 0; {
			id, _ := rest.Next()
			if u.missing[id] {
				delete(u.missing, id)
				u.texts[textOf(id)] = true
			}
		}
		if len(u.missing) == 0 {
			return
		}
	}
}
