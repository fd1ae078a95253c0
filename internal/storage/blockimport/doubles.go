package blockimport

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// Samples that the store has under other external labels would count twice in every sum, and an import cannot be undone.
// No two real series have the same changing values at the same times, so a few series of a block show that.

const (
	// A block is tried by probesPerBlock of its series, each by its first and its last probeSamples.
	// The samples that two series share must have leastChanges.
	probesPerBlock, probeSamples, leastChanges = 32, 60, 5
	// blocksPerStream is how many blocks with the same external labels are tried.
	blocksPerStream = 4
	// maxCandidates bounds the stored series that one probe is compared with.
	maxCandidates = 64
)

// probe is a series of a block.
type probe struct {
	ref storage.SeriesRef
	own labels.Labels
}

// checkDoubles fails if the store has a block's samples under other labels.
func (r *run) checkDoubles(ctx context.Context) error {
	if r.plan.options.AllowDoubles || r.plan.options.AsShown {
		return nil
	}
	streams := r.plan.streams()
	for _, name := range slices.Sorted(maps.Keys(streams)) {
		blocks := streams[name].blocks
		tried := min(len(blocks), blocksPerStream)
		for i := range tried {
			err := r.checkBlockForDoubles(ctx, blocks[i*(len(blocks)-1)/max(tried-1, 1)])
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *run) checkBlockForDoubles(ctx context.Context, block Block) error {
	in, err := open(block)
	if err != nil {
		return blockError(block.Dir, err)
	}
	defer in.close()
	probes, err := in.chooseProbes(ctx)
	if err != nil {
		return err
	}
	// Senders may have begun or ended within the block.
	return cmp.Or(
		r.tryProbes(ctx, in, probes, func(all []series.Sample) []series.Sample { return all[:min(len(all), probeSamples)] }),
		r.tryProbes(ctx, in, probes, func(all []series.Sample) []series.Sample { return all[max(0, len(all)-probeSamples):] }),
	)
}

// tryProbes fails if most of the probes whose values change in a part of their samples have a twin there.
func (r *run) tryProbes(ctx context.Context, in *input, probes []probe, part func([]series.Sample) []series.Sample) error {
	var refusal error
	balance, builder := 0, labels.NewBuilder(labels.EmptyLabels())
	for _, p := range probes {
		samples, err := in.appendSamples(nil, p.ref, in.Span)
		if err != nil {
			return err
		}
		samples = part(samples)
		e := r.entryFor(r.plan.options.Clash.apply(builder, p.own, in.Labels), in.origin)
		if e.invalid != nil || countChanges(samples) < leastChanges {
			continue
		}
		name := replica.Shown(e.labels)
		twin, err := r.findTwin(ctx, r.ownMatchers(p.own, in.Labels), series.Series{Labels: name, Samples: samples})
		if err != nil {
			return fmt.Errorf("comparing the import with the store: %w", err)
		}
		if twin.IsEmpty() {
			balance--
			continue
		}
		balance++
		refusal = fmt.Errorf("the store has the samples of %s under other labels, so sums would count them twice: %.300s would repeat %.300s; "+
			"give the same labels with --label, or --allow-doubles if both are wanted", in.origin, name, twin)
	}
	if balance <= 0 {
		return nil
	}
	return refusal
}

// chooseProbes returns the series with the lowest hashes, which are spread over the block's metrics and hosts.
func (in *input) chooseProbes(ctx context.Context) (probes []probe, _ error) {
	byHash := func(p probe, hash uint64) int { return cmp.Compare(p.own.Hash(), hash) }
	_, err := in.scan(ctx, in.Span, func(ref storage.SeriesRef, own labels.Labels) {
		hash := own.Hash()
		if len(probes) == probesPerBlock && byHash(probes[len(probes)-1], hash) < 0 || own.Get(model.MetricNameLabel) == markerName {
			return
		}
		at, _ := slices.BinarySearchFunc(probes, hash, byHash)
		probes = slices.Insert(probes, at, probe{ref, own.Copy()})
		probes = probes[:min(len(probes), probesPerBlock)]
	})
	return probes, err
}

func countChanges(samples []series.Sample) (changes int) {
	for i := 1; i < len(samples); i++ {
		previous := samples[i-1]
		previous.T = samples[i].T
		if !previous.Same(samples[i]) {
			changes++
		}
	}
	return changes
}

// ownMatchers select the series that have a block's own labels, whatever external and replica labels they were given.
func (r *run) ownMatchers(own, external labels.Labels) (matchers []*labels.Matcher) {
	own.Range(func(l labels.Label) {
		if !external.Has(l.Name) && !slices.Contains(r.scheme.Replica, l.Name) {
			matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, l.Name, l.Value))
		}
	})
	return matchers
}

// findTwin returns the labels of another stored series that shares some samples. They are empty if there is none,
// or if the series itself has those samples already, since importing them again adds nothing.
func (r *run) findTwin(ctx context.Context, matchers []*labels.Matcher, probed series.Series) (twin labels.Labels, _ error) {
	for _, part := range r.store.Samples {
		found, err := seriesWith(ctx, part, matchers, probed.Samples)
		if err != nil || slices.ContainsFunc(found, func(name labels.Labels) bool { return labels.Equal(name, probed.Labels) }) {
			return labels.EmptyLabels(), err
		}
		if len(found) > 0 {
			twin = found[0]
		}
	}
	return twin, nil
}

// seriesWith returns the shown labels of the selected series that share some samples.
func seriesWith(ctx context.Context, part storage.Queryable, matchers []*labels.Matcher, samples []series.Sample) (found []labels.Labels, _ error) {
	hints := &storage.SelectHints{Start: samples[0].T, End: samples[len(samples)-1].T, Limit: maxCandidates}
	q, err := part.Querier(hints.Start, hints.End)
	if err != nil {
		return nil, err
	}
	defer q.Close()
	set := q.Select(ctx, false, hints, matchers...)
	for count := 0; count < maxCandidates && set.Next(); count++ {
		if shares(set.At().Iterator(nil), samples) {
			found = append(found, replica.Shown(set.At().Labels()).Copy())
		}
	}
	return found, set.Err()
}

// shares reports whether a stored series has enough of some samples, and no other value at any of their times.
func shares(stored chunkenc.Iterator, samples []series.Sample) bool {
	var shared []series.Sample
	for _, sample := range samples {
		kind := stored.Seek(sample.T)
		if kind == chunkenc.ValNone {
			break
		}
		if stored.AtT() != sample.T {
			continue
		}
		if !sample.Same(series.At(stored, kind)) {
			return false
		}
		shared = append(shared, sample)
	}
	return countChanges(shared) >= leastChanges
}
