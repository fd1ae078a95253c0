package controller

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
)

const (
	// Samples are counted for each countSlot, and read a countStretch and countBatch sources at a time.
	countSlot    = int64(15 * time.Minute / time.Millisecond)
	countStretch = 24 * countSlot
	countBatch   = 50
	// A pass stops after countFor, and the next begins as long after that. With uncountedAfter, that makes five minutes.
	countFor       = time.Minute
	uncountedAfter = 3 * time.Minute
)

// recounter finds the writes to the past of the sources that plan.DirectWriter holds, which nothing announces.
//
// It counts all their samples that plans reach, again and again, and marks each slot whose count has changed. A count that it
// does not remember is 0, so a new leader marks all that there is, and the stretches that take too long to count are fenced off.
// The embedded store lists all such writes but blocks that are added while it runs. So there a first count marks nothing, and nothing is fenced.
type recounter struct {
	*controller
	// stretches are by their start.
	stretches map[int64]*stretch
	// watching is since when this replica has led without a break, and had something to count. ran is when run was last called.
	watching, ran, due time.Time
}

type stretch struct {
	// sources are those that were counted, sorted.
	sources []plan.Source
	counts  map[evaluate.Slot]int
	counted time.Time
}

func (r *recounter) run(ctx context.Context) (err error) {
	defer func() { r.ran = time.Now() }()
	var (
		labels    plan.SourceLabels
		sources   []plan.Source
		reach     int64
		uncounted int64
	)
	if err := r.replica.peek(func(s *rules.State) {
		var planned bool
		if reach, planned = s.Reach(r.now()); planned {
			labels, sources, uncounted = s.Catalog().SourceLabels, s.Direct(), s.Uncounted()
		}
	}); err != nil {
		return err
	}
	if len(sources) == 0 {
		r.stretches, r.watching, r.due = nil, time.Time{}, time.Time{}
		return r.record(ctx, false, 0)
	}
	if r.watching.IsZero() || time.Since(r.ran) > countFor {
		r.watching = time.Now()
	}
	if at := r.direct.scattered.Load(); at != nil && time.Since(*at) > scatterKnown && r.direct.scattered.CompareAndSwap(at, nil) {
		r.stretches, r.due = nil, time.Time{}
	}
	if time.Now().Before(r.due) {
		return nil
	}
	began, listed := time.Now(), r.direct.listed.Load()
	left, err := r.pass(ctx, labels, sources, reach, listed)
	if errors.Is(err, errOutOfTime) || err == nil {
		err, r.due = nil, time.Now().Add(countFor)
	}
	if listed { // only added blocks are left to find, which is worth a tenth of the time
		r.due = time.Now().Add(max(countFor, 10*time.Since(began)))
		return cmp.Or(err, r.record(ctx, false, 0))
	}
	var fence int64
	for _, start := range left {
		end := start + countStretch - 1
		if last := r.stretches[start].counted; time.Since(last) <= uncountedAfter || time.Since(r.watching) <= uncountedAfter {
			end = min(end, uncounted) // only counting lowers the fence
		}
		fence = max(fence, end)
	}
	return cmp.Or(err, r.record(ctx, true, fence))
}

var errOutOfTime = errors.New("the pass has had its time")

// pass counts and marks as much as it has time for, and returns the stretches that are left.
func (r *recounter) pass(ctx context.Context, labels plan.SourceLabels, sources []plan.Source, reach int64, listed bool) (left []int64, err error) {
	kept := map[int64]*stretch{}
	for start := (r.now() + maxAhead) / countStretch * countStretch; start+countStretch > reach; start -= countStretch {
		left, kept[start] = append(left, start), cmp.Or(r.stretches[start], &stretch{})
	}
	if r.stretches = kept; listed { // otherwise the newest go first, since a fence takes all that is older
		slices.SortStableFunc(left, func(a, b int64) int { return kept[a].counted.Compare(kept[b].counted) })
	}
	counting, cancel := context.WithTimeoutCause(ctx, countFor, errOutOfTime)
	defer cancel()
	var changed []pane.Span
	done := map[int64]*stretch{}
	for _, start := range left {
		now := &stretch{sources: sources, counts: map[evaluate.Slot]int{}, counted: time.Now()}
		for batch := range slices.Chunk(sources, countBatch) {
			if err == nil {
				err = r.count(counting, labels, batch, pane.Span{From: start, To: start + countStretch - 1}, now.counts)
			}
		}
		if err != nil {
			err = cmp.Or(context.Cause(counting), err)
			break
		}
		for slot, n := range now.counts {
			_, compared := slices.BinarySearch(kept[start].sources, slot.Source)
			if kept[start].counts[slot] != n && (compared || !listed) {
				changed = append(changed, pane.Span{From: slot.Start, To: slot.Start + countSlot - 1})
			}
		}
		done[start] = now
	}
	// The marker follows the count, so whatever it comes too early for changes the next.
	const mostMarkers = 4
	spans := pane.Set(changed...)
	if len(spans) > mostMarkers {
		spans = pane.Spans{spans[:len(spans)-1].Hull(), spans[len(spans)-1]}
	}
	for _, span := range spans {
		if _, err := r.markDirect(ctx, span); err != nil {
			return left, err
		}
	}
	maps.Copy(r.stretches, done)
	return left[len(done):], err
}

// count adds to counts, in as many reads as the store's limits call for.
func (r *recounter) count(ctx context.Context, labels plan.SourceLabels, sources []plan.Source, span pane.Span, counts map[evaluate.Slot]int) error {
	found, err := evaluate.CountSlots(ctx, r.raw, labels, sources, span, countSlot)
	switch slots := (span.To - span.From + 1) / countSlot; {
	case err == nil:
		maps.Copy(counts, found)
	case !wire.Is(err, wire.TooLarge):
	case len(sources) > 1:
		if err = r.count(ctx, labels, sources[:len(sources)/2], span, counts); err == nil {
			err = r.count(ctx, labels, sources[len(sources)/2:], span, counts)
		}
	case slots > 1:
		middle := span.From + slots/2*countSlot
		if err = r.count(ctx, labels, sources, pane.Span{From: span.From, To: middle - 1}, counts); err == nil {
			err = r.count(ctx, labels, sources, pane.Span{From: middle, To: span.To}, counts)
		}
	default:
		err = errOutOfTime // trying again at once would not help
	}
	return err
}

func (r *recounter) record(ctx context.Context, needed bool, uncounted int64) error {
	var same bool
	if err := r.replica.peek(func(s *rules.State) { same = s.Catalog().Recounted == needed && s.Uncounted() == uncounted }); err != nil || same {
		return err
	}
	return r.do(ctx, func(ch *rules.Change) { ch.Recount(needed, uncounted) })
}
