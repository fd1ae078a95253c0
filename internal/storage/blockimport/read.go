package blockimport

import (
	"cmp"
	"context"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// reader reads the samples that entries have in a span, and counts those that it leaves out.
type reader struct {
	span pane.Span
	// newest is the latest time that a sample may have.
	newest int64
	result Result
	buffer []series.Sample
}

// read returns samples in order, which are valid until the next call.
func (r *reader) read(ctx context.Context, e *entry) ([]series.Sample, error) {
	err := ctx.Err()
	if err != nil {
		return nil, err
	}
	r.buffer = r.buffer[:0]
	for _, p := range e.places {
		var err error
		r.buffer, err = p.input.appendSamples(r.buffer, p.ref, r.span)
		if err != nil {
			return nil, err
		}
	}
	valid := r.buffer[:0]
	for _, sample := range r.buffer {
		cause := e.invalid
		if cause == nil {
			cause = admit(sample, r.newest)
		}
		if cause != nil {
			r.result.addInvalid(Invalid{Cause: cause.Error(), Samples: 1, Times: pane.Span{From: sample.T, To: sample.T}, Example: e.labels})
			continue
		}
		valid = append(valid, sample)
	}
	return r.mergeCopies(valid), nil
}

// mergeCopies sorts samples, and leaves one at each time.
func (r *reader) mergeCopies(all []series.Sample) []series.Sample {
	byTime := func(a, b series.Sample) int { return cmp.Compare(a.T, b.T) }
	if !slices.IsSortedFunc(all, byTime) {
		slices.SortStableFunc(all, byTime)
	}
	merged := all[:0]
	for rest := all; len(rest) > 0; {
		count := 1
		for count < len(rest) && rest[count].T == rest[0].T {
			count++
		}
		chosen, votes := commonest(rest[:count])
		if votes < count {
			r.result.Disputed++
		}
		merged = append(merged, chosen)
		rest = rest[count:]
	}
	return merged
}

// commonest returns the value that most copies have, or the first such. A store that writes to a quorum
// may have a value that it refused on one replica, but has the one that it acknowledged on more.
func commonest(copies []series.Sample) (chosen series.Sample, votes int) {
	for i := 0; len(copies)-i > votes; i++ {
		count := 1
		for _, other := range copies[i+1:] {
			if copies[i].Same(other) {
				count++
			}
		}
		if count > votes {
			chosen, votes = copies[i], count
		}
	}
	return chosen, votes
}
