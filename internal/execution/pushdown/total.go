package pushdown

import (
	"context"
	"sync"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// maxBytes is the most that the panes of one reply may take. An engine gets one from each log.
const maxBytes = 64 << 20

// total merges the results of a request's batches. It is safe for concurrent use.
type total struct {
	mu sync.Mutex
	// mergers has one for each want.
	mergers []*summary.Merger
	samples int64
	// charged is given back when the request ends, since the reply is made of it.
	charged memory.Charge
}

func newTotal(ctx context.Context, request pull.LogPanesRequest) *total {
	t := &total{charged: memory.Charge{Hold: memory.HoldOf(ctx)}}
	for _, want := range request.Wants {
		t.mergers = append(t.mergers, summary.NewMerger(want.Summary(request.Plan), want.Times(request.Plan), plan.Aggregator))
	}
	return t
}

func (t *total) add(results []pull.Result) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	var bytes int64
	for i, result := range results {
		for _, block := range result.Blocks {
			err := t.mergers[i].Add(block)
			if err != nil {
				return err
			}
		}
		t.samples += result.Samples
		bytes += t.mergers[i].Bytes()
	}
	if bytes > maxBytes {
		return wire.Errorf(wire.TooLarge, "the query's panes take over %d MiB on a raw node", maxBytes>>20)
	}
	return t.charged.Cover(2 * bytes) // The blocks are a copy.
}

func (t *total) results() ([]pull.Result, error) {
	results := make([]pull.Result, len(t.mergers))
	for i, merger := range t.mergers {
		block, err := merger.Block()
		if err != nil {
			return nil, err
		}
		results[i].Blocks = []*summary.Block{block}
	}
	results[0].Samples = t.samples
	return results, nil
}
