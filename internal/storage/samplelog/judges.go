package samplelog

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
)

// This file has how a Log hands out its judges, and when it drops them.

// view is what a judge reads of the state, in one moment.
type view struct {
	// source has only a name if the log does not know it.
	source *source
	archive
	applied uint64
	period  uint32
}

// lockJudge returns the judge of a source for the caller's sole use, and the state as it then is.
// yield is called before any wait, and what it returns is called after.
func (l *Log) lockJudge(ctx context.Context, name plan.Source, yield func() func()) (*judge, view, error) {
	l.mu.Lock()
	j := l.judges[name]
	if j == nil {
		j = &judge{name: name, tally: l.tally, gate: await.NewGate(1)}
		l.judges[name] = j
	}
	j.users++
	contended := j.users > 1
	l.mu.Unlock()

	resume := func() {}
	if contended {
		resume = yield()
	}
	err := j.gate.Enter(ctx)
	resume()

	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil {
		j.users--
		return nil, view{}, err
	}
	v := l.viewOf(name)
	if j.home == nil && len(v.source.history) > 0 {
		j.home = new(v.source.home)
	}
	return j, v, nil
}

// viewOf must be called with l.mu held.
func (l *Log) viewOf(name plan.Source) view {
	v := view{source: l.state.sources.get(name), archive: l.state.archive, applied: l.state.applied.Seq, period: l.period}
	if v.source == nil {
		v.source = newSource(name, home{})
	}
	return v
}

func (l *Log) unlockJudge(j *judge) {
	j.flushChanges()
	l.mu.Lock()
	defer l.mu.Unlock()
	j.users--
	now := j.usage()
	now.table = liveSourceBytes
	if src := l.state.sources.get(j.name); src != nil {
		_, taken := src.bytes()
		now.table = max(0, liveSourceBytes-taken)
	}
	if l.closed || j.users == 0 && j.home == nil {
		delete(l.judges, j.name)
		now = usage{}
	}
	l.resources.update(&j.reported, now)
	j.gate.Leave()
}

// A judge takes about judgeBytes, and knownSeriesBytes for each series.
const (
	judgeBytes       = 512
	knownSeriesBytes = 48
)

func (j *judge) usage() usage {
	bytes := judgeBytes + knownSeriesBytes*cap(j.series) + j.byKey.bytes() + 4*(cap(j.byRef)+len(j.olderPlaces)) + 24*len(j.perMetric)
	return usage{all: int64(bytes) + j.backlog.bytes(), backlog: j.backlog.bytes(), series: j.activeWeight, active: int64(j.counted)}
}

// judgeIdleAfter is how long a source with no tail keeps its judge after its latest sample.
const judgeIdleAfter = 10 * time.Minute

// tidyJudges frees the inactive series of the judges that are not in use, and drops the judges of silent sources.
func (l *Log) tidyJudges() {
	l.mu.Lock()
	judges := slices.Collect(maps.Values(l.judges))
	l.mu.Unlock()
	for _, j := range judges {
		v, locked := l.lockUnlessIdle(j)
		if !locked {
			continue
		}
		if j.built {
			j.dropApplied(v)
			now := time.Now().UnixMilli() - j.clockLead
			if j.hasOldTeams(v) && j.lastSeq <= v.applied {
				j.build(v, now)
			}
			j.sweep(v, now)
		}
		l.unlockJudge(j)
	}
}

// lockUnlessIdle locks a judge that is not in use, unless its source is silent. Then it drops the judge.
func (l *Log) lockUnlessIdle(j *judge) (_ view, locked bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if j.users > 0 || l.judges[j.name] != j {
		return view{}, false
	}
	v := l.viewOf(j.name)
	silent := len(v.source.parts) == 0 && max(v.source.latestInBlocks, j.backlog.usedAt) < time.Now().Add(-judgeIdleAfter).UnixMilli()
	if silent && j.lastSeq <= v.applied {
		j.deactivateAll()
		l.resources.update(&j.reported, usage{})
		delete(l.judges, j.name)
		return view{}, false
	}
	j.users++
	_ = j.gate.Enter(context.Background()) // It has no other user, and so is free.
	return v, true
}
