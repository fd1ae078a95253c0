package replica

import (
	"cmp"
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

// ShowsEach reports whether a selector asks for each replica's own samples.
func ShowsEach(matchers []*labels.Matcher) bool { return slices.ContainsFunc(matchers, isOnShown) }

func isOnShown(m *labels.Matcher) bool { return m.Name == ShownLabel }

func withoutShown(matchers []*labels.Matcher) []*labels.Matcher {
	return slices.DeleteFunc(slices.Clone(matchers), isOnShown)
}

// each has copies under the labels that name their replica with ShownLabel.
type each struct {
	byLabels map[string]*renamed
	share    memory.Share
}

// renamed is one replica's series. It has several parts if the labels that name targets or replicas were changed.
type renamed struct {
	labels labels.Labels
	parts  []storage.Series
}

func (r *renamed) Labels() labels.Labels { return r.labels }

func (r *renamed) Iterator(reuse chunkenc.Iterator) chunkenc.Iterator {
	if len(r.parts) == 1 {
		return r.parts[0].Iterator(reuse)
	}
	return storage.ChainSampleIteratorFromSeries(nil, r.parts)
}

// Bytes returns the size of the samples that the series keeps in memory.
func (r *renamed) Bytes() int {
	bytes := 0
	for _, part := range r.parts {
		bytes += heldBytes(part)
	}
	return bytes
}

// gatherEach drains a set of copies, and keeps those whose replica satisfies the matchers on ShownLabel.
func gatherEach(ctx context.Context, copies storage.SeriesSet, matchers []*labels.Matcher) (*each, error) {
	e := &each{byLabels: map[string]*renamed{}, share: memory.Share{Hold: memory.HoldOf(ctx)}}
	var err error
	for err == nil && copies.Next() {
		c := copies.At()
		name := replicaOf(c.Labels())
		if slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return isOnShown(m) && !m.Matches(name) }) {
			continue
		}
		shown := labels.NewBuilder(c.Labels()).Del(Label).Set(ShownLabel, name).Labels()
		key := keyOf(shown)
		if e.byLabels[key] == nil {
			e.byLabels[key] = &renamed{labels: shown}
		}
		e.byLabels[key].parts = append(e.byLabels[key].parts, c)
		err = charge(&e.share, c)
	}
	err = cmp.Or(err, copies.Err())
	if err != nil {
		e.release()
		return nil, err
	}
	return e, nil
}

func (e *each) absorb(plain storage.Series) bool {
	r := e.byLabels[keyOf(plain.Labels())]
	if r != nil {
		r.parts = append(r.parts, plain)
	}
	return r != nil
}

func (e *each) series() []storage.Series {
	all := make([]storage.Series, 0, len(e.byLabels))
	for _, r := range e.byLabels {
		all = append(all, r)
	}
	slices.SortFunc(all, compareSeries)
	return all
}

func (e *each) release() {
	e.byLabels = nil
	e.share.Release()
}
