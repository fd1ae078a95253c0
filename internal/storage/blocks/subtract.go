package blocks

import (
	"context"
	"iter"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

// Counts is what Subtract has done with the samples that it was given, apart from those of Terrace's own metrics.
type Counts struct {
	// Added were passed on. The times of the others were taken, by the same value or by another.
	Added, Repeated, Conflicts int64
}

// Subtract yields the series of all without the samples at whose times stored has any, and adds to counts.
// Both must be in the order that Write asks for. It leaves out series that lose all their samples.
// The result can be iterated once, and reuses its slice of samples.
func Subtract(ctx context.Context, all iter.Seq2[series.Series, error], stored storage.SeriesSet, counts *Counts) iter.Seq2[series.Series, error] {
	return func(yield func(series.Series, error) bool) {
		s := subtraction{stored: stored, more: stored.Next(), counts: counts}
		for one, err := range all {
			if err == nil {
				one.Samples, err = s.from(ctx, one)
			}
			if err != nil {
				yield(series.Series{}, err)
				return
			}
			if len(one.Samples) > 0 && !yield(one, nil) {
				return
			}
		}
		// A merged set goes on without a part that has failed.
		err := stored.Err()
		if err != nil {
			yield(series.Series{}, err)
		}
	}
}

type subtraction struct {
	stored storage.SeriesSet
	// more says that stored is at a series. it is nil until that series is read.
	more   bool
	it     chunkenc.Iterator
	kept   []series.Sample
	counts *Counts
}

func (s *subtraction) from(ctx context.Context, one series.Series) ([]series.Sample, error) {
	for s.more && labels.Compare(s.stored.At().Labels(), one.Labels) < 0 {
		err := ctx.Err()
		if err != nil {
			return nil, err
		}
		s.more = s.stored.Next()
		s.it = nil
	}
	counts := s.counts
	if strings.HasPrefix(one.Labels.Get(model.MetricNameLabel), series.ReservedPrefix) {
		counts = new(Counts)
	}
	if !s.more || !labels.Equal(s.stored.At().Labels(), one.Labels) {
		counts.Added += int64(len(one.Samples))
		return one.Samples, s.stored.Err()
	}
	if s.it == nil {
		s.it = s.stored.At().Iterator(nil)
	}
	s.kept = s.kept[:0]
	for _, sample := range one.Samples {
		kind := s.it.Seek(sample.T)
		switch {
		case kind == chunkenc.ValNone || s.it.AtT() != sample.T:
			s.kept = append(s.kept, sample)
			counts.Added++
		case sample.Same(sampleAt(s.it, kind)):
			counts.Repeated++
		default:
			counts.Conflicts++
		}
	}
	return s.kept, s.it.Err()
}
