package rawclient

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

const (
	// PulseWriter's markers are a second apart, in each ring. A ring that lacks one has lost its latest writes.
	PulseWriter = "@pulse"
	// latePulseWriter's markers come in pairs, of which the second is out of order.
	latePulseWriter = "@pulse-late"
)

// IsPulses reports whether a series is that of the pulses.
func IsPulses(series labels.Labels) bool { return series.Get(writerLabel) == PulseWriter }

// Verdict is what a pulse says of its ring, for readers that cannot ask the controller.
type Verdict struct {
	// Given is false in a pulse of an earlier release, and if there is no pulse.
	Given bool
	// Clear means that the ring had no open loss, and that the leader had checked it since Started.
	Clear bool
	// Started is the latest start of any of its machines, by that machine's clock, or 0 if they do not tell. Only a clear pulse keeps it.
	Started int64
	// Position is the pulse's.
	Position plan.Position
}

// span puts the seconds of Started in its start, and the milliseconds in its length, which is 1000 unless the ring is clear.
func (v Verdict) span() pane.Span {
	if !v.Clear {
		return pane.Span{From: 0, To: 1000 * 1000}
	}
	from := v.Started / 1000 * 1000
	return pane.Span{From: from, To: from + v.Started%1000*1000}
}

// Marker returns the pulse that has the verdict.
func (v Verdict) Marker() Marker {
	return Marker{Writer: PulseWriter, Position: v.Position, Changed: v.span()}
}

func verdictOf(pulse Marker) Verdict {
	v := Verdict{Given: !pulse.Changed.Empty(), Position: pulse.Position}
	if millis := (pulse.Changed.To - pulse.Changed.From) / 1000; v.Given && millis < 1000 {
		v.Clear, v.Started = true, pulse.Changed.From+millis
	}
	return v
}

// Pulse stores a pulse in a ring, at the verdict's position.
func (r *Remote) Pulse(ctx context.Context, ring int, v Verdict) error {
	remote, err := r.ring(ctx, ring)
	if err == nil {
		_, err = remote.Write(ctx, nil, new(v.Marker()))
	}
	return err
}

// LastPulse returns a ring's newest pulse up to a position, or 0 if there is none in longestNotice.
func (r *Remote) LastPulse(ctx context.Context, ring int, upTo plan.Position) (plan.Position, error) {
	pulse, err := newestPulse(ctx, r.stores()[ring].withMarkers(), upTo, upTo)
	return pulse.Position, err
}

// Verdict returns that of a ring's newest pulse, which it looks for first at a position.
func (r *Remote) Verdict(ctx context.Context, ring int, near plan.Position) (Verdict, error) {
	return ReadVerdict(ctx, r.stores()[ring].withMarkers(), near)
}

// ReadVerdict is Remote.Verdict for a store that shows markers.
func ReadVerdict(ctx context.Context, store storage.Queryable, near plan.Position) (Verdict, error) {
	pulse, err := newestPulse(ctx, store, near, EndOfTime)
	return verdictOf(pulse), err
}

func newestPulse(ctx context.Context, store storage.Queryable, near, upTo plan.Position) (Marker, error) {
	// Nearly always there is one at that position, and a day of them is a long read.
	for _, back := range []int64{1, (10 * time.Minute).Milliseconds(), (6 * time.Hour).Milliseconds(), longestNotice} {
		pulses, err := readMarkers(ctx, store, PulseWriter, near-plan.Position(back))
		if pulses = slices.DeleteFunc(pulses, func(m Marker) bool { return m.Position > upTo }); len(pulses) > 0 {
			return pulses[len(pulses)-1], nil
		} else if err != nil {
			return Marker{Changed: pane.Span{From: 1}}, err
		}
	}
	return Marker{Changed: pane.Span{From: 1}}, nil
}

// LatePulse stores a sample that a ring keeps with its late ones, at a whole second. Those are in a log of their own, which can be
// lost while no ordinary pulse is. A marker just after it goes first, and names the one before that the ring acknowledged, if any.
func (r *Remote) LatePulse(ctx context.Context, ring int, at, acknowledged plan.Position) error {
	named := pane.Span{From: int64(acknowledged), To: int64(acknowledged)}
	if acknowledged == 0 {
		named = pane.Span{From: 1}
	}
	for _, m := range []Marker{{latePulseWriter, at + 1, named}, {latePulseWriter, at, pane.Span{From: 1}}} {
		if _, err := r.stores()[ring].Write(ctx, nil, &m); err != nil {
			return err
		}
	}
	return nil
}

// LacksLatePulse reports whether a ring has lost a late pulse that it acknowledged after a position.
func (r *Remote) LacksLatePulse(ctx context.Context, ring int, after plan.Position) (bool, error) {
	held, err := readMarkers(ctx, r.stores()[ring].withMarkers(), latePulseWriter, after)
	return slices.ContainsFunc(held, func(m Marker) bool {
		named := plan.Position(m.Changed.From)
		return !m.Changed.Empty() && named > after && !HasMarker(held, named)
	}), err
}
