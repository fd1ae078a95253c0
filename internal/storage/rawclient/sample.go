package rawclient

import (
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

// These are package series' types. New code imports that package.
type (
	Series  = series.Series
	Sample  = series.Sample
	Refusal = series.Refusal
)

// These are package series' constants.
const (
	Conflict    = series.Conflict
	FloatBytes  = series.FloatBytes
	unevenLimit = series.UnevenLimit
)

// Find is series.Find.
func Find(samples []Sample, t int64) (int, bool) { return series.Find(samples, t) }

// Times is series.Times.
func Times(samples []Sample) []int64 { return series.Times(samples) }

// Bytes is series.Bytes.
func Bytes(all ...Series) int { return series.Bytes(all...) }

// NewSeriesSet is series.NewSet.
func NewSeriesSet(all []storage.Series) storage.SeriesSet { return series.NewSet(all) }

// listSeries is a storage.Series over samples that are made on demand.
type listSeries struct {
	labels  labels.Labels
	samples func() ([]Sample, error)
}

func (s listSeries) Labels() labels.Labels { return s.labels }

func (s listSeries) Iterator(chunkenc.Iterator) chunkenc.Iterator {
	return series.NewIterator(s.samples())
}

var seriesLimit = series.NamesSeriesLimit
