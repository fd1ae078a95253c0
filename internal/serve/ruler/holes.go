package ruler

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

const (
	// mostSeries bounds a read of up to usualWindow for alerts about no one host. A longer read takes fewer in proportion.
	mostSeries  = 10_000
	usualWindow = 10 * time.Minute
	// A hole takes holeBytes, and indexedLabelBytes for each label of its series, besides their text.
	holeBytes, indexedLabelBytes = 200, 80
)

var errTooManySeries = errors.New("too many series")

// hole is a stretch in which a series lacks samples, though no marker has ended it.
type hole struct {
	series labels.Labels
	source plan.Source
	// until is that of its feed.
	until time.Time
	// last is the time of the sample before it, and due that of the first which it lacks. next is that of the sample after it, or zero.
	last, due, next time.Time
	// isOfAll is set if each series that was read with its own has a hole too.
	isOfAll bool
}

// holesOf returns those of a series that are due by some time, and its count of samples. It takes the shortest of the nearby steps for the
// series' interval, so that a hole does not pass for a slow scrape.
func holesOf(s storage.Series, dueBy time.Time) (holes []*hole, count int, _ error) {
	var times []time.Time
	var isMarker []bool
	samples := s.Iterator(nil)
	for kind := samples.Next(); kind != chunkenc.ValNone; kind = samples.Next() {
		times = append(times, time.UnixMilli(samples.AtT()))
		isMarker = append(isMarker, value.IsStaleNaN(floatOf(samples, kind)))
	}
	for i, last := range times {
		interval := assumedInterval
		for first, j := max(1, i-2), max(1, i-2); j < min(i+3, len(times)); j++ {
			if step := times[j].Sub(times[j-1]); j == first || step < interval {
				interval = step
			}
		}
		h := hole{last: last, due: last.Add(interval)}
		if i+1 < len(times) {
			h.next = times[i+1]
		}
		isOnTime := !h.next.IsZero() && h.next.Sub(last) <= interval*3/2
		if !isMarker[i] && !isOnTime && !h.due.After(dueBy) {
			holes = append(holes, new(h))
		}
	}
	return holes, len(times), samples.Err()
}

// floatOf returns the value of the sample at which an iterator is, or the sum of a histogram. Either shows a marker.
func floatOf(samples chunkenc.Iterator, kind chunkenc.ValueType) float64 {
	if kind == chunkenc.ValFloat {
		_, v := samples.At()
		return v
	}
	_, h := samples.AtFloatHistogram(nil)
	return h.Sum
}

// feedHoles are the holes in the series of one feed.
type feedHoles struct {
	feed
	all []*hole
	// byLabel has them by each label that the feed carries. index sets it.
	byLabel map[labels.Label][]*hole
	// only, unless it is nil, has the series that count.
	only seriesSet
	// seen has the hashes of the series that were read, and sparse those with one sample. hasPunctual is set if any has no hole.
	seen        map[uint64]bool
	sparse      seriesSet
	hasPunctual bool
}

// read adds the holes of some series that are due by a time, and charges them to the hold of ctx.
// It fails with errTooManySeries if it reaches the read's limit.
func (f *feedHoles) read(ctx context.Context, fleet Fleet, read Read, dueBy time.Time) error {
	count := 0
	f.seen, f.sparse = map[uint64]bool{}, seriesSet{}
	return fleet.Read(ctx, read, func(source plan.Source, s storage.Series) error {
		count++
		if count == read.Limit {
			return errTooManySeries
		}
		if f.only != nil && !f.only.has(s.Labels()) {
			return nil
		}
		holes, samples, err := holesOf(s, dueBy)
		f.seen[s.Labels().Hash()] = samples > 0
		f.hasPunctual = f.hasPunctual || samples > 0 && len(holes) == 0
		if samples == 1 && len(f.sparse) <= mostSparse {
			f.sparse.add(s.Labels().Copy())
		}
		if err != nil || len(holes) == 0 {
			return err
		}
		series := s.Labels().Copy()
		err = memory.HoldOf(ctx).Add(int64(series.ByteSize()) + int64(len(holes)*(holeBytes+indexedLabelBytes*series.Len())))
		if err != nil {
			return err
		}
		for _, h := range holes {
			h.series, h.source, h.until = series, source, f.until
		}
		f.all = append(f.all, holes...)
		return nil
	})
}

// index follows the last read. isWhole is set if the reads left out no series.
func (f *feedHoles) index(isWhole bool) {
	f.byLabel = map[labels.Label][]*hole{}
	for _, h := range f.all {
		h.isOfAll = isWhole && !f.hasPunctual
		h.series.Range(func(l labels.Label) {
			if f.carried.Has(l.Name) {
				f.byLabel[l] = append(f.byLabel[l], h)
			}
		})
	}
}

// bearingOn returns the holes whose series agree with an alert in the labels that the feed carries.
func (f *feedHoles) bearingOn(alert labels.Labels) []*hole {
	fewest, carried := f.all, []labels.Label{}
	alert.Range(func(l labels.Label) {
		if f.carried.Has(l.Name) {
			carried = append(carried, l)
			if len(f.byLabel[l]) < len(fewest) {
				fewest = f.byLabel[l]
			}
		}
	})
	return slices.DeleteFunc(slices.Clone(fewest), func(h *hole) bool {
		return slices.ContainsFunc(carried, func(l labels.Label) bool { return h.series.Get(l.Name) != l.Value })
	})
}

// readFor returns a read of the feed's series that can affect some alerts. It has a limit unless they are all about hosts.
func (f feed) readFor(alerts []labels.Labels, sourceLabels plan.SourceLabels, from, to time.Time) Read {
	values := map[string][]string{}
	for _, alert := range alerts {
		alert.Range(func(l labels.Label) { values[l.Name] = append(values[l.Name], l.Value) })
	}
	read := Read{Selector: slices.Clone(f.selector), From: from, To: to}
	isAboutHosts := false
	alerts[0].Range(func(l labels.Label) {
		rank := slices.Index(sourceLabels, l.Name)
		switch {
		case !f.carried.Has(l.Name) || len(values[l.Name]) < len(alerts):
			return
		case rank == 0: // A series with that label has no other source, so the store need look no further.
			for _, alert := range alerts {
				read.Sources = append(read.Sources, sourceLabels.Of(alert))
			}
		default:
			read.Selector = append(read.Selector, matcherOf(labels.MatchRegexp, l.Name, values[l.Name]))
		}
		isAboutHosts = isAboutHosts || rank >= 0
	})
	if !isAboutHosts {
		read.Limit = 1 + int(mostSeries*usualWindow/max(usualWindow, to.Sub(from)))
	}
	return read
}

// sourcesBehind returns those that a census has as behind with a selector's series at any of some times.
// It fails with errTooManySeries if the census had no room to name them all.
func sourcesBehind(last Census, selector pane.Selector, times []time.Time) (sources []plan.Source, _ error) {
	isListed := map[string]bool{}
	for _, at := range times {
		behind := last.Behind(at.UnixMilli(), selector)
		if last.Count(at.UnixMilli(), selector).Behind > len(behind) {
			return nil, errTooManySeries
		}
		for _, p := range behind {
			if !isListed[p.Source] {
				isListed[p.Source] = true
				sources = append(sources, plan.Source(p.Source))
			}
		}
	}
	return sources, nil
}
