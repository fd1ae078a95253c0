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
	w.groups, w.installed = rulegroup.Identify(groups, w.groups), time.Now()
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

func (s *loggedStore) changes(asOf int64) (changed pane.Changes, _ int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	first, _ := slices.BinarySearch(s.times, asOf)
	for _, header := range s.headers[first:] {
		changed = changed.Merge(header...)
	}
	return changed, time.Now().UnixMilli()
}
