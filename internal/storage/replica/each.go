package replica

import (
	"cmp"
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/pane"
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
	charged  memory.Charge
}

// renamed is one replica's series. It has several parts if the labels that name targets or replicas were changed.
type renamed struct {
	labels labels.Labels
	parts  []storage.Series
	// drafts are merged into the parts, for the times in span. A rule is no replica, so its series keep their own labels.
	drafts drafts
	span   pane.Span
}

func (r *renamed) Labels() labels.Labels { return r.labels }

func (r *renamed) Iterator(reuse chunkenc.Iterator) chunkenc.Iterator {
	if len(r.drafts) > 0 {
		return r.drafts.merge(r.ofSenders(nil), r.span)
	}
	return r.ofSenders(reuse)
}

func (r *renamed) ofSenders(reuse chunkenc.Iterator) chunkenc.Iterator {
	switch len(r.parts) {
	case 0:
		return chunkenc.NewNopIterator()
	case 1:
		return r.parts[0].Iterator(reuse)
	}
	return storage.ChainSampleIteratorFromSeries(nil, r.parts)
}

// Bytes returns the size of the samples that the series keeps in memory.
func (r *renamed) Bytes() int {
	bytes := r.drafts.bytes()
	for _, part := range r.parts {
		bytes += heldBytes(part)
	}
	return bytes
}

// gatherEach drains a set of copies, and keeps those whose replica satisfies the matchers on ShownLabel.
func gatherEach(ctx context.Context, copies storage.SeriesSet, span pane.Span, matchers []*labels.Matcher) (*each, error) {
	e := &each{byLabels: map[string]*renamed{}, charged: memory.Charge{Hold: memory.HoldOf(ctx)}}
	var err error
	for err == nil && copies.Next() {
		c := copies.At()
		name, isDraft := replicaOf(c.Labels()), IsDraft(c.Labels())
		if isDraft {
			name = c.Labels().Get(ShownLabel) // A rule that reads each replica's own samples may record that label.
		}
		if slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return isOnShown(m) && !m.Matches(name) }) {
			continue
		}
		shown := labels.NewBuilder(c.Labels()).Del(Label).Set(ShownLabel, name).Labels()
		key := keyOf(shown)
		if e.byLabels[key] == nil {
			e.byLabels[key] = &renamed{labels: shown, span: span}
		}
		if r := e.byLabels[key]; isDraft {
			r.drafts.add(c)
		} else {
			r.parts = append(r.parts, c)
		}
		err = charge(&e.charged, c)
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
	e.charged.Release()
}
