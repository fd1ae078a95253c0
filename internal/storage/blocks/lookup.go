package blocks

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/prometheus/prometheus/tsdb/index"
	"github.com/prometheus/prometheus/util/annotations"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/platform/guard"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

const (
	// parallelLookups bounds the blocks that a look-up reads at once.
	parallelLookups = 16
	// lookupBytes is about what it reads of each at a time.
	lookupBytes = 2 << 20
	// entryCost is how many bytes of postings cost as much to read as one entry.
	entryCost = 512
)

// LabelNames returns the names in order, or the first of them up to the limit. Like LabelValues it reads no chunks,
// and as in Prometheus it counts all series of a block that overlaps the querier's span.
func (q *querier) LabelNames(ctx context.Context, hints *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	names, err := q.lookUp(ctx, hints, matchers, (*lookup).names)
	return names, nil, err
}

// LabelValues returns the values of a label in order, or the first of them up to the limit.
func (q *querier) LabelValues(ctx context.Context, name string, hints *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	values, err := q.lookUp(ctx, hints, matchers, func(l *lookup, ctx context.Context) ([]string, error) {
		return l.values(ctx, name)
	})
	return values, nil, err
}

// lookUp joins what find returns for each block, which must be in order.
func (q *querier) lookUp(ctx context.Context, hints *storage.LabelHints, matchers []*labels.Matcher, find func(*lookup, context.Context) ([]string, error)) ([]string, error) {
	limit := math.MaxInt
	if hints != nil && hints.Limit > 0 {
		limit = hints.Limit
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelLookups)
	found := &foundTexts{limit: limit, texts: []string{}, charged: memory.Charge{Hold: memory.HoldOf(ctx)}}
	defer found.charged.Release()
	for _, r := range q.readers {
		inBlock := func() error {
			leave, err := q.awaitRoom(ctx, r.meta.HeaderBytes)
			if err != nil {
				return err
			}
			defer leave()
			postings, err := r.newPostingsReader(ctx)
			if err != nil {
				return err
			}
			defer postings.pages.release()
			texts, err := find(&lookup{reader: r, postings: postings, matchers: matchers, limit: limit}, ctx)
			if err != nil {
				return err
			}
			return found.add(texts)
		}
		group.Go(func() error { return guard.Run(inBlock) })
	}
	err := group.Wait()
	if err != nil {
		return nil, err
	}
	return found.texts, nil
}

// foundTexts gathers the first names or values, up to a limit. It has copies, which keep no header in memory.
type foundTexts struct {
	limit   int
	mu      sync.Mutex
	texts   []string
	charged memory.Charge
}

// textBytes is about what a text takes apart from its characters, while a list is joined with another.
const textBytes = 48

// add takes texts that are in order.
func (f *foundTexts) add(more []string) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	known := f.texts
	both := make([]string, 0, len(known))
	bytes := 0
	for len(known)+len(more) > 0 && len(both) < f.limit {
		var text string
		switch {
		case len(more) == 0 || len(known) > 0 && known[0] < more[0]:
			text, known = known[0], known[1:]
		case len(known) > 0 && known[0] == more[0]:
			text, known, more = known[0], known[1:], more[1:]
		default:
			text, more = strings.Clone(more[0]), more[1:]
		}
		both = append(both, text)
		bytes += textBytes + len(text)
		err := f.charged.Cover(int64(bytes))
		if err != nil {
			return err
		}
	}
	f.texts = both
	return nil
}

// lookup is a look-up in one block.
type lookup struct {
	reader   *reader
	postings *postingsReader
	matchers []*labels.Matcher
	limit    int
}

func (l *lookup) names(ctx context.Context) ([]string, error) {
	if len(l.matchers) == 0 {
		return l.postings.header.names, nil
	}
	refs, err := l.matching(ctx)
	if err != nil {
		return nil, err
	}
	if int64(len(refs)) == l.reader.meta.Series {
		return l.postings.header.names, nil
	}
	names := map[string]bool{}
	err = l.visit(ctx, refs, func(series labels.Labels) {
		series.Range(func(label labels.Label) { addCopy(names, label.Name) })
	})
	return slices.Sorted(maps.Keys(names)), err
}

