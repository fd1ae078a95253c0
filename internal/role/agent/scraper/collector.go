package scraper

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// collector is the storage that scrape loops append to. It makes each scrape one write.
type collector struct {
	order       *order
	sourceLabel func() string
	put         func([]rawclient.Series)
	external    atomic.Pointer[labels.Labels]
}

// AppenderV2 implements storage.AppendableV2.
func (c *collector) AppenderV2(ctx context.Context) storage.AppenderV2 {
	a := &appender{collector: c, began: time.Now()}
	if name := c.sourceLabel(); !isChosen(ctx, name) {
		a.reserved = name
	}
	return a
}

type appender struct {
	*collector
	began time.Time
	// reserved is the label that the exporter may not set, if any.
	reserved string
	scraped  []scraped
}

type scraped struct {
	rawclient.Series
	ref storage.SeriesRef
}

func (a *appender) Append(_ storage.SeriesRef, series labels.Labels, _, t int64, v float64, h *histogram.Histogram, fh *histogram.FloatHistogram, opts storage.AppendV2Options) (storage.SeriesRef, error) {
	// A loop tracks staleness by reference, and only for one that is not zero.
	ref := storage.SeriesRef(series.Hash() | 1)
	if a.order.goesBack(ref, t, a.began) {
		return 0, storage.ErrOutOfOrderSample // The loop counts it, logs it and goes on.
	}
	sample := rawclient.Sample{T: t, F: v}
	if h != nil {
		sample.H = h.ToFloat(nil)
	} else if fh != nil {
		sample.H = fh.Copy()
	}
	if sample.H != nil {
		err := sample.H.Validate()
		if err == nil {
			err = native.Normalize(sample.H)
		}
		if err != nil {
			return 0, fmt.Errorf("invalid native histogram %s: %w", series, err)
		}
	}
	a.scraped = append(a.scraped, scraped{rawclient.Series{Labels: series, Samples: []rawclient.Sample{sample}, Metadata: opts.Metadata}, ref})
	return ref, nil
}

func (a *appender) Rollback() error {
	a.scraped = nil
	return nil
}

// Commit checks the order again. A page may have a series twice, and the loop of a target that was removed
// sends its staleness markers late, when a new loop may have taken up its series.
func (a *appender) Commit() error {
	a.order.mu.Lock()
	defer a.order.mu.Unlock()
	batch := make([]rawclient.Series, 0, len(a.scraped))
	builder, ownTimes := labels.NewBuilder(labels.EmptyLabels()), false
	for _, s := range a.scraped {
		taken, describe := a.order.advance(s.ref, s.Samples[0].T, a.began)
		if !taken {
			continue
		}
		if !describe {
			s.Metadata = metadata.Metadata{}
		}
		// The loop's own series come last, at the time of the scrape.
		ownTimes = ownTimes || s.Samples[0].T != a.scraped[len(a.scraped)-1].Samples[0].T
		s.Labels = a.label(s.Labels, builder)
		batch = append(batch, s.Series)
	}
	if a.scraped = nil; len(batch) > 0 {
		a.put(batch)
	}
	if ownTimes {
		a.order.unsaved.Send()
	}
	return nil
}

// label frees the reserved label, and adds the external ones.
func (a *appender) label(series labels.Labels, builder *labels.Builder) labels.Labels {
	external, clashes := *a.external.Load(), series.Has(a.reserved)
	if external.IsEmpty() && !clashes {
		return series
	}
	if builder.Reset(series); clashes {
		moveAside(builder, a.reserved)
	}
	external.Range(func(l labels.Label) {
		if builder.Get(l.Name) == "" {
			builder.Set(l.Name, l.Value)
		}
	})
	return builder.Labels()
}
