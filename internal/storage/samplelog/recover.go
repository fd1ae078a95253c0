package samplelog

import (
	"context"
	"fmt"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// recover deals with any damage that the takeover found, before the Log serves.
func (l *Log) recover(ctx context.Context, m *machine) error {
	l.mu.Lock()
	trailingGaps := m.trailingGaps
	l.mu.Unlock()
	if err := l.recordLosses(ctx, m.losses); err != nil {
		return fmt.Errorf("recording that log %d has lost samples: %w", l.number, err)
	}
	for _, gap := range trailingGaps {
		if gap.Cause != objectlog.Damaged {
			continue
		}
		if err := l.salvage(ctx, gap.ID); err != nil {
			l.config.Logger.Error("Some records that followed the damage are left to agents to send again.", "gap", gap.ID, "err", err)
		}
	}
	return nil
}

// recordLosses writes one gap for all lost pieces, and then notes them so that no later owner writes another.
func (l *Log) recordLosses(ctx context.Context, losses []loss) error {
	if len(losses) == 0 {
		return nil
	}
	first := l.saved.rollUps[losses[0].rollUp]
	span := first.Span
	for _, lost := range losses {
		r := &l.saved.rollUps[lost.rollUp]
		r.Lost = append(r.Lost, lost.piece)
		span.From = min(span.From, r.Span.From)
		span.To = max(span.To, r.Span.To)
	}
	detail := fmt.Sprintf("objects of roll-ups are missing or damaged: %d, the first of them %s", len(losses), pieceKey(first.Folder, losses[0].piece, segmentsObject))
	if err := l.objects.WriteGap(ctx, detail, span.From, span.To); err != nil {
		return err
	}
	return l.changeArchive(ctx, func(*archive) {})
}

// salvage writes again the samples of the whole records that followed a damaged object. It leaves out the series that
// only lost records defined. No samples may have been appended since the gap, or the dictionaries would differ.
func (l *Log) salvage(ctx context.Context, gapID string) error {
	s := salvager{before: l.current(), defined: map[salvagedRef]labels.Labels{}}
	queued := 0
	for data, err := range l.objects.Salvage(ctx, gapID) {
		if err != nil {
			return err
		}
		w, err := s.write(data)
		if err != nil {
			return err
		}
		if _, err := l.Append(ctx, w); err != nil {
			return err
		}
		queued += len(data)
		if queued < pieceBytes {
			continue
		}
		queued = 0
		if err := l.drain(ctx); err != nil {
			return err
		}
	}
	return l.drain(ctx)
}

// salvager reads records whose dictionaries have holes.
type salvager struct {
	// before is the state at the damage, and defined has the series of the records after it.
	before  *state
	defined map[salvagedRef]labels.Labels
}

type salvagedRef struct {
	source plan.Source
	place
}

func (s *salvager) write(data []byte) (Write, error) {
	r, err := decodeRecord(data)
	if err != nil {
		return Write{}, err
	}
	w := Write{Writer: r.writer, Mending: true}
	for _, u := range r.updates {
		a := u.addition
		if a.segment == nil {
			continue
		}
		for i, d := range a.defined {
			s.defined[salvagedRef{u.source, place{a.period, seriesRef(a.known + i)}}] = d.labels
		}
		alone := &part{segments: []*segment{a.segment}}
		everything := &selection{span: allTime}
		for _, ref := range a.segment.refs() {
			name := s.labelsOf(salvagedRef{u.source, place{a.period, ref}})
			if name.IsEmpty() {
				continue
			}
			var b buffers
			if err := (tailSeries{everything, []match{{name, alone, ref}}}).decode(&b); err != nil {
				return Write{}, err
			}
			w.Series = append(w.Series, series.Series{Labels: name, Samples: b.samples})
		}
	}
	return w, nil
}

// labelsOf returns no labels if the definition is lost.
func (s *salvager) labelsOf(ref salvagedRef) labels.Labels {
	if name, found := s.defined[ref]; found {
		return name
	}
	if src := s.before.sources.get(ref.source); src != nil {
		if p := src.part(ref.period); p != nil && int(ref.ref) < len(p.dictionary) {
			return p.dictionary[ref.ref].labels
		}
	}
	return labels.EmptyLabels()
}
