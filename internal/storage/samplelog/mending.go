package samplelog

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// A gap is mended once each agent on its roster has said that it owes nothing, and others have had time to join that.
// Only the outcome is stored. A new owner makes the rosters again, and agents repeat their word each minute.

const (
	// rosterReach is how long before a loss an agent may have last written, and still be awaited. Agents keep samples for as long.
	rosterReach = 50 * time.Hour
	// reviewEvery is how often the gaps are reviewed while nobody calls.
	reviewEvery = 5 * time.Second
)

// rosters has one for each open gap, by its id. Its mutex is taken before the Log's.
type rosters struct {
	mu    sync.Mutex
	byGap map[string]*roster
}

// roster is the agents that one gap waits for.
type roster struct {
	// agents is true for those that have said that they owe, and false for those that have said nothing.
	agents map[string]bool
	// listenUntil is when every running agent has had time to call.
	listenUntil time.Time
}

func (r *roster) isListening() bool { return time.Now().Before(r.listenUntil) }
func (r *roster) isDone() bool      { return len(r.agents) == 0 && !r.isListening() }

// LostTimes returns the times of the log's gaps. The cleared ones count too, for agents that come back late.
func (l *Log) LostTimes() (times pane.Spans) {
	for _, gap := range l.objects.AllGaps() {
		times = times.Union(pane.Set(storableTimes.Intersect(pane.Span{From: gap.From, To: gap.To})))
	}
	return times
}

// NoteDebt takes an agent's word. The caller has passed the fence, and found that the log contains the agent's newest position.
func (l *Log) NoteDebt(debt header.Debt) {
	l.reviewGaps(func(gapID string, r *roster) {
		switch {
		case slices.Contains(debt.Settled, gapID):
			delete(r.agents, debt.Agent)
		case debt.Owes:
			r.agents[debt.Agent] = true
		}
	})
}

// IsOwedBy reports whether an agent has said that it owes samples, and has yet to say that it has sent them.
func (l *Log) IsOwedBy(agent string) bool {
	l.rosters.mu.Lock()
	defer l.rosters.mu.Unlock()
	for _, r := range l.rosters.byGap {
		if r.agents[agent] {
			return true
		}
	}
	return false
}

// Mending returns what each unmended gap waits for, by its id.
func (l *Log) Mending() map[string]header.Mending {
	unmended := map[string]header.Mending{}
	l.reviewGaps(func(gapID string, r *roster) {
		if !r.isDone() {
			unmended[gapID] = header.Mending{Agents: slices.Sorted(maps.Keys(r.agents)), Listening: r.isListening()}
		}
	})
	return unmended
}

// reviewGaps calls visit with each open gap's roster, and then marks the gap as mended or not.
func (l *Log) reviewGaps(visit func(gapID string, r *roster)) {
	l.rosters.mu.Lock()
	defer l.rosters.mu.Unlock()
	open := map[string]*roster{}
	for _, gap := range l.objects.Applied().Gaps {
		r := l.rosters.byGap[gap.ID]
		if r == nil {
			r = l.newRoster(gap)
		}
		open[gap.ID] = r
		visit(gap.ID, r)
		l.objects.SetMended(gap.ID, r.isDone())
	}
	l.rosters.byGap = open
}

func (l *Log) newRoster(gap objectlog.Gap) *roster {
	r := &roster{agents: map[string]bool{}}
	if gap.Mended {
		return r
	}
	r.listenUntil = time.Now().Add(header.CallWithin)
	lostAt := cmp.Or(gap.BackedUp, gap.Written)
	for _, src := range l.current().sources.all() {
		for _, w := range src.writers {
			if w.Address != "" && w.wrote >= lostAt-rosterReach.Milliseconds() {
				r.agents[w.ID] = false
			}
		}
	}
	return r
}

func (l *Log) mendingLoop(ctx context.Context) {
	for ctx.Err() == nil {
		l.reviewGaps(func(string, *roster) {})
		await.Sleep(ctx, reviewEvery)
	}
}
