package controller

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/role/controller/store"
)

const (
	// batchRecords and batchBytes are where a batch closes. A caller keeps one edit within them too.
	batchRecords = 1000
	batchBytes   = 1 << 20
	// batchGap lets edits gather, so a storm of them makes a bounded number of commits and markers.
	batchGap = 10 * time.Millisecond
)

// edit is a change that waits for its batch.
type edit struct {
	size
	// apply may run several times, each time on a newer state. Its last run is the one that counts.
	apply func(*rules.Change) error
	done  chan error
}

// size estimates what an edit writes.
type size struct{ records, bytes int }

func (s size) plus(t size) size { return size{s.records + t.records, s.bytes + t.bytes} }
func (s size) full() bool       { return s.records >= batchRecords || s.bytes >= batchBytes }

// change commits an edit, and returns once this replica's copy shows it. After an error that apply did not
// return, the edit may or may not be committed. apply never runs after change has returned.
func (c *controller) change(ctx context.Context, s size, apply func(*rules.Change) error) error {
	e := &edit{size: s, apply: apply, done: make(chan error, 1)}
	select {
	case c.edits <- e:
		return <-e.done
	case <-ctx.Done():
		return ctx.Err()
	}
}

// do is change for a small edit that cannot be refused.
func (c *controller) do(ctx context.Context, apply func(*rules.Change)) error {
	return c.change(ctx, size{records: 1}, func(ch *rules.Change) error {
		apply(ch)
		return nil
	})
}

func (c *controller) commitEdits(ctx context.Context) {
	for {
		var batch []*edit
		select {
		case e := <-c.edits:
			batch = append(batch, e)
		case <-ctx.Done():
			return
		}
	gather:
		for total := batch[0].size; !total.full(); {
			select {
			case e := <-c.edits:
				batch, total = append(batch, e), total.plus(e.size)
			default:
				break gather
			}
		}
		refusals := make([]error, len(batch))
		err := c.commit(ctx, c.sync, func(ch *rules.Change) {
			for i, e := range batch {
				refusals[i] = e.apply(ch)
			}
		})
		for i, e := range batch {
			if err != nil {
				refusals[i] = err
			}
			e.done <- refusals[i]
		}
		await.Sleep(ctx, batchGap)
	}
}

// commit makes one change to the state that sync brings up to date, trying again while others come first.
func (c *controller) commit(ctx context.Context, sync func(context.Context) error, apply func(*rules.Change)) error {
	ctx, cancel := context.WithTimeout(ctx, 2*storeTimeout)
	defer cancel()
	for {
		if err := sync(ctx); err != nil {
			return err
		}
		base, writes, err := c.propose(apply)
		if err != nil || len(writes) == 0 {
			return err
		}
		revision, err := c.store.Commit(ctx, base, writes)
		if errors.Is(err, store.ErrConflict) {
			continue
		}
		if err != nil {
			return fmt.Errorf("cannot commit to the catalog: %w", err)
		}
		c.metrics.commits.Inc()
		return c.replica.awaitRevision(ctx, revision)
	}
}

func (c *controller) propose(apply func(*rules.Change)) (base int64, writes []store.Write, err error) {
	c.replica.mu.Lock()
	defer c.replica.mu.Unlock()
	if c.replica.state == nil {
		return 0, nil, errJoining
	}
	writes, err = c.replica.state.Propose(c.now(), apply)
	return c.replica.state.Revision(), writes, err
}
