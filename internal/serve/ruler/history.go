package ruler

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/rules"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/guard"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

// An evaluation stores the state of alerts for its own time. A change that is made late belongs to an earlier time,
// so the stored state is then written again from there. That follows the pages, and never delays one.

// history is what the stored state of a rule's alerts may lack. Only jobs use it.
type history struct {
	// moves has those of each alert since the first that may not be stored, by the alert's key.
	moves map[uint64][]move
	// restored has the last stored state of the alerts that the store has as active, until the next evaluation.
	restored map[uint64]move
	// hasHoles is set if the last evaluation's state was not stored.
	hasHoles bool
}

func (h *history) bytes() (total int64) {
	const moveBytes = 400
	for _, moves := range h.moves {
		total += moveBytes * int64(len(moves))
	}
	return total
}

// add takes in the paths through some moments. If times since the first were not evaluated, no active alert is stored at those.
func (h *history) add(paths map[uint64]*path, moments []moment, hasHoles bool) {
	for key, way := range paths {
		if h.moves[key] == nil {
			start := h.unstoredEnd(key, way, moments)
			if (hasHoles || h.hasHoles) && way.from != nil {
				start = append(start, move{later(way.moved, moments[0].at), way.from})
			}
			if len(start) > 0 {
				h.moves[key] = start
			}
		}
		if len(way.moves) > 0 {
			h.moves[key] = append(h.moves[key], way.moves...)
		}
	}
	h.hasHoles = false
	clear(h.restored)
}

// unstoredEnd returns the moves that end an alert which the store has as active, if another engine has ended it and
// could not store that. If the alert has begun again since, only the moments show when it ended.
func (h *history) unstoredEnd(key uint64, way *path, moments []moment) []move {
	stored, isActive := h.restored[key]
	if !isActive || !way.moved.After(stored.ActiveAt) {
		return nil
	}
	ended := way.moved
	if way.from != nil {
		i := slices.IndexFunc(moments, func(m moment) bool {
			return m.at.After(stored.ActiveAt) && m.at.Before(way.from.ActiveAt) && m.found[key] == nil
		})
		if i < 0 {
			return nil
		}
		ended = moments[i].at
	}
	return []move{{earlier(stored.at, ended), stored.alert}, {ended, &alert{Alert: rules.Alert{State: rules.StateInactive}}}}
}

// leaveEndsToHistory keeps the evaluation for a time from ending the stored state of the alerts that ended before it.
// An engine that took the group over before the history was stored would take that time for the end, and never judge those between.
func (r *rule) leaveEndsToHistory(at time.Time) {
	for _, moves := range r.alerting.history.moves {
		if last := moves[len(moves)-1]; last.State == rules.StateInactive && last.at.Before(at) {
			delete(r.written, string(r.alerting.stateSeries(moves[0].Labels).Bytes(nil)))
		}
	}
}

// noteStored takes in the outcome of an evaluation's own write.
func (h *history) noteStored(at time.Time, err error) {
	h.hasHoles = h.hasHoles || err != nil
	maps.DeleteFunc(h.moves, func(_ uint64, moves []move) bool {
		return err == nil && !moves[0].at.Before(at) || at.Sub(moves[len(moves)-1].at) > restoreWithin
	})
}

// storeHistories follows the evaluation for a time. Once the next is due, it leaves the other rules for later.
func (g *group) storeHistories(ctx context.Context, at time.Time) {
	for _, r := range g.rules {
		if r.alerting == nil || len(r.alerting.history.moves) == 0 {
			continue
		}
		err := guard.Run(func() error { return g.storeHistory(ctx, r) })
		if err != nil && ctx.Err() == nil {
			g.ruler.env.Log.Warn("the stored state of some alerts is yet to be mended", "group", g.key, "alert", r.Name(), "err", err)
		}
		if g.isBehind(at) {
			return
		}
	}
}

// storeHistoriesReadBy comes before an alerting rule judges its open times, at which it must see the late changes of earlier rules' alerts.
// Their own points for the newest time have been stored.
func (g *group) storeHistoriesReadBy(ctx context.Context, reader *rule, at time.Time) error {
	for _, r := range g.rules[:slices.Index(g.rules, reader)] {
		if r.alerting == nil || !reader.spec.mayRead(r.spec) {
			continue
		}
		for _, moves := range r.alerting.history.moves {
			if !moves[0].at.Before(at) {
				continue
			}
			err := g.storeHistory(ctx, r)
			if err != nil {
				return fmt.Errorf("it reads the alerts of earlier rules: %w", err)
			}
			break
		}
	}
	return nil
}

func (g *group) storeHistory(ctx context.Context, r *rule) error {
	ctx, release := g.ruler.charged(ctx)
	defer release()
	a := r.alerting
	span := pane.Span{From: a.tracked.UnixMilli(), To: a.tracked.UnixMilli()}
	since := map[string]int64{} // It has the first time to write, by the bytes of a series' labels.
	for _, moves := range a.history.moves {
		first := later(moves[0].at, a.tracked.Add(-restoreWithin)).UnixMilli()
		span.From = min(span.From, first)
		for _, key := range a.seriesKeys(moves[0].Labels) {
			since[key] = first
		}
	}
	wanted, err := a.statesAt(ctx, g.times(span))
	if err != nil {
		return err
	}
	inScope := func(key string, t int64) bool {
		first, isListed := since[key]
		return isListed && t >= first
	}
	err = g.ruler.rewrite(ctx, g.definition, r.spec, span, wanted, inScope)
	a.doubt(pane.Spans{span}) // After a restore, it may reach times that have been mended.
	if err != nil {
		return err
	}
	clear(a.history.moves)
	maps.DeleteFunc(r.written, func(key string, _ labels.Labels) bool { return inScope(key, span.To) })
	for _, s := range a.samples() {
		r.written.add(s.Metric)
	}
	return nil
}

// seriesKeys returns the bytes of the labels of each series that an alert can have.
func (a *alerting) seriesKeys(own labels.Labels) (keys []string) {
	for _, state := range []rules.AlertState{rules.StatePending, rules.StateFiring} {
		for _, s := range a.samplesOf(&alert{Alert: rules.Alert{Labels: own, State: state}}) {
			keys = append(keys, string(s.Metric.Bytes(nil)))
		}
	}
	return keys
}

// statesAt returns the samples that the history has at each of some times, and charges them to the hold of ctx.
func (a *alerting) statesAt(ctx context.Context, times []time.Time) (map[int64]promql.Vector, error) {
	const sharedSampleBytes = 100 // The samples of one move share their labels.
	states := make(map[int64]promql.Vector, len(times))
	for _, at := range times {
		states[at.UnixMilli()] = nil
	}
	for _, moves := range a.history.moves {
		err := memory.HoldOf(ctx).Add(2 * sharedSampleBytes * int64(len(times)))
		if err != nil {
			return nil, err
		}
		var samples promql.Vector
		for _, at := range times {
			for ; len(moves) > 0 && !moves[0].at.After(at); moves = moves[1:] {
				samples = nil
				if moves[0].State != rules.StateInactive {
					samples = a.samplesOf(moves[0].alert)
				}
			}
			states[at.UnixMilli()] = append(states[at.UnixMilli()], samples...)
		}
	}
	return states, nil
}
