package eval

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
)

// Partial is a result that may lack some of its steps.
type Partial struct {
	Promise
	Steps Steps
	// Missing marks the steps that it lacks, and Why says why it lacks the first. Why is empty if it has all.
	Missing []bool
	Why     string

	// Either whole is set, or parts, which are matrices.
	whole parser.Value
	parts []parser.Value
}

// Whole returns the result of a piece that has no undecided step.
func (n *Session) Whole(p *Piece) (result *Partial, err error) {
	result = &Partial{Steps: p.Steps}
	result.whole, err = n.valueOf(p, nil, &result.Promise)
	return result, err
}

// Join returns the result of some pieces of the steps s, without the steps that missing marks.
func (n *Session) Join(s Steps, pieces []*Piece, missing []bool) (*Partial, error) {
	if len(pieces) == 1 && !slices.Contains(missing, true) {
		return n.Whole(pieces[0])
	}
	result, points := &Partial{Steps: s, Missing: missing}, 0
	for _, p := range pieces {
		first := int((p.Steps.Start - s.Start) / s.Step)
		part, err := n.valueOf(p, missing[first:first+p.Steps.Count()], &result.Promise)
		if err != nil {
			return nil, err
		}
		matrix := Plain(part).(promql.Matrix)
		result.parts = append(result.parts, matrix)
		points += matrix.TotalSamples()
		if points > n.points {
			return nil, ErrTooManyPoints
		}
	}
	return result, nil
}

// Complete returns the value of a result, with what rest gives for each stretch of steps that it lacks.
func (n *Session) Complete(ctx context.Context, result *Partial, rest func(Steps) (parser.Value, error)) (parser.Value, error) {
	if result.whole != nil {
		return result.whole, nil
	}
	parts := result.parts
	for _, missing := range Stretches(result.Missing, true) {
		part, err := rest(result.Steps.Slice(missing.From, missing.To))
		if err != nil {
			return nil, err
		}
		parts = append(parts, Plain(part))
	}
	return n.Stitch(ctx, parts)
}

// stitch joins matrices that have no step in common. It copies their points.
func stitch(parts []parser.Value) promql.Matrix {
	var out promql.Matrix
	var key []byte
	places := map[string]int{}
	for _, part := range parts {
		for _, s := range part.(promql.Matrix) {
			key = s.Metric.Bytes(key)
			place, ok := places[string(key)]
			if !ok {
				place, places[string(key)] = len(out), len(out)
				out = append(out, promql.Series{Metric: s.Metric})
			}
			out[place].Floats = append(out[place].Floats, s.Floats...)
			out[place].Histograms = append(out[place].Histograms, s.Histograms...)
		}
	}
	for _, s := range out {
		slices.SortFunc(s.Floats, func(a, b promql.FPoint) int { return cmp.Compare(a.T, b.T) })
		slices.SortFunc(s.Histograms, func(a, b promql.HPoint) int { return cmp.Compare(a.T, b.T) })
	}
	sort.Sort(out)
	return out
}

// stitchedPointBytes is what a float takes in its part, and again in a stitched series that has grown.
const stitchedPointBytes = 40

// Stitch joins matrices that have no step in common, once the request has been charged for the parts and the result.
func (n *Session) Stitch(ctx context.Context, parts []parser.Value) (parser.Value, error) {
	points := 0
	for _, part := range parts {
		for _, s := range part.(promql.Matrix) {
			points += len(s.Floats) + len(s.Histograms)
		}
	}
	err := n.NewCharge(ctx).Grow(stitchedPointBytes * int64(points))
	if err != nil {
		return nil, NoRoom(err)
	}
	return stitch(parts), nil
}
