package rawclient

import (
	"cmp"
	"context"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// The controller and the agents deal with a loss of acknowledged writes through the store itself, since an agent that can
// write can always reach that. docs/formats/markers.md describes the three kinds of markers that they use.

const (
	// SyncDelay is how long a store other than Terrace's own is given to get an acknowledged write to its disk.
	// Linux writes a page back within 35 s by default.
	SyncDelay = 2 * time.Minute
	// LateSyncDelay is the same for late samples. Prometheus's TSDB keeps those in a second log until a compaction, up to
	// three hours later, and a start that finds the first log torn does not read the second at all.
	LateSyncDelay = 4 * time.Hour
	// pulseWriter's markers are a second apart, in each ring. A ring that lacks one has lost its latest writes.
	pulseWriter = "@pulse"
	// longestNotice is a span that a marker can hold. The store takes no samples as old as its start.
	longestNotice = int64(11 * 24 * time.Hour / time.Millisecond)
)

func noticeWriter(ring int) string { return "@loss-" + strconv.Itoa(ring) }

func receiptSuffix(ring int) string { return "~resent-" + strconv.Itoa(ring) }

// Rings returns the number of independent stores, which is 1 for a store without rings.
func (r *Remote) Rings() int { return max(1, len(r.rings)) }

// ring returns the client of one ring, once that is known to be the right one.
func (r *Remote) ring(ctx context.Context, i int) (*Remote, error) {
	if r.rings == nil {
		return r, nil
	}
	return r.rings[i].open(ctx)
}

// RingOf returns the ring that holds the series of an Origin, or the markers of a writer.
func RingOf(store Store, origin string) int {
	if r, ok := store.(*Remote); ok && r.rings != nil {
		return slices.Index(r.rings, r.rings.of(origin))
	}
	return 0
}

// Pulse stores a pulse in a ring.
func (r *Remote) Pulse(ctx context.Context, ring int, at plan.Position) error {
	remote, err := r.ring(ctx, ring)
	if err == nil {
		_, err = remote.Write(ctx, nil, &Marker{Writer: pulseWriter, Position: at, Changed: pane.Span{From: 1}})
	}
	return err
}

// LastPulse returns a ring's newest pulse up to a position, or 0 if there is none in longestNotice.
func (r *Remote) LastPulse(ctx context.Context, ring int, upTo plan.Position) (plan.Position, error) {
	// Nearly always the pulse itself is there, and a day of them is a long read.
	for _, back := range []int64{1, (10 * time.Minute).Milliseconds(), (6 * time.Hour).Milliseconds(), longestNotice} {
		pulses, err := readMarkers(ctx, r.stores()[ring].withMarkers(), pulseWriter, upTo-plan.Position(back))
		if err != nil {
			return 0, err
		}
		if pulses = slices.DeleteFunc(pulses, func(m Marker) bool { return m.Position > upTo }); len(pulses) > 0 {
			return pulses[len(pulses)-1].Position, nil
		}
	}
	return 0, nil
}

// Restamp writes a ring's stamp again. A ring that has lost it, and then takes the catalog's markers, would be refused.
func (r *Remote) Restamp(ctx context.Context, ring int, at plan.Position) error {
	if r.rings == nil {
		return nil
	}
	_, err := r.rings[ring].remote.Write(ctx, nil, &Marker{Writer: stampWriter, Position: at, Changed: r.rings[ring].stamp})
	return err
}

// Notice tells agents that a ring may have lost the writes that arrived in a span.
type Notice struct {
	Ring    int
	Arrived pane.Span
	// Position is the controller's clock when it last gave the notice.
	Position plan.Position
}

// Announce stores a notice of a loss in every ring, since an agent reads only that of its own markers.
func (r *Remote) Announce(ctx context.Context, loss plan.Loss, at plan.Position) error {
	span := pane.Span{From: max(loss.Arrived.From, loss.Arrived.To-longestNotice), To: loss.Arrived.To}
	_, err := eachPart(r, func(part *Remote) ([]Refusal, error) {
		return part.Write(ctx, nil, &Marker{Writer: noticeWriter(loss.Ring), Position: at, Changed: span})
	})
	return err
}

// Receipts returns the members that have confirmed a loss. After an error it has those from the rings that answered.
func (r *Remote) Receipts(ctx context.Context, loss plan.Loss) (map[string]bool, error) {
	suffix := receiptSuffix(loss.Ring)
	writers := labels.MustNewMatcher(labels.MatchRegexp, writerLabel, ".+"+regexp.QuoteMeta(suffix))
	found, err := eachPart(r, func(part *Remote) (map[string][]Marker, error) {
		return readMatching(ctx, part.withMarkers(), writers, plan.Position(loss.Noticed-1))
	})
	members := map[string]bool{}
	for _, some := range found {
		for writer, receipts := range some {
			if confirms(receipts, loss.Arrived) {
				members[writer[:len(writer)-len(suffix)]] = true
			}
		}
	}
	return members, err
}

func confirms(receipts []Marker, arrived pane.Span) bool {
	return slices.ContainsFunc(receipts, func(m Marker) bool { return m.Changed.To == arrived.To })
}

// eachPart calls f on all rings at once. One that fails does not stop the others.
func eachPart[T any](r *Remote, f func(*Remote) (T, error)) ([]T, error) {
	results := make([]T, r.Rings())
	var group errgroup.Group
	for i, part := range r.stores() {
		group.Go(func() (err error) {
			results[i], err = f(part)
			return err
		})
	}
	return results, group.Wait()
}

// ReadNotices returns a member's own markers after a position, and each loss that was announced after it.
// It costs a Remote one read, which is all that a healthy store pays for being checked by an agent.
func ReadNotices(ctx context.Context, store Store, member string, after plan.Position) (own []Marker, notices []Notice, err error) {
	rings, found := 1, map[string][]Marker{}
	if r, ok := store.(*Remote); ok {
		rings = r.Rings()
		writers := []string{member}
		for ring := range rings {
			writers = append(writers, noticeWriter(ring))
		}
		if r, err = r.ring(ctx, RingOf(r, member)); err == nil {
			found, err = readWriters(ctx, r.withMarkers(), writers, after)
		}
	} else if found[member], err = store.Markers(ctx, member, after); err == nil {
		found[noticeWriter(0)], err = store.Markers(ctx, noticeWriter(0), after)
	}
	for ring := range rings {
		newest := map[pane.Span]plan.Position{}
		for _, m := range found[noticeWriter(ring)] {
			newest[m.Changed] = m.Position
		}
		for arrived, position := range newest {
			notices = append(notices, Notice{Ring: ring, Arrived: arrived, Position: position})
		}
	}
	slices.SortFunc(notices, func(a, b Notice) int { return cmp.Compare(a.Position, b.Position) })
	return found[member], notices, err
}

// Confirm stores a member's receipt: it has sent again all that the notice asks for.
func (n Notice) Confirm(ctx context.Context, store Store, member string) error {
	_, err := store.Write(ctx, nil, &Marker{Writer: member + receiptSuffix(n.Ring), Position: n.Position, Changed: n.Arrived})
	return err
}

// Confirmed reports whether the store has that receipt.
func (n Notice) Confirmed(ctx context.Context, store Store, member string) (bool, error) {
	receipts, err := store.Markers(ctx, member+receiptSuffix(n.Ring), plan.Position(n.Arrived.From))
	return confirms(receipts, n.Arrived), err
}
