package controller

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// listing is a raw store that may keep a list of the writes that had no agent. The embedded one does.
type listing interface {
	TakeDirectWrites(ctx context.Context, sourceLabels plan.SourceLabels, marked string) (rawclient.DirectWrites, error)
}

// keepTakingListed returns the check that works off that list. The store forgets a write only once it is told that it is marked,
// so nothing depends on one leader's memory.
func (c *controller) keepTakingListed() func(context.Context) error {
	var marked string
	return func(ctx context.Context) error {
		store, ok := c.raw.(listing)
		if !ok {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, sweepTimeout)
		defer cancel()
		var labels plan.SourceLabels
		if err := c.replica.peek(func(s *rules.State) { labels = s.Catalog().SourceLabels }); err != nil {
			return err
		}
		asking, stop := context.WithTimeout(ctx, rawTimeout)
		defer stop()
		writes, err := store.TakeDirectWrites(asking, labels, marked)
		if err != nil {
			// A store of an earlier release has no list, and other checks report one that is down.
			return nil //nolint:nilerr // see above
		}
		c.direct.listed.Store(true)
		if len(writes.Changed) > 0 {
			if err := c.takeListed(ctx, labels, writes.Changed); err != nil {
				return err
			}
		}
		marked = writes.Token
		return nil
	}
}

// takeListed returns once summaries will reflect some direct writes, or no pane that they touch is served.
func (c *controller) takeListed(ctx context.Context, labels plan.SourceLabels, changed map[plan.Source]pane.Span) error {
	var (
		held, enrolled, unknown []plan.Source
		reach                   int64
		fits                    bool
	)
	if err := c.lead(ctx, func(s *rules.State) {
		var planned bool
		reach, planned = s.Reach(c.now())
		held, enrolled, unknown = s.SortDirect(slices.Sorted(maps.Keys(changed)))
		// A plan that reaches these begins with a sweep, which finds them. It could not see a write to a source in a roster.
		unknown = slices.DeleteFunc(unknown, func(source plan.Source) bool { return !planned || changed[source].To < reach })
		fits = s.RoomForDirect(unknown)
	}); err != nil {
		return err
	}
	hull := func(sources []plan.Source) pane.Span {
		var spans []pane.Span
		for _, source := range sources {
			spans = append(spans, changed[source])
		}
		return pane.Set(spans...).Hull()
	}
	var errs []error
	if len(held) > 0 {
		_, err := c.markDirect(ctx, hull(held))
		errs = append(errs, err)
	}
	if len(enrolled) > 0 { // there is always room for these: a fence would not last, since no sweep can see what it is for
		errs = append(errs, c.takeIn(ctx, enrolled, hull(enrolled)))
	}
	switch {
	case len(unknown) == 0:
	case fits:
		errs = append(errs, c.takeInNew(ctx, labels, unknown, reach, hull(unknown).To))
	default:
		c.direct.fences.Add(1)
		errs = append(errs, c.fence(ctx, hull(unknown).To))
	}
	return errors.Join(errs...)
}

// fence returns once no node serves a pane that reaches back to a time, even if it cannot reach a controller.
func (c *controller) fence(ctx context.Context, through int64) error {
	if err := c.do(ctx, func(ch *rules.Change) { ch.Fence(max(through, ch.Fenced())) }); err != nil {
		return err
	}
	var position plan.Position
	if err := c.replica.peek(func(s *rules.State) { position = s.Catalog().Position }); err != nil {
		return err
	}
	return c.mark(ctx, position)
}
