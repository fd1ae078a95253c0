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
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

// seriesMap is keyed by labels. Its runs of samples are never changed in place.
type seriesMap map[string]rawclient.Series

// store implements agent.Samples.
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
	var all []rawclient.Series
	if err := s.disk.read(s.whole(func() { all = slices.Collect(maps.Values(s.disk.held)) })); err != nil {
		return nil, err
	}
	for i, series := range all {
		from, _ := rawclient.Find(series.Samples, mint)
		to, _ := rawclient.Find(series.Samples[from:], min(maxt, rawclient.EndOfTime)+1)
		all[i].Samples = series.Samples[from : from+to]
	}
	view := rawclient.NewMemory()
	if _, err := view.Write(context.Background(), all, nil); err != nil {
		return nil, err
	}
	return view.Querier(mint, maxt)
}

func (s store) MayHaveCopies(int64) (has bool) {
	err := s.disk.read(s.whole(func() { has = replica.HasCopies(slices.Collect(maps.Values(s.disk.held))) }))
	return has || err != nil
}

func (s store) Check(batch []rawclient.Series) (refusals []rawclient.Refusal, err error) {
	err = s.disk.read(s.whole(func() {
		for i, series := range batch {
			var times []int64
			held := s.disk.held[series.Labels.String()].Samples
			for _, sample := range series.Samples {
				if at, found := rawclient.Find(held, sample.T); found && !held[at].Same(sample) {
					times = append(times, sample.T)
				}
			}
			if len(times) > 0 {
				refusals = append(refusals, rawclient.Refusal{Series: i, Times: times, Cause: rawclient.Conflict})
			}
		}
	}))
	return refusals, err
}

func (s store) Overtaken(batch []rawclient.Series, since int64) (pane.Span, error) {
	var times []pane.Span
	err := s.disk.read(s.whole(func() {
		for _, series := range batch {
			held := s.disk.held[series.Labels.String()].Samples
			for _, sample := range series.Samples {
				if sample.T >= since && len(held) > 0 && sample.T < held[len(held)-1].T {
					times = append(times, pane.Span{From: sample.T, To: sample.T})
				}
			}
		}
	}))
	return pane.Set(times...).Hull(), err
}

func (s store) Types(batch []rawclient.Series) (map[int]samples.Types, error) {
	found := map[int]samples.Types{}
	err := s.disk.read(s.whole(func() {
		for i, series := range batch {
			held := samples.NoTypes().With(s.disk.held[series.Labels.String()].Samples...)
			if !held.With(series.Samples...).Histograms.Empty() {
				found[i] = held
			}
		}
	}))
	return found, err
}

func (s store) Excess(batch []rawclient.Series, before int64, most int) (excess map[int][]int64, _ error) {
	err := s.disk.read(s.whole(func() {
		excess, _ = samples.Excess(batch, before, most, func(series rawclient.Series, _ pane.Span) ([]rawclient.Sample, error) {
			return s.disk.held[series.Labels.String()].Samples, nil
		})
	}))
	return excess, err
}

func (s store) Add(batch []rawclient.Series) error {
	return s.disk.change("add samples", s.whole(func() {
		for _, series := range batch {
			key := series.Labels.String()
			run := slices.Clone(s.disk.held[key].Samples)
			for _, sample := range series.Samples {
				if at, found := rawclient.Find(run, sample.T); found {
					run[at] = sample
				} else {
					run = slices.Insert(run, at, sample)
				}
			}
			s.disk.held[key] = rawclient.Series{Labels: series.Labels, Samples: run}
		}
	}))
}

func (s store) Progress(sources []plan.Source) []pane.Progress {
	progress, _ := evaluate.Progress(context.Background(), s, s.sourceLabels, sources, time.Now().UnixMilli()) // a dead disk has none
	return progress
}

// Backlogs finds none, since this store does not note when samples arrive.
func (store) Backlogs([]plan.Source, int64) []pane.Progress { return nil }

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
		for key, series := range s.disk.held {
			if slices.Contains(metrics, series.Labels.Get("__name__")) {
				continue
			}
			from, _ := rawclient.Find(series.Samples, before)
			s.disk.held[key] = rawclient.Series{Labels: series.Labels, Samples: series.Samples[from:]}
		}
	}))
}

// Fitting counts 5 bytes a sample.
func (s store) Fitting(before, bytes int64) (from int64) {
	var times []int64
	_ = s.disk.read(func() error { // a store that has crashed is trimmed no more
		for _, series := range s.disk.held {
			times = append(times, rawclient.Times(series.Samples)...)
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

func (store) Close() error { return nil }
