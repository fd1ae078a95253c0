package memdisk

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/memstore"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// seriesMap is keyed by labels. Its runs of samples are never changed in place.
type seriesMap map[string]series.Series

// store implements disk.Samples.
type store struct {
	disk         mount
	sourceLabels plan.SourceLabels
}

// whole runs f unless the store is corrupt.
func (s store) whole(f func()) func() error {
	return func() error {
		err := s.disk.intact()
		if err == nil {
			f()
		}
		return err
	}
}

// Querier reads a copy, so it sees all of an Add or none.
func (s store) Querier(mint, maxt int64) (storage.Querier, error) {
	var all []series.Series
	if err := s.disk.read(s.whole(func() { all = slices.Collect(maps.Values(s.disk.held)) })); err != nil {
		return nil, err
	}
	for i, batch := range all {
		from, _ := series.Find(batch.Samples, mint)
		to, _ := series.Find(batch.Samples[from:], min(maxt, math.MaxInt64-1)+1)
		all[i].Samples = batch.Samples[from : from+to]
	}
	view := memstore.New()
	if _, err := view.Write(context.Background(), all); err != nil {
		return nil, err
	}
	return view.Querier(mint, maxt)
}

// Together keeps no querier out, since no simulation has a write that comes in pieces while another goroutine reads.
func (store) Together(add func() error) error { return add() }

// Crowded has room for all.
func (store) Crowded([]series.Series, int64) []int { return nil }

func (s store) Add(batch []series.Series) error {
	return s.disk.change("add samples", s.whole(func() {
		for _, all := range batch {
			key := all.Labels.String()
			run := slices.Clone(s.disk.held[key].Samples)
			for _, sample := range all.Samples {
				if at, found := series.Find(run, sample.T); found {
					run[at] = sample
				} else {
					run = slices.Insert(run, at, sample)
				}
			}
			s.disk.held[key] = series.Series{Labels: all.Labels, Samples: run}
		}
	}))
}

func (s store) Progress(sources []plan.Source) []pane.Progress {
	progress, _ := evaluate.Progress(context.Background(), s, s.sourceLabels, sources, time.Now().UnixMilli()) // a dead disk has none
	return progress
}

func (s store) Oldest() int64 {
	oldest := int64(math.MinInt64) // all that a dead disk can say
	_ = s.disk.read(s.whole(func() {
		oldest = math.MaxInt64
		for _, series := range s.disk.held {
			if len(series.Samples) > 0 {
				oldest = min(oldest, series.Samples[0].T)
			}
		}
	}))
	return oldest
}

func (s store) CopiesEnd() int64 {
	end := int64(math.MaxInt64) // all that a dead disk can say
	_ = s.disk.read(s.whole(func() {
		end = 0
		for _, series := range s.disk.held {
			if n := len(series.Samples); n > 0 && series.Labels.Has(replica.Label) {
				end = max(end, series.Samples[n-1].T+1)
			}
		}
	}))
	return end
}

func (s store) Sync(note []byte) error {
	return s.disk.change("sync samples", s.whole(func() { s.disk.synced, s.disk.note = maps.Clone(s.disk.held), note }))
}

func (s store) Note() (note []byte) {
	_ = s.disk.read(s.whole(func() { note = s.disk.note })) // a dead disk has none
	return note
}

func (s store) Trim(before int64) error { return s.Thin(before, nil) }

func (s store) Thin(before int64, metrics []string) error {
	return s.disk.change("trim samples", s.whole(func() {
		for key, all := range s.disk.held {
			if slices.Contains(metrics, all.Labels.Get("__name__")) {
				continue
			}
			from, _ := series.Find(all.Samples, before)
			s.disk.held[key] = series.Series{Labels: all.Labels, Samples: all.Samples[from:]}
		}
	}))
}

// Fitting counts 5 bytes a sample.
func (s store) Fitting(before, bytes int64) (from int64) {
	var times []int64
	_ = s.disk.read(func() error { // a store that has crashed is trimmed no more
		for _, all := range s.disk.held {
			times = append(times, series.Times(all.Samples)...)
		}
		return nil
	})
	times = slices.DeleteFunc(times, func(t int64) bool { return t >= before })
	slices.Sort(times)
	if over := len(times) - int(bytes/5); over > 0 {
		from = times[over-1] + 1
	}
	return from
}

func (s store) Err() error { return s.disk.read(s.disk.intact) }

func (store) Bytes() (memory, disk int64) { return 0, 0 }

func (store) IsSyncDue() bool { return false }

func (store) Close() error { return nil }
