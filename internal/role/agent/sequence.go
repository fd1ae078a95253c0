package agent

import (
	"slices"
	"sort"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// maxRecent bounds the markers kept in memory. Readers further behind are answered from the raw store.
const maxRecent = 1024

// sequence is a member's place in its markers.
type sequence struct {
	// issued is at or after every marker that may be in the raw store.
	issued plan.Position
	// published is the newest position whose samples the holdings account for. No later write is acknowledged.
	published plan.Position
	// applied is the last batch that published accounts for.
	applied uint64
	// recent has every marker in (recentAfter, published], oldest first.
	recent      []rawclient.Marker
	recentAfter plan.Position
	// claimed is the latest position that a reader has named.
	claimed plan.Position
}

// issue returns a marker with a new position for each span.
func (s *sequence) issue(writer string, spans []pane.Span, clock int64) []rawclient.Marker {
	markers := make([]rawclient.Marker, len(spans))
	for i, span := range spans {
		s.issued = max(s.issued+1, plan.Position(clock))
		markers[i] = rawclient.Marker{Writer: writer, Position: s.issued, Changed: span}
	}
	return markers
}

// publish takes markers in rising order, and ignores those that are published already.
func (s *sequence) publish(markers []rawclient.Marker) {
	for _, m := range markers {
		if m.Position > s.published {
			s.published, s.recent = m.Position, append(s.recent, m)
		}
	}
	s.issued = max(s.issued, s.published)
	if len(s.recent) > maxRecent {
		cut := len(s.recent) - maxRecent/2
		s.recentAfter, s.recent = s.recent[cut-1].Position, slices.Clone(s.recent[cut:])
	}
}

// changed returns the times marked in (after, published]. It reports false if it no longer knows them all.
func (s *sequence) changed(after plan.Position) (pane.Spans, bool) {
	if after < s.recentAfter {
		return nil, false
	}
	first := sort.Search(len(s.recent), func(i int) bool { return s.recent[i].Position > after })
	return changedBy(s.recent[first:]), true
}

func changedBy(markers []rawclient.Marker) pane.Spans {
	spans := make([]pane.Span, len(markers))
	for i, m := range markers {
		spans[i] = m.Changed
	}
	return pane.Set(spans...)
}
