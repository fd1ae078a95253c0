package ruler

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/common/model"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/rulegroup"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/memstore"
)

// install replaces the groups, and lets some time pass.
func (w *world) install(wait time.Duration, groups ...plan.RuleGroup) {
	var running []plan.RuleGroup
	for _, version := range rulegroup.Current(w.groups) {
		running = append(running, version.RuleGroup)
	}
	w.installed = time.Now()
	w.groups = rulegroup.Revise(w.groups, rulegroup.Identify(groups, running), w.installed.UnixMilli())
	for _, e := range w.engines {
		e.Install("default", w.groups, w.installed)
	}
	time.Sleep(wait)
}

// loggedStore keeps the headers of its writes.
type loggedStore struct {
	*memstore.Store
	mu      sync.Mutex
	times   []int64
	headers []pane.Changes
	losses  Losses
}

func (s *loggedStore) Write(ctx context.Context, all []series.Series) ([]series.Refusal, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	spans := map[string][]pane.Span{}
	for _, one := range all {
		name := one.Labels.Get(model.MetricNameLabel)
		spans[name] = append(spans[name], pane.Span{From: one.Samples[0].T, To: one.Samples[len(one.Samples)-1].T})
	}
	var header pane.Changes
	for name, some := range spans {
		header = append(header, pane.Change{Spans: pane.Set(some...), Metrics: pane.MetricsOf(name)})
	}
	s.times, s.headers = append(s.times, time.Now().UnixMilli()), append(s.headers, header)
	return s.Store.Write(ctx, all)
}

// storeHistory implements StoreHistory.
type storeHistory struct{ *world }

func (storeHistory) AsOf() int64 { return time.Now().UnixMilli() }

func (h storeHistory) PanesLate() bool { return h.wrong().panesLate }

func (h storeHistory) ChangesSince(_ context.Context, since int64) (changed pane.Changes, _ int64, _ error) {
	s := h.store
	s.mu.Lock()
	defer s.mu.Unlock()
	first, _ := slices.BinarySearch(s.times, since)
	for _, header := range s.headers[first:] {
		changed = changed.Merge(header...)
	}
	return changed, time.Now().UnixMilli(), nil
}

func (h storeHistory) Losses(context.Context) (Losses, error) {
	if h.wrong().storeDown {
		return Losses{}, errDown
	}
	h.store.mu.Lock()
	defer h.store.mu.Unlock()
	return h.store.losses, nil
}
