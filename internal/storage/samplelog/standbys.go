package samplelog

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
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
	for name, copies := range slow {
		stored := storage.QueryableFunc(func(from, to int64) (storage.Querier, error) { return snapshot.sourceQuerier(name, from, to) })
		found, err := new(replica.Standbys).Grade(ctx, stored, slices.Concat(copies, replica.Beats(copies)))
		if err != nil {
			return err
		}
		grades = append(grades, found...)
	}
	return l.storeGrades(ctx, grades)
}

// storeGrades adds some grades as an import does, since they may be older than any sample that a sender could write.
func (l *Log) storeGrades(ctx context.Context, grades []series.Series) error {
	if len(grades) == 0 {
		return nil
	}
	var sources []plan.Source
	for _, one := range grades {
		sources = append(sources, l.sourceLabels.Of(one.Labels))
	}
	slices.SortFunc(grades, func(a, b series.Series) int { return labels.Compare(a.Labels, b.Labels) })
	_, err := l.importBlocks(ctx, func(yield func(series.Series, error) bool) {
		for _, one := range grades {
			if !yield(one, nil) {
				return
			}
		}
	}, importOptions{sources: sources})
	return err
}

// gradePastLoop grades the slow pairs that an earlier release stored. It ends once that is done, which is once for a log.
func (l *Log) gradePastLoop(ctx context.Context) {
	if !l.current().Ungraded {
		return
	}
	ctx, finish := context.WithCancel(ctx)
	defer finish()
	l.repeat(ctx, time.Second, func() error {
		err := l.gradePast(ctx)
		if err == nil {
			finish()
		}
		return err
	})
}

// gradePast goes day by day, from the oldest. It can be run again after a failure, and then adds only what is lacking.
func (l *Log) gradePast(ctx context.Context) error {
	var anyGraded bool
	for _, from := range l.current().storedDays() {
		graded, err := l.gradeDay(ctx, pane.Span{From: from, To: from + blocks.Day - 1})
		if err != nil {
			return fmt.Errorf("grading the HA pairs that an earlier release stored: %w", err)
		}
		anyGraded = anyGraded || graded
	}
	if anyGraded {
		// No agent would mend the grades if their record were lost.
		err := l.RollUp(ctx)
		if err != nil {
			return err
		}
	}
	return l.changeArchive(ctx, func(a *archive) { a.Ungraded = false })
}

func (l *Log) gradeDay(ctx context.Context, day pane.Span) (anyGraded bool, _ error) {
	ctx, _, end := l.maintenanceContext(ctx)
	defer end()
	grades, err := replica.GradePast(ctx, l.snapshot(), day)
	if err != nil {
		return false, err
	}
	return len(grades) > 0, l.storeGrades(ctx, grades)
}

// storedDays returns the start of each day on which the log may have samples, in order.
func (s *state) storedDays() []int64 {
	days := map[int64]bool{}
	add := func(spans pane.Spans) {
		for _, span := range spans {
			for from := blocks.WindowStart(max(span.From, s.Forgotten), blocks.Day); from <= span.To; from += blocks.Day {
				days[from] = true
			}
		}
	}
	add(coveredBy(slices.Concat(s.Blocks, s.Undescribed)))
	for _, src := range s.sources.unpacked() {
		for i := range src.history {
			for _, change := range src.history[i].written {
				add(change.Spans)
			}
		}
	}
	return slices.Sorted(maps.Keys(days))
}
