package samples

import (
	"math"

	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// drainFloats is Drain for an empty run, and a series.FloatReader that has only floats. If it reports false, r is still empty.
func (r *Run) drainFloats(it chunkenc.Iterator, span pane.Span, maxBytes int64) bool {
	reader, ok := it.(series.FloatReader)
	if !ok {
		return false
	}
	all, ok := reader.AppendFloats(series.Floats{T: r.T, V: r.V}, span.From, span.To, int(maxBytes/16))
	if !ok {
		return false
	}
	tame := 0
	for tame < len(all.V) && math.Abs(all.V[tame]) < huge {
		tame++
	}
	r.T, r.V = all.T[:tame], all.V[:tame]
	for i := tame; i < len(all.V); i++ {
		r.Append(series.Sample{T: all.T[i], F: all.V[i]}) // This writes no further than has been read.
	}
	return true
}
