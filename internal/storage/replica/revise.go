package replica

import (
	"context"
	"errors"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// Revises reports whether a write may change what reads show before its oldest sample. Nearly always it does not, and then
// Touched need not reach back. That spares all tiers two minutes of panes in each round.
//
// The write must have its beats, and span must cover its samples. The store must lack it as yet, and take no other write
// of these targets until it has taken all of this one.
func Revises(ctx context.Context, store storage.Queryable, write []series.Series, span pane.Span) (revises bool, err error) {
	targets := targetSet{}
	var votes []series.Series
	for _, s := range write {
		if IsCopy(s.Labels) && (IsBeat(s.Labels) || s.Labels.Get(model.MetricNameLabel) == upName) {
			targets.add(TargetOf(s.Labels))
			votes = append(votes, s)
		}
	}
	if len(votes) == 0 || span.To-span.From > lookback { // A backlog touches many panes anyway.
		return HasCopies(write), nil
	}

	past := pane.Span{From: span.From - backdate, To: span.From - 1}
	q, err := store.Querier(Needed(past).From, Needed(past).To)
	if err != nil {
		return true, err
	}
	defer func() { err = errors.Join(err, q.Close()) }()
	before := SelectElections(ctx, q, past, targets.matchers()...)
	defer before.Release()
	err = before.load()
	if err != nil {
		return true, err
	}
	after := before.with(votes)

	young := targetSet{}
	for key, election := range after.targets {
		was, errBefore := before.targets[key].result()
		is, errAfter := election.result()
		if errBefore != nil || errAfter != nil {
			return true, errors.Join(errBefore, errAfter)
		}
		if !slices.Equal(was.clipped(past), is.clipped(past)) || is.awaitsSeries(span.From) {
			return true, nil
		}
		if is.hasStartSince(past.From - lookback) {
			young.add(election.target)
		}
	}
	if len(young) == 0 {
		return false, nil
	}
	// The first samples of a replica can change those that were stored without one. See unreplicated.
	hints := &storage.SelectHints{Start: past.From, End: past.To, Func: labelsOnly, Limit: 1}
	plain := q.Select(ctx, false, hints, and(young.matchers(), noCopies, named)...)
	return plain.Next(), plain.Err()
}

// with returns the elections of some series' targets, as they will be once those beats and `up` are stored too.
func (e *Elections) with(votes []series.Series) *Elections {
	after := &Elections{needed: e.needed, targets: map[string]*election{}}
	for _, s := range votes {
		target := after.of(s.Labels)
		if target.stored == nil {
			target.stored = slices.Clone(e.of(s.Labels).stored)
		}
		added := &storage.SeriesEntry{Lset: s.Labels, SampleIteratorFn: func(chunkenc.Iterator) chunkenc.Iterator {
			return series.NewIterator(s.Samples, nil)
		}}
		i := slices.IndexFunc(target.stored, func(stored storage.Series) bool { return compareSeries(stored, added) == 0 })
		if i < 0 {
			target.stored = append(target.stored, added)
		} else {
			target.stored[i] = storage.ChainedSeriesMerge(target.stored[i], added)
		}
	}
	return after
}

// clipped returns the parts of the terms that lie in a span.
func (l *timeline) clipped(span pane.Span) []term {
	terms := slices.Clone(l.overlapping(span.From, span.To))
	for i, t := range terms {
		terms[i].from, terms[i].to = max(t.from, span.From), min(t.to, span.To+1)
		terms[i].shownTo = min(t.shownTo, span.To+1)
	}
	return terms
}

// awaitsSeries reports whether a leader that took over before a time may yet show that it has a series. See continuesIn.
func (l *timeline) awaitsSeries(t int64) bool {
	recent := l.overlapping(t-lag-lookback, t-1)
	return len(recent) > 1 && slices.ContainsFunc(recent[1:], func(later term) bool { return later.since+lag >= t })
}

// hasStartSince reports whether any replica began, or came back from a break, after a time.
func (l *timeline) hasStartSince(t int64) bool {
	for _, starts := range l.starts {
		if starts[len(starts)-1] > t {
			return true
		}
	}
	return false
}
