package storeapi

import (
	"context"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
)

const (
	// CheckInterval is how often an agent asks each of its logs what that has lost, even if it writes nothing.
	CheckInterval = time.Minute
	// MendingQuiet is how long no sample must come back before every agent that can reach the store has sent all that it owes.
	MendingQuiet = 2 * CheckInterval

	mendingPoll = 10 * time.Second
)

// AwaitMending returns once the store has answered for MendingQuiet, and taken no sample back in that time.
// It counts answered polls, so neither a pause of the store nor a wrong clock shortens the wait.
func (c *Client) AwaitMending(ctx context.Context) error {
	last, err := c.mendedSamples(ctx)
	if err != nil {
		return err
	}
	for quiet := time.Duration(0); quiet < MendingQuiet; {
		if !await.Sleep(ctx, mendingPoll) {
			return ctx.Err()
		}
		counts, err := c.mendedSamples(ctx)
		if err != nil {
			return err
		}
		quiet += mendingPoll
		if !slices.Equal(counts, last) {
			quiet, last = 0, counts
		}
	}
	return nil
}

// mendedSamples returns how many samples each log has taken back.
func (c *Client) mendedSamples(ctx context.Context) ([]int64, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute) // This outlasts a takeover.
	defer cancel()
	layout, err := c.Layout(ctx)
	if err != nil {
		return nil, err
	}
	counts := make([]int64, layout.Logs)
	err = eachLog(layout.SampleLogs(), func(_, log int) error {
		table, err := c.Sources(ctx, log, SourcesRequest{})
		for _, row := range table.Sources {
			counts[log] += row.Mended
		}
		return err
	})
	return counts, err
}
