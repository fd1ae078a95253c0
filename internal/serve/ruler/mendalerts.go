package ruler

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// Once a time is closed to an alerting rule's evaluations, its points of alertsMetric are mended like recorded ones, by hindsight.
// Those of stateMetric stay, since they tell the next engine what has paged.
//
// Most times need no second look. They get one if a sample came after they may have closed, if an alert changed or was held
// while they were open, if they ended a series, or if another engine or another version of the rule had them.

// closing is what an alerting rule's evaluations leave to its mends. The tracker's lock guards it.
type closing struct {
	// closed is a time up to which evaluations will store no more, though they have stored a later one. It may be zero.
	closed time.Time
	// doubted has the times that need a second look, until the mender takes them.
	doubted pane.Spans
}

// leave takes note of an evaluation. The last one before it was for the time previous.
func (t *tracker) leave(previous time.Time, doubted pane.Spans) {
	first := earlier(t.open, previous)
	for _, moves := range t.history.moves {
		first = earlier(first, moves[0].at)
	}
	t.doubt(doubted)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.closed = first.Add(-time.Millisecond)
}

// lastStored returns the time of the evaluation before this one. A time at which the rule fails as in Prometheus has nothing to store,
// and must not hold up the mends of its group.
func (t *trial) lastStored() time.Time {
	if query.IsUndefined(t.newestErr) {
		return later(t.rule.alerting.tracked, t.at.Add(-t.group.interval))
	}
	return t.rule.alerting.tracked
}

func (t *tracker) doubt(times pane.Spans) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.doubted = t.doubted.Union(times)
}

func (t *tracker) takeClosing() closing {
	t.mu.Lock()
	defer t.mu.Unlock()
	taken := t.closing
	t.doubted = nil
	return taken
}

// collectClosed adds the times that a group's evaluations doubt to the backlog of its alerts, and returns its horizon.
// That stands still in an outage, when the stored samples say less about an alert than its last state does.
func (m *mender) collectClosed(l *lineage) (horizon int64) {
	r, now := m.ruler, m.ruler.env.Now()
	r.mu.Lock()
	g := r.running[l.key]
	r.mu.Unlock()
	closed := now.Add(-l.longestDelay())
	if g != nil {
		for _, a := range alertingOf(g.rules) {
			own := a.takeClosing()
			closed = earlier(closed, later(own.closed, now.Add(-restoreWithin-g.interval))) // A rule that keeps failing closes nothing.
			if rule := l.byID[a.id]; rule != nil {
				m.backlog.of(rule).touch(own.doubted)
			}
		}
	}
	open, _ := r.outages.since(now)
	if g == nil && !l.newest().hasEnded() || len(open) > 0 || r.breaks.current().areRecent(now) {
		return m.backlog.horizon
	}
	return max(m.backlog.horizon, closed.UnixMilli())
}

// lateFor returns the part of some changes, written before asOf, that an alerting rule's evaluations may have missed.
func (r *recorder) lateFor(changed pane.Changes, asOf int64) (late pane.Changes) {
	newest := r.versions[len(r.versions)-1]
	closed := pane.Spans{{To: asOf - (newest.spec.patience + newest.group.settle).Milliseconds()}}
	for _, change := range changed {
		late = append(late, pane.Change{Spans: change.Spans.Intersect(closed), Metrics: change.Metrics})
	}
	return late
}

// evaluateAlerts works out the corrections of an alerting rule's task in a span.
func (m *mend) evaluateAlerts(ctx context.Context, t *task, span pane.Span) {
	ctx, release := m.ruler.charged(ctx)
	defer release()
	own := m.stored.of(t.id)
	kept := t.keptTimes(own, span, m.losses).Union(t.reaching(m.losses.Unmended))
	if t.upgraded != 0 { // The earlier release's points are not among the drafts.
		kept = kept.Union(pane.Set(pane.Span{From: span.From, To: t.upgraded + t.lookback()}))
	}
	h := hindsight{ruler: m.ruler, rule: t.recorder, writesBefore: m.read, lost: t.unrepeatable(m.losses)}
	results := map[int64]promql.Vector{}
	for _, part := range pane.Set(span).Subtract(kept) {
		states, unknown, err := h.alertsIn(ctx, part)
		if err != nil {
			t.err = err
			return
		}
		for at, active := range states {
			results[at] = nil
			for _, a := range active {
				results[at] = append(results[at], promql.Sample{Metric: alertsSeries(a), F: 1})
			}
		}
		kept = kept.Union(unknown)
		if len(m.losses.Unmended) > 0 || h.hindrance != nil {
			t.postponed = t.postponed.Union(unknown)
		}
		if h.hindrance != nil {
			t.unknown, t.untried, t.hindrance = t.unknown.Union(unknown), h.untried, h.hindrance
		}
		t.hasDecided = t.hasDecided || len(states) > 0
	}
	before := m.unwritten.points
	m.unwritten.revise(own, revision{id: t.id, span: span, results: results, inScope: func(_ string, at int64) bool { return !kept.Has(at) }})
	if !m.endAtNextTime(ctx, t, span, kept) {
		t.postponed = t.postponed.Union(pane.Spans{{From: span.To + 1, To: span.To + t.lookback()}})
	}
	if m.unwritten.points > before { // The later times were stored by what the engines made of these.
		t.postponed = t.postponed.Union(pane.Spans{{From: span.To + 1, To: span.To + t.memory()}})
	}
	m.unfinished = append(m.unfinished, t)
}

// endAtNextTime deals with the time after a span, which may still be open. That only gets the markers of the series that it lacks,
// so that no query shows them as active. It returns false if the rule has no result there, and leaves them to a later mend.
func (m *mend) endAtNextTime(ctx context.Context, t *task, span pane.Span, kept pane.Spans) bool {
	times := t.timesIn(pane.Span{From: span.To + 1, To: span.To + t.lookback()})
	if len(times) == 0 || kept.Has(times[0]) {
		return true
	}
	own, next := m.stored.of(t.id), times[0]
	lacks := func(key string) bool {
		point, has := own.at[next][key]
		return !has || replica.IsWithdrawn(point.Sample)
	}
	if v, isCovered := t.versionAt(next); isCovered && slices.ContainsFunc(slices.Collect(maps.Keys(own.openBefore(next))), lacks) {
		if m.ruler.outcomesAt(ctx, v, []time.Time{time.UnixMilli(next)}, m.read)[0].err != nil {
			return false
		}
	}
	m.unwritten.revise(own, revision{
		id: t.id, span: pane.Span{From: span.To + 1, To: next}, results: map[int64]promql.Vector{next: nil},
		inScope: func(key string, at int64) bool {
			point, has := own.at[at][key]
			return !has || !point.isValue()
		},
	})
	return true
}

// unrepeatable returns the times at which evaluating the rule again may not give its true result.
func (r *recorder) unrepeatable(losses Losses) pane.Spans {
	times, _ := r.protected(losses)
	times = times.Union(r.reaching(losses.Unmended))
	for _, v := range r.versions {
		times = times.Union(pane.Set(v.writtenOnce()))
	}
	return times
}

// isEventful reports whether any of some paths changes an alert, or leaves a change out.
func isEventful(paths map[uint64]*path) bool {
	for _, way := range paths {
		if way.wasJudged {
			return true
		}
	}
	return false
}
