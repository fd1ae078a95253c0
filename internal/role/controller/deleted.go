package controller

import (
	"context"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
)

// A store that deletes samples tells nobody, and agents keep theirs for as long as a plan needs them. The retention that the
// controller knows of covers the usual case. These checks find what was deleted under another.

// deleting is a raw store that deletes old samples. One in memory does not.
type deleting interface {
	Syncs() bool
	Deleted(context.Context) (int64, error)
	NextStamp(ctx context.Context, id string, from plan.Position) (plan.Position, error)
}

// recordDeleted asks the embedded store what an earlier retention has deleted.
func (c *controller) recordDeleted(ctx context.Context) error {
	store, ok := c.raw.(deleting)
	if !ok || !store.Syncs() {
		return nil
	}
	asking, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	through, _ := store.Deleted(asking) // one of an earlier release does not say, and other checks report one that is down
	return c.commit(ctx, c.catchUp, func(ch *rules.Change) { ch.Deleted(through) })
}

// watchOldestStamp finds out how much another store really keeps. It has been stamped every 10 minutes,
// so when the oldest stamp goes, so have the samples up to the next.
func (c *controller) watchOldestStamp(ctx context.Context) error {
	store, ok := c.raw.(deleting)
	if !ok || store.Syncs() {
		return nil
	}
	var (
		was     rules.Binding
		known   plan.Position
		current bool
	)
	if err := c.lead(ctx, func(s *rules.State) { was, known, current = s.Binding(), s.OldestStamp(), s.Current() }); err != nil || !current || was.ID == "" {
		return err
	}
	reading, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	oldest, err := store.NextStamp(reading, was.ID, known)
	if err != nil || oldest <= known {
		return err
	}
	return c.do(ctx, func(ch *rules.Change) {
		if ch.Binding() == was {
			ch.SawOldestStamp(oldest, syncedAfter)
		}
	})
}
