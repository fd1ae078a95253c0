package blocks

import (
	"cmp"
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/index"
)

// bytesPerList is what it takes to iterate over a postings list, and to merge it with others.
const bytesPerList = 160

// postingsReader reads the postings of a block. They are valid until its pages are released.
type postingsReader struct {
	// The interface is nil. tsdb.PostingsForMatchers calls only the three methods below.
	tsdb.IndexReader

	header *header
	pages  *pageSet
	// failure is that of a list which could not be read. Prometheus would subtract it as an empty one, and yield
	// series that do not match before it reported the error.
	failure error
}

func (r *reader) newPostingsReader(ctx context.Context) (*postingsReader, error) {
	h, err := r.header(ctx)
	if err != nil {
		return nil, err
	}
	pages, err := r.newPageSet(ctx)
	if err != nil {
		return nil, err
	}
	return &postingsReader{header: h, pages: pages}, nil
}

// matching returns the series that pass all matchers. With none, that is every series.
func (p *postingsReader) matching(ctx context.Context, matchers []*labels.Matcher) (index.Postings, error) {
	if len(matchers) == 0 {
		name, value := index.AllPostingsKey()
		return p.Postings(ctx, name, value)
	}
	// Prometheus reorders the matchers.
	postings, err := tsdb.PostingsForMatchers(ctx, p, slices.Clone(matchers)...)
	return postings, cmp.Or(p.failure, err)
}

func (p *postingsReader) Postings(ctx context.Context, name string, values ...string) (index.Postings, error) {
	table := p.header.labels[name]
	var extents []extent
	for _, value := range values {
		if i, ok := slices.BinarySearch(table.values, value); ok {
			extents = append(extents, table.list(i))
		}
	}
	lists, err := p.read(ctx, extents)
	return index.Merge(ctx, lists...), err
}

func (p *postingsReader) PostingsForLabelMatching(ctx context.Context, name string, match func(string) bool) index.Postings {
	table := p.header.labels[name]
	var extents []extent
	for i, value := range table.values {
		if i%128 == 0 && ctx.Err() != nil {
			return p.fail(ctx.Err())
		}
		if match(value) {
			extents = append(extents, table.list(i))
		}
	}
	lists, err := p.read(ctx, extents)
	if err != nil {
		return p.fail(err)
	}
	return index.Merge(ctx, lists...)
}

func (p *postingsReader) PostingsForAllLabelValues(ctx context.Context, name string) index.Postings {
	return p.PostingsForLabelMatching(ctx, name, func(string) bool { return true })
}

func (p *postingsReader) fail(err error) index.Postings {
	p.failure = err
	return index.ErrPostings(err)
}

func (p *postingsReader) read(ctx context.Context, extents []extent) ([]index.Postings, error) {
	err := p.pages.charged.Grow(int64(len(extents)) * bytesPerList)
	if err != nil {
		return nil, err
	}
	encoded, err := p.pages.read(ctx, extents...)
	if err != nil {
		return nil, err
	}
	lists := make([]index.Postings, len(encoded))
	for i, data := range encoded {
		_, lists[i], err = index.DecodePostingsRaw(section(data))
		if err != nil {
			return nil, p.pages.malformed(err)
		}
	}
	return lists, nil
}
