package controller

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// Summaries learn of a write from its agent. This file deals with the writes that had none: a sender that was pointed
// at the raw store, or history that was there before the cluster. The leader lists the store's sources, claims the
// strays for plan.DirectWriter, and writes that member's markers, so stand-ins evaluate them like any shared source.
// If they are too many for that, it fences off the times that they have samples in. listed.go and recount.go say how it learns
// of their later writes, and scatter.go of those to the wrong ring. journal/direct-writes.md has the reasons.

const (
	// A sweep lists the sources of the last recentSpan, or those of all the time that plans reach.
	recentSpan = 5 * time.Minute
	// sweepBatch is how many sources one look-up asks about.
	sweepBatch   = 200
	sweepTimeout = 5 * time.Minute
	// Markers of live strays cover the last minute in each round, and the last lateSpan each minute.
	lateSpan = 15 * time.Minute
	// maxAhead is how far a sample may be ahead of the clock.
	maxAhead = int64(10 * time.Minute / time.Millisecond)
)

// direct is the leader's memory of direct writes.
type direct struct {
	sweeping, marking await.Gate
	// live is how many of the sources that plan.DirectWriter holds were in the last sweep of recent time.
	live atomic.Int64
	// listed is set once the store has shown that it lists its direct writes, and fences counts the times that the list had too many.
	listed atomic.Bool
	fences atomic.Int64
	// scattered is when a source was found in the wrong ring, until the recount has begun afresh.
	scattered atomic.Pointer[time.Time]
}

// onward returns the span from a time on. An end would hide late samples from some stores' look-ups.
func onward(from int64) pane.Span { return pane.Span{From: from, To: rawclient.EndOfTime} }

// paced returns a check that rests for some multiple of the time that it took, within bounds.
// So a small store is swept often, and a large one spends a bounded share of its time on that.
func paced(times int, least, most time.Duration, run func(context.Context) error) func(context.Context) error {
	var (
		due time.Time
		err error
	)
	return func(ctx context.Context) error {
		if began := time.Now(); began.After(due) {
			err = run(ctx)
			if due = time.Now().Add(least); err == nil {
				due = time.Now().Add(min(max(time.Duration(times)*time.Since(began), least), most))
			}
		}
		return err
	}
}

// sweep is one comparison of the store's sources in a span with the rosters.
type sweep struct {
	*controller
	labels plan.SourceLabels
	// reach is the span that plans read, and span the part of it that is swept.
	reach, span pane.Span
	// unknown and lapsed are the strays: sources in the store's index that no member can have written in reach, or in span.
	// The index may name some that have no samples then. For a recent span it names some that have only late ones.
	unknown, lapsed []plan.Source
	// listed and unlisted divide the sources that plan.DirectWriter holds, by whether the index names them.
	listed, unlisted []plan.Source
}

// sweep lists the sources since a time, and passes the result to f. It does nothing while there is no plan.
func (c *controller) sweep(ctx context.Context, since int64, f func(context.Context, *sweep) error) error {
	ctx, cancel := context.WithTimeout(ctx, sweepTimeout)
	defer cancel()
	s, planned := &sweep{controller: c}, false
	if err := c.lead(ctx, func(state *rules.State) {
		var from int64
		from, planned = state.Reach(c.now())
		s.labels, s.reach, s.span = state.Catalog().SourceLabels, onward(from), onward(max(from, since))
		planned = planned && state.Upgraded()
	}); err != nil || !planned {
		return err
	}
	querier, err := c.raw.Querier(s.span.From, s.span.To)
	if err != nil {
		return err
	}
	defer querier.Close()
	sources, err := evaluate.Sources(ctx, querier, s.labels)
	if err != nil {
		return err
	}
	slices.Sort(sources)
	if err := c.direct.sweeping.Enter(ctx); err != nil {
		return err
	}
	defer c.direct.sweeping.Leave()
	// An agent claims a source before it writes it, so rosters that are read after the store have all that agents wrote.
	var held []plan.Source
	if err := c.lead(ctx, func(state *rules.State) {
		s.unknown, s.lapsed, held = state.Strays(sources, s.reach.From), state.Strays(sources, s.span.From), state.Direct()
	}); err != nil {
		return err
	}
	s.lapsed = slices.DeleteFunc(s.lapsed, func(source plan.Source) bool {
		_, unknown := slices.BinarySearch(s.unknown, source)
		return unknown && source != plan.Unlabelled
	})
	for _, source := range held {
		_, listed := slices.BinarySearch(sources, source)
		if source == plan.Unlabelled {
			if listed, err = s.present(ctx, []plan.Source{source}, s.span); err != nil {
				return err
			}
		}
		if listed {
			s.listed = append(s.listed, source)
		} else {
			s.unlisted = append(s.unlisted, source)
		}
	}
	return f(ctx, s)
}

