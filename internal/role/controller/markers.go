package controller

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	rawTimeout = 10 * time.Second
	// overlapAfter is how long one marker's write holds back the next.
	overlapAfter = 250 * time.Millisecond
	// remarkAfter keeps the newest marker young enough for the raw store to accept again, and to retain.
	remarkAfter = 12 * time.Hour
)

// marks is what this replica knows of the catalog's markers in the raw store.
type marks struct {
	mu     sync.Mutex
	newest plan.Position
	// next is the marker that callers are waiting to have begun, or nil. wanted says that there is one.
	next    *marking
	wanted  await.Signal
	heralds *rate.Limiter

	writing await.Gate // held while a generation's is written
	// generation is the position of the newest marker of a generation.
	generation atomic.Int64
}

// marking is one write of a catalog marker. err is set before done is closed.
type marking struct {
	position plan.Position
	done     chan struct{}
	err      error
}

// mark returns once the raw store has a catalog marker at or after a committed position.
// Callers that wait together share one marker.
func (c *controller) mark(ctx context.Context, position plan.Position) (err error) {
	c.marks.mu.Lock()
	if position <= c.marks.newest {
		c.marks.mu.Unlock()
		return nil
	}
	if c.marks.next == nil {
		c.marks.next = &marking{done: make(chan struct{})}
		c.marks.wanted.Send()
	}
	m := c.marks.next
	m.position = max(m.position, position)
	c.marks.mu.Unlock()
	select {
	case <-m.done:
		err = m.err
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		return wire.Errorf(wire.Unavailable, "the controller cannot mark a change of the catalog in the raw store: %v", err)
	}
	return nil
}

// writeMarkers is the duty that serves mark. A write is not tied to a caller, because in a queue the first is the one
// about to give up. Slow writes overlap, so a caller waits for one write and not for two.
func (c *controller) writeMarkers(ctx context.Context) {
	var writes sync.WaitGroup
	defer writes.Wait()
	for {
		select {
		case <-c.marks.wanted:
		case <-ctx.Done():
			return
		}
		c.marks.mu.Lock()
		m, newest := c.marks.next, c.marks.newest
		c.marks.next = nil
		c.marks.mu.Unlock()
		writes.Go(func() {
			if m.position > newest {
				m.err = c.announce(ctx, m.position)
			}
			close(m.done)
		})
		await.SleepUnless(ctx, overlapAfter, m.done)
	}
}

// announce heralds a position and then marks it. It takes a later one only if that is there before the heralds.
func (c *controller) announce(ctx context.Context, position plan.Position) error {
	_ = c.replica.peek(func(s *rules.State) { position = max(position, s.Catalog().Position) }) // the given one will do
	if err := c.herald(ctx); err != nil {
		return err
	}
	return c.writeMarker(ctx, position)
}

func (c *controller) writeMarker(ctx context.Context, position plan.Position) error {
	ctx, cancel := context.WithTimeout(ctx, rawTimeout)
	defer cancel()
	if _, err := c.raw.Write(ctx, nil, &rawclient.Marker{Writer: plan.CatalogWriter, Position: position, Changed: pane.Span{From: 1}}); err != nil {
		return err
	}
	c.marks.mu.Lock()
	defer c.marks.mu.Unlock()
	c.marks.newest = max(c.marks.newest, position)
	return nil
}

func (m *marks) last() plan.Position {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.newest
}

// markDecisions returns once the raw store would give away a disk that lacks a decision made before the call.
func (c *controller) markDecisions(ctx context.Context) error {
	var position plan.Position
	err := c.replica.peek(func(s *rules.State) { position = s.Position() })
	if err == nil && position != 0 {
		err = c.markGeneration(ctx, position)
	}
	if err != nil {
		return wire.Errorf(wire.Unavailable, "the change is made, but the raw store has no record of it yet, so a controller's old disk could undo it; try again: %v", err)
	}
	return nil
}

// markGeneration returns once the raw store has a marker of the decision that was made at a position.
func (c *controller) markGeneration(ctx context.Context, position plan.Position) error {
	ctx, cancel := context.WithTimeout(ctx, rawTimeout)
	defer cancel()
	if err := c.marks.writing.Enter(ctx); err != nil {
		return err
	}
	defer c.marks.writing.Leave()
	if int64(position) > c.marks.generation.Load() {
		if _, err := c.raw.Write(ctx, nil, &rawclient.Marker{Writer: plan.GenerationWriter, Position: position, Changed: pane.Span{From: 1}}); err != nil {
			return err
		}
		c.marks.generation.Store(int64(position))
	}
	return nil
}

// keepMarked marks the changes that no caller waits for.
func (c *controller) keepMarked(ctx context.Context) {
	for await.Sleep(ctx, time.Second) {
		var position, newest plan.Position
		if c.lead(ctx, func(s *rules.State) { position, newest = s.Catalog().Position, s.Position() }) != nil {
			continue
		}
		var err error
		if newest != 0 && c.now()-int64(cmp.Or(position, newest)) > remarkAfter.Milliseconds() {
			err = c.do(ctx, (*rules.Change).Advance)
		} else if err = c.mark(ctx, position); err == nil && newest > position {
			err = c.markGeneration(ctx, newest)
		}
		if err != nil {
			c.warn(ctx, "Cannot mark the catalog", err)
			await.Sleep(ctx, 5*time.Second)
		}
	}
}

