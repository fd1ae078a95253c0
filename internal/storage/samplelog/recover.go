package samplelog

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/segment"
)

// recover keeps what it can of the records that damage has cut off from the log, before the Log serves.
func (l *Log) recover(ctx context.Context, m *machine) {
	before := l.current()
	l.mu.Lock()
	trailingGaps := m.trailingGaps
	l.mu.Unlock()
	for _, gap := range trailingGaps {
		if gap.Cause != objectlog.Damaged && gap.Cause != objectlog.LostEpoch {
			continue
		}
		err := l.salvage(ctx, gap.ID, before)
		if err != nil {
			l.config.Logger.Error("Some records that followed the damage are left to agents to send again.", "gap", gap.ID, "err", err)
		}
	}
}

// salvage writes again the samples of the whole records that followed a damaged object. It leaves out the series that
// only lost records defined. before must be the state at the gap, since later records use the same references again.
func (l *Log) salvage(ctx context.Context, gapID string, before *state) error {
	s := salvager{before: before, defined: map[salvagedRef][]labels.Label{}}
	queued := 0
	for data, err := range l.objects.Salvage(ctx, gapID) {
		if err != nil {
			return err
		}
		w, err := s.write(data)
		if err != nil {
			return err
		}
		_, err = l.Append(ctx, w)
		if err != nil {
			return err
		}
		queued += len(data)
		if queued < pieceBytes {
			continue
		}
		queued = 0
		err = l.drain(ctx)
		if err != nil {
			return err
		}
	}
	return l.drain(ctx)
}

// salvager reads records whose dictionaries have holes.
type salvager struct {
	// before is the state at the damage, and defined has the series of the records after it.
	before  *state
	defined map[salvagedRef][]labels.Label
}

type salvagedRef struct {
	source plan.Source
	period uint32
	ref    segment.Ref
}

func (s *salvager) write(data []byte) (Write, error) {
	r, err := decodeRecord(data)
	if err != nil {
		return Write{}, err
	}
	w := Write{Writer: r.writer, Mending: true, Lost: pane.Spans{storableTimes}}
	for _, u := range r.updates {
		a := u.addition
		if a.segment == nil {
			continue
		}
		next := salvagedRef{u.source, a.period, segment.Ref(a.known)}
		a.defined.Each(func(name []labels.Label) {
			s.defined[next] = slices.Clone(name)
			next.ref++
		})
		alone := &part{segments: []*segment.Segment{a.segment}}
		everything := &selection{span: allTime}
		for _, ref := range a.segment.Refs() {
			name := s.labelsOf(salvagedRef{u.source, a.period, ref})
			if name.IsEmpty() {
				continue
			}
			var b buffers
			err := tailSeries{everything, name, [2]match{{alone, ref}}}.decode(&b)
			if err != nil {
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
		return labels.New(name...)
	}
	if src := s.before.sources.get(ref.source); src != nil {
		if p := src.part(ref.period); p != nil && int(ref.ref) < p.dictionary.Len() {
			return p.dictionary.Labels(ref.ref, &labels.ScratchBuilder{})
		}
	}
	return labels.EmptyLabels()
}
