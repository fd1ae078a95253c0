package query

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/pellucid-freight/terrace/internal/execution/query/render"
	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// A dashboard asks the same again and again, and only its newest steps change. So a result is cut into parts
// at fixed times, and each part is kept as text with the revisions of the panes that it came from.
//
// A part holds no promise. Which steps are served, as_of and sources_behind come from each request's own
// coverage, exactly as without parts. The order is coverage, revision, read: so a part whose revisions still
// hold is what a read would give now, and one that raced with a change is filed under the older revision,
// where nobody finds it.

// Revised is a View that can tell whether panes have changed.
type Revised interface {
	// Revision returns a number that is never 0, and that changes whenever a pane in span is replaced.
	// No other summary ever has the same. It returns 0 if the span has no panes.
	Revision(summary pane.Key, span pane.Span) uint64
}

const (
	// partSteps trades the steps that a refresh renders again against the pieces that an answer joins.
	partSteps = 60
	// roundAbove is the most points that an answer may have and not be rounded.
	roundAbove = 100_000
	// plainFor is how long, in milliseconds, a query goes without parts after a result that had no such form.
	plainFor = 10_000
)

// partKey names a slot. The parts at the ends of a moving range take the place of those before them.
type partKey struct {
	query [sha256.Size]byte
	step  int64
	// slot is the part's place in time. For an instant it is how many minutes ago that is.
	slot int64
	// head is the length of the request if the part is its first, and tail says that it is the last.
	head int64
	tail bool
	// rounded is set for the parts of wide graphs that are for drawing. A shorter range with the same step has other parts.
	rounded bool
	// fetched is set for the one entry that holds a result from another engine. Its head is the length of the request.
	fetched bool
}

type part struct {
	steps steps
	// revisions has one for each leaf.
	revisions []uint64
	chunk     *render.Chunk
	// worst is the largest relative error.
	worst float64
	// notices are shared, and so never changed.
	notices annotations.Annotations
	bytes   int
	// fetched is all that the entry of a fetched result has.
	fetched *render.Text
}

// mayRender reports whether the answer is likely to be a *render.Text, if summaries hold all its steps.
func (r *request) mayRender() bool {
	b := r.prepared
	return !b.pinned && r.arrival >= b.plainUntil.Load() && (r.Step > 0 || b.Expr.Type() == parser.ValueTypeVector)
}

// answerFromCache answers steps that every leaf holds, from parts. It reports false if the result has no such form.
func (r *request) answerFromCache(ctx context.Context, s steps) (bool, error) {
	if !r.mayRender() || slices.ContainsFunc(r.leaves, func(l leaf) bool { _, ok := l.view.(Revised); return !ok }) {
		return false, nil
	}
	// Whether parts are rounded depends on how many points they turn out to have. After a wrong guess they are made again.
	wide := r.expectedPoints(ctx, s) > roundAbove
	parts, points, err := r.partsOf(ctx, s, wide)
	if err == nil && wide != (points > roundAbove) {
		parts, points, err = r.partsOf(ctx, s, !wide)
	}
	if errors.Is(err, errNoText) {
		r.prepared.plainUntil.Store(r.arrival + plainFor)
		return false, nil
	} else if isTooLarge(err) && s.count() > 1 {
		return false, nil // It may fit in shorter slices.
	} else if err != nil {
		return false, err
	}
	if points > r.limits.Points {
		return false, promql.ErrTooManySamples("query execution")
	}
	r.prepared.points.Store(&points)

	chunks, worst := make([]*render.Chunk, len(parts)), 0.0
	for i, p := range parts {
		chunks[i], worst = p.chunk, max(worst, p.worst)
		if len(p.notices) > 0 {
			r.answer.Annotations.Merge(copyOf(p.notices))
		}
	}
	r.widenBounds(s, worst)
	r.answer.Value = render.Join(chunks, s.step == 0)
	return true, nil
}

// expectedPoints guesses the size of a result from the one before, or else from its last step.
func (r *request) expectedPoints(ctx context.Context, s steps) int {
	if points := r.prepared.points.Load(); points != nil {
		return *points
	}
	if s.count() <= partSteps {
		return 0
	}
	probe := r.withScratchAnswer()
	defer probe.answer.Close()
	p, err := probe.evaluate(ctx, s.slice(s.count()-1, s.count()))
	if err != nil {
		return 0 // The whole evaluation will say why.
	}
	return len(p.run.Rows(p.table, false)) * s.count()
}

// partsOf returns the parts of s with their text, and how many points they have.
func (r *request) partsOf(ctx context.Context, s steps, wide bool) (parts []part, points int, err error) {
	keys, parts := r.splitIntoParts(s)
	for i, want := range parts {
		keys[i].rounded = wide && r.Draw && !r.Limited
		if held, ok := r.active.parts.Get(keys[i]); ok && held.steps == want.steps && slices.Equal(held.revisions, want.revisions) {
			parts[i] = held
			r.recalled.Inc()
		} else {
			r.rendered.Inc()
		}
	}
	if err := r.renderMissing(ctx, keys, parts, wide); err != nil {
		return nil, 0, err
	}
	for _, p := range parts {
		points += p.chunk.Points()
	}
	return parts, points, nil
}

// slotOf returns the key of a result's only part if it is an instant, and otherwise what the keys of its parts share.
func (r *request) slotOf(s steps) partKey {
	return partKey{query: r.prepared.digest, step: s.step, slot: (r.arrival - s.start) / minute}
}

// splitIntoParts returns the parts of s, with their revisions and no text.
func (r *request) splitIntoParts(s steps) (keys []partKey, parts []part) {
	n := s.count()/partSteps + 2
	keys, parts = make([]partKey, 0, n), make([]part, 0, n)
	revisions := make([]uint64, 0, n*len(r.leaves))
	for from, count := 0, s.count(); from < count; {
		key, to := r.slotOf(s), count
		if s.step > 0 {
			// Parts end on round times, as the store's tiles do.
			number := pane.Grid{s.step}.Next(s.at(from)-1) / s.step
			key.slot = pane.Grid{partSteps}.Next(number - 1)
			to = min(count, from+int(key.slot-number)+1)
			key.tail = to == count
			if from == 0 {
				key.head = r.End - r.Start
			}
		}
		p := part{steps: s.slice(from, to)}
		for i := range r.leaves {
			l := &r.leaves[i]
			needed := pane.Span{From: l.needs(p.steps.start).From, To: l.needs(p.steps.end).To}
			revisions = append(revisions, l.view.(Revised).Revision(l.Summary.Key, needed))
		}
		p.revisions = revisions[len(revisions)-len(r.leaves):]
		keys = append(keys, key)
		parts = append(parts, p)
		from = to
	}
	return keys, parts
}
