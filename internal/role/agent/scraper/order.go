package scraper

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/scrape"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
)

const (
	// describeEvery is how often a series carries its metadata.
	describeEvery = 10 * time.Minute
	// forgetAfter frees the series that are no longer scraped.
	forgetAfter, forgetNameAfter = time.Hour, 2 * time.Minute
)

// order has the newest time of each scraped series. The raw store takes samples in any order, so after a clock is set back,
// a counter's new values would land between its old ones and read as resets. Like Prometheus, the agent drops them.
//
// It checks twice. A scrape is checked against the earlier ones of this process, so that its loop learns what is dropped.
// A write is checked against what is stored, which by then includes all that earlier processes scraped, however they ended.
//
// It is shared by all loops, because a series can move from one to another.
type order struct {
	// source is Options.Source.
	source func() labels.Label

	mu sync.Mutex
	// series is keyed by orderKey.
	series map[uint64]*seen
	swept  time.Time
}

// seen is what is known of a series. Times are in Unix milliseconds.
type seen struct {
	// newest is the time of its newest scraped sample, or -1. It was last described and last scraped at the other two.
	newest, described, scraped int64
	// stored is the time of its newest sample, or 0, before the first scrape of a process was sent. No process is 0.
	stored  int64
	process int
	// passed is the time of its newest sample that has been checked, and may still be waiting.
	passed int64
	// name is set while a loop keeps giving the series. It spares the next scrape the work on labels.
	name *name
	// target gave its newest sample. It is nil if that ended the series.
	target *scrape.Target
}

func newOrder(source func() labels.Label) *order {
	return &order{source: source, series: map[uint64]*seen{}, swept: time.Now()}
}

// orderKey names a series as it is stored. It is the same whether the configuration gives it the agent's own source or leaves that to the agent.
func orderKey(series labels.Labels, source labels.Label) uint64 {
	if series.Get(source.Name) == source.Value {
		series = labels.NewBuilder(series).Del(source.Name).Labels()
	}
	return series.Hash() | 1 // A loop tracks staleness by reference, and only for one that is not zero.
}

// visit returns what is known of a series that is being scraped, and starts to keep that if need be. The caller holds mu.
func (o *order) visit(key uint64, now time.Time) *seen {
	s := o.series[key]
	if s == nil {
		s = &seen{newest: -1}
		o.series[key] = s
	}
	s.touch(now.UnixMilli())
	return s
}

func (s *seen) touch(now int64) {
	// A time so far ahead came from a clock that has since been set right, and the raw store refused its sample.
	if s.newest > now+remotewrite.DefaultFuture.Milliseconds() {
		s.newest = -1
	}
	s.scraped = now
}

// look returns what is known of a series that is being scraped, or nil, and a copy of that.
func (o *order) look(key uint64, now int64) (*seen, seen) {
	o.mu.Lock()
	defer o.mu.Unlock()
	s := o.series[key]
	if s == nil {
		return nil, seen{newest: -1}
	}
	s.touch(now)
	return s, *s
}

func (s *seen) isDueDescription(now int64) bool {
	return now-s.described >= describeEvery.Milliseconds()
}

// sweep frees what is kept of series that are no longer scraped. The caller holds mu.
func (o *order) sweep(now time.Time) {
	if now.Sub(o.swept) < forgetNameAfter {
		return
	}
	o.swept = now
	maps.DeleteFunc(o.series, func(_ uint64, s *seen) bool {
		idle := time.Duration(now.UnixMilli()-s.scraped) * time.Millisecond
		if idle > forgetNameAfter {
			s.name, s.target = nil, nil
		}
		return idle > forgetAfter
	})
}

// pass notes the samples of a scrape that waits, so that later processes' are checked against them too.
func (o *order) pass(series []series.Series) {
	source := o.source()
	o.mu.Lock()
	defer o.mu.Unlock()
	now := time.Now()
	for _, one := range series {
		if n := len(one.Samples); n > 0 {
			key := orderKey(one.Labels, source)
			s := o.visit(key, now)
			s.passed = max(s.passed, one.Samples[n-1].T)
		}
	}
}

// ahead returns the series of one process's scrapes without the samples that are no newer than what was stored before
// that process's first, and how many those were. lookUp is Options.Newest.
func (o *order) ahead(ctx context.Context, process int, all []series.Series, lookUp newestFunc) (_ []series.Series, behind int, _ error) {
	stored, source := make([]int64, len(all)), o.source()
	var unknown []series.Series
	var places []int
	o.mu.Lock()
	for i, s := range all {
		// A later process's scrapes may have overtaken these in another lane. What they stored must not count.
		if known := o.series[orderKey(s.Labels, source)]; known != nil && known.process >= process {
			stored[i] = known.stored
		} else if len(s.Samples) > 0 {
			unknown, places = append(unknown, s), append(places, i)
		}
	}
	o.mu.Unlock()
	if len(unknown) > 0 {
		found, err := lookUp(ctx, unknown)
		if err != nil {
			return nil, 0, err
		}
		now := time.Now()
		o.mu.Lock()
		for k, i := range places {
			// A time before the samples says that none is stored among them, and nothing about earlier ones.
			if found[k] >= all[i].Samples[0].T {
				stored[i] = found[k]
			}
			key := orderKey(all[i].Labels, source)
			s := o.visit(key, now)
			if s.passed <= now.Add(remotewrite.DefaultFuture).UnixMilli() {
				stored[i] = max(stored[i], s.passed)
			}
			s.stored, s.process = stored[i], process
		}
		o.mu.Unlock()
	}
	all = slices.Clone(all)
	for i, s := range all {
		n, _ := series.Find(s.Samples, stored[i]+1)
		all[i].Samples, behind = s.Samples[n:], behind+n
	}
	return all, behind, nil
}
