package agent

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

func isEmpty(s series.Series) bool { return len(s.Samples) == 0 }

func countSamples(all []series.Series) (n int) {
	for _, s := range all {
		n += len(s.Samples)
	}
	return n
}

// without returns series less some refused samples. Each keeps its index, and those given do not change.
func without(all []series.Series, refusals []series.Refusal) []series.Series {
	if len(refusals) == 0 {
		return all
	}
	rest := slices.Clone(all)
	for _, refusal := range refusals {
		times := slices.Sorted(slices.Values(refusal.Times))
		s := &rest[refusal.Series]
		s.Samples = slices.DeleteFunc(slices.Clone(s.Samples), func(sample series.Sample) bool {
			_, refused := slices.BinarySearch(times, sample.T)
			return refused
		})
	}
	return rest
}

// tally is the number and the times of some samples of one source. The zero value has none.
type tally struct {
	samples int
	// times may overlap, and come in any order.
	times []pane.Span
}

func (t *tally) add(samples []series.Sample) {
	t.samples += len(samples)
	for _, s := range samples {
		last := len(t.times) - 1
		if last >= 0 && s.T >= t.times[last].From-spanJoin && s.T <= t.times[last].To+spanJoin {
			t.times[last] = pane.Span{From: min(t.times[last].From, s.T), To: max(t.times[last].To, s.T)}
			continue
		}
		if len(t.times) >= 64*maxSpans {
			t.times = t.spans()
		}
		t.times = append(t.times, pane.Span{From: s.T, To: s.T})
	}
}

// spans covers the times.
func (t tally) spans() pane.Spans { return coarsen(pane.Set(t.times...), maxSpans) }

// tallyBySource returns the source of each series, and the tally of each source.
func tallyBySource(sourceLabels plan.SourceLabels, all []series.Series) ([]plan.Source, map[plan.Source]tally) {
	sources := make([]plan.Source, len(all))
	return sources, tallyEach(sourceLabels, all, func(i int, source plan.Source) { sources[i] = source })
}

// tallyEach is tallyBySource for a caller that needs no list.
func tallyEach(sourceLabels plan.SourceLabels, all []series.Series, visit func(int, plan.Source)) map[plan.Source]tally {
	tallies := map[plan.Source]tally{}
	// Series of one source mostly come together, so the current one stays out of the map, and its name is made once.
	var source plan.Source
	var current tally
	for i, s := range all {
		if i == 0 || !sameSource(sourceLabels, all[i-1].Labels, s.Labels) {
			if i > 0 {
				tallies[source] = current
			}
			source = sourceLabels.Of(s.Labels)
			current = tallies[source]
		}
		visit(i, source)
		current.add(s.Samples)
	}
	if len(all) > 0 {
		tallies[source] = current
	}
	return tallies
}

func sameSource(sourceLabels plan.SourceLabels, a, b labels.Labels) bool {
	for _, name := range sourceLabels {
		value := a.Get(name)
		if value != b.Get(name) {
			return false
		}
		if value != "" {
			break
		}
	}
	return true
}
