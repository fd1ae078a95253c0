package fleet

import (
	"context"
	"time"
)

// demoHosts is the fewest hosts that give every region and panel something to show.
const demoHosts = 8

// Demo loads history for a small fleet, calls ready, and then writes live until ctx ends.
// On a cluster that it has fed before with the same seed, it sends the same samples again, which is harmless.
func Demo(ctx context.Context, writeURLs []string, seed uint64, history time.Duration, ready func() error) error {
	model := DefaultModel()
	model.Seed, model.Late = seed, 0
	now := time.Now()
	w, err := NewWriter(WriterConfig{
		Model: model, To: max(demoHosts, len(writeURLs)), URLs: writeURLs, Protocol: Mixed, Start: now.Add(-history),
	})
	if err != nil {
		return err
	}
	if err := w.Load(ctx, now); ctx.Err() != nil {
		return nil //nolint:nilerr // Being stopped is no failure, at any stage.
	} else if err != nil {
		return err
	}
	if err := ready(); err != nil {
		return err
	}
	return w.Live(ctx)
}
