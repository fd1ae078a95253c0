package samplelog

import (
	"context"
	"fmt"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

// Comparing samples with blocks takes more memory than adding them does. So a late write that would only just have
// fitted in time, or the repeat of one, would be refused for ever, and hold up its sender's queue.
// Such a write is compared in parts, of which only the verdicts are kept. It is then judged whole, and makes one record.

// comparedParts is how many parts such a write has.
const comparedParts = 16

var errCannotCompare = fmt.Errorf("%w: to compare samples with blocks", memory.ErrShort)

// blockVerdicts says what blocks have at the times of one source's samples in a write.
// A sample is named by its series' index in the write, and its own place among that series' sorted samples.
type blockVerdicts struct {
	// blockChanges is that of the source when the comparison began, once hasBegun. A later change voids the verdicts.
	blockChanges int
	hasBegun     bool
	// isComplete says that every part has been compared.
	isComplete bool

	// starts has the number of each series' first sample. repeats says for each number whether the blocks have that sample.
	starts  []int
	repeats []bool
	// others has the blocks' samples that differ from the write's.
	others map[int]series.Sample
}

func newBlockVerdicts(all []series.Series) *blockVerdicts {
	b := &blockVerdicts{starts: make([]int, len(all)), others: map[int]series.Sample{}}
	count := 0
	for i := range all {
		b.starts[i] = count
		count += len(all[i].Samples)
	}
	b.repeats = make([]bool, count)
	return b
}

// holdFor reports whether the source's blocks are still those that the comparison began with.
func (b *blockVerdicts) holdFor(v view) bool {
	if !b.hasBegun {
		b.blockChanges, b.hasBegun = v.source.blockChanges, true
	}
	return b.blockChanges == v.source.blockChanges
}

func (b *blockVerdicts) note(index, place int, sent, stored series.Sample) {
	if stored.Same(sent) {
		b.repeats[b.starts[index]+place] = true
	} else {
		b.others[b.starts[index]+place] = stored
	}
}

// storedFor returns the sample that blocks have at the time of one that was sent.
func (b *blockVerdicts) storedFor(index, place int, sent series.Sample) (_ series.Sample, found bool) {
	if b.repeats[b.starts[index]+place] {
		return sent, true
	}
	stored, found := b.others[b.starts[index]+place]
	return stored, found
}

// appendInParts is appendSource for samples that cannot all be compared with blocks at once.
func (p *Pending) appendInParts(ctx context.Context, w *Write, r *rules, g *group) error {
	verdicts := newBlockVerdicts(w.Series)
	for indexes := range slices.Chunk(g.indexes, len(g.indexes)/comparedParts+1) {
		err := p.appendCharged(ctx, w, r, &group{source: g.source, indexes: indexes, verdicts: verdicts})
		if err != nil {
			return err
		}
	}
	verdicts.isComplete = true
	return p.appendCharged(ctx, w, r, &group{source: g.source, indexes: g.indexes, verdicts: verdicts})
}

// appendCharged is appendSource with a charge for the group's own samples, which also covers its verdicts.
func (p *Pending) appendCharged(ctx context.Context, w *Write, r *rules, g *group) error {
	charged := memory.Charge{Hold: memory.HoldOf(ctx)}
	defer charged.Release()
	for _, index := range g.indexes {
		err := charged.Grow(2 * int64(series.Bytes(w.Series[index])))
		if err != nil {
			return err
		}
	}
	return p.appendSource(ctx, w, r, g)
}

func cannotCompare(g *group) error {
	return fmt.Errorf("%w, for the source %.200q; raise --max-memory", errCannotCompare, g.source)
}

func blocksHaveChanged(g *group) error {
	return fmt.Errorf("%w: the blocks of the source %.200q have changed meanwhile; retry", errCannotCompare, g.source)
}
