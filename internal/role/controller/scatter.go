package controller

import (
	"context"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
)

// scatterKnown is when aggregators have heard that a source is in other rings than its own, so that its panes can be built again.
const scatterKnown = 10 * time.Second

// ringed is a raw store that may be made of several.
type ringed interface {
	Rings() int
	Scatter(func(plan.Source) bool)
	Misplaced(ctx context.Context, from int64) ([]plan.Source, error)
}

// findScatteredLately and findAllScattered list in the catalog the sources that were written straight to the wrong ring.
// Only the second sees enough to take one off that list.
func (c *controller) findScatteredLately(ctx context.Context) error {
	return c.findScattered(ctx, c.now()-recentSpan.Milliseconds(), func(was *plan.Catalog) []plan.Source { return was.Scattered })
}

func (c *controller) findAllScattered(ctx context.Context) error {
	return c.findScattered(ctx, 1, func(*plan.Catalog) []plan.Source { return nil })
}

func (c *controller) findScattered(ctx context.Context, from int64, keep func(*plan.Catalog) []plan.Source) error {
	store, ok := c.raw.(ringed)
	if !ok || store.Rings() == 1 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, sweepTimeout)
	defer cancel()
	misplaced, err := store.Misplaced(ctx, from)
	if err != nil {
		return err
	}
	var (
		enrolled []plan.Source
		changed  bool
	)
	if err := c.change(ctx, size{records: 1}, func(ch *rules.Change) error {
		changed = ch.Scatter(slices.Concat(keep(ch.Catalog()), misplaced))
		_, enrolled, _ = ch.SortDirect(misplaced)
		enrolled = slices.DeleteFunc(enrolled, func(source plan.Source) bool { return ch.CopyOf(source).Name == "" })
		return nil
	}); err != nil {
		return err
	}
	if changed {
		c.direct.scattered.Store(new(time.Now()))
	}
	if len(enrolled) == 0 {
		return nil
	}
	// An agent refills from a source's own ring, so its copy cannot be whole. The recount marks the rest.
	return c.takeIn(ctx, enrolled, pane.Span{From: c.now(), To: c.now()})
}
