package scraper

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
)

const (
	// describeEvery is how often a series carries its metadata.
	describeEvery = 10 * time.Minute
	// forgetAfter frees the series that are no longer scraped.
	forgetAfter = time.Hour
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
	series map[uint64]seen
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
}

func newOrder(source func() labels.Label) *order {
	return &order{source: source, series: map[uint64]seen{}, swept: time.Now()}
}

// orderKey names a series as it is stored. It is the same whether the configuration gives it the agent's own source or leaves that to the agent.
func orderKey(series labels.Labels, source labels.Label) uint64 {
	if series.Get(source.Name) == source.Value {
		series = labels.NewBuilder(series).Del(source.Name).Labels()
	}
	return series.Hash()
}

// visit returns what is known of a series that is being scraped. The caller holds mu.
func (o *order) visit(key uint64, now time.Time) seen {
	s, known := o.series[key]
	// A time so far ahead came from a clock that has since been set right, and the raw store refused its sample.
	if !known || s.newest > now.Add(remotewrite.DefaultFuture).UnixMilli() {
		s.newest = -1
	}
	s.scraped = now.UnixMilli()
	return s
}

// goesBack reports whether a sample is older than its series' newest, and whether the series has one.
func (o *order) goesBack(key uint64, t int64, now time.Time) (back, known bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	s := o.visit(key, now)
	if t < s.newest {
		o.series[key] = s
	}
	return t < s.newest, s.newest >= 0
}

// advance takes a sample if it is its series' newest, and says whether it should carry metadata. The caller holds mu.
func (o *order) advance(key uint64, t int64, now time.Time) (taken, describe bool) {
	s := o.visit(key, now)
	if taken = t > s.newest; taken {
		s.newest = t
		if describe = now.UnixMilli()-s.described >= describeEvery.Milliseconds(); describe {
			s.described = now.UnixMilli()
		}
	}
	o.series[key] = s
	if now.Sub(o.swept) > forgetAfter/4 {
		o.swept = now
		maps.DeleteFunc(o.series, func(_ uint64, s seen) bool { return s.scraped < now.Add(-forgetAfter).UnixMilli() })
	}
	return taken, describe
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
			o.series[key] = s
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
		if known := o.series[orderKey(s.Labels, source)]; known.process >= process {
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
			o.series[key] = s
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
