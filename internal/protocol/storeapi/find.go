package storeapi

import (
	"context"

	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// Find searches a log's table of sources by name.
var Find = Method[string, header.Found]{"raw/find"}

// Find searches every log of samples. With an error, the result is that of the logs that answered.
func (c *Client) Find(ctx context.Context, name string) (found header.Found, _ error) {
	layout, err := c.Layout(ctx)
	if err != nil {
		return found, err
	}
	logs := make([]header.Found, layout.Logs)
	err = eachLog(layout.SampleLogs(), func(_, log int) (err error) {
		logs[log], err = call(ctx, c, Find, log, name)
		return err
	})
	for _, inLog := range logs {
		found = found.Join(inLog)
	}
	return found, err
}
