package scraper

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/metadata"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/await"
)

const (
	describeAgain = 15 * time.Second
	// maxDescriptions bounds those that wait. Others come again with a later scrape.
	maxDescriptions = 10_000
)

// describer stores the metadata of scrapes apart from their samples. It changes seldom, so it is not sent
// with each scrape, and samples never wait for it.
type describer struct {
	write   func(context.Context, []series.Series) ([]series.Refusal, error)
	arrived await.Signal

	mu      sync.Mutex
	waiting map[description]series.Series
}

type description struct {
	family string
	metadata.Metadata
}

func newDescriber(opts Options) *describer {
	return &describer{write: opts.Write, arrived: await.NewSignal(), waiting: map[description]series.Series{}}
}

// add takes the series that have only metadata.
func (d *describer) add(series []series.Series) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, s := range series {
		if len(s.Samples) == 0 && len(d.waiting) < maxDescriptions {
			d.waiting[description{s.Family(), s.Metadata}] = s
			d.arrived.Send()
		}
	}
}

// run returns when ctx ends.
func (d *describer) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.arrived:
		}
		d.mu.Lock()
		series := slices.Collect(maps.Values(d.waiting))
		clear(d.waiting)
		d.mu.Unlock()
		if _, err := d.write(ctx, series); err != nil && await.Sleep(ctx, describeAgain) {
			d.add(series)
		}
	}
}