// newestMarker returns the position of a writer's newest marker after a position, or 0.
func (c *controller) newestMarker(ctx context.Context, writer string, after plan.Position) (plan.Position, error) {
	ctx, cancel := context.WithTimeout(ctx, rawTimeout)
	defer cancel()
	markers, err := c.raw.Markers(ctx, writer, after)
	if err != nil || len(markers) == 0 {
		return 0, err
	}
	return markers[len(markers)-1].Position, nil
}

// vouch decides whether the copy may be served. It looks whenever the copy is in doubt, and after each election,
// which is when replicas with old disks could drop a commit. It fails only if the options contradict the catalog.
func (c *controller) vouch(ctx context.Context) error {
	var (
		checkedUnder, logged string
		living               *rules.State // the copy for which this replica has begun a life
	)
	for ok := true; ok; ok = await.Sleep(ctx, retryAfter) {
		_ = c.replica.awaitRevision(ctx, 0) // fails only when the context ends
		leader := c.store.Leader()
		if c.replica.trouble() == nil && (leader == checkedUnder || leader == "") {
			await.Sleep(ctx, 4*retryAfter)
			continue
		}
		var state *rules.State
		if c.replica.peek(func(s *rules.State) { state = s }) != nil {
			continue
		}
		live := func(ctx context.Context) (err error) {
			if state != living {
				if err = c.beginLife(ctx); err == nil {
					living = state
				}
			}
			return err
		}
		// The first bind mends or refuses a catalog's store, and the second ties a catalog that register has just made.
		var err error
		for _, step := range []func(context.Context) error{live, c.bind, c.compare, c.losses.noteCopy, c.probeStore, c.requireTenant, c.register, c.bind} {
			if err = step(ctx); err != nil {
				break
			}
		}
		if err == nil {
			_ = c.recordRetention(ctx) // the leader keeps trying
		}
		if wire.Is(err, wire.Invalid) {
			return err
		}
		c.replica.update(func() {
			// An outage of the raw store takes away nothing that was known.
			if c.replica.state == state && (c.replica.doubt != nil || wire.Is(err, wire.NotReady)) {
				c.replica.doubt = err
			}
		})
		switch {
		case err == nil:
			checkedUnder, logged = leader, ""
		case err.Error() != logged:
			c.warn(ctx, "Cannot vouch for the catalog", err)
			logged = err.Error()
		case wire.Is(err, wire.NotReady):
			await.Sleep(ctx, 2*time.Second)
		default:
			await.Sleep(ctx, 2*retryAfter)
		}
	}
	return ctx.Err()
}

// compare fails with wire.NotReady if the raw store has a marker of a change that the catalog lacks.
func (c *controller) compare(ctx context.Context) error {
	var position plan.Position
	current := func() error {
		return cmp.Or(c.catchUp(ctx), c.replica.peek(func(s *rules.State) { position = s.Position() }))
	}
	if err := current(); err != nil {
		return err
	}
	var marked plan.Position
	for _, writer := range []string{plan.CatalogWriter, plan.GenerationWriter} {
		newest, err := c.newestMarker(ctx, writer, position)
		if err != nil {
			return wire.Errorf(wire.Unavailable, "the controller cannot check its catalog against the raw store: %v", err)
		}
		marked = max(marked, newest)
	}
	// A change is committed before it is marked, so a catalog that is read after the markers has them all.
	if err := current(); err != nil || marked <= position {
		return err
	}
	if plan.Position(c.options.AbandonCatalog) == marked {
		c.log.Warn("Abandoning lost changes of the catalog", "have", position, "marked", marked)
		return c.commit(ctx, c.catchUp, func(ch *rules.Change) { ch.Abandon(marked) })
	}
	return wire.Errorf(wire.NotReady, "the catalog is older than the cluster: it is at position %d, and the raw store has seen %d (%s). "+
		"The controllers' disks were lost or restored, or the raw store is another cluster's. "+
		"Stop the controllers, give them the newest disk that any of them had and empty the others, and start them. "+
		"If there is none, start the controllers with --abandon-catalog=%d, and install the queries again. "+
		"No sample is lost, but earlier times are then served from raw",
		position, marked, time.UnixMilli(int64(marked)).UTC().Format(time.RFC3339), marked)
}

// register records this replica's address, which also creates the catalog of a new cluster.
func (c *controller) register(ctx context.Context) error {
	labels := plan.SourceLabels(c.options.SourceLabels)
	if len(labels) == 0 {
		labels = plan.DefaultSourceLabels()
	}
	if c.replica.trouble() != nil {
		c.askPeers(ctx) // no change is made by an unchecked clock
	}
	var fixed plan.SourceLabels
	err := c.commit(ctx, c.catchUp, func(ch *rules.Change) {
		ch.RegisterReplica(c.node.ID, c.node.URL, labels, c.newLife(ch.State))
		fixed = ch.Catalog().SourceLabels
	})
	if err == nil && len(c.options.SourceLabels) > 0 && !slices.Equal(fixed, labels) {
		return wire.Errorf(wire.Invalid, "--source-labels is %v, but this cluster was created with %v and cannot change; leave the flag out",
			labels, fixed)
	}
	return err
}
