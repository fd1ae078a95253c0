package collector

import (
	"fmt"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/storage/columns"
)

// NoteReadError returns the error of a read from a summary's panes. If their bytes were damaged, the ledger forgets
// those panes at once, and the query starts again. This copy is then not ready, so another holder's serves.
func (c *Collector) NoteReadError(id SummaryID, err error) error {
	if !columns.IsDamage(err) {
		return err
	}
	c.mu.RLock()
	l := c.ledger(id)
	c.mu.RUnlock()
	if l != nil {
		l.bundle.storing.Lock() // Otherwise the pin could show panes that have been put and have not landed.
		defer l.bundle.storing.Unlock()
		c.update(func() {
			l.panes = c.store.Pin(id.Key)
			l.confirmation.held = nil
			l.damage = err
			c.dropLost(l)
		})
	}
	return fmt.Errorf("%w: %w", err, query.ErrReplaced)
}

// dropLost forgets the panes that the disk has lost, so that lanes pull them again. The caller holds the lock.
func (c *Collector) dropLost(l *ledger) {
	for _, lost := range c.store.Lost(l.summary.Key) {
		l.drop(lost)
		c.reopenBundles()
	}
}
