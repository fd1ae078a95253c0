package rawclient

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// shortRead is a span that is not worth cutting: a store fetches whole chunks, which are about that long.
const shortRead = int64(30 * time.Minute / time.Millisecond)

// part is some samples of a comparison, and the span to read for them.
type part struct {
	attempt
	span pane.Span
}

// halve cuts a comparison in two, or returns nil if it cannot. It cuts in time first, and leaves out the time between
// the halves. Fewer series make a smaller read only where they make a narrower selector.
func halve(series []Series, span pane.Span) []part {
	var first, second attempt
	if hull := Hull(series); hull.To-hull.From > shortRead {
		for i, s := range series {
			n, _ := Find(s.Samples, hull.From+(hull.To-hull.From)/2)
			first.add(Series{Labels: s.Labels, Samples: s.Samples[:n]}, i)
			second.add(Series{Labels: s.Labels, Samples: s.Samples[n:]}, i)
		}
		return []part{
			{first, pane.Span{From: span.From, To: Hull(first.series).To}},
			{second, pane.Span{From: Hull(second.series).From, To: span.To}},
		}
	}
	if len(series) < 2 {
		return nil
	}
	order := make([]int, len(series))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return labels.Compare(series[a].Labels, series[b].Labels) })
	for n, i := range order {
		if n < len(order)/2 {
			first.add(series[i], i)
		} else {
			second.add(series[i], i)
		}
	}
	return []part{{first, span}, {second, span}}
}

// compareParts is Compare by parts, of which the earlier come first. Where no part has read, a series is taken to have samples.
func compareParts(ctx context.Context, read reader, store storage.Queryable, series []Series, span pane.Span, newest bool, parts []part) ([]Held, error) {
	all, begun := make([]Held, len(series)), make([]bool, len(series))
	for _, p := range parts {
		held, err := compareBy(ctx, read, store, p.series, p.span, newest)
		if err != nil {
			return nil, err
		}
		for j, h := range held {
			i := p.origin[j]
			if !begun[i] {
				all[i].Before, begun[i] = h.Before, true
			}
			all[i].Absent, all[i].Conflicts = append(all[i].Absent, h.Absent...), append(all[i].Conflicts, h.Conflicts...)
			if all[i].After, all[i].Newest = h.After, h.Newest; p.span.To < span.To {
				all[i].Newest = span.To
			}
		}
	}
	return all, nil
}
