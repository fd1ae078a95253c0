package evaluate

import (
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

// pointBytes is a time and a float.
const pointBytes = 16

// Working describes what the evaluation of one pane holds of each input series, besides the pane. An input that streams
// holds nothing. One with a join, or a subquery that is no pipeline, holds all the values of its leaves until the last series has been read.
type Working struct {
	// fixed is in bytes. window is the milliseconds of samples that are held as they are.
	fixed, window float64
	// Outlined is set if the hours inside a window are not decoded, since the store's outlines of them are enough.
	Outlined bool
}

// WorkingOf returns the working memory of a summary. One that cannot be evaluated has none.
func WorkingOf(s *plan.Summary) (w Working) {
	in, err := compile(s)
	if err != nil {
		return w
	}
	w.Outlined = !slices.ContainsFunc(in.leaves, func(l leaf) bool {
		return l.pipeline.coreNeed()&samples.NeedSamples != 0 || l.pipeline.inner != nil || len(l.within) > 0
	})
	if in.rest == "" {
		return w
	}
	// A series belongs to one leaf, and which is not known.
	for _, l := range in.leaves {
		grid, span := l.grid(s.Grid, pane.Span{})
		// The Prometheus engine copies the values once for each subquery around them.
		w.fixed = max(w.fixed, heldSeriesBytes+float64(pointBytes*countTimes(grid, span)*int64(1+len(l.within))))
		if l.pipeline == nil {
			w.window = max(w.window, float64(span.To-span.From+l.window))
		}
	}
	return w
}

// Reserve returns what a plan must set aside for so many series with a rate of samples a second. Any call may take
// LongBytes without a reservation, and a call that does not fit is split, so what takes less than that needs none.
func (w Working) Reserve(series, rate float64) float64 {
	if bytes := series * (w.fixed + pointBytes*rate*w.window/1000); bytes > LongBytes {
		return bytes
	}
	return 0
}
