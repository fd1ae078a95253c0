package samplelog

import (
	"context"
	"hash/maphash"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
)

// seriesKey knows a series by 128 bits. Its seeds are random and it is never stored, so nobody can arrange a collision.
type seriesKey [2]uint64

var keySeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

// keyer makes keys. Its zero value is ready.
type keyer struct{ buffer []byte }

func (k *keyer) of(series labels.Labels) seriesKey {
	k.buffer = series.Bytes(k.buffer)
	return seriesKey{maphash.Bytes(keySeeds[0], k.buffer), maphash.Bytes(keySeeds[1], k.buffer)}
}

// judge is what the owner needs to decide on the writes of one source. It is ahead of the state by the records that
// are queued. Without any of those it is only a cache, which is built when it is first needed.
type judge struct {
	name plan.Source
	// users counts those who hold the gate or wait for it, and reported is what Resources was told. Log.mu guards both.
	users    int
	reported int64

	// gate guards the rest. It is not held while blocks are read.
	gate  await.Gate
	built bool
	// home is nil until a record of the source has been queued.
	home *home

	// series has every series of the tail and of the queued records, and others that have been active lately.
	series []knownSeries
	byKey  map[seriesKey]uint32
	// counted and perMetric are how many of them count towards the limits.
	counted   int
	perMetric map[pane.Metric]int
	// knowsActive is set once series has all those that blocks show to be active.
	knowsActive bool
	// sweptAt and sweptCut are the time and the state's Cut when inactive series were last dropped.
	sweptAt  int64
	sweptCut uint32

	// dictionary is that of period.
	period     uint32
	dictionary []definition
	queued     []queuedSegment
}

// knownSeries has no pointers, since a process may have tens of millions.
type knownSeries struct {
	key seriesKey
	// latest is a time that none of its samples is later than. A later sample needs no comparison.
	latest int64
	// places has its reference in each of the two periods that the tail can hold, by the parity of the period.
	places [2]place
	metric pane.Metric
	// slot is where trial.kept has it, if that entry names it in turn.
	slot           uint32
	isCopy, isBeat bool
}

func newKnownSeries(key seriesKey, d definition, latest int64) knownSeries {
	return knownSeries{key: key, latest: latest, metric: d.metric, isCopy: d.isCopy, isBeat: d.isBeat}
}

type place struct {
	period uint32
	ref    seriesRef
}

func (s *knownSeries) refIn(period uint32) (seriesRef, bool) {
	p := s.places[period%2]
	return p.ref, p.period == period
}

// queuedSegment is the samples of a record that may not have been applied yet.
type queuedSegment struct {
	seq     uint64
	period  uint32
	segment *segment
}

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
		j = &judge{name: name, gate: await.NewGate(1)}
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
	v := view{source: l.state.sources.get(name), archive: l.state.archive, applied: l.state.applied.Seq, period: l.period}
	if v.source == nil {
		v.source = &source{name: name}
	} else if j.home == nil {
		j.home = new(v.source.home)
	}
	return j, v, nil
}

func (l *Log) unlockJudge(j *judge) {
	l.mu.Lock()
	defer l.mu.Unlock()
	j.users--
	bytes := int64(512 + knownSeriesBytes*len(j.series))
	if l.closed || j.users == 0 && j.home == nil {
		delete(l.judges, j.name)
		bytes = 0
	}
	l.resources.used.Add(bytes - j.reported)
	j.reported = bytes
	j.gate.Leave()
}

// knownSeriesBytes is about what a judge takes for each series.
const knownSeriesBytes = 104

// dropIdleJudges forgets the judges of sources that have no tail, and no record since a time.
func (l *Log) dropIdleJudges(since int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for name, j := range l.judges {
		if j.users > 0 || len(j.queued) > 0 && j.queued[len(j.queued)-1].seq > l.state.applied.Seq {
			continue
		}
		j.queued = nil
		if j.period <= l.state.Cut {
			j.dictionary = nil
		}
		src := l.state.sources.get(name)
		if src == nil || len(src.parts) == 0 && src.newest().Time < since {
			l.resources.used.Add(-j.reported)
			delete(l.judges, name)
		}
	}
}

// catchUp brings the judge up to a view.
func (j *judge) catchUp(v view, now int64) {
	j.queued = slices.DeleteFunc(j.queued, func(q queuedSegment) bool { return q.seq <= v.applied })
	if !j.built {
		j.build(v)
	}
	if j.sweptCut != v.Cut {
		j.sweep(v, now)
	}
	if j.period != v.period {
		j.period = v.period
		j.dictionary = nil
	}
}

// build learns the series of the tail. It decodes no samples: each series takes the latest time of its source.
func (j *judge) build(v view) {
	j.reset()
	j.built = true
	j.knowsActive = false
	j.sweptCut = v.Cut
	j.period = 0
	latest := v.source.latestTime(math.MaxUint32)
	var keys keyer
	for _, p := range v.source.parts {
		for ref, d := range p.dictionary {
			key := keys.of(d.labels)
			at, found := j.byKey[key]
			if !found {
				at = j.add(newKnownSeries(key, d, latest))
			}
			j.series[at].places[p.period%2] = place{p.period, seriesRef(ref)}
		}
		j.period = p.period
		j.dictionary = slices.Clip(p.dictionary)
	}
}

func (j *judge) reset() {
	j.series = nil
	j.byKey = map[seriesKey]uint32{}
	j.counted = 0
	j.perMetric = map[pane.Metric]int{}
}

func (j *judge) add(s knownSeries) uint32 {
	at := uint32(len(j.series))
	j.series = append(j.series, s)
	j.byKey[s.key] = at
	if !s.isBeat {
		j.counted++
		j.perMetric[s.metric]++
	}
	return at
}

// truncate undoes the calls of add since there were so many series.
func (j *judge) truncate(count int) {
	for _, s := range j.series[count:] {
		delete(j.byKey, s.key)
		if s.isBeat {
			continue
		}
		j.counted--
		j.perMetric[s.metric]--
		if j.perMetric[s.metric] == 0 {
			delete(j.perMetric, s.metric)
		}
	}
	j.series = j.series[:count]
}

// sweep drops the series that are neither active nor in the tail.
func (j *judge) sweep(v view, now int64) {
	j.sweptAt = now
	j.sweptCut = v.Cut
	inactive := func(s knownSeries) bool {
		return s.latest < now-activeFor.Milliseconds() && max(s.places[0].period, s.places[1].period) <= v.Cut
	}
	if !slices.ContainsFunc(j.series, inactive) {
		return
	}
	kept := slices.DeleteFunc(j.series, inactive)
	j.reset()
	for _, s := range kept {
		j.add(s)
	}
}

// tailCells returns what the tail and the queued records have of a series within a span, in order.
func (j *judge) tailCells(out []cell, v view, s *knownSeries, span pane.Span) ([]cell, error) {
	var err error
	for i := range v.source.parts {
		p := &v.source.parts[i]
		if ref, ok := s.refIn(p.period); ok && err == nil {
			out, err = appendCells(out, p.segments, ref, span)
		}
	}
	for _, q := range j.queued {
		if ref, ok := s.refIn(q.period); ok && err == nil {
			out, err = appendCells(out, []*segment{q.segment}, ref, span)
		}
	}
	sortCells(out)
	return out, err
}
