package collector

import (
	"context"
	"math"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

const (
	// slowLivePull is the least time after which a pull of live panes is suspected to be stuck.
	slowLivePull = time.Second
	// A lane is overloaded once overloadedAfter pulls in a row have each taken overlongPull, in which newer panes fall due.
	// One such pull may only have met an outage.
	overloadedAfter, overlongPull = 2, 15 * time.Second
)

// liveLane pulls the panes of the last few minutes, after each round.
type liveLane struct {
	*lane
	// class is that of the bundles which it pulls.
	class pull.Class
	// picked is the round after which the lane last picked.
	picked int
	// confirmedThrough is the newest pane that the lane has wanted a round for.
	confirmedThrough int64
	// slowest is how long the lane's slow pulls have lately taken.
	slowest time.Duration
	// overlong counts the last of its successful pulls that took overlongPull. One that fails says nothing, since that may be an outage.
	overlong int
	// hadBacklog is set if the lane had one when it last picked, and isCatchingUp if it had one for its last pull that has landed.
	hadBacklog, isCatchingUp bool
}

func (c *Collector) startLiveLane(g *generation, class pull.Class) {
	l := &liveLane{lane: c.newLane(g, live), class: class}
	c.lanes.Go(func() { l.run(g.pulling) })
}

func (l *liveLane) run(ctx context.Context) {
	for ctx.Err() == nil {
		var batch []bundleFetch
		var priority schedule.Priority
		waiting, cancel := ctx, func() {}
		if len(l.retryAt) > 0 {
			waiting, cancel = context.WithTimeout(ctx, RetryAfter)
		}
		err := l.await(waiting, func() bool {
			batch = l.pick()
			if len(batch) > 0 {
				priority = l.priority()
				l.noteBegun(time.Now())
			}
			return len(batch) > 0
		})
		cancel()
		if err == nil {
			l.pull(ctx, batch, priority)
		}
	}
}

// pick begins the fetches of the next batch. The caller holds the lock.
func (l *liveLane) pick() []bundleFetch {
	// While a round is under way, changes are still arriving and as_of cannot move yet.
	// Each complete round still gets its pick, for slow rounds follow one another without a gap.
	isMidRound := l.completed < l.rounds && l.problem == nil
	if l.completed == 0 || (isMidRound && l.picked == l.completed) || l.awaitsMinutes() {
		return nil
	}
	l.picked = l.completed
	l.endRests()
	bundles := l.generation.classes[l.class]
	needs := map[*ledger]pane.Spans{}
	var all pane.Spans
	for _, b := range bundles {
		for _, ledger := range b.ledgers {
			share := l.share(ledger)
			if l.isResting(ledger) || ledger.fresh.Covers(share) {
				continue
			}
			if lacks := ledger.needed(share); len(lacks) > 0 {
				needs[ledger] = lacks
				all = all.Union(lacks)
			}
		}
	}
	if len(all) == 0 {
		return nil
	}
	// A pull costs mostly by its calls, so an overloaded lane would gain nothing by asking for less.
	if !l.isOverloaded() {
		l.newestFirst(needs)
	}
	return l.beginBatch(bundles, needs, all.Hull(), math.MaxInt64)
}

func (l *liveLane) isOverloaded() bool { return l.overlong >= overloadedAfter }

// awaitsMinutes reports whether an overloaded lane of long windows must wait, and begin with the next pull of the short ones. The caller holds the lock.
//
// An agent evaluates all classes at its first call for a time. Lanes that have drifted apart ask for different times,
// which triples its work, and so keeps them apart. See journal/decisions/a-deadline-discards-no-work.md.
func (l *liveLane) awaitsMinutes() bool {
	began := l.generation.minutesBegan
	return l.isOverloaded() && (l.class == pull.Hours || l.class == pull.Day) && !began.IsZero() && time.Since(began) > slowLivePull
}

// noteBegun takes the time at which the lane began its pull, or zero once that has ended. The caller holds the lock.
func (l *liveLane) noteBegun(at time.Time) {
	if l.class == pull.Minutes {
		l.generation.minutesBegan = at
	}
}

// priority returns that of the lane's next pull. The caller holds the lock.
//
// A generation becomes active only once all its newest panes are fresh together. On a large fleet with late hosts, Staged pulls are
// too slow for that. So after the first pass they have the priority that they will have when it serves, unless that makes another late.
func (l *liveLane) priority() schedule.Priority {
	if l.stageOf(l.generation) == staged && (!l.generation.hasOlderPanes || l.isLate()) {
		return schedule.Staged
	}
	return schedule.Live
}

// pull brings a batch in, and ends its fetches.
func (l *liveLane) pull(ctx context.Context, batch []bundleFetch, priority schedule.Priority) {
	var reflected pull.Reflected
	began, overlong := time.Now(), l.overlong+1
	l.bringWatched(ctx, batch, priority, &reflected)
	if time.Since(began) < overlongPull {
		overlong = 0
	}
	l.mu.Lock()
	l.noteBegun(time.Time{})
	l.mu.Unlock()
	l.land(batch, reflected.Positions(), func(f *paneFetch) bool {
		l.overlong, l.isCatchingUp = overlong, l.hadBacklog
		l.confirmSoon(f)
		return false
	})
}

// bringWatched is bring, and has a round begin if live panes take twice as long as they do at worst. Only a round finds
// an aggregator that has lost its links in mid-pull, and the next may be 15 seconds away.
func (l *liveLane) bringWatched(ctx context.Context, batch []bundleFetch, priority schedule.Priority, reflected *pull.Reflected) {
	if priority != schedule.Live {
		l.bring(ctx, batch, nil, priority, reflected)
		return
	}
	began := time.Now()
	overdue := time.AfterFunc(max(slowLivePull, 2*l.slowest), l.RoundSoon)
	defer overdue.Stop()
	l.bring(ctx, batch, nil, priority, reflected)
	l.slowest = max(time.Since(began), l.slowest*7/8)
}