// sweepRecent finds the senders that are writing straight to the store now.
func (c *controller) sweepRecent(ctx context.Context) error {
	return c.sweep(ctx, c.now()-recentSpan.Milliseconds(), func(ctx context.Context, s *sweep) error {
		taken, fits, err := s.takeStrays(ctx)
		if err != nil {
			return err
		}
		c.direct.live.Store(int64(len(s.listed) + taken))
		if fits {
			return nil
		}
		fence, err := s.newestStray(ctx)
		if err != nil {
			return err
		}
		return c.do(ctx, func(ch *rules.Change) { ch.Fence(max(fence, ch.Fenced())) })
	})
}

// sweepAll finds the history that no agent wrote. It alone sees enough to let go of sources, and to lower the fence.
func (c *controller) sweepAll(ctx context.Context) error {
	fences := c.direct.fences.Load()
	return c.sweep(ctx, 0, func(ctx context.Context, s *sweep) error {
		var fence int64
		_, fits, err := s.takeStrays(ctx)
		if err == nil && !fits {
			fence, err = s.newestStray(ctx)
		}
		if err != nil {
			return err
		}
		return c.change(ctx, size{records: batchRecords}, func(ch *rules.Change) error {
			ch.ReleaseDirect(s.unlisted)
			if c.direct.fences.Load() != fences { // that may be for a write which this sweep has not seen
				fence = max(fence, ch.Fenced())
			}
			ch.Fence(fence)
			return nil
		})
	})
}

// sweepForInstall lets a new plan's first answers count the history that the store was loaded with.
// A store too large for that is left to the next sweep.
func (c *controller) sweepForInstall(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	c.warn(ctx, "Cannot list the raw store's sources yet", c.sweepAll(ctx))
	c.warn(ctx, "Cannot list the raw store's recent sources yet", c.sweepRecent(ctx))
}

// takeStrays takes in all the strays that have samples, or none if there is no room for them.
func (s *sweep) takeStrays(ctx context.Context) (taken int, fits bool, err error) {
	var found []plan.Source
	for batch, span := range s.batches {
		if present, err := s.present(ctx, batch, span); err != nil {
			return 0, false, err
		} else if present {
			found = append(found, batch...)
		}
		if err := s.replica.peek(func(state *rules.State) { fits = state.RoomForDirect(found) }); err != nil || !fits {
			return 0, false, err
		}
	}
	if len(found) == 0 {
		return 0, true, nil
	}
	return len(found), true, s.takeInNew(ctx, s.labels, found, s.reach.From, s.now())
}

// takeInNew is takeIn for sources that panes have been built without, from reach up to a time.
func (c *controller) takeInNew(ctx context.Context, labels plan.SourceLabels, sources []plan.Source, reach, through int64) error {
	// Marking history has engines build it again, which a sender that has only just begun does not call for.
	history := pane.Span{From: reach, To: c.now() - lateSpan.Milliseconds()}
	older, err := evaluate.Count(ctx, c.raw, labels, sources, history, 1)
	if err != nil && !wire.Is(err, wire.TooLarge) {
		return err
	} else if err == nil && older == 0 {
		history.From = history.To
	}
	return c.takeIn(ctx, sources, pane.Span{From: history.From, To: max(through, c.now())})
}

// batches yields the strays, each with the span in which a sample would be news. A batch is taken in whole.
// plan.Unlabelled goes alone, since it is listed whether or not it exists, and is dear to look for.
func (s *sweep) batches(yield func([]plan.Source, pane.Span) bool) {
	if slices.Contains(s.lapsed, plan.Unlabelled) && !yield([]plan.Source{plan.Unlabelled}, s.span) {
		return
	}
	some := func(sources []plan.Source, span pane.Span) bool {
		labelled := slices.DeleteFunc(slices.Clone(sources), func(source plan.Source) bool { return source == plan.Unlabelled })
		for batch := range slices.Chunk(labelled, sweepBatch) {
			if !yield(batch, span) {
				return false
			}
		}
		return true
	}
	_ = some(s.lapsed, s.span) && some(s.unknown, s.reach)
}

