package rawclient

import (
	"context"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

const (
	// fewOrigins are read one after the other. Thousands, as in a ruler's write, would outlast any attempt.
	fewOrigins = 32
	// callsAtOnce is how many reads run together for more.
	callsAtOnce = 8
	// A selector names up to listedOrigins, in up to listedBytes. Longer lists are not matched as sets, and so would ask every ring.
	listedOrigins, listedBytes = 200, 64 << 10
)

// readAfar is a reader for a store at which each selector is a call. Its visits may run at the same time.
func readAfar(ctx context.Context, store storage.Queryable, series []Series, span pane.Span, visit func(int, chunkenc.Iterator) error) error {
	all := byOrigin(series)
	if len(all) <= fewOrigins {
		return readSelections(ctx, store, series, all, span, 1, visit)
	}
	if fewer, err := byMetric(series); err == nil && len(fewer) < len(all) {
		all = fewer
	}
	return readSelections(ctx, store, series, all, span, callsAtOnce, visit)
}

// byMetric has a selector for each metric and list of origins. Like byOrigin's, it reads only metrics that an origin has among the series.
func byMetric(series []Series) (all []selection, _ error) {
	type kind struct{ metric, label string }
	var kinds []kind
	groups := map[kind]map[string][]int{}
	for i, s := range series {
		origin := originOf(s.Labels)
		k := kind{s.Labels.Get(model.MetricNameLabel), origin.Name}
		if groups[k] == nil {
			kinds, groups[k] = append(kinds, k), map[string][]int{}
		}
		groups[k][origin.Value] = append(groups[k][origin.Value], i)
	}
	for _, k := range kinds {
		for origins := slices.Sorted(maps.Keys(groups[k])); len(origins) > 0; {
			var one selection
			var list []string
			for size := 0; len(origins) > 0 && len(list) < listedOrigins && size < listedBytes; origins = origins[1:] {
				one.chosen, list = append(one.chosen, groups[k][origins[0]]...), append(list, regexp.QuoteMeta(origins[0]))
				size += len(list[len(list)-1])
			}
			if len(list) > 1 {
				var err error
				if one.among, err = labels.NewMatcher(labels.MatchRegexp, k.label, strings.Join(list, "|")); err != nil {
					return nil, err
				}
			}
			all = append(all, one)
		}
	}
	return all, nil
}
