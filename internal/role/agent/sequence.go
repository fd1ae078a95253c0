package agent

import (
	"slices"
	"sort"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

const (
	// maxRecent bounds the markers kept in memory. Readers further behind are answered from the raw store.
	maxRecent = 1024
	// punctual is the age, in milliseconds, up to which a sample is in time for its pane's first pull.
	punctual = 5000
)

// published is a marker as its member remembers it. The raw store's copy names no metrics.
type published struct {
	position plan.Position
	change   pane.Change
}

// sequence is a member's place in its markers.
type sequence struct {
	// issued is at or after every marker that may be in the raw store.
	issued plan.Position
	// published is the newest position whose samples the holdings account for. No later write is acknowledged.
	published plan.Position
	// applied is the last batch that published accounts for.
	applied uint64
	// recent has every marker in (recentAfter, published], oldest first.
	recent      []published
	recentAfter plan.Position
	// known is the last position that the disk or the raw store had at the start, and first the first that has been issued since, or 0.
	known, first plan.Position
	// claimed is the latest position that a reader has named.
	claimed plan.Position
}

// issue returns a marker with a new position for each span.
func (s *sequence) issue(writer string, spans []pane.Span, clock int64) []rawclient.Marker {
	markers := make([]rawclient.Marker, len(spans))
	for i, span := range spans {
		s.issued = max(s.issued+1, plan.Position(clock))
		if s.first == 0 || s.issued < s.first { // one may have been withdrawn
			s.first = s.issued
		}
		markers[i] = rawclient.Marker{Writer: writer, Position: s.issued, Changed: span}
	}
	return markers
}

// publish takes markers in rising order, and ignores those that are published already.
func (s *sequence) publish(markers []rawclient.Marker) { s.publishOf(markers, nil) }

// publishOf is publish, given what some of the markers really changed. The others may change any metric in all their span.
func (s *sequence) publishOf(markers []rawclient.Marker, changes map[plan.Position]pane.Change) {
	for _, m := range markers {
		if m.Position > s.published {
			change, known := changes[m.Position]
			if !known {
				change.Spans = pane.Set(m.Changed)
			}
			s.published, s.recent = m.Position, append(s.recent, published{m.Position, change})
		}
	}
	s.issued = max(s.issued, s.published)
	if len(s.recent) > maxRecent {
		cut := len(s.recent) - maxRecent/2
		s.recentAfter, s.recent = s.recent[cut-1].position, slices.Clone(s.recent[cut:])
	}
}

// mayOwn reports whether a marker that the store has shown may be this process's, or was there at its start.
func (s *sequence) mayOwn(position plan.Position) bool {
	if position <= max(s.known, s.recentAfter) || position > s.published {
		return position <= max(s.issued, s.known)
	}
	i := sort.Search(len(s.recent), func(i int) bool { return s.recent[i].position >= position })
	return i < len(s.recent) && s.recent[i].position == position
}

// changed returns what was marked in (after, published]. It reports false if it no longer knows them all.
func (s *sequence) changed(after plan.Position) (pane.Changes, bool) {
	if after < s.recentAfter {
		return nil, false
	}
	first := sort.Search(len(s.recent), func(i int) bool { return s.recent[i].position > after })
	var changes pane.Changes
	for _, marker := range s.recent[first:] {
		changes = append(changes, marker.change)
	}
	return changes.Merge(), true
}

// changes returns what each marker of a batch was issued for, if that is no more than the batch's own samples.
func (b *batch) changes(now int64) map[plan.Position]pane.Change {
	if !b.onlyOwn {
		return nil
	}
	changes := map[plan.Position]pane.Change{}
	for _, m := range b.markers {
		switch {
		case !replica.HasCopies(b.series):
			changes[m.Position] = samples.ChangeIn(b.series, m.Changed, now-punctual)
		case b.keepsPast: // It may still change who leads from now on, and so any metric.
			onward := pane.Span{From: rawclient.Hull(b.series).From, To: m.Changed.To}
			changes[m.Position] = pane.Change{Spans: pane.Set(m.Changed.Intersect(onward))}
		}
	}
	return changes
}

func changedBy(markers []rawclient.Marker) pane.Spans {
	spans := make([]pane.Span, len(markers))
	for i, m := range markers {
		spans[i] = m.Changed
	}
	return pane.Set(spans...)
}
