package storeapi

import (
	"context"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/cardinality"
)

// The owner of a log of samples answers these.
var (
	SetLimits = Method[cardinality.Limits, wire.Empty]{"raw/limits"}
	Teams     = Method[wire.Empty, TeamsReply]{"raw/teams"}
	// Cardinality takes how many of each list are wanted.
	Cardinality = Method[int, cardinality.Report]{"raw/cardinality"}
)

// TeamsReply has a log's limits, and its active series by team.
type TeamsReply struct {
	Limits cardinality.Limits
	Series map[string]int64
	// Others counts those that Series leaves out.
	Others int64 `cbor:",omitempty"`
	// Partial says that a new owner is still counting.
	Partial bool `cbor:",omitempty"`
}

// askSampleLogs returns each one's reply, by number. With an error, those that did not answer are nil.
func askSampleLogs[Request, Reply any](ctx context.Context, c *Client, method Method[Request, Reply], request Request) ([]*Reply, error) {
	layout, err := c.Layout(ctx)
	if err != nil {
		return nil, err
	}
	replies := make([]*Reply, layout.Logs)
	err = eachLog(layout.SampleLogs(), func(_, log int) error {
		reply, err := call(ctx, c, method, log, request)
		if err == nil {
			replies[log] = &reply
		}
		return err
	})
	return replies, err
}

// SetLimits gives every log new limits on series.
func (c *Client) SetLimits(ctx context.Context, limits cardinality.Limits) error {
	_, err := askSampleLogs(ctx, c, SetLimits, limits)
	return err
}

// Teams returns what each log of samples answers, by number. With an error, those that did not answer are nil.
func (c *Client) Teams(ctx context.Context) ([]*TeamsReply, error) {
	return askSampleLogs(ctx, c, Teams, wire.Empty{})
}

// Cardinality reports where the store's series are, with enough for the first few of each list.
func (c *Client) Cardinality(ctx context.Context, limit int) (cardinality.Report, error) {
	replies, err := askSampleLogs(ctx, c, Cardinality, limit)
	if err != nil {
		return cardinality.Report{}, err
	}
	return cardinality.Merge(replies)
}
