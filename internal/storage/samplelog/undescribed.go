package samplelog

import (
	"context"
	"fmt"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
)

// A log that has lost the headers of its blocks derives them from their indexes. If an index is damaged too, nothing says
// which sources that block has. It must not be read even once it has been put back, since no cache would hear of its samples.
// So it is set aside as undescribed. Reads and new samples at its times fail, until an admin's repair imports what is left of it.
// A repair also sets a damaged block aside, until it has written the gap.

// setAside moves a block to the undescribed ones.
func (a *archive) setAside(meta blocks.Meta) {
	a.Blocks = without(a.Blocks, []blocks.Meta{meta})
	a.Undescribed = append(slices.Clip(a.Undescribed), meta)
}

// checkDescribed fails for the first undescribed block whose times, within the retention, pass a test.
func (a *archive) checkDescribed(isNeeded func(times pane.Span) bool) error {
	for _, meta := range a.Undescribed {
		times := pane.Span{From: max(meta.MinTime, a.Forgotten), To: meta.MaxTime}
		if !times.Empty() && isNeeded(times) {
			return fmt.Errorf("%w: block %s: its repair has not finished, or its index was damaged when the log lost its own record of it; "+
				"put that back if you can, and then repair it",
				blocks.ErrDamaged, meta.ID)
		}
	}
	return nil
}

// checkDescribed fails if a read of a span would lack an undescribed block's samples.
func (s *Snapshot) checkDescribed(span pane.Span) error {
	if s.isForRepair {
		return nil
	}
	return s.state.checkDescribed(func(times pane.Span) bool { return !times.Intersect(span).Empty() })
}

// checkDescribed fails if a new sample may take the place of one in an undescribed block. A resent one is a first value itself.
func (t *transaction) checkDescribed() error {
	if t.rules.mending {
		return nil
	}
	return t.view.checkDescribed(func(times pane.Span) bool {
		return slices.ContainsFunc(t.kept, func(k keptSeries) bool { return anyWithin(k.samples, pane.Spans{times}) })
	})
}

// repairUndescribed imports what can be read of a block, which gives that its headers, and returns how many samples are lost.
// After a crash it can be run again, since the block stays until the end, and an import adds no sample twice.
func (l *Log) repairUndescribed(ctx context.Context, meta blocks.Meta) (lost int64, _ error) {
	result, err := l.importBlocks(ctx, l.blockStore().Salvage(ctx, meta), importOptions{isRepair: true})
	if err != nil {
		return 0, err
	}
	err = l.RollUp(ctx)
	if err != nil {
		return 0, err
	}
	lost = meta.Samples - result.Added - result.Repeated - result.Conflicts - result.Expired
	return lost, l.giveUp(ctx, meta, lost)
}
