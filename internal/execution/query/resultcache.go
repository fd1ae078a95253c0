package query

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
	"github.com/pellucid-freight/terrace/internal/execution/query/render"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/lru"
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
	steps eval.Steps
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
	p := r.prepared
	return !p.pinned && r.arrival >= r.plainUntil().Load() && (r.Step > 0 || p.Expr.Type() == parser.ValueTypeVector)
}

// plainUntil returns when the request's query may next try for a *render.Text. A dated answer follows a failure
// to make a fresh one, which says nothing of its own form.
func (r *request) plainUntil() *atomic.Int64 {
	if r.lastResort != nil {
		return &r.prepared.datedPlainUntil
	}
	return &r.prepared.plainUntil
}

// slotOf returns the key of a result's only part if it is an instant, and otherwise what the keys of its parts share.
func (p *prepared) slotOf(s eval.Steps, arrival int64) partKey {
	return partKey{query: p.digest, step: s.Step, slot: (arrival - s.Start) / minute}
}

// answerWithText answers steps that every leaf holds, from parts. It reports false if the result has no such form.
func (r *request) answerWithText(ctx context.Context, q *eval.Query, s eval.Steps) (bool, error) {
	unrevised := func(l eval.Leaf) bool { _, ok := l.Reader.(Revised); return !ok }
	if !r.mayRender() || slices.ContainsFunc(q.Leaves, unrevised) {
		return false, nil
	}
	maker := &textMaker{
		Answerer: r.Answerer, session: r.session, cache: r.active.parts, prepared: r.prepared, query: q, plainUntil: r.plainUntil(),
		arrival: r.arrival, length: r.End - r.Start, mayRound: r.Draw && !r.Limited,
	}
	if r.peer != nil {
		maker.offer = r.peer.offer
	}
	text, promise, err := maker.text(ctx, s)
	if text == nil {
		return false, err
	}
	r.answer.includePanes(promise, r.panes.asOf(s))
	r.answer.Value = text
	return true, nil
}

// textMaker makes the text of one result, from the parts that are cached and those that it renders.
type textMaker struct {
	*Answerer
	session  *eval.Session
	cache    *lru.Cache[partKey, part]
	prepared *prepared
	query    *eval.Query
	// plainUntil is raised if the result has no such form.
	plainUntil *atomic.Int64
	// length is that of the request's range.
	arrival, length int64
	mayRound        bool
	// offer, unless nil, gets each chunk as soon as it is rendered.
	offer func(*render.Chunk)
}

// text returns the result at some steps, or nil if it has no such form.
func (m *textMaker) text(ctx context.Context, s eval.Steps) (_ *render.Text, promise eval.Promise, _ error) {
	// Whether parts are rounded depends on how many points they turn out to have. After a wrong guess they are made again.
	wide := m.expectedPoints(ctx, s) > roundAbove
	parts, points, err := m.partsOf(ctx, s, wide)
	if err == nil && wide != (points > roundAbove) {
		parts, points, err = m.partsOf(ctx, s, !wide)
	}
	if errors.Is(err, errNoText) {
		m.plainUntil.Store(m.arrival + plainFor)
		return nil, promise, nil
	} else if eval.IsTooLarge(err) && s.Count() > 1 {
		return nil, promise, nil // It may fit in shorter slices.
	} else if err != nil {
		return nil, promise, err
	}
	if points > m.limits.Points {
		return nil, promise, eval.ErrTooManyPoints
	}
	m.prepared.points.Store(&points)

	chunks, worst := make([]*render.Chunk, len(parts)), 0.0
	for i, p := range parts {
		chunks[i], worst = p.chunk, max(worst, p.worst)
		if len(p.notices) > 0 {
			promise.Notices.Merge(copyOf(p.notices))
		}
	}
	promise.RelativeError = m.query.StatedError(worst)
	return render.Join(chunks, s.Step == 0), promise, nil
}

// expectedPoints guesses the size of a result from the one before, or else from its last step.
func (m *textMaker) expectedPoints(ctx context.Context, s eval.Steps) int {
	if points := m.prepared.points.Load(); points != nil {
		return *points
	}
	if s.Count() <= eval.PartSteps {
		return 0
	}
	probe := m.session.Fork()
	defer probe.Close()
	p, err := probe.Evaluate(ctx, m.query, s.Slice(s.Count()-1, s.Count()))
	if err != nil {
		return 0 // The whole evaluation will say why.
	}
	return len(p.Rows()) * s.Count()
}

// partsOf returns the parts of s with their text, and how many points they have.
func (m *textMaker) partsOf(ctx context.Context, s eval.Steps, wide bool) (parts []part, points int, err error) {
	keys, parts := m.splitIntoParts(s)
	for i, want := range parts {
		keys[i].rounded = wide && m.mayRound
		if held, ok := m.cache.Get(keys[i]); ok && held.steps == want.steps && slices.Equal(held.revisions, want.revisions) {
			parts[i] = held
			m.recalled.Inc()
		} else {
			m.rendered.Inc()
		}
	}
	if err := m.renderMissing(ctx, keys, parts, wide); err != nil {
		return nil, 0, err
	}
	for _, p := range parts {
		points += p.chunk.Points()
	}
	return parts, points, nil
}

// splitIntoParts returns the parts of s, with their revisions and no text.
func (m *textMaker) splitIntoParts(s eval.Steps) (keys []partKey, parts []part) {
	n := s.Count()/eval.PartSteps + 2
	keys, parts = make([]partKey, 0, n), make([]part, 0, n)
	revisions := make([]uint64, 0, n*len(m.query.Leaves))
	for from, count := 0, s.Count(); from < count; {
		key, to := m.prepared.slotOf(s, m.arrival), count
		if s.Step > 0 {
			// Parts end on round times, as the store's tiles do.
			number := pane.Grid{s.Step}.Next(s.At(from)-1) / s.Step
			key.slot = pane.Grid{eval.PartSteps}.Next(number - 1)
			to = min(count, from+int(key.slot-number)+1)
			key.tail = to == count
			if from == 0 {
				key.head = m.length
			}
		}
		p := part{steps: s.Slice(from, to)}
		for i := range m.query.Leaves {
			l := &m.query.Leaves[i]
			revisions = append(revisions, l.Reader.(Revised).Revision(l.Summary.Key, l.NeedsFor(p.steps)))
		}
		p.revisions = revisions[len(revisions)-len(m.query.Leaves):]
		keys = append(keys, key)
		parts = append(parts, p)
		from = to
	}
	return keys, parts
}
