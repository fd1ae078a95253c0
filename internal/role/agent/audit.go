package agent

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	// An audit is a read that a distributed store fans out to all its nodes, and 40,000 agents make one each.
	auditInterval = time.Minute
	// syncDelay is how long a foreign raw store is given to get an acknowledged write to its disk.
	syncDelay = 2 * time.Minute
)

// auditClock tells the writer when to audit a foreign raw store.
type auditClock struct {
	writer *writer
	timer  *time.Timer
	// due is nil for a store that needs no audits.
	due       <-chan time.Time
	postponed bool
}

func (c *auditClock) start(ctx context.Context) {
	if c.writer.raw.exposure() > 0 {
		c.timer = time.NewTimer(auditInterval)
		c.due = c.timer.C
		c.writer.audit(ctx)
	}
}

// ring audits, unless the writer was held up. The store is then slow or just back, and the whole fleet's audits are due at once.
func (c *auditClock) ring(ctx context.Context, due time.Time) {
	if c.postponed = !c.postponed && time.Since(due) > attemptTimeout; c.postponed {
		c.timer.Reset(c.writer.intake.spread(auditInterval))
		return
	}
	c.timer.Reset(auditInterval)
	c.writer.audit(ctx)
}

func (c *auditClock) stop() {
	if c.timer != nil {
		c.timer.Stop()
	}
}

// acknowledged is a batch that the raw store said it has, and the batch's last marker.
type acknowledged struct {
	batch    uint64
	position plan.Position
	at       time.Time
}

// expect keeps a batch in the log until a foreign raw store has been seen to hold it for syncDelay.
func (w *writer) expect(batch uint64, markers []rawclient.Marker) {
	if w.raw.exposure() > 0 && len(markers) > 0 {
		w.own.mu.Lock()
		defer w.own.mu.Unlock()
		w.own.unaudited = append(w.own.unaudited, acknowledged{batch, markers[len(markers)-1].Position, time.Now()})
	}
}

// audit checks that the raw store still has the markers it acknowledged, and replays the log if not.
// If the store cannot be asked, the log is kept for the next audit.
func (w *writer) audit(ctx context.Context) {
	pending := w.own.unaudited // only the writer changes it
	positions := make([]plan.Position, len(pending))
	for i, ack := range pending {
		positions[i] = ack.position
	}
	slices.Sort(positions)
	asked := time.Now()
	limited, cancel := context.WithTimeout(ctx, attemptTimeout)
	lost, err := rawclient.Lost(limited, w.raw, w.member, positions)
	cancel()
	if err != nil || lost && w.replay(ctx, pending[0].batch) != nil {
		return
	}
	w.own.mu.Lock()
	defer w.own.mu.Unlock()
	if lost {
		// The replay's marker now stands for all that it sent.
		last := w.own.unaudited[len(w.own.unaudited)-1]
		last.batch = pending[0].batch
		w.own.unaudited = []acknowledged{last}
		return
	}
	w.own.unaudited = slices.DeleteFunc(w.own.unaudited, func(ack acknowledged) bool { return asked.Sub(ack.at) >= syncDelay })
}

// replay sends the log again, from a batch on. Fresh markers follow, since readers may have read the store
// while it lacked the samples. Only ctx makes it give up.
func (w *writer) replay(ctx context.Context, from uint64) error {
	w.logger.Warn("the raw store has lost writes that it acknowledged; sending them again")
	w.metrics.replays.Inc()
	spans := []pane.Span{nothing}
	_, err := w.log.read(func(l logged) error {
		if !l.decided || l.number < from {
			return nil
		}
		kept := occupied(without(l.series, l.refusals))
		spans = append(spans, changedBy(l.markers).Union(clusters(kept))...)
		return w.intake.persist(ctx, countSamples(kept), func(ctx context.Context) error {
			refusals, err := w.raw.Write(ctx, kept, nil)
			// These samples were acknowledged, so no sender will try again.
			if i := slices.IndexFunc(refusals, func(r rawclient.Refusal) bool { return r.ForNow }); i >= 0 {
				return fmt.Errorf("sending lost writes again: %s", refusals[i].Cause)
			}
			return err
		})
	})
	if err != nil {
		return err
	}
	return w.mark(ctx, spans...)
}
