package samples

import (
	"bytes"
	"context"
	"slices"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// MayHaveCopies reports whether any copy of a replica, or draft of a rule, may have samples from a time on.
func (s *Snapshot) MayHaveCopies(from int64) bool { return s.copiesEnd != 0 && from < s.copiesEnd }

// ScanCopies is ScanMatching for a reader that merges replicas. It visits together the stored series that differ only in
// their replica, or in having one. Match is asked once for each such group, about a key with no replica that stays valid until the visit ends.
func (s *Snapshot) ScanCopies(ctx context.Context, name string, span pane.Span, match Match, visit func([]*Series) error) error {
	var key Key
	var wanted bool
	var group []*Series
	var failure error
	flush := func() {
		if len(group) > 0 {
			failure = visit(group)
		}
		group = group[:0]
	}
	matchGroup := func(stored Key) (_ bool, ruledOutBy string) {
		if shown := stored.WithoutReplica(); !bytes.Equal(shown, key) {
			flush()
			key = append(key[:0], shown...)
			wanted, ruledOutBy = match(key)
		}
		return wanted || failure != nil, ruledOutBy // Only a visit can end the scan.
	}
	err := s.ScanMatching(ctx, name, span, matchGroup, func(series *Series) error {
		group = append(group, series.detached())
		return failure
	})
	if err != nil {
		return err
	}
	flush()
	return failure
}

// detached returns a series that is valid until its snapshot is closed.
func (s *Series) detached() *Series {
	kept := &Series{key: slices.Clone(s.key), span: s.span, pieces: slices.Clone(s.pieces), recent: slices.Clone(s.recent)}
	for i := range kept.pieces {
		kept.pieces[i].cursor = nil
	}
	return kept
}

// IsCopy reports whether the series is one replica's, or a rule's draft.
func (s *Series) IsCopy() bool { return s.key.hasReplica() }

// Stored returns the series as a querier of a span would. The span must lie within that of the scan.
func (s *Series) Stored(builder *labels.ScratchBuilder, span pane.Span) storage.Series {
	part := &Series{key: s.key, span: span, pieces: s.pieces, recent: s.recent}
	return &storage.SeriesEntry{Lset: s.key.Labels(builder), SampleIteratorFn: part.iterator}
}

// Bytes returns the memory that a series of ScanCopies takes.
func (s *Series) Bytes() int64 {
	return int64(int(unsafe.Sizeof(*s)) + len(s.key) + len(s.pieces)*int(unsafe.Sizeof(piece{})) + len(s.recent)*int(unsafe.Sizeof(s.recent[0])))
}
