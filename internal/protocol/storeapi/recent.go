package storeapi

import (
	"context"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// The owner of a log of samples answers these, for the engines' mends of recorded points.
var (
	// RecentChanges takes an age, so that the caller's clock need not agree with the owner's.
	RecentChanges = Method[time.Duration, pane.Changes]{"raw/recent-changes"}
	Losses        = Method[wire.Empty, header.Losses]{"raw/losses"}
)

// ChangedWithin returns what has been written to any log in the last while.
func (c *Client) ChangedWithin(ctx context.Context, age time.Duration) (pane.Changes, error) {
	changes, err := callEach(ctx, c, RecentChanges, age)
	return pane.Changes{}.Merge(slices.Concat(changes...)...), err
}

// Losses returns those of each log of samples.
func (c *Client) Losses(ctx context.Context) ([]header.Losses, error) {
	return callEach(ctx, c, Losses, wire.Empty{})
}

func callEach[Request, Reply any](ctx context.Context, c *Client, m Method[Request, Reply], request Request) ([]Reply, error) {
	layout, err := c.Layout(ctx)
	if err != nil {
		return nil, err
	}
	replies := make([]Reply, layout.Logs)
	return replies, eachLog(layout.SampleLogs(), func(_, log int) (err error) {
		replies[log], err = call(ctx, c, m, log, request)
		return err
	})
}
