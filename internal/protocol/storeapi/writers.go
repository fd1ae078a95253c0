package storeapi

import (
	"context"
	"time"

	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// Writers sums up a log's table of sources by shard, for the sources and agents that have written within some time of its newest record.
var Writers = Method[time.Duration, map[int]header.ShardWriters]{"raw/writers"}

// Writers returns what each log of samples answers, by number. With an error, those that did not answer are nil.
func (c *Client) Writers(ctx context.Context, within time.Duration) ([]map[int]header.ShardWriters, error) {
	layout, err := c.Layout(ctx)
	if err != nil {
		return nil, err
	}
	logs := make([]map[int]header.ShardWriters, layout.Logs)
	err = eachLog(layout.SampleLogs(), func(_, log int) (err error) {
		logs[log], err = call(ctx, c, Writers, log, within)
		return err
	})
	return logs, err
}
