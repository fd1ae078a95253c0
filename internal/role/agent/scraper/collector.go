package scraper

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
)

const (
	// reportRoom is what a write keeps free for the series that report on a scrape, such as up.
	reportRoom = 16
	// sampleBytes is about what a float sample adds to a write besides its labels.
	sampleBytes = 32
)

// collector is the storage that scrape loops append to. It makes each scrape one write.
type collector struct {
	order *order
	put   func(lane, []series.Series)
	// limits has the size of the largest write.
	limits  remotewrite.Limits
	account *memory.Account
}

// AppenderV2 implements storage.AppendableV2.
func (c *collector) AppenderV2(ctx context.Context) storage.AppenderV2 {
	a := &appender{collector: c, began: time.Now(), external: externalLabels(ctx), builder: labels.NewBuilder(labels.EmptyLabels())}
	a.source = c.order.source()
	name := a.source.Name
	if a.lane = laneOf(ctx, name); !isChosen(ctx, name) {
		a.reserved = name
	}
	return a
}

type appender struct {
	*collector
	began  time.Time
	lane   lane
	source labels.Label
	// reserved is the label that the exporter may not set, if any.
	reserved string
	external labels.Labels
	builder  *labels.Builder

	scraped []scraped
	bytes   int
	// charged has a hold from the first series of a scrape to its end.
	charged memory.Share
}

type scraped struct {
	series.Series
	key uint64
}

func (a *appender) Append(_ storage.SeriesRef, all labels.Labels, _, t int64, v float64, h *histogram.Histogram, fh *histogram.FloatHistogram, opts storage.AppendV2Options) (storage.SeriesRef, error) {
	// Two loops may give one exported series different labels, as across a reload. Those are two series, each with its own order.
	all = a.label(all)
	key := orderKey(all, a.source)
	ref := storage.SeriesRef(key | 1) // A loop tracks staleness by reference, and only for one that is not zero.
	back, known := a.order.goesBack(key, t, a.began)
	if back {
		return 0, storage.ErrOutOfOrderSample // The loop counts it, logs it and goes on.
	}
	if !known && value.IsStaleNaN(v) {
		return ref, nil // It ends a series of a scrape that failed, of which nothing was stored.
	}
	sample := series.Sample{T: t, F: v}
	if h != nil {
		sample.H = h.ToFloat(nil)
	} else if fh != nil {
		sample.H = fh.Copy()
	}
	if sample.H != nil {
		err := sample.H.Validate()
		if err == nil {
			err = native.Admit(sample.H)
		}
		if err != nil {
			return 0, fmt.Errorf("invalid native histogram %s: %w", all, err)
		}
		a.bytes += sample.H.Size()
	}
	// The loop then fails the scrape, as it does at a sample_limit: it ends the target's series, and sets up to 0.
	a.bytes += int(all.ByteSize()) + 4*all.Len() + sampleBytes
	if full := len(a.scraped) >= a.limits.Series-reportRoom || a.bytes > a.limits.DecodedBytes; full && !isReport(all) {
		return 0, fmt.Errorf("a scrape may have about %d series and %d MiB; drop some with metric_relabel_configs", a.limits.Series, a.limits.DecodedBytes>>20)
	}
	if a.charged.Hold == nil {
		a.charged = memory.Share{Hold: a.account.Open(memory.Upkeep, func(error) {})}
	}
	// What ends a failed scrape's series, or reports on it, must get through.
	if err := a.charged.Cover(int64(3*a.bytes + scrapedBytes*len(a.scraped))); err != nil && !isReport(all) && !value.IsStaleNaN(v) {
		return 0, err
	}
	a.scraped = append(a.scraped, scraped{series.Series{Labels: all, Samples: []series.Sample{sample}, Metadata: opts.Metadata}, key})
	return ref, nil
}

func (a *appender) Rollback() error {
	a.scraped, a.bytes = nil, 0
	a.release()
	return nil
}

func (a *appender) release() {
	a.charged.Hold.Close()
	a.charged = memory.Share{}
}

// Commit checks the order again. A page may have a series twice, and the loop of a target that was removed
// sends its staleness markers late, when a new loop may have taken up its series.
func (a *appender) Commit() error {
	defer a.release()
	a.order.mu.Lock()
	defer a.order.mu.Unlock()
	batch := make([]series.Series, 0, len(a.scraped))
	for _, s := range a.scraped {
		taken, describe := a.order.advance(s.key, s.Samples[0].T, a.began)
		if !taken {
			continue
		}
		if !describe {
			s.Metadata = metadata.Metadata{}
		}
		batch = append(batch, s.Series)
	}
	if a.scraped = nil; len(batch) > 0 {
		a.put(a.lane, batch)
	}
	return nil
}

// isReport reports whether a loop writes a series even when the scrape fails.
func isReport(series labels.Labels) bool {
	name := series.Get(model.MetricNameLabel)
	return name == "up" || strings.HasPrefix(name, "scrape_")
}

// label frees the reserved label, and adds the external ones.
func (a *appender) label(series labels.Labels) labels.Labels {
	external, builder, clashes := a.external, a.builder, series.Has(a.reserved)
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
