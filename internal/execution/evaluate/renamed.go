package evaluate

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	written "github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

// heldSeries is one series of a leaf, as the Prometheus engine reads it.
type heldSeries struct {
	labels labels.Labels
	*samples.Run
}

func (s *heldSeries) Labels() labels.Labels { return s.labels }

// joinRenamed makes one series of those that differed only in the names that they have lost, as Prometheus does.
// They are sorted by their labels. Two that have a value at the same time stay apart, so that the engine refuses them.
func joinRenamed(held []storage.Series) []storage.Series {
	joined := held[:0]
	for _, s := range held {
		if len(joined) == 0 || !joined[len(joined)-1].(*heldSeries).absorb(s.(*heldSeries)) {
			joined = append(joined, s)
		}
	}
	return joined
}

// absorb adds the other's samples to s if both are one series, and reports whether they are.
func (s *heldSeries) absorb(other *heldSeries) bool {
	if !labels.Equal(s.labels, other.labels) {
		return false
	}
	all := slices.AppendSeq(slices.Collect(s.All()), other.All())
	slices.SortFunc(all, func(a, b written.Sample) int { return cmp.Compare(a.T, b.T) })
	run := new(samples.Run)
	for i := range all {
		switch {
		case i+1 == len(all) || all[i+1].T != all[i].T:
			run.Append(all[i])
		case samples.IsStale(all[i+1]):
			all[i+1] = all[i]
		case !samples.IsStale(all[i]):
			return false
		}
	}
	s.Run = run
	return true
}
