package samplelog

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
)

// This file has how a Log hands out its appenders, and when it drops them.

// view is what an appender reads of the state, in one moment.
type view struct {
	// source has only a name if the log does not know it.
	source *source
	archive
	applied uint64
	period  uint32
}

// lockAppender returns the appender of a source for the caller's sole use, and the state as it then is.
// yield is called before any wait, and what it returns is called after.
func (l *Log) lockAppender(ctx context.Context, name plan.Source, yield func() func()) (*appender, view, error) {
	l.mu.Lock()
	a := l.appenders[name]
	if a == nil {
		a = &appender{name: name, active: l.active, gate: await.NewGate(1)}
		l.appenders[name] = a
	}
	a.users++
	contended := a.users > 1
	l.mu.Unlock()

	resume := func() {}
	if contended {
		resume = yield()
	}
	err := a.gate.Enter(ctx)
	resume()

	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil {
		a.users--
		return nil, view{}, err
	}
	v := l.viewOf(name)
	if a.home == nil && len(v.source.history) > 0 {
		a.home = new(v.source.home)
	}
	return a, v, nil
}

// viewOf must be called with l.mu held.
func (l *Log) viewOf(name plan.Source) view {
	v := view{source: l.state.sources.get(name), archive: l.state.archive, applied: l.state.applied.Seq, period: l.period}
	if v.source == nil {
		v.source = newSource(name, home{})
	}
	return v
}

func (l *Log) unlockAppender(a *appender) {
	a.flushChanges()
	l.mu.Lock()
	defer l.mu.Unlock()
	a.users--
	now := a.usage()
	if a.room.isHeld() {
		now.table = reservedFor(l.state.sources.get(a.name))
	}
	if l.closed || a.users == 0 && a.home == nil {
		delete(l.appenders, a.name)
		now = usage{}
	}
	l.resources.update(&a.reported, now)
	a.gate.Leave()
}

// An appender takes about appenderBytes, and knownSeriesBytes for each series.
const (
	appenderBytes    = 512
	knownSeriesBytes = 48
)

func (a *appender) usage() usage {
	bytes := appenderBytes + knownSeriesBytes*cap(a.series) + a.byKey.Bytes() + 4*(cap(a.byRef)+len(a.olderPlaces)) + 24*len(a.perMetric)
	return usage{all: int64(bytes) + a.backlog.bytes() + a.grader.Bytes(), backlog: a.backlog.bytes(), series: a.activeWeight, active: int64(a.counted)}
}

// appenderIdleAfter is how long a source with no tail keeps its appender after its latest sample.
const appenderIdleAfter = 10 * time.Minute

// evictAppenders frees the inactive series of the appenders that are not in use, and drops the appenders of silent sources.
func (l *Log) evictAppenders() {
	l.mu.Lock()
	appenders := slices.Collect(maps.Values(l.appenders))
	l.mu.Unlock()
	for _, a := range appenders {
		v, locked := l.lockUnlessIdle(a)
		if !locked {
			continue
		}
		if a.built {
			a.dropApplied(v)
			now := time.Now().UnixMilli() - a.clockLead
			if a.hasOldTeams(v) && a.lastSeq <= v.applied {
				a.build(v, now)
			}
			a.sweep(v, now)
		}
		l.unlockAppender(a)
	}
}

// dropIfIdle drops the appender of a silent source at once.
func (l *Log) dropIfIdle(a *appender) {
	_, locked := l.lockUnlessIdle(a)
	if locked {
		l.unlockAppender(a)
	}
}

// lockUnlessIdle locks an appender that is not in use, unless its source is silent. Then it drops the appender.
func (l *Log) lockUnlessIdle(a *appender) (_ view, locked bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if a.users > 0 || l.appenders[a.name] != a {
		return view{}, false
	}
	v := l.viewOf(a.name)
	silent := len(v.source.parts) == 0 && max(v.source.latestInBlocks, a.backlog.usedAt) < time.Now().Add(-appenderIdleAfter).UnixMilli()
	if silent && a.lastSeq <= v.applied && !a.countsTowardsQuota(v) {
		a.deactivateAll()
		l.resources.update(&a.reported, usage{})
		delete(l.appenders, a.name)
		return view{}, false
	}
	a.users++
	_ = a.gate.Enter(context.Background()) // It has no other user, and so is free.
	return v, true
}

func (a *appender) countsTowardsQuota(v view) bool {
	return v.Limits.HasQuotas() && slices.ContainsFunc(a.series, func(s knownSeries) bool { return s.active && s.team != noTeam })
}
