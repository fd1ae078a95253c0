package scraper

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"sync"
	"time"

	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/storage/statefile"
)

const (
	// describeEvery is how often a series carries its metadata.
	describeEvery = 10 * time.Minute
	// forgetAfter frees the series that are no longer scraped.
	forgetAfter = time.Hour
	// saveEvery is the shortest time between two saves.
	saveEvery = 5 * time.Second
)

// order has the newest time of each scraped series. The raw store takes samples in any order, so after a clock is set back,
// a counter's new values would land between its old ones and read as resets. Like Prometheus, the agent drops them.
//
// It is shared by all loops, because a series can move from one to another.
type order struct {
	file statefile.File[map[storage.SeriesRef]int64]
	log  *slog.Logger
	// unsaved is sent after a scrape that had an exporter's own timestamps. The agent's clock seldom goes back
	// while it is down, so for other scrapes it is enough to save at the end.
	unsaved await.Signal

	mu     sync.Mutex
	series map[storage.SeriesRef]seen
	swept  time.Time
}

// seen has the time of a series' newest sample, and when it was last described and last scraped, in Unix milliseconds.
type seen struct{ newest, described, scraped int64 }

func openOrder(path string, log *slog.Logger) *order {
	o := &order{
		file: statefile.File[map[storage.SeriesRef]int64](path), log: log, unsaved: await.NewSignal(),
		series: map[storage.SeriesRef]seen{}, swept: time.Now(),
	}
	saved, err := o.file.Load()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Warn("starting without the newest times of scraped series", "err", err)
	}
	for ref, newest := range saved {
		o.series[ref] = seen{newest: newest, scraped: o.swept.UnixMilli()}
	}
	return o
}

// visit returns what is known of a series that is being scraped. The caller holds mu.
func (o *order) visit(ref storage.SeriesRef, now time.Time) seen {
	s, known := o.series[ref]
	// A time so far ahead came from a clock that has since been set right, and the raw store refused its sample.
	if !known || s.newest > now.Add(remotewrite.DefaultFuture).UnixMilli() {
		s.newest = -1
	}
	s.scraped = now.UnixMilli()
	return s
}

// goesBack reports whether a sample is older than its series' newest.
func (o *order) goesBack(ref storage.SeriesRef, t int64, now time.Time) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	s := o.visit(ref, now)
	if t < s.newest {
		o.series[ref] = s
	}
	return t < s.newest
}

// advance takes a sample if it is its series' newest, and says whether it should carry metadata. The caller holds mu.
func (o *order) advance(ref storage.SeriesRef, t int64, now time.Time) (taken, describe bool) {
	s := o.visit(ref, now)
	if taken = t > s.newest; taken {
		s.newest = t
		if describe = now.UnixMilli()-s.described >= describeEvery.Milliseconds(); describe {
			s.described = now.UnixMilli()
		}
	}
	o.series[ref] = s
	if now.Sub(o.swept) > forgetAfter/4 {
		o.swept = now
		maps.DeleteFunc(o.series, func(_ storage.SeriesRef, s seen) bool { return s.scraped < now.Add(-forgetAfter).UnixMilli() })
	}
	return taken, describe
}

// keepSaved returns when ctx ends.
func (o *order) keepSaved(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-o.unsaved:
			o.save()
			await.Sleep(ctx, saveEvery)
		}
	}
}

func (o *order) save() {
	o.mu.Lock()
	newest := make(map[storage.SeriesRef]int64, len(o.series))
	for ref, s := range o.series {
		newest[ref] = s.newest
	}
	o.mu.Unlock()
	if err := o.file.Save(newest); err != nil {
		o.log.Warn("cannot save the newest times of scraped series", "err", err)
	}
}
