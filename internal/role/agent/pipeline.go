package agent

import (
	"context"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

// An agent's resends have at most maxExtraBatches under way besides one for each log, and one for each ceilingPerBatch of its memory.
const maxExtraBatches, ceilingPerBatch = 8, 32 << 20

// newExtraBatches takes the process's memory ceiling, which is 0 if it has none.
func newExtraBatches(ceiling int64) *semaphore.Weighted {
	if ceiling == 0 {
		return semaphore.NewWeighted(maxExtraBatches)
	}
	return semaphore.NewWeighted(min(ceiling/ceilingPerBatch, maxExtraBatches))
}

// pipeline sends a resend's batches side by side. A log in a bucket acknowledges only ten times a second.
type pipeline struct {
	send  func([]series.Series) error
	room  *semaphore.Weighted
	sends *errgroup.Group
	// failed ends with the first error.
	failed context.Context
}

func (a *Agent) newPipeline(ctx context.Context, send func([]series.Series) error) *pipeline {
	sends, failed := errgroup.WithContext(ctx)
	return &pipeline{send: send, room: a.extraBatches, sends: sends, failed: failed}
}

// start sends a batch in the background if there is room for that, and otherwise at once. It fails if an earlier one has.
func (p *pipeline) start(batch []series.Series) error {
	if p.failed.Err() != nil {
		return context.Cause(p.failed)
	}
	hasRoom := p.room.TryAcquire(1)
	if !hasRoom {
		return p.send(batch)
	}
	p.sends.Go(func() error {
		defer p.room.Release(1)
		return p.send(batch)
	})
	return nil
}

// wait returns once no batch is under way.
func (p *pipeline) wait() error { return p.sends.Wait() }
