package samplelog

import (
	"context"
	"fmt"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

// Comparing samples with blocks takes more memory than adding them did. So the repeat of a write that only just fitted
// would be refused for ever, and hold up its sender's queue. It is judged in parts instead. That would tear a write
// which adds samples, so no part may add any.

// repeatParts is how many parts such a write has.
const repeatParts = 16

var errCannotCompare = fmt.Errorf("%w: to compare samples with blocks", memory.ErrShort)

// appendRepeat queues one empty record for a source's samples, and fails if the log lacks any that it would take.
func (p *Pending) appendRepeat(ctx context.Context, w *Write, r *rules, g *group) error {
	parts := slices.Collect(slices.Chunk(g.indexes, len(g.indexes)/repeatParts+1))
	for i, indexes := range parts {
		part := &group{source: g.source, indexes: indexes, onlyRepeats: true, hasSequel: i < len(parts)-1}
		err := p.appendPart(ctx, w, r, part)
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *Pending) appendPart(ctx context.Context, w *Write, r *rules, part *group) error {
	share := memory.Share{Hold: memory.HoldOf(ctx)}
	defer share.Release()
	for _, index := range part.indexes {
		err := share.Grow(2 * int64(series.Bytes(w.Series[index])))
		if err != nil {
			return err
		}
	}
	return p.appendSource(ctx, w, r, part)
}

func cannotCompare(g *group) error {
	return fmt.Errorf("%w, for the source %.200q; raise --max-memory", errCannotCompare, g.source)
}
