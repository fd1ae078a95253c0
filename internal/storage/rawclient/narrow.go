package rawclient

import (
	"context"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

// narrowSeries is how many series one selector of ReadNarrowly names.
const narrowSeries = 200

// ReadNarrowly is ReadEach for a long span, in which the series' neighbours would cost more than further calls do.
// A series may be visited twice.
func ReadNarrowly(ctx context.Context, store storage.Queryable, series []Series, span pane.Span, visit func(int, chunkenc.Iterator) error) error {
	var read func(from, to int) error
	read = func(from, to int) (err error) {
		if to-from <= narrowSeries {
			if err = readListed(ctx, store, series[from:to], span, func(i int, it chunkenc.Iterator) error { return visit(from+i, it) }); to-from == 1 || !wire.Is(err, wire.TooLarge) {
				return err
			}
		}
		if err = read(from, (from+to)/2); err == nil {
			err = read((from+to)/2, to)
		}
		return err
	}
	if len(series) == 0 {
		return nil
	}
	return read(0, len(series))
}

// readListed uses one selector, which lists the values that each label takes.
func readListed(ctx context.Context, store storage.Queryable, series []Series, span pane.Span, visit func(int, chunkenc.Iterator) error) error {
	names, wanted, size := map[string]bool{}, map[string]int{}, 0
	for i, s := range series {
		s.Labels.Range(func(l labels.Label) { names[l.Name] = true })
		wanted[string(s.Labels.Bytes(nil))] = i
	}
	var matchers []*labels.Matcher
	for _, name := range slices.Sorted(maps.Keys(names)) {
		values := map[string]bool{}
		for _, s := range series {
			values[regexp.QuoteMeta(s.Labels.Get(name))] = true
		}
		if len(values) == 1 {
			matchers = append(matchers, equal(name, series[0].Labels.Get(name)))
			continue
		}
		m, err := labels.NewMatcher(labels.MatchRegexp, name, strings.Join(slices.Sorted(maps.Keys(values)), "|"))
		if err != nil || size+len(m.Value) > selectorBytes {
			return wire.Errorf(wire.TooLarge, "the series do not fit in one selector")
		}
		matchers, size = append(matchers, m), size+len(m.Value)
	}
	q, err := store.Querier(span.From, span.To)
	if err != nil {
		return err
	}
	defer q.Close()
	var it chunkenc.Iterator
	set := q.Select(ctx, false, nil, matchers...)
	for set.Next() {
		if i, ok := wanted[string(set.At().Labels().Bytes(nil))]; ok {
			it = set.At().Iterator(it)
			if err := visit(i, it); err != nil {
				return err
			}
		}
	}
	return set.Err()
}
