package ruler

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/rulegroup"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/memstore"
)

// install replaces the groups, and lets some time pass.
func (w *world) install(wait time.Duration, groups ...plan.RuleGroup) {
	w.revise(groups)
	w.announce()
	time.Sleep(wait)
}

// revise is the controller's part of an install.
func (w *world) revise(groups []plan.RuleGroup) {
	var running []plan.RuleGroup
	for _, version := range rulegroup.Current(w.groups) {
		running = append(running, version.RuleGroup)
	}
	w.installed = time.Now()
	w.groups = rulegroup.Revise(w.groups, rulegroup.Identify(groups, running), w.installed.UnixMilli())
}

// announce has the engines hear of the last install.
func (w *world) announce() {
	for _, e := range w.engines {
		e.Install("default", w.groups, w.installed)
	}
}

// loggedStore keeps its writes, so that it can tell of them and lose them.
type loggedStore struct {
	mu sync.Mutex
	*memstore.Store
	records []storeRecord
	losses  Losses
}

type storeRecord struct {
	time    int64
	series  []series.Series
	changes pane.Changes
}

func (s *loggedStore) Write(ctx context.Context, all []series.Series) ([]series.Refusal, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	spans := map[string][]pane.Span{}
	for _, one := range all {
		name := one.Labels.Get(model.MetricNameLabel)
		spans[name] = append(spans[name], pane.Span{From: one.Samples[0].T, To: one.Samples[len(one.Samples)-1].T})
	}
	record := storeRecord{time: time.Now().UnixMilli(), series: slices.Clone(all)}
	for name, some := range spans {
		record.changes = append(record.changes, pane.Change{Spans: pane.Set(some...), Metrics: pane.MetricsOf(name)})
	}
	s.records = append(s.records, record)
	return s.Store.Write(ctx, all)
}

func (s *loggedStore) Querier(from, to int64) (storage.Querier, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.Store.Querier(from, to)
}

// lose takes some samples away, as if they had never been written.
func (s *loggedStore) lose(isLost func(written int64, name labels.Labels, point series.Sample) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.Store = memstore.New()
	for _, record := range s.records {
		for i, one := range record.series {
			record.series[i].Samples = slices.DeleteFunc(slices.Clone(one.Samples), func(point series.Sample) bool { return isLost(record.time, one.Labels, point) })
		}
		_, _ = s.Store.Write(context.Background(), record.series)
	}
}

// restore goes back to a backup, and returns the gap for that.
func (s *loggedStore) restore(backup time.Time) Gap {
	s.lose(func(written int64, _ labels.Labels, _ series.Sample) bool { return written > backup.UnixMilli() })
	gap := Gap{ID: fmt.Sprint("restore at ", time.Now()), Span: pane.Span{To: time.Now().Add(10 * time.Minute).UnixMilli()}, Found: time.Now().UnixMilli()}
	s.changeLosses(func(l *Losses) { l.Gaps, l.Unmended = append(slices.Clip(l.Gaps), gap), pane.Spans{gap.Span} })
	s.mu.Lock()
	defer s.mu.Unlock()
	s.records = slices.DeleteFunc(s.records, func(record storeRecord) bool { return record.time > backup.UnixMilli() })
	return gap
}

// resend writes those of some series of one sample each that the store lacks. A repeat would have no header.
func (s *loggedStore) resend(all []series.Series) {
	has := map[string]bool{}
	keyOf := func(one series.Series) string { return fmt.Sprint(one.Labels.Hash(), one.Samples[0].T) }
	s.mu.Lock()
	for _, record := range s.records {
		for _, one := range record.series {
			has[keyOf(one)] = true
		}
	}
	s.mu.Unlock()
	_, _ = s.Write(context.Background(), slices.DeleteFunc(slices.Clone(all), func(one series.Series) bool { return has[keyOf(one)] }))
}

func (s *loggedStore) changeLosses(change func(*Losses)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change(&s.losses)
}

func (s *loggedStore) currentLosses() Losses {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.losses
}

// storeHistory implements StoreHistory.
type storeHistory struct{ *world }

func (h storeHistory) AsOf() int64 {
	return time.Now().Truncate(time.Duration(h.roundEvery.Load())).UnixMilli()
}

func (h storeHistory) PanesLate() bool { return h.wrong().panesLate }

func (h storeHistory) ChangesSince(_ context.Context, since int64) (changed pane.Changes, _ int64, _ error) {
	s := h.store
	s.mu.Lock()
	defer s.mu.Unlock()
	first := sort.Search(len(s.records), func(i int) bool { return s.records[i].time >= since })
	byMetric := map[pane.Metric][]pane.Span{}
	for _, record := range s.records[first:] {
		for _, change := range record.changes {
			byMetric[change.Metrics[0]] = append(byMetric[change.Metrics[0]], change.Spans...)
		}
	}
	for metric, spans := range byMetric {
		changed = append(changed, pane.Change{Spans: pane.Set(spans...), Metrics: pane.Metrics{metric}})
	}
	return changed, time.Now().UnixMilli(), nil
}

func (h storeHistory) Losses(context.Context) (Losses, error) {
	if h.wrong().storeDown {
		return Losses{}, errDown
	}
	return h.store.currentLosses(), nil
}
