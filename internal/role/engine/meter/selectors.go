package meter

import (
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/lru"
)

// A request's text is seldom that of an installed query: Grafana fills in windows and variables, and people drill down.
// Its selectors only gain matchers by that. So a selector belongs to the owners of the installed ones that have the most of
// its matchers, and no other. A request belongs to the owners of the selector that fewest share, so that a join with a
// metric which everybody reads does not spread its cost.

const (
	// maxText bounds the requests that are parsed once more to be charged.
	maxText    = 64 << 10
	cacheBytes = 2 << 20
)

// selector is a metric, which is empty unless a matcher names just one, and the other matchers as sorted text.
type selector struct {
	metric   string
	matchers []string
}

func selectorsOf(text string) (all []selector) {
	expr, err := dialect.Parse(text)
	if err != nil {
		return nil
	}
	for _, matchers := range parser.ExtractSelectors(expr) {
		var s selector
		for _, m := range matchers {
			if m.Name == model.MetricNameLabel && m.Type == labels.MatchEqual {
				s.metric = strings.Clone(m.Value)
			} else {
				s.matchers = append(s.matchers, m.String())
			}
		}
		slices.Sort(s.matchers)
		all = append(all, s)
	}
	return all
}

// installed is one owner's selector of some metric.
type installed struct {
	owner    string
	matchers []string
}

// index finds the owners of a request.
type index struct {
	mu       sync.RWMutex
	byMetric map[string][]installed
	// metricsOf has those under which each owner is listed.
	metricsOf map[string][]string
	// known has the owners of the latest requests, by their text.
	known *lru.Cache[string, []string]
}

func newIndex() *index {
	return &index{byMetric: map[string][]installed{}, metricsOf: map[string][]string{}, known: lru.New[string, []string](cacheBytes)}
}

// set reads only the first form of each query, since the others differ in their windows.
func (x *index) set(owner string, queries []plan.Query) {
	own, seen := map[string][]installed{}, map[string]bool{}
	for _, q := range queries {
		for _, s := range selectorsOf(fragment.Forms(q)[0].Expr) {
			key := s.metric + "\n" + strings.Join(s.matchers, "\n")
			if !seen[key] {
				seen[key] = true
				own[s.metric] = append(own[s.metric], installed{owner, s.matchers})
			}
		}
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, metric := range x.metricsOf[owner] {
		x.byMetric[metric] = slices.DeleteFunc(x.byMetric[metric], func(in installed) bool { return in.owner == owner })
		if len(x.byMetric[metric]) == 0 {
			delete(x.byMetric, metric)
		}
	}
	delete(x.metricsOf, owner)
	for metric, selectors := range own {
		x.byMetric[metric] = append(x.byMetric[metric], selectors...)
		x.metricsOf[owner] = append(x.metricsOf[owner], metric)
	}
	x.known.Clear()
}

// ownersOf returns at least one, which may be Nobody. The caller must not change the list.
func (x *index) ownersOf(text string) []string {
	fewest, isKnown := x.known.Get(text)
	if isKnown {
		return fewest
	}
	if len(text) > maxText {
		return []string{Nobody}
	}
	selectors := selectorsOf(text)
	x.mu.RLock()
	defer x.mu.RUnlock()
	for _, s := range selectors {
		owners := x.ownersOfSelector(s)
		if len(owners) > 0 && (fewest == nil || len(owners) < len(fewest)) {
			fewest = owners
		}
	}
	if fewest == nil {
		fewest = []string{Nobody}
	}
	x.known.Put(strings.Clone(text), fewest, 128+len(text)+16*cap(fewest))
	return fewest
}

func (x *index) ownersOfSelector(s selector) (owners []string) {
	isLacking := func(matcher string) bool {
		_, found := slices.BinarySearch(s.matchers, matcher)
		return !found
	}
	most := 0
	for _, in := range x.byMetric[s.metric] {
		if len(in.matchers) < most || slices.ContainsFunc(in.matchers, isLacking) {
			continue
		}
		if len(in.matchers) > most {
			most, owners = len(in.matchers), nil
		}
		owners = append(owners, in.owner)
	}
	return slices.Compact(owners) // An owner's selectors are listed together.
}
