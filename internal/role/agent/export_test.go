package agent

import (
	"context"

	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/role/agent/disk"
)

// Querier reads the agent's copy, whatever the holdings say of it.
func (a *Agent) Querier(from, to int64) (q storage.Querier, err error) {
	err = a.local.use(func(store disk.Samples) error {
		q, err = store.Querier(from, to)
		return err
	})
	return q, err
}

// FindDamage acts as a read does that meets a damaged sample.
func (a *Agent) FindDamage() {
	a.local.damaged.Store(true)
	a.local.unusable.Store(true)
	a.local.found.Send()
}

// NewestScraped is what the scraper of a process that begins now is given.
func (a *Agent) NewestScraped(ctx context.Context, scraped ...series.Series) ([]int64, error) {
	return a.newestScraped(ctx, scraped, a.now())
}
