package samplelog

import (
	"cmp"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// These let a reader work with a log's recent sources, without a list of the far more that have ended.

// SourcesSince returns the sources of some shards, or of all if none is given, that have a sample from some time on.
// The past covers the others, and is nil if they have no samples.
func (s *Snapshot) SourcesSince(from int64, shards ...int) (rows []header.Source, past *header.Past) {
	for src := range s.sourcesWhere(amongShards(shards), func(outline) bool { return true }) {
		row := s.row(src)
		switch {
		case len(row.Spans) == 0:
		case row.HasSampleSince(from):
			rows = append(rows, row)
		case past == nil:
			past = &header.Past{Times: row.Spans.Hull(), Metrics: row.Metrics}
		default:
			past.Times = pane.Set(past.Times, row.Spans.Hull()).Hull()
			past.Metrics = unionOfMetrics(past.Metrics, row.Metrics)
		}
	}
	return sortedByName(rows), past
}

// SourcesDuring returns the sources of some shards, or of all if none is given, that may have samples within a span.
// Each row has only a name and one span.
func (s *Snapshot) SourcesDuring(span pane.Span, shards ...int) (rows []header.Source) {
	for src := range s.sourcesWhere(amongShards(shards), func(o outline) bool { return !o.times.Intersect(span).Empty() }) {
		rows = append(rows, header.Source{Source: src.name, Spans: pane.Spans{src.outline().times}})
	}
	return sortedByName(rows)
}

func sortedByName(rows []header.Source) []header.Source {
	slices.SortFunc(rows, func(a, b header.Source) int { return cmp.Compare(a.Source, b.Source) })
	return rows
}
