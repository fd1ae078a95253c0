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

// withoutRefused returns series less some refused samples. Each keeps its index, and those given do not change.
func withoutRefused(all []series.Series, refusals []series.Refusal) []series.Series {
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

// sampleStats is the number and the times of some samples of one source. The zero value has none.
type sampleStats struct {
	samples int
	// times may overlap, and come in any order.
	times []pane.Span
}

func (t *sampleStats) add(samples []series.Sample) {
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
func (t sampleStats) spans() pane.Spans { return coarsen(pane.Set(t.times...), maxSpans) }

// statsBySource returns the source of each series, and the stats of each source.
func statsBySource(sourceLabels plan.SourceLabels, all []series.Series) ([]plan.Source, map[plan.Source]sampleStats) {
	sources := make([]plan.Source, len(all))
	return sources, collectStats(sourceLabels, all, func(i int, source plan.Source) { sources[i] = source })
}

// collectStats is statsBySource for a caller that needs no list.
func collectStats(sourceLabels plan.SourceLabels, all []series.Series, visit func(int, plan.Source)) map[plan.Source]sampleStats {
	stats := map[plan.Source]sampleStats{}
	// Series of one source mostly come together, so the current one stays out of the map, and its name is made once.
	var source plan.Source
	var current sampleStats
	for i, s := range all {
		if i == 0 || !sameSource(sourceLabels, all[i-1].Labels, s.Labels) {
			if i > 0 {
				stats[source] = current
			}
			source = sourceLabels.Of(s.Labels)
			current = stats[source]
		}
		visit(i, source)
		current.add(s.Samples)
	}
	if len(all) > 0 {
		stats[source] = current
	}
	return stats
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
