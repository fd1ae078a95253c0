package store

import (
	"context"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// splits asks for no heartbeat. Raw nodes make this call of themselves, which must not keep an owner that nobody else reaches.
func (n *Node) splits(ctx context.Context, e storeapi.Envelope[wire.Empty]) ([]replica.Split, error) {
	log, err := n.sampleLog(ctx, e.Store, e.Log)
	if err != nil {
		return nil, err
	}
	return log.Splits(), nil
}
