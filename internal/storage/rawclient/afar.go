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
	// To keep to about mostCalls, a selector may join origins whose series differ. It then reads some that are not wanted.
	mostCalls = 128
	// A selector names up to listedOrigins, in up to listedBytes. Longer lists are not matched as sets, and so would ask every ring.
	listedOrigins, listedBytes = 200, 64 << 10
)

// readAfar is a reader for a store at which each selector is a call. Its visits may run at the same time.
func readAfar(ctx context.Context, store storage.Queryable, series []Series, span pane.Span, visit func(int, chunkenc.Iterator) error) error {
	all := byOrigin(series)
	if len(all) <= fewOrigins {
		return readSelections(ctx, store, series, all, span, 1, visit)
	}
	if fewer, err := byKind(series, butOrigin, listedOrigins); err == nil && len(fewer) < len(all) {
		all = fewer
	}
	if len(all) > mostCalls {
		if fewer, err := byKind(series, metricOf, min(len(all)/mostCalls+1, listedOrigins)); err == nil && len(fewer) < len(all) {
			all = fewer
		}
	}
	return readSelections(ctx, store, series, all, span, callsAtOnce, visit)
}

// valuesOf lists the values of the other labels in which the chosen series differ, as far as there is room.
func valuesOf(series []Series, chosen []int) (matchers []*labels.Matcher) {
	room := listedBytes / 8
	series[chosen[0]].Labels.Range(func(l labels.Label) {
		values := map[string]bool{}
		for _, i := range chosen {
			values[regexp.QuoteMeta(series[i].Labels.Get(l.Name))] = true
		}
		list := strings.Join(slices.Sorted(maps.Keys(values)), "|")
		if len(values) == 1 || len(list) > room || slices.Contains(originLabels[:], l.Name) {
			return
		}
		if m, err := labels.NewMatcher(labels.MatchRegexp, l.Name, list); err == nil {
			matchers, room = append(matchers, m), room-len(list)
		}
	})
	return matchers
}

func metricOf(series labels.Labels) string { return series.Get(model.MetricNameLabel) }

// butOrigin is the same for series that differ only in where they are from.
func butOrigin(series labels.Labels) string {
	return labels.NewBuilder(series).Del(originLabels[:]...).Labels().String()
}

// byKind has a selector for each kind of series and list of origins. Like byOrigin's, it reads only kinds that an origin has among the series.
func byKind(series []Series, kindOf func(labels.Labels) string, most int) (all []selection, _ error) {
	type kind struct{ key, label string }
	var kinds []kind
	groups := map[kind]map[string][]int{}
	for i, s := range series {
		origin := originOf(s.Labels)
		k := kind{kindOf(s.Labels), origin.Name}
		if groups[k] == nil {
			kinds, groups[k] = append(kinds, k), map[string][]int{}
		}
		groups[k][origin.Value] = append(groups[k][origin.Value], i)
	}
	for _, k := range kinds {
		for origins := slices.Sorted(maps.Keys(groups[k])); len(origins) > 0; {
			var one selection
			var list []string
			for size := 0; len(origins) > 0 && len(list) < most && size < listedBytes; origins = origins[1:] {
				one.chosen, list = append(one.chosen, groups[k][origins[0]]...), append(list, regexp.QuoteMeta(origins[0]))
				size += len(list[len(list)-1])
			}
			if len(list) > 1 {
				among, err := labels.NewMatcher(labels.MatchRegexp, k.label, strings.Join(list, "|"))
				if err != nil {
					return nil, err
				}
				one.among = append(valuesOf(series, one.chosen), among)
			}
			all = append(all, one)
		}
	}
	return all, nil
}
