package rawclient

import (
	"context"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

const (
	// warnedWriter's markers list the losses that answers warn of, for a catalog that has to start afresh.
	// A list is a run of positions: the start and the end of each loss, and then an empty marker.
	warnedWriter = "@warned"
	// WarnedEvery is how often a list that is not empty is stored again.
	WarnedEvery = 10 * time.Minute
)

// SaveWarned stores when the writes of each loss arrived, from a position on. It returns the least position for the next list.
func (r *Remote) SaveWarned(ctx context.Context, losses []pane.Span, at plan.Position) (plan.Position, error) {
	var spans []pane.Span
	for _, l := range losses {
		spans = append(spans, pane.Span{From: l.From, To: l.From}, pane.Span{From: l.To, To: l.To})
	}
	next := at + plan.Position(len(spans)) + 2
	for i, span := range append(spans, pane.Span{From: 1}) {
		if _, err := r.stores()[0].Write(ctx, nil, &Marker{Writer: warnedWriter, Position: at + plan.Position(i), Changed: span}); err != nil {
			return next, err
		}
	}
	return next, nil
}

// Warned returns the last whole list, unless that was out of date by a time at which a leader ran.
func (r *Remote) Warned(ctx context.Context, ran plan.Position) (losses []pane.Span, _ error) {
	markers, err := readMarkers(ctx, r.stores()[0].withMarkers(), warnedWriter, ran-plan.Position(3*WarnedEvery.Milliseconds()))
	slices.Reverse(markers)
	end := slices.IndexFunc(markers, func(m Marker) bool { return m.Changed.Empty() })
	for i := end + 2; end >= 0 && i < len(markers) && markers[i].Position == markers[end].Position-plan.Position(i-end); i += 2 {
		losses = append(losses, pane.Span{From: markers[i].Changed.From, To: markers[i-1].Changed.To})
	}
	slices.Reverse(losses)
	return losses, err
}