func (l *lookup) values(ctx context.Context, name string) ([]string, error) {
	table := l.postings.header.labels[name]
	if name == "" || len(table.values) == 0 {
		return nil, nil
	}
	if len(l.matchers) == 0 {
		return table.values, nil
	}
	if !slices.ContainsFunc(l.matchers, func(m *labels.Matcher) bool { return m.Name != name }) {
		return l.valuesThatMatch(ctx, table)
	}
	refs, err := l.matching(ctx)
	if err != nil {
		return nil, err
	}
	postingsBytes := int(table.bounds[len(table.values)] - table.bounds[0])
	if len(refs)*entryCost >= postingsBytes {
		return l.valuesByPostings(ctx, table, refs)
	}
	values := map[string]bool{}
	err = l.visit(ctx, refs, func(series labels.Labels) { addCopy(values, series.Get(name)) })
	delete(values, "")
	return slices.Sorted(maps.Keys(values)), err
}

func addCopy(set map[string]bool, s string) {
	if !set[s] {
		set[strings.Clone(s)] = true
	}
}

// valuesThatMatch serves matchers that are all on the table's own label.
func (l *lookup) valuesThatMatch(ctx context.Context, table labelTable) ([]string, error) {
	var values []string
	for _, value := range table.values {
		if len(values) == l.limit || ctx.Err() != nil {
			break
		}
		if !slices.ContainsFunc(l.matchers, func(m *labels.Matcher) bool { return !m.Matches(value) }) {
			values = append(values, value)
		}
	}
	return values, ctx.Err()
}

// valuesByPostings returns the values whose lists have any of the series.
func (l *lookup) valuesByPostings(ctx context.Context, table labelTable, refs []storage.SeriesRef) ([]string, error) {
	var values []string
	for from := 0; from < len(table.values) && len(values) < l.limit; {
		var extents []extent
		for i := from; i < len(table.values) && table.bounds[i]-table.bounds[from] < lookupBytes; i++ {
			extents = append(extents, table.list(i))
		}
		pages, err := l.reader.newPageSet(ctx)
		if err != nil {
			return nil, err
		}
		postings := postingsReader{pages: pages}
		lists, err := postings.read(ctx, extents)
		for i, list := range lists {
			if len(values) < l.limit && intersects(list, refs) {
				values = append(values, table.values[from+i])
			}
		}
		pages.release()
		if err != nil {
			return nil, err
		}
		from += len(extents)
	}
	return values, nil
}

func intersects(list index.Postings, refs []storage.SeriesRef) bool {
	for len(refs) > 0 && list.Seek(refs[0]) {
		i, found := slices.BinarySearch(refs, list.At())
		if found {
			return true
		}
		refs = refs[i:]
	}
	return false
}

func (l *lookup) matching(ctx context.Context) ([]storage.SeriesRef, error) {
	matching, err := l.postings.matching(ctx, l.matchers)
	if err != nil {
		return nil, err
	}
	var refs []storage.SeriesRef
	for matching.Next() {
		if len(refs) == cap(refs) {
			more := max(len(refs), 256)
			err := l.postings.pages.charged.Grow(int64(8 * more))
			if err != nil {
				return nil, err
			}
			refs = slices.Grow(refs, more)
		}
		refs = append(refs, matching.At())
	}
	return refs, matching.Err()
}

// visit shows the labels of each series.
func (l *lookup) visit(ctx context.Context, refs []storage.SeriesRef, show func(labels.Labels)) error {
	entries := entryReader{reader: l.reader, header: l.postings.header, postings: index.NewListPostings(refs)}
	for !entries.done() {
		err := entries.read(ctx, maxEntries, lookupBytes, func(name labels.Labels, _ []chunks.Meta) { show(name) })
		if err != nil {
			return err
		}
	}
	return nil
}
