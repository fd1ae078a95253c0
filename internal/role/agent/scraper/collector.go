package scraper

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	// describeEvery is how often a series carries its metadata.
	describeEvery = 10 * time.Minute
	// forgetAfter frees series that ended with no staleness marker.
	forgetAfter = time.Hour
)

// collector is the storage that scrape loops append to. It makes each scrape one write.
type collector struct {
	external labels.Labels
	put      func([]rawclient.Series)

	mu sync.Mutex
	// seen is shared by all loops, because a series can move from one to another.
	seen  map[storage.SeriesRef]seen
	swept time.Time
}

type seen struct{ newest, described int64 }

func newCollector(external labels.Labels, put func([]rawclient.Series)) *collector {
	return &collector{external: external, put: put, seen: map[storage.SeriesRef]seen{}, swept: time.Now()}
}

// AppenderV2 implements storage.AppendableV2.
func (c *collector) AppenderV2(context.Context) storage.AppenderV2 { return &appender{collector: c} }

type appender struct {
	*collector
	scraped []scraped
}

type scraped struct {
	rawclient.Series
	ref storage.SeriesRef
	// inOrder is set on staleness markers and on up. A loop whose target was removed sends its markers late,
	// and they must not end a series that a new loop has taken up.
	inOrder bool
}

func (a *appender) Append(_ storage.SeriesRef, series labels.Labels, _, t int64, v float64, h *histogram.Histogram, fh *histogram.FloatHistogram, opts storage.AppendV2Options) (storage.SeriesRef, error) {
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
	// A loop tracks staleness by reference, and only for one that is not zero.
	ref := storage.SeriesRef(series.Hash() | 1)
	a.scraped = append(a.scraped, scraped{rawclient.Series{Labels: series, Samples: []rawclient.Sample{sample}, Metadata: opts.Metadata}, ref, opts.RejectOutOfOrder})
	return ref, nil
}

func (a *appender) Rollback() error {
	a.scraped = nil
	return nil
}

func (a *appender) Commit() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	batch := make([]rawclient.Series, 0, len(a.scraped))
	builder := labels.NewBuilder(labels.EmptyLabels())
	for _, s := range a.scraped {
		last, t := a.seen[s.ref], s.Samples[0].T
		if s.inOrder && t <= last.newest {
			continue
		}
		if now.UnixMilli()-last.described < describeEvery.Milliseconds() {
			s.Metadata = metadata.Metadata{}
		} else {
			last.described = now.UnixMilli()
		}
		if a.seen[s.ref] = (seen{max(t, last.newest), last.described}); s.Samples[0].Stale() {
			delete(a.seen, s.ref)
		}
		if !a.external.IsEmpty() {
			builder.Reset(s.Labels)
			a.external.Range(func(l labels.Label) {
				if !s.Labels.Has(l.Name) {
					builder.Set(l.Name, l.Value)
				}
			})
			s.Labels = builder.Labels()
		}
		batch = append(batch, s.Series)
	}
	if now.Sub(a.swept) > forgetAfter {
		a.swept = now
		maps.DeleteFunc(a.seen, func(_ storage.SeriesRef, s seen) bool { return s.described < now.Add(-forgetAfter).UnixMilli() })
	}
	if a.scraped = nil; len(batch) > 0 {
		a.put(batch)
	}
	return nil
}
