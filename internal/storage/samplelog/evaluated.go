package samplelog

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// These serve the queries that a log's owner evaluates.

// SourcesOf returns at least the sources that have series of some selectors, each once and in no fixed order.
func (s *Snapshot) SourcesOf(selectors [][]*labels.Matcher) (names []plan.Source) {
	for _, selector := range selectors {
		named, pinned := pinnedSources(s.log.sourceLabels, selector)
		if !pinned {
			return s.sourceNames()
		}
		names = append(names, named...)
	}
	return s.Only(names...).only
}

// HasBlocks reports whether some block overlaps a span.
func (s *Snapshot) HasBlocks(span pane.Span) bool {
	return slices.ContainsFunc(s.state.Blocks, func(m blocks.Meta) bool { return m.Overlaps(span.From, span.To) })
}

// From returns the same snapshot, as if retention had deleted the samples before a time.
func (s *Snapshot) From(t int64) *Snapshot {
	c, state := *s, *s.state
	state.Forgotten = max(state.Forgotten, t)
	c.state = &state
	return &c
}

func (s *Snapshot) sourceNames() []plan.Source {
	if s.confined {
		return slices.Clone(s.only)
	}
	return s.state.sources.names()
}

// Read returns the series of some sources, or with nil those of all. Some may have no samples.
func (s *Snapshot) Read(sources []plan.Source) storage.Queryable {
	c := *s
	c.showsEmpty = true
	if sources == nil {
		return &c
	}
	return c.Only(sources...)
}

// ChangedSince returns all that a read may show differently since the oldest of some positions. It fails unless the log contains them all.
func (s *Snapshot) ChangedSince(ctx context.Context, positions []objectlog.Position) (pane.Changes, error) {
	oldest := s.head.Position.Seq
	for _, position := range positions {
		err := s.log.objects.Contains(ctx, position)
		if err != nil {
			return nil, err
		}
		oldest = min(oldest, position.Seq)
	}
	// No sample is older, and arithmetic on this time does not overflow.
	const earliest = -1 << 50
	changed := pane.Changes{}.Merge(pane.Change{Spans: pane.Set(pane.Span{From: earliest, To: max(s.state.Forgotten, earliest) - 1})})
	for src := range s.sourcesAfter(oldest, anyShard) {
		for _, e := range src.history[src.history.after(oldest):] {
			changed = changed.Merge(e.written...).Merge(pane.Change{Spans: e.revised})
		}
	}
	return changed, nil
}
