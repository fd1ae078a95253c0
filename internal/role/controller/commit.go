package controller

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
)

// The leader cuts the log after so many records or bytes.
const snapshotRecords, snapshotBytes = 512, 16 << 20

// change commits an edit, and returns once the copy shows it. The edit may run several times, each time on a newer
// state, and its last run counts. After an error that it did not return, it may or may not be committed.
func (c *controller) change(ctx context.Context, edit func(*rules.Change) error) error {
	// A new leader's own clock may be wrong, and would backdate an edit of rules. An engine that is up reports within recent.
	began := time.Now()
	for {
		err := c.commit(ctx, func(s *rules.State) ([]byte, error) {
			return s.Propose(now(), c.self.Run, func(ch *rules.Change) error {
				isUp := func(n plan.Node) bool { return n.Tier == plan.Engine && !n.Down }
				ch.AwaitsEngines = !c.reports.hasEngine() && time.Since(began) < recent && slices.ContainsFunc(s.Catalog().Nodes, isUp)
				ch.EnginesAhead = c.reports.enginesAhead().Milliseconds()
				return edit(ch)
			})
		})
		if !errors.Is(err, rules.ErrUndated) {
			return err
		}
		if !await.Sleep(ctx, 250*time.Millisecond) {
			return wire.Errorf(wire.NotReady, "%v; try again", err)
		}
	}
}

// changeAsLeader is change for a duty. It commits nothing once another controller leads, whatever this one has heard.
func (c *controller) changeAsLeader(ctx context.Context, edit func(*rules.Change)) error {
	return c.change(ctx, func(ch *rules.Change) error {
		if ch.Leader() != c.self {
			return errNotLeader
		}
		edit(ch)
		return nil
	})
}

// commit appends the record that propose makes of the newest state, and tries again while others come first.
func (c *controller) commit(ctx context.Context, propose func(*rules.State) ([]byte, error)) error {
	const calls = 4 // It may wait for another commit, meet a conflict, read, and try again.
	ctx, cancel := context.WithTimeout(ctx, 2*storeTimeout+calls*c.store.Slack())
	defer cancel()
	err := c.committing.Enter(ctx)
	if err != nil {
		return storeError(err)
	}
	defer c.committing.Leave()
	// The log itself checks a record against the newest state. A refusal, or an edit that does nothing, needs a read for that.
	state, newest := c.catalogCopy.current(), false
	for {
		record, refusal := propose(state)
		if (record == nil || refusal != nil) && newest {
			return refusal
		}
		if record != nil && refusal == nil {
			err := c.append(ctx, state, record)
			if !wire.Is(err, storeapi.Conflict) {
				return err
			}
		}
		state, err = c.catalogCopy.read(ctx)
		if err != nil {
			return err
		}
		newest = true
	}
}

// append fails with storeapi.Conflict unless the log ends where a state does.
func (c *controller) append(ctx context.Context, state *rules.State, record []byte) error {
	position, err := c.store.AppendCatalog(ctx, state.Position(), record)
	c.appendFailure.Store(nil)
	switch {
	case wire.Is(err, storeapi.Conflict), wire.Is(err, storeapi.Lacking), wire.Is(err, storeapi.Forgotten):
		return wire.Errorf(storeapi.Conflict, "%v", err)
	case err != nil:
		c.appendFailure.Store(&err)
		return storeError(err)
	}
	c.metrics.commits.Inc()
	// If another call came first, it has brought this record too.
	_, err = c.catalogCopy.apply(state, state, storeapi.CatalogChanges{Records: []storeapi.CatalogRecord{{Position: position, Data: record}}})
	return err
}

// runSnapshots is the duty that replaces the log's records with the state that they have built.
func (c *controller) runSnapshots(ctx context.Context) {
	var covered rules.Tail
	for await.Sleep(ctx, heartbeatEvery) {
		state, leads := c.leading()
		applied := state.Applied()
		if applied.Records < covered.Records { // The copy was built afresh.
			covered = rules.Tail{}
		}
		if !leads || applied.Records-covered.Records < snapshotRecords && applied.Bytes-covered.Bytes < snapshotBytes {
			continue
		}
		err := c.snapshot(ctx, state)
		if err != nil {
			c.warn(ctx, "Cannot store a snapshot of the catalog", err)
			await.Sleep(ctx, 30*time.Second)
			continue
		}
		covered = applied
	}
}

func (c *controller) snapshot(ctx context.Context, state *rules.State) error {
	snapshot, err := state.Snapshot()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	return c.store.SnapshotCatalog(ctx, state.Position(), snapshot)
}
