package query

import (
	"context"
	"crypto/sha256"
	"runtime"
	"slices"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/execution/query/kernel"
	"github.com/pellucid-freight/terrace/internal/execution/query/render"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/guard"
)

// A dashboard asks the same again and again, and only its newest steps change. So a result is cut into parts
// at fixed times, and each part is kept as finished JSON with the revisions of the panes that it came from.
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
	// pointBytes is about the text of one point.
	pointBytes = 32
	// plainFor is how long, in milliseconds, a query goes without parts after a result that had no such form.
	plainFor = 10_000
	// partPoints is about how many points are worth a goroutine of their own.
	partPoints = 1 << 13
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
}

type part struct {
	steps steps
	// revisions has one for each leaf.
	revisions []uint64
	chunk     *render.Chunk
	// worst is the largest relative error.
	worst float64
}

// mayRender reports whether the answer is likely to be a *render.Text, if summaries hold all its steps.
func (r *request) mayRender() bool {
	b := r.prepared
	return !b.Raw && !b.pinned && r.arrival >= b.plainUntil.Load() && (r.Step > 0 || b.Expr.Type() == parser.ValueTypeVector)
}

// recall answers steps that every leaf holds, from parts. It reports false if the result has no such form:
// some step is undecided, there are annotations or histograms, or it is too large to keep.
func (r *request) recall(ctx context.Context, s steps) (bool, error) {
	if !r.mayRender() || slices.ContainsFunc(r.leaves, func(l leaf) bool { _, ok := l.view.(Revised); return !ok }) {
		return false, nil
	}
	keys, parts := r.cut(s)
	missing := make([]bool, len(parts))
	for i, want := range parts {
		if held, ok := r.active.parts.Get(keys[i]); ok && held.steps == want.steps && slices.Equal(held.revisions, want.revisions) {
			parts[i] = held
			r.recalled.Inc()
		} else {
			missing[i] = true
			r.rendered.Inc()
		}
	}
	for _, run := range runsOf(missing, true) {
		if ok, err := r.render(ctx, keys[run.from:run.to], parts[run.from:run.to]); err != nil {
			return false, err
		} else if !ok {
			r.prepared.plainUntil.Store(r.arrival + plainFor)
			return false, nil
		}
	}

	chunks, worst := make([]*render.Chunk, len(parts)), 0.0
	for i := range parts {
		chunks[i], worst = parts[i].chunk, max(worst, parts[i].worst)
	}
	text := render.Join(chunks, s.step == 0)
	if text.Len()*s.count() > r.limits.Points {
		return false, promql.ErrTooManySamples("query execution")
	}
	r.weaken(s, worst)
	r.answer.Value = text
	return true, nil
}

// cut returns the parts of s, with their revisions and no text.
func (r *request) cut(s steps) (keys []partKey, parts []part) {
	n := s.count()/partSteps + 2
	keys, parts = make([]partKey, 0, n), make([]part, 0, n)
	revisions := make([]uint64, 0, n*len(r.leaves))
	for from, count := 0, s.count(); from < count; {
		key, to := partKey{query: r.prepared.digest, step: s.step, slot: (r.arrival - s.start) / minute}, count
		if s.step > 0 {
			// Parts end on round times, as the store's tiles do.
			number := pane.Grid{s.step}.Next(s.at(from)-1) / s.step
			key.slot = pane.Grid{partSteps}.Next(number - 1)
			to = min(count, from+int(key.slot-number)+1)
			if key.tail = to == count; from == 0 {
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
		keys, parts, from = append(keys, key), append(parts, p), to
	}
	return keys, parts
}

// render evaluates consecutive parts at once, gives each its text, and keeps them.
func (r *request) render(ctx context.Context, keys []partKey, parts []part) (bool, error) {
	// The tables are not needed beyond the text.
	defer r.answer.Close()
	s := steps{parts[0].steps.start, parts[len(parts)-1].steps.end, r.Step}
	p, err := r.evaluate(ctx, s)
	if err != nil {
		return false, err
	}
	if p.run.Undecided != nil || len(p.run.Annotations)+len(r.answer.Annotations) > 0 || kernel.HasHistograms(p.table) {
		return false, nil
	}
	rows := p.run.Rows(p.table, !p.ordered(r.prepared.Expr))
	points := len(rows) * s.count()
	if points > r.limits.partBytes()/4/pointBytes {
		return false, nil
	}

	var group errgroup.Group
	group.SetLimit(max(1, runtime.GOMAXPROCS(0)/2))
	from := 0
	for i := range parts {
		part, start, end := &parts[i], from, from+parts[i].steps.count()
		from = end
		fill := func() error {
			if part.chunk = render.NewChunk(p.table, rows, start, end); p.errors != nil {
				part.worst = slices.Max(p.errors[start:end])
			}
			if part.revisions = slices.Clone(part.revisions); !slices.Contains(part.revisions, 0) {
				r.active.parts.Put(keys[i], *part, 384+8*len(part.revisions)+part.chunk.Bytes())
			}
			return nil
		}
		if len(rows)*(end-start) < partPoints || end == s.count() || !group.TryGo(func() error { return guard.Run(fill) }) {
			_ = fill() // it cannot fail
		}
	}
	return true, group.Wait()
}
