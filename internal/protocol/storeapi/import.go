package storeapi

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog"
)

// importPatience is how long a batch is offered to an owner that is busy.
const importPatience = 2 * time.Minute

// Import takes an encoded samplelog.Batch. The owner of a log of samples answers it.
var Import = Method[[]byte, samplelog.ImportResult]{"raw/import"}

// Import adds an encoded samplelog.Batch to a log durably: all of it, or none.
// If a reply is lost on the way, the next attempt counts the samples as repeated.
func (c *Client) Import(ctx context.Context, log int, batch []byte) (samplelog.ImportResult, error) {
	giveUp := time.Now().Add(importPatience)
	for {
		result, err := call(ctx, c, Import, log, batch)
		if !wire.Is(err, wire.Busy) || time.Now().After(giveUp) {
			return result, err
		}
		await.Sleep(ctx, rand.N(2*longestPause))
	}
}
