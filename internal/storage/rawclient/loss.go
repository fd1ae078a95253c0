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
// write can always reach that. docs/formats/markers.md describes the markers that they use.

const (
	// SyncDelay is how long a store other than Terrace's own is given to get an acknowledged write to its disk.
	// Linux writes a page back within 35 s by default.
	SyncDelay = 2 * time.Minute
	// LateSyncDelay is the same for late samples. Prometheus's TSDB keeps those in a second log until a compaction, up to
	// three hours later, and a start that finds the first log torn does not read the second at all.
	LateSyncDelay = 4 * time.Hour
	// longestNotice is a span that a marker can hold. The store takes no samples as old as its start.
	longestNotice = int64(11 * 24 * time.Hour / time.Millisecond)
	// noticeSlack is more than a loss can end after it was first announced.
	noticeSlack = int64(time.Minute / time.Millisecond)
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

// InRing reports whether a ring may hold series of a source.
func InRing(store Store, sourceLabels plan.SourceLabels, source plan.Source, ring int) bool {
	name, value := source.Label()
	i := slices.Index(originLabels[:2], name)
	isOrigin := i >= 0 && len(sourceLabels) > i && slices.Equal(sourceLabels[:i+1], originLabels[:i+1])
	return !isOrigin || RingOf(store, value) == ring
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

// OnlyAsks reports whether the notice is of an unwatched start. Agents then send nothing, and say whether a marker of theirs is gone.
func (n Notice) OnlyAsks() bool { return n.Arrived.From == n.Arrived.To }

// IsBlank reports whether the notice is of no loss. See KeepNoticesAlive.
func (n Notice) IsBlank() bool { return n.Arrived.Empty() }

// Receipt is a member's answer to a notice.
type Receipt int

const (
	// Whole says that the store has been sent again all that the member wrote in that span.
	Whole Receipt = iota + 1
	// Short says that it has been sent all that the member still has, which may be less.
	// For a notice that only asks, it says that the store has lost writes.
	Short
	// Inherited is Whole, from an agent that has the member's disk under another name. The member may be a clone that wrote more.
	Inherited
)

// span has the end of the notice's. Those of Short and Inherited are longer than any notice's, by so many seconds.
func (r Receipt) span(arrived pane.Span) pane.Span {
	if r != Whole {
		arrived.From = arrived.To - longestNotice - int64(r)*1000
	}
	return arrived
}

// receiptIn returns the weakest of the receipts for a loss, or 0. A member's own comes before one that is inherited.
func receiptIn(receipts []Marker, arrived pane.Span) Receipt {
	for _, kind := range []Receipt{Short, Whole, Inherited} {
		if slices.ContainsFunc(receipts, func(m Marker) bool {
			return m.Changed.To == arrived.To && max(Whole, Receipt((m.Changed.To-m.Changed.From-longestNotice)/1000)) == kind
		}) {
			return kind
		}
	}
	return 0
}

// KeepNoticesAlive stores a blank notice for each ring, which agents answer with blank receipts.
// A store at its limit on series takes no new one, and forgets those that have had no sample for some hours.
func (r *Remote) KeepNoticesAlive(ctx context.Context, at plan.Position) error {
	for ring := range r.Rings() {
		if err := r.announce(ctx, ring, pane.Span{From: 1}, at); err != nil {
			return err
		}
	}
	return nil
}

// Announce stores a notice of a loss in every ring, since an agent reads only that of its own markers.
func (r *Remote) Announce(ctx context.Context, loss plan.Loss, at plan.Position) error {
	span := pane.Span{From: max(loss.Arrived.From, loss.Arrived.To-longestNotice), To: loss.Arrived.To}
	if loss.Unwatched {
		span.From = span.To
	}
	return r.announce(ctx, loss.Ring, span, at)
}

func (r *Remote) announce(ctx context.Context, ring int, span pane.Span, at plan.Position) error {
	_, err := eachPart(r, func(part *Remote) ([]Refusal, error) {
		return part.Write(ctx, nil, &Marker{Writer: noticeWriter(ring), Position: at, Changed: span})
	})
	return err
}

// Receipts returns those for a loss, by member. After an error it has those from the rings that answered.
func (r *Remote) Receipts(ctx context.Context, loss plan.Loss) (map[string]Receipt, error) {
	suffix := receiptSuffix(loss.Ring)
	writers := labels.MustNewMatcher(labels.MatchRegexp, writerLabel, ".+"+regexp.QuoteMeta(suffix))
	found, err := eachPart(r, func(part *Remote) (map[string][]Marker, error) {
		return readMatching(ctx, part.withMarkers(), writers, plan.Position(loss.Noticed-1))
	})
	members := map[string]Receipt{}
	for _, some := range found {
		for writer, receipts := range some {
			if receipt := receiptIn(receipts, loss.Arrived); receipt != 0 {
				members[writer[:len(writer)-len(suffix)]] = receipt
			}
		}
	}
	return members, err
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

// Confirm stores a member's receipt. Each kind has a position of its own, since two agents may sign for one member.
func (n Notice) Confirm(ctx context.Context, store Store, member string, receipt Receipt) error {
	position := n.Position + plan.Position(receipt-Whole)
	_, err := store.Write(ctx, nil, &Marker{Writer: member + receiptSuffix(n.Ring), Position: position, Changed: receipt.span(n.Arrived)})
	return err
}

// Confirmed returns the member's receipt that the store has, or 0.
func (n Notice) Confirmed(ctx context.Context, store Store, member string) (Receipt, error) {
	receipts, err := store.Markers(ctx, member+receiptSuffix(n.Ring), plan.Position(n.Arrived.From-noticeSlack))
	return receiptIn(receipts, n.Arrived), err
}
