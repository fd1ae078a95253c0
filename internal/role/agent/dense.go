package agent

import (
	"fmt"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// Cortex loses samples if a series has over rawclient.MostInBlock late ones in a block, and their chunks overlap.
// They do after any repeat, and whenever they come out of order.

var denseCause = fmt.Sprintf("the series would have over %d samples in two hours, and the raw store can lose late ones past that; "+
	"thin them out, or deal them to several series", rawclient.MostInBlock)

// tooDense returns the late samples of a batch that are past that limit.
func (f *foreign) tooDense(batch []rawclient.Series) (refusals []rawclient.Refusal) {
	var excess map[int][]int64
	// A copy that is damaged knows nothing.
	_ = f.own.local.use(func(store Samples) (err error) {
		excess, err = store.Excess(batch, f.wall.now()-surelyLate)
		return err
	})
	for _, i := range slices.Sorted(maps.Keys(excess)) {
		refusals = append(refusals, rawclient.Refusal{Series: i, Times: excess[i], Cause: denseCause})
	}
	return refusals
}

// denseBlocks returns the blocks in which a series is past the limit, as a live one can be.
func denseBlocks(it chunkenc.Iterator) (dense pane.Spans) {
	block, n := nothing, 0
	for it.Next() != chunkenc.ValNone {
		if !block.Has(it.AtT()) {
			block, n = rawclient.BlockOf(it.AtT()), 0
		}
		if n++; n == rawclient.MostInBlock+1 {
			dense = dense.Union(pane.Set(block))
		}
	}
	return dense
}