func (s *sweep) present(ctx context.Context, sources []plan.Source, span pane.Span) (bool, error) {
	present, err := evaluate.Present(ctx, s.raw, s.labels, sources, span)
	if wire.Is(err, wire.TooLarge) {
		return true, nil
	}
	return present, err
}

// newestStray returns a time after which no stray has a sample.
func (s *sweep) newestStray(ctx context.Context) (int64, error) {
	var fence int64
	if err := s.replica.peek(func(state *rules.State) { fence = state.Fenced() }); err != nil {
		return 0, err
	}
	// The present fence is among the times tried, so that it stays put while it holds.
	times := []int64{cmp.Or(fence, rawclient.EndOfTime), rawclient.EndOfTime}
	for age := recentSpan.Milliseconds(); s.now()-age > s.reach.From; age *= 2 {
		times = append(times, s.now()-age)
	}
	slices.Sort(times)
	for batch := range s.batches {
		for times[0] < rawclient.EndOfTime {
			if present, err := s.present(ctx, batch, onward(times[0]+1)); err != nil {
				return 0, err
			} else if !present {
				break
			}
			times = times[1:]
		}
	}
	return times[0], nil
}

// takeIn claims sources for plan.DirectWriter, and has the panes of a span built again.
// The marker goes first: a claim without one, as after a crash between the two, would leave those panes as they were for good.
func (c *controller) takeIn(ctx context.Context, sources []plan.Source, changed pane.Span) error {
	marked, err := c.markDirect(ctx, changed)
	if err != nil {
		return err
	}
	var position plan.Position
	if err := c.change(ctx, size{records: batchRecords}, func(ch *rules.Change) error {
		ch.ClaimDirect(sources, marked)
		position = ch.Catalog().Position
		return nil
	}); err != nil {
		return err
	}
	c.log.Warn("Taking in sources that were written straight to the raw store", "count", len(sources), "first", sources[0])
	return c.mark(ctx, position)
}

// markDirect writes a marker of plan.DirectWriter.
func (c *controller) markDirect(ctx context.Context, changed pane.Span) (plan.Position, error) {
	ctx, cancel := context.WithTimeout(ctx, rawTimeout)
	defer cancel()
	if err := c.direct.marking.Enter(ctx); err != nil {
		return 0, err
	}
	defer c.direct.marking.Leave()
	// Readers would miss a marker that lay before one of another leader's.
	now := c.now()
	newest, err := c.newestMarker(ctx, plan.DirectWriter, plan.Position(now-1))
	if err != nil {
		return 0, err
	}
	marker := rawclient.Marker{Writer: plan.DirectWriter, Position: max(plan.Position(now), newest+1), Changed: changed}
	_, err = c.raw.Write(ctx, nil, &marker)
	return marker.Position, err
}

// keepMarkingDirect returns the check that writes the markers which live strays' senders do not, unless the store lists their writes.
func (c *controller) keepMarkingDirect() func(context.Context) error {
	var lateMarked time.Time
	return func(ctx context.Context) (err error) {
		switch now := c.now(); {
		case c.direct.live.Load() == 0, c.direct.listed.Load():
		case time.Since(lateMarked) >= time.Minute:
			if _, err = c.markDirect(ctx, pane.Span{From: now - lateSpan.Milliseconds(), To: now}); err == nil {
				lateMarked = time.Now()
			}
		default:
			_, err = c.markDirect(ctx, pane.Span{From: now - time.Minute.Milliseconds(), To: now})
		}
		return err
	}
}

// describeDirect adds what direct writes are costing to a status.
func (c *controller) describeDirect(status *admin.Status, s *rules.State) {
	const remedy = "Point their senders at an agent. A source that an agent writes is summarised with its history."
	if fence := s.Fenced(); fence != 0 {
		times := "nothing"
		if fence < rawclient.EndOfTime {
			times = "nothing up to " + time.UnixMilli(fence).UTC().Format(time.RFC3339)
		}
		problem(status, "direct_writes", remedy, "the raw store has over %d sources that no agent wrote, so %s is served from summaries", rules.MaxDirect, times)
	} else if uncounted := s.Uncounted(); uncounted != 0 {
		problem(status, "direct_writes", remedy, "the samples of the sources that no agent wrote cannot be counted quickly enough, so nothing up to %s is served from summaries",
			time.UnixMilli(uncounted).UTC().Format(time.RFC3339))
	} else if direct := s.Direct(); len(direct) > 0 && c.direct.live.Load() > 0 {
		problem(status, "direct_writes", remedy, "%d sources were written straight to the raw store, such as %.80q, and are read from there", len(direct), direct[0])
	}
}
