package eval

import (
	"cmp"
	"context"
	"slices"

	"github.com/prometheus/prometheus/promql"
)

// answerPointBytes is what a point of a slice takes until the session is closed: once as it is kept, and once stitched.
const answerPointBytes = 32

// Graph is the evaluation of a query over a range, of which the leaves may hold only some steps.
type Graph struct {
	Query *Query
	Steps Steps
	// Missing marks the steps that the leaves do not hold, and Why says why. The evaluation adds those that it leaves undecided.
	Missing []bool
	Why     string
	// Rest says what becomes of those steps.
	Rest Rest
}

// Rest is what the caller does with the steps that a graph's result lacks. A graph that has no other steps is always Unserved.
type Rest int

const (
	// RestFromRaw means that it evaluates them on raw samples. The result then also lacks short stretches between them.
	RestFromRaw Rest = iota
	// RestLeftOut means that it answers without them.
	RestLeftOut
	// NoRest means that it needs all the steps, so that a graph which lacks any is Unserved.
	NoRest
)

// joinMissing spares raw many short reads.
func (g *Graph) joinMissing() {
	if g.Rest != RestLeftOut {
		JoinMarks(g.Missing)
	}
}

// EvaluateGraph returns the steps of g that its leaves hold and decide. It uses g up.
func (n *Session) EvaluateGraph(ctx context.Context, g Graph) (*Partial, error) {
	g.joinMissing()
	held, before := g.Query.SplitBulky(g.Steps, Stretches(g.Missing, false)...), len(n.cleanups)
	inHalves := func(width int) (*Partial, error) {
		n.releaseFrom(before)
		return n.inSlices(ctx, &g, (width+1)/2)
	}
	pieces, widest := make([]*Piece, len(held)), 0
	for i, stretch := range held {
		p, err := n.Evaluate(ctx, g.Query, g.Steps.Slice(stretch.From, stretch.To))
		if IsTooLarge(err) && stretch.Len() > 1 {
			return inHalves(stretch.Len())
		} else if err != nil {
			return nil, err
		}
		g.noteUndecided(stretch.From, p)
		pieces[i], widest = p, max(widest, stretch.Len())
	}
	if err := g.checkMissing(); err != nil {
		return nil, err
	}
	result, err := n.Join(g.Steps, pieces, g.Missing)
	if IsTooLarge(err) && widest > 1 {
		return inHalves(widest)
	} else if err != nil {
		return nil, err
	}
	result.Why = g.Why
	return result, nil
}

// noteUndecided marks the undecided steps of a piece, which begins at some index.
func (g *Graph) noteUndecided(from int, p *Piece) {
	copy(g.Missing[from:], p.Undecided)
	g.Why = cmp.Or(g.Why, p.Why)
}

// checkMissing settles which steps the result lacks, and returns Unserved if the rest will not do.
func (g *Graph) checkMissing() error {
	if g.Why == "" {
		return nil
	}
	g.joinMissing()
	partly := slices.Contains(g.Missing, false)
	if !partly || g.Rest == NoRest {
		return Unserved{Reason: g.Why, Partly: partly}
	}
	return nil
}

// inSlices is EvaluateGraph for operands that are too large to hold at all steps at once, though the result may be small:
// a ranking or a count of very many groups. It evaluates up to width steps at a time, and keeps only their results.
func (n *Session) inSlices(ctx context.Context, g *Graph, width int) (*Partial, error) {
	result := &Partial{Steps: g.Steps, Missing: g.Missing}
	kept, points := n.NewCharge(ctx), 0
	for _, held := range Stretches(g.Missing, false) {
		for from := held.From; from < held.To; {
			to := min(from+width, held.To)
			part, err := n.slice(ctx, g, Stretch{from, to}, &result.Promise)
			if IsTooLarge(err) && to-from > 1 {
				width = (to - from + 1) / 2
				continue
			} else if err != nil {
				return nil, err
			}
			points += part.TotalSamples()
			if points > n.points {
				return nil, ErrTooManyPoints
			}
			if err := kept.Grow(answerPointBytes * int64(part.TotalSamples())); err != nil {
				return nil, NoRoom(err)
			}
			result.parts = append(result.parts, part)
			from = to
		}
	}
	if err := g.checkMissing(); err != nil {
		return nil, err
	}
	result.Why = g.Why
	if g.Why != "" {
		result.dropMissing()
	}
	return result, nil
}

// slice evaluates one stretch of a graph, and frees all but its value.
func (n *Session) slice(ctx context.Context, g *Graph, stretch Stretch, promise *Promise) (promql.Matrix, error) {
	defer n.releaseFrom(len(n.cleanups))
	p, err := n.Evaluate(ctx, g.Query, g.Steps.Slice(stretch.From, stretch.To))
	if err != nil {
		return nil, err
	}
	value, err := n.valueOf(p, p.Undecided, promise)
	if err != nil {
		return nil, err
	}
	g.noteUndecided(stretch.From, p)
	matrix := Plain(value).(promql.Matrix)
	for i := range matrix { // A series that ends early has room for all the steps.
		matrix[i].Floats = slices.Clone(matrix[i].Floats)
	}
	return matrix, nil
}

// dropMissing takes from the parts the points of steps that were marked after those were made.
func (p *Partial) dropMissing() {
	isMissing := func(t int64) bool { return p.Missing[(t-p.Steps.Start)/p.Steps.Step] }
	for n, part := range p.parts {
		matrix := part.(promql.Matrix)
		for i, s := range matrix {
			matrix[i].Floats = slices.DeleteFunc(s.Floats, func(p promql.FPoint) bool { return isMissing(p.T) })
			matrix[i].Histograms = slices.DeleteFunc(s.Histograms, func(p promql.HPoint) bool { return isMissing(p.T) })
		}
		p.parts[n] = slices.DeleteFunc(matrix, func(s promql.Series) bool { return len(s.Floats)+len(s.Histograms) == 0 })
	}
}
