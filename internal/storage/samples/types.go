package samples

import (
	"context"
	"math"
	"sync"

	"github.com/prometheus/common/model"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// Types is when a series has floats, and when native histograms. Staleness markers are neither.
type Types struct{ Floats, Histograms pane.Span }

// NoTypes is those of a series without samples.
func NoTypes() Types {
	none := pane.Span{From: math.MaxInt64, To: math.MinInt64}
	return Types{none, none}
}

// With returns the types of a series that has some samples too.
func (t Types) With(samples ...series.Sample) Types {
	for _, s := range samples {
		switch at := (pane.Span{From: s.T, To: s.T}); {
		case IsStale(s):
		case s.H == nil:
			t.Floats = hull(t.Floats, at)
		default:
			t.Histograms = hull(t.Histograms, at)
		}
	}
	return t
}

// Interleaved reports whether a sample of one type lies between two of the other.
func (t Types) Interleaved() bool { return !t.Floats.Intersect(t.Histograms).Empty() }

// histogramMetrics is the metrics of which the store may hold a native histogram.
type histogramMetrics struct {
	mu sync.Mutex
	// set is nil until it is first needed.
	set map[pane.Metric]bool
}

func (m *histogramMetrics) observe(batch []series.Series) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i := 0; m.set != nil && i < len(batch); i++ {
		for _, s := range batch[i].Samples {
			if s.H != nil {
				m.set[metricOf(batch[i])] = true
				break
			}
		}
	}
}

func metricOf(s series.Series) pane.Metric {
	return pane.MetricOf(s.Labels.Get(model.MetricNameLabel))
}

// Types returns the held types of some series of a batch, by their index. It leaves out those that cannot have a change of type
// for the batch to add to: floats of a metric that has no histogram, and samples that continue a series in its type.
// Those are nearly all, and need no disk.
func (s *Store) Types(batch []series.Series) (map[int]Types, error) {
	s.histograms.mu.Lock()
	defer s.histograms.mu.Unlock()
	snapshot, err := s.snapshot(allTime)
	if err != nil {
		return nil, err
	}
	defer release(snapshot.segments)
	var run Run
	if s.histograms.set == nil {
		set := map[pane.Metric]bool{}
		err := snapshot.Scan(context.Background(), "", allTime, func(series *Series) error {
			types, err := series.types(&run)
			if !types.Histograms.Empty() {
				set[pane.MetricOf(string(series.key.Name()))] = true
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		s.histograms.set = set
	}
	found := map[int]Types{}
	var key []byte
	for i, sent := range batch {
		own := NoTypes().With(sent.Samples...)
		switch {
		case own.Histograms.Empty() && (len(s.histograms.set) == 0 || !s.histograms.set[metricOf(sent)]):
			continue
		case own.Floats.Empty() != own.Histograms.Empty() && s.tails.continues(sent, own.Floats.Empty()):
			continue
		}
		found[i], key = NoTypes(), KeyOf(key, sent.Labels)
		err := snapshot.lookup(key, allTime, func(series *Series) (err error) {
			found[i], err = series.types(&run)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return found, nil
}

// types decodes only the chunks whose digests leave a doubt. Histograms may take in the staleness markers beside them.
func (s *Series) types(scratch *Run) (Types, error) {
	types := NoTypes().With(s.recent...)
	for i := range s.pieces {
		p := &s.pieces[i]
		if p.count > 0 {
			types.Floats = hull(types.Floats, p.floats)
		} else if p.wild {
			types.Histograms = hull(types.Histograms, p.span)
		}
		if p.count == 0 || !p.wild {
			continue
		}
		scratch.Reset()
		scratch.Wild = true
		if err := p.read(scratch, NoNeeds(nil).Add(p.span, NeedSamples)); err != nil {
			return types, err
		}
		types = types.With(scratch.Others...)
	}
	return types, nil
}
