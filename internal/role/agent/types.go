package agent

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

const interleavedCause = "the series would change between floats and native histograms a second time in two days, " +
	"which can keep the raw store from compacting and from starting; give each type a series of its own"

// screen returns the samples of a batch that a foreign store must not get, beside its conflicts.
func (f *foreign) screen(b *batch, conflicts []rawclient.Refusal) []rawclient.Refusal {
	if b.again {
		return nil
	}
	dense := f.tooDense(without(b.series, conflicts))
	return append(f.mixed(b, slices.Concat(conflicts, dense)), dense...)
}

// mixed returns those that it must not get for their type.
//
// When Cortex 1.21 merges overlapping chunks, it garbles a float that follows a histogram. It can then neither compact nor start.
// A chunk has one type, so those of two types overlap only if a series' types are interleaved. A request's series is refused
// if it would make them so. And a staleness marker that comes alone gets the type of its series, or it would do the same.
func (f *foreign) mixed(b *batch, conflicts []rawclient.Refusal) (refusals []rawclient.Refusal) {
	b.partlyHeld = f.partlyHeld(b.sources) // A refill that ends from here on has not informed this check.
	rest := without(b.series, conflicts)
	var held map[int]samples.Types
	// A copy that is damaged knows nothing.
	_ = f.own.local.use(func(store Samples) (err error) {
		held, err = store.Types(rest)
		return err
	})
	if len(held) == 0 {
		return nil
	}
	for _, r := range b.requests {
		for i, sent := range r.series {
			place := placeOf(r.places, i)
			types, doubtful := held[place]
			if !doubtful {
				continue
			}
			kept := slices.DeleteFunc(slices.Clone(sent.Samples), func(s rawclient.Sample) bool {
				_, found := rawclient.Find(rest[place].Samples, s.T)
				return !found
			})
			if next := types.With(kept...); next.Interleaved() && slices.ContainsFunc(kept, func(s rawclient.Sample) bool { return !s.Stale() }) {
				refusals = append(refusals, rawclient.Refusal{Series: place, Times: rawclient.Times(kept), Cause: interleavedCause})
			} else {
				held[place] = next
			}
		}
	}
	b.series = slices.Clone(b.series)
	for place, types := range held {
		b.series[place].Samples = typeMarkers(b.series[place].Samples, types)
	}
	return refusals
}

// typeMarkers returns a copy of a run in which the staleness markers are histograms, unless they lie among its series' floats.
// Such a marker does no harm in a series that turns out to have floats.
func typeMarkers(run []rawclient.Sample, types samples.Types) []rawclient.Sample {
	run = slices.Clone(run)
	floatsFirst := types.Floats.To < types.Histograms.From
	for i, s := range run {
		amongFloats := floatsFirst && s.T < types.Histograms.From || !floatsFirst && s.T > types.Floats.From
		if s.H == nil && s.Stale() && (types.Floats.Empty() || !amongFloats) {
			run[i].H = &histogram.FloatHistogram{Sum: math.Float64frombits(value.StaleNaN)}
		}
	}
	return run
}
