package samplelog

import (
	"context"
	"iter"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// This file has the grades of HA pairs that sample less often than hourly. See replica.Standbys.

// slowGrades returns those that a transaction brings. If the store cannot be read it returns none, and the next round brings them.
func (l *Log) slowGrades(ctx context.Context, w *Write, t *transaction) []series.Series {
	stored, done := l.storedSource(ctx, w, t.appender)
	defer done()
	grades, _ := t.appender.standbys.Grade(ctx, stored, t.withBeats)
	return grades
}

// sourceQuerier reads one source. It opens no block from before the source's first sample, so a look far back costs a new source nothing.
func (s *Snapshot) sourceQuerier(name plan.Source, from, to int64) (storage.Querier, error) {
	oldest := int64(math.MaxInt64)
	if src := s.source(name); src != nil {
		for i := range src.history {
			for _, change := range src.history[i].written {
				oldest = min(oldest, change.Spans.Hull().From)
			}
		}
	}
	return s.Only(name).Querier(min(max(from, oldest), to), to)
}

// slowCopies has, by source, the series of an import that may be of such a pair.
type slowCopies map[plan.Source][]series.Series

// watch passes some series on, and keeps those.
func (c slowCopies) watch(sourceLabels plan.SourceLabels, all iter.Seq2[series.Series, error]) iter.Seq2[series.Series, error] {
	return func(yield func(series.Series, error) bool) {
		for one, err := range all {
			if err == nil && replica.MayStandBy(one) {
				name := one.Labels.Copy()
				c[sourceLabels.Of(name)] = append(c[sourceLabels.Of(name)], series.Series{Labels: name, Samples: slices.Clone(one.Samples)})
			}
			if !yield(one, err) {
				return
			}
		}
	}
}

// importGrades stores the grades of some series that have been imported. An import that is run again adds any that are lacking.
func (l *Log) importGrades(ctx context.Context, slow slowCopies) error {
	if len(slow) == 0 {
		return nil
	}
	snapshot, err := l.Snapshot(ctx)
	if err != nil {
		return err
	}
	var grades []series.Series
	var sources []plan.Source
	for name, copies := range slow {
		stored := storage.QueryableFunc(func(from, to int64) (storage.Querier, error) { return snapshot.sourceQuerier(name, from, to) })
		found, err := new(replica.Standbys).Grade(ctx, stored, slices.Concat(copies, replica.Beats(copies)))
		if err != nil {
			return err
		}
		if len(found) > 0 {
			grades, sources = append(grades, found...), append(sources, name)
		}
	}
	if len(grades) == 0 {
		return nil
	}
	slices.SortFunc(grades, func(a, b series.Series) int { return labels.Compare(a.Labels, b.Labels) })
	_, err = l.importBlocks(ctx, func(yield func(series.Series, error) bool) {
		for _, one := range grades {
			if !yield(one, nil) {
				return
			}
		}
	}, importOptions{sources: sources})
	return err
}
