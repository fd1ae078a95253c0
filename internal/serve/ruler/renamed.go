package ruler

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/prometheus/prometheus/rules"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// A rule gets a new id with a new name, file or group. Its alerts are resolved, and start again at its own first time.
// But late samples may still show an incident at the open times from before. So it judges those too, and sends what has never paged.

// findFormerSelves gives each alerting rule that is new with an install the removed one in whose place it comes.
// That has the same name and labels, or else the same expression.
func findFormerSelves(ended, begun []*definition, before map[string]*spec) {
	likenesses := func(s *spec) []string { return []string{"name " + s.Alert + s.labels.String(), "expr " + s.Expr} }
	removed := map[string]string{}
	for _, s := range specsIn(ended) {
		if s.Alert != "" && s.end != 0 {
			for _, likeness := range likenesses(s) {
				removed[likeness] = s.id
			}
		}
	}
	for _, s := range specsIn(begun) {
		if s.Alert != "" && before[s.id] == nil {
			s.former = cmp.Or(removed[likenesses(s)[0]], removed[likenesses(s)[1]])
		}
	}
}

// judgeFormerTimes adds to a rule's replays the incidents of its former self that have not paged. The next evaluation makes up a failure.
func (g *group) judgeFormerTimes(ctx context.Context, r *rule) {
	if r.spec.former == "" {
		return
	}
	now := g.ruler.env.Now()
	first := later(g.openIfRunUntil(r, now), now.Add(-validFor)) // The mirror knows no more of what has paged.
	if g.patienceOf(r) == 0 || first.After(g.since) {
		return
	}
	all := g.lineage.outputs[alertsMetric]
	i := slices.IndexFunc(all, func(o output) bool { return o.spec.id == r.spec.former && o.group.installed.Until == g.installed.Since })
	if i < 0 {
		return
	}
	former := all[i]
	span := pane.Span{From: first.UnixMilli(), To: g.since.Add(-former.group.delay).UnixMilli()}
	span.From = max(span.From, g.ruler.firstTime(former.group, former.spec).UnixMilli())
	times := former.group.times(span)
	if len(times) == 0 || former.group.once[former.spec.id] {
		return
	}
	scratch, last := g.ruler.newRule(former.spec), times[len(times)-1]
	defer scratch.alerting.allowance.close()
	t := &trial{group: g, rule: scratch, at: last, stretches: []stretch{{former, span}}}
	t.overdue = g.newOverdue(r, append(slices.Clone(t.stretches), stretch{output: output{g.definition, r.spec}}))
	t.judged = time.Time{}
	paths, err := t.findPaths(ctx)
	if err == nil {
		_, err = scratch.alerting.annotate(ctx, paths, g.ruler.asker(former.group, former.spec, g.writesBefore))
	}
	if err == nil {
		r.alerting.replayUnsent(paths, last.Add(former.group.interval), now.Add(-g.delay))
	}
}

// replayUnsent takes the incidents on some paths that no engine has sent. Those that go on end at some time.
func (a *alerting) replayUnsent(paths map[uint64]*path, end, due time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for key, way := range paths {
		for i, m := range way.moves {
			hasFired := m.State == rules.StateFiring && m.FiredAt.Equal(m.at)
			if !hasFired || a.ruler.mirror.sentSince(m.FiredAt, key) {
				continue
			}
			ended := move{end, way.to}
			if j := slices.IndexFunc(way.moves[i:], func(next move) bool { return next.State == rules.StateInactive }); j >= 0 {
				ended = way.moves[i+j]
			} else if way.last == waits {
				continue
			}
			a.replays.add(key, echoOf(ended, due.Sub(m.at)))
		}
	}
}
