package store

import (
	"context"

	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog"
)

// importBatch is refused memory before any write is.
func (n *Node) importBatch(ctx context.Context, log *samplelog.Log, batch []byte) (samplelog.ImportResult, error) {
	memory.HoldOf(ctx).Lower()
	err := n.admission.imports.Enter(ctx)
	if err != nil {
		return samplelog.ImportResult{}, err
	}
	defer n.admission.imports.Leave()
	return log.ImportBatch(ctx, batch)
}
