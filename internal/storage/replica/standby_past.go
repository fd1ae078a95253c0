package replica

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// This file grades the slow pairs that an earlier release stored. A pair that has stopped, or has become faster, brings no round that would.

// GradePast returns the grades that are lacking for a span's stored rounds, as Standbys would have given them.
// The store must have those of earlier spans.
func GradePast(ctx context.Context, store storage.Queryable, span pane.Span) (grades []series.Series, _ error) {
	targets, err := findPauses(ctx, store, span)
	if err != nil {
		return nil, err
	}
	for _, key := range slices.Sorted(maps.Keys(targets)) {
		found, err := targets[key].grade(ctx, store)
		if err != nil {
			return nil, err
		}
		grades = append(grades, found...)
	}
	return grades, nil
}

// pausing is a target with rounds that are on no fast schedule, and that a pause follows.
type pausing struct {
	target labels.Labels
	// span has all those rounds.
	span pane.Span
}

// findPauses reads only beats, which are a small part of a store. It returns the targets by their keys.
func findPauses(ctx context.Context, store storage.Queryable, span pane.Span) (_ map[string]pausing, err error) {
	read := widen(span, longestRound, longestPeriod)
	q, err := store.Querier(read.From, read.To)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, q.Close()) }()
	targets := map[string]pausing{}
	var beats []beat
	set := q.Select(ctx, false, nil, labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, BeatName))
	for set.Next() {
		if !IsPlainBeat(set.At().Labels()) {
			continue
		}
		beats = beats[:0]
		it := set.At().Iterator(nil)
		for it.Next() != chunkenc.ValNone {
			beats = append(beats, beat{t: it.AtT()})
		}
		if it.Err() != nil {
			return nil, it.Err()
		}
		for i, b := range beats {
			isBeforePause := i == len(beats)-1 || beats[i+1].t > b.t+longestPeriod
			if !span.Has(b.t) || !isBeforePause || intervalEnding(beats[:i+1]) > 0 {
				continue
			}
			target := TargetOf(set.At().Labels()).Copy()
			p, isKnown := targets[keyOf(target)]
			if !isKnown {
				p = pausing{target: target, span: pane.Span{From: b.t, To: b.t}}
			}
			p.span = pane.Span{From: min(p.span.From, b.t), To: max(p.span.To, b.t)}
			targets[keyOf(target)] = p
		}
	}
	return targets, set.Err()
}

// grade takes the target's rounds for a write that has just come.
func (p pausing) grade(ctx context.Context, store storage.Queryable) (_ []series.Series, err error) {
	q, err := store.Querier(-farFuture, farFuture)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, q.Close()) }()
	in := &inquiry{target: p.target, horizon: p.span.To}
	isOfTarget := func(stored labels.Labels) bool { return !IsBeat(stored) && labels.Equal(TargetOf(stored), p.target) }
	// The rounds of the target's other groups may come just before the first that a pause follows.
	err = visitCopies(ctx, q, widen(p.span, longestRound, 0), in.matchers(), isOfTarget, func(one series.Series) {
		in.copies = append(in.copies, series.Series{Labels: one.Labels, Samples: slices.Clone(slowEnd(one.Samples))})
	})
	if err != nil {
		return nil, err
	}
	in.beats = Beats(in.copies)
	if len(in.beats) == 0 {
		return nil, nil
	}
	return in.run(ctx, q)
}

// slowEnd returns the last live samples of a series, back to where two are within a longest round.
func slowEnd(all []series.Sample) []series.Sample {
	live := slices.DeleteFunc(all, series.Sample.Stale)
	first := max(0, len(live)-1)
	for first > 0 && live[first].T-live[first-1].T > longestRound {
		first--
	}
	return live[first:]
}
