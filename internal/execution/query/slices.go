package query

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

// answerPointBytes is what a point of a slice takes until the answer is closed: once as it is kept, and once stitched.
const answerPointBytes = 32

// isTooLarge reports whether an evaluation failed for the number of its points, or for the memory that they take.
func isTooLarge(err error) bool {
	_, tooMany := errors.AsType[promql.ErrTooManySamples](err)
	why, _ := errors.AsType[unserved](err)
	return tooMany || why.tooLarge || errors.Is(err, memory.ErrShort)
}

// inSlices is the rest of ranged for a graph whose operands are too large to hold at all its steps at once, though its answer may
// be small: a ranking or a count of very many groups. It evaluates up to width steps at a time, and keeps only their results.
func (r *request) inSlices(ctx context.Context, fromRaw []bool, reason string, width int) error {
	var parts []parser.Value
	kept, points := r.newShare(ctx), 0
	for _, run := range runsOf(fromRaw, false) {
		for from := run.from; from < run.to; {
			to := min(from+width, run.to)
			part, why, err := r.slice(ctx, from, fromRaw[from:to])
			if isTooLarge(err) && to-from > 1 {
				width = (to - from + 1) / 2
				continue
			} else if err != nil {
				return err
			}
			points += part.TotalSamples()
			if points > r.limits.Points {
				return promql.ErrTooManySamples("query execution")
			}
			if err := kept.Grow(answerPointBytes * int64(part.TotalSamples())); err != nil {
				return noRoom(err)
			}
			parts = append(parts, part)
			reason = cmp.Or(reason, why)
			from = to
		}
	}
	if reason == "" {
		return r.fillFromRaw(ctx, parts, fromRaw)
	}
	closeGaps(fromRaw)
	partly := slices.Contains(fromRaw, false)
	if !partly || !r.mayMix() {
		return unserved{reason: reason, partly: partly}
	}
	r.markMixed(reason)
	isRaw := func(t int64) bool { return fromRaw[(t-r.asked.start)/r.asked.step] }
	for n, part := range parts {
		matrix := part.(promql.Matrix)
		for i, s := range matrix {
			matrix[i].Floats = slices.DeleteFunc(s.Floats, func(p promql.FPoint) bool { return isRaw(p.T) })
			matrix[i].Histograms = slices.DeleteFunc(s.Histograms, func(p promql.HPoint) bool { return isRaw(p.T) })
		}
		parts[n] = slices.DeleteFunc(matrix, func(s promql.Series) bool { return len(s.Floats)+len(s.Histograms) == 0 })
	}
	return r.fillFromRaw(ctx, parts, fromRaw)
}

// slice evaluates the steps from an index on that undecided has room for, and frees all but their value.
// It marks those that are undecided, and says why.
func (r *request) slice(ctx context.Context, from int, undecided []bool) (_ promql.Matrix, why string, _ error) {
	defer r.answer.releaseFrom(len(r.answer.cleanups))
	p, err := r.evaluate(ctx, r.asked.slice(from, from+len(undecided)))
	if err != nil {
		return nil, "", err
	}
	value, err := r.valueOf(p, p.run.Undecided)
	if err != nil {
		return nil, "", err
	}
	copy(undecided, p.run.Undecided)
	matrix := Plain(value).(promql.Matrix)
	for i := range matrix { // A series that ends early has room for all the steps.
		matrix[i].Floats = slices.Clone(matrix[i].Floats)
	}
	return matrix, p.run.Why, nil
}
