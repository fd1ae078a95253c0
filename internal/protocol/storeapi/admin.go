package storeapi

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// Status describes every log, the catalog's last. With an error, those that did not answer have only their number.
func (c *Client) Status(ctx context.Context) ([]LogStatus, error) {
	layout, err := c.Layout(ctx)
	if err != nil {
		return nil, err
	}
	logs := layout.AllLogs()
	statuses := make([]LogStatus, len(logs))
	err = eachLog(logs, func(place, log int) (err error) {
		statuses[place], err = call(ctx, c, Status, log, wire.Empty{})
		statuses[place].Log = log
		return err
	})
	return statuses, err
}

// ClearGap ends the warnings of a gap.
func (c *Client) ClearGap(ctx context.Context, gap objectlog.Gap) error {
	_, err := call(ctx, c, ClearGap, gap.Log, gap.ID)
	return err
}

// Displaced returns the lost samples of a gap whose places other values have taken.
func (c *Client) Displaced(ctx context.Context, gap objectlog.Gap) (objectlog.Displaced, error) {
	return call(ctx, c, Displaced, gap.Log, gap.ID)
}

// SetRetention says how long every log keeps its samples.
func (c *Client) SetRetention(ctx context.Context, retention time.Duration) error {
	layout, err := c.Layout(ctx)
	if err != nil {
		return err
	}
	return eachLog(layout.SampleLogs(), func(_, log int) error {
		_, err := call(ctx, c, SetRetention, log, retention)
		return err
	})
}

// RepairBlock gives up the samples of a block that cannot be read, in whichever log has it, and returns how many they are.
func (c *Client) RepairBlock(ctx context.Context, id string) (lost int64, _ error) {
	layout, err := c.Layout(ctx)
	if err != nil {
		return 0, err
	}
	repairs := make([]Repair, layout.Logs)
	err = eachLog(layout.SampleLogs(), func(_, log int) (err error) {
		repairs[log], err = call(ctx, c, RepairBlock, log, id)
		return err
	})
	for _, repair := range repairs {
		if repair.Found {
			return repair.LostSamples, nil
		}
	}
	return 0, cmp.Or(err, fmt.Errorf("the store has no block %.100q", id))
}
