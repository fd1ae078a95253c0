package samplelog

import (
	"hash/maphash"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/segment"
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

// appender is what the owner needs to decide on the writes of one source. It is ahead of the state by the records that
// are queued. Without any of those it is only a cache, which is built when it is first needed.
type appender struct {
	name   plan.Source
	active *activeCounts
	// users counts the goroutines that hold the gate or wait for it, and reported is what Resources was told. Log.mu guards both.
	users    int
	reported usage

	// gate guards the rest. It is not held while blocks are read, but for an election.
	gate  await.Gate
	built bool
	// home is nil until a record of the source has been queued.
	home *home
	// lastSeq is the Seq of the last record that it has queued.
	lastSeq uint64
	room    headerRoom

	// series has every series of the tail and of the queued records, and others that are active.
	series []knownSeries
	byKey  segment.HashIndex
	// othersLatest is a time that no sample of any other series of the source is later than.
	othersLatest int64
	// counted and perMetric are how many of them are active, and so count towards the source's limits.
	counted   int
	perMetric map[pane.Metric]int
	// foreignDrafts is how many of exports' free drafts are active. They are not among the counted.
	foreignDrafts int
	// activeWeight is what they count towards the node's limit.
	activeWeight int64
	// teamLabel is the one by which they were given their teams, and changes is what activeCounts has not heard of them.
	teamLabel string
	changes   []activeChange
	backlog   backlog
	// knowsActive is set once series has all those that blocks show to be active.
	knowsActive bool
	// sweptAt and sweptCut are the time and the state's Cut when inactive series were last dropped.
	sweptAt  int64
	sweptCut uint32
	// clockLead is how far the owner's clock was ahead of the last writer's.
	clockLead int64

	// watch, unless it is nil, has seen each write of a replica since it was made.
	watch *replica.Watch
	// grader, unless it is nil, has seen each of those that was not mending.
	grader *replica.Grader
	// standbys grades the pairs that are too slow for it.
	standbys replica.Standbys

	// defined is how many series the dictionary of period has, once the queued records are applied.
	period  uint32
	defined int
	// byRef has the place in series of each of those. edition is a random number that stands for that dictionary.
	byRef   []uint32
	edition uint64
	// olderPlaces has the place that each series had in the period before, until that has been cut.
	olderPlaces []uint32
	queued      []queuedSegment
}

// knownSeries is small and has no pointers, since a process may have tens of millions.
type knownSeries struct {
	key seriesKey
	// latest is a time that none of its samples is later than. A later sample needs no comparison.
	latest int64
	// base is baseOf its sample at latest, or NaN if that is not known.
	base float64
	// place is its reference in the appender's period plus one, or 0.
	place  uint32
	metric pane.Metric
	// team is set while it is active.
	team teamID
	// weight is what it counts towards the node's limit while it is active. It is 0 for a series that counts towards no limit.
	weight uint8
	// These are its other traits. That struct would bring its padding along.
	isCopy, isBeat bool
	// active says that it may have a sample in the last activeFor.
	active bool
}

func newKnownSeries(key seriesKey, name labels.Labels, latest int64) knownSeries {
	t := segment.TraitsOf(name)
	s := knownSeries{key: key, latest: latest, base: math.NaN(), metric: t.Metric, isCopy: t.IsCopy, isBeat: t.IsBeat}
	if !s.isBeat && !replica.IsDraft(name) {
		s.weight = weightOf(name)
	}
	return s
}

func weightOf(name labels.Labels) uint8 {
	return uint8(min(1+name.ByteSize()/labelBytesPerWeight, math.MaxUint8))
}

func (s *knownSeries) traits() segment.Traits {
	return segment.Traits{Metric: s.metric, IsCopy: s.isCopy, IsBeat: s.isBeat}
}

// refIn returns the reference that a series has in a period.
func (a *appender) refIn(period uint32, s *knownSeries) (segment.Ref, bool) {
	place := uint32(0)
	switch a.period {
	case period:
		place = s.place
	case period + 1:
		at, found := a.find(s.key)
		if found && int(at) < len(a.olderPlaces) {
			place = a.olderPlaces[at]
		}
	}
	return place - 1, place != 0
}

// queuedSegment is the samples of a record that may not have been applied yet.
type queuedSegment struct {
	seq     uint64
	period  uint32
	segment *segment.Segment
}

// hasOldTeams reports whether the team label has changed. The appender must then be built again, once its records are applied.
func (a *appender) hasOldTeams(v view) bool {
	return a.built && a.teamLabel != v.Limits.WithDefaults().TeamLabel
}

// catchUp brings the appender up to a view.
func (a *appender) catchUp(v view, r *rules) {
	a.clockLead = r.clockLead
	a.dropApplied(v)
	if !a.built || a.hasOldTeams(v) {
		a.build(v, r.now)
	}
	a.advance(v.period)
	if a.sweptCut != v.Cut {
		a.sweep(v, r.now)
	}
}

func (a *appender) dropApplied(v view) {
	a.queued = slices.DeleteFunc(a.queued, func(q queuedSegment) bool { return q.seq <= v.applied })
}

// advance moves on to a period, if that is a new one.
func (a *appender) advance(period uint32) {
	if period == a.period {
		return
	}
	a.olderPlaces = make([]uint32, len(a.series))
	for i := range a.series {
		if period == a.period+1 {
			a.olderPlaces[i] = a.series[i].place
		}
		a.series[i].place = 0
	}
	a.period = period
	a.defined = 0
	a.byRef = nil
	a.edition = rand.Uint64()
}

// build learns the series of the tail. It decodes no samples: each series takes the latest time of its source.
func (a *appender) build(v view, now int64) {
	a.deactivateAll()
	a.reset()
	a.built = true
	a.teamLabel = v.Limits.WithDefaults().TeamLabel
	// Whatever becomes active from now on passes through this appender.
	a.knowsActive = v.source.latestInBlocks < now-activeFor.Milliseconds()
	a.othersLatest = v.source.latestInBlocks
	a.sweptCut = v.Cut
	a.period = 0
	latest := v.source.latestTime(math.MaxUint32)
	recent := newSearch(nil, pane.Span{From: now - activeFor.Milliseconds(), To: allTime.To})
	var keys keyer
	var builder labels.ScratchBuilder
	for i := range v.source.parts {
		p := &v.source.parts[i]
		a.advance(p.period)
		a.defined = p.dictionary.Len()
		hasRecent := recent.enter(p)
		for ref := range segment.Ref(a.defined) {
			name := p.dictionary.Labels(ref, &builder)
			key := keys.of(name)
			at, found := a.find(key)
			if !found {
				at = a.add(newKnownSeries(key, name, latest))
			}
			a.series[at].place = ref + 1
			a.byRef = append(a.byRef, at)
			if hasRecent && recent.hasSample(ref) {
				a.activate(at, name)
			}
		}
	}
}

func (a *appender) reset() {
	a.series = nil
	a.byKey = segment.HashIndex{}
	a.counted = 0
	a.foreignDrafts = 0
	a.activeWeight = 0
	a.perMetric = map[pane.Metric]int{}
}

func (a *appender) find(key seriesKey) (uint32, bool) {
	return a.byKey.Find(key[0], func(at uint32) bool { return a.series[at].key == key })
}

func (a *appender) add(s knownSeries) uint32 {
	at := uint32(len(a.series))
	a.series = append(a.series, s)
	a.byKey.Push(func(at uint32) uint64 { return a.series[at].key[0] })
	a.count(&s, 1)
	return at
}

func (a *appender) count(s *knownSeries, sign int) {
	if s.isDraft() && s.active && s.team == exported {
		a.foreignDrafts += sign
	}
	if s.weight == 0 || !s.active {
		return
	}
	a.activeWeight += int64(sign) * int64(s.weight)
	a.counted += sign
	a.perMetric[s.metric] += sign
	if a.perMetric[s.metric] == 0 {
		delete(a.perMetric, s.metric)
	}
}

// rollBack undoes the calls of add since the series were those before. It gives back any larger array that they took.
func (a *appender) rollBack(before []knownSeries) {
	for _, s := range slices.Backward(a.series[len(before):]) {
		a.byKey.Pop(s.key[0])
		a.count(&s, -1)
	}
	a.series = before
}

// sweep finds the series that are no longer active, and drops those of them that are not in the tail.
func (a *appender) sweep(v view, now int64) {
	if distance(now, a.backlog.usedAt) > activeFor.Milliseconds() {
		a.backlog = backlog{}
	}
	a.sweptAt = now
	a.sweptCut = v.Cut
	for at := range a.series {
		if a.series[at].latest < now-activeFor.Milliseconds() {
			a.deactivate(&a.series[at])
		}
	}
	if a.period > v.Cut+1 {
		return // olderPlaces is still needed, and goes by where the series are.
	}
	a.olderPlaces = nil
	needless := func(s knownSeries) bool { return !s.active && (s.place == 0 || a.period <= v.Cut) }
	if !slices.ContainsFunc(a.series, needless) {
		return
	}
	for _, s := range a.series {
		if needless(s) {
			a.othersLatest = max(a.othersLatest, s.latest)
		}
	}
	kept := slices.DeleteFunc(a.series, needless)
	a.reset()
	a.series = make([]knownSeries, 0, len(kept))
	for _, s := range kept {
		at := a.add(s)
		if s.place != 0 {
			a.byRef[s.place-1] = at
		}
	}
}

// tailCells returns what the tail and the queued records have of a series within a span, in order.
func (a *appender) tailCells(out []segment.Cell, v view, s *knownSeries, span pane.Span) ([]segment.Cell, error) {
	var err error
	for i := range v.source.parts {
		p := &v.source.parts[i]
		if ref, ok := a.refIn(p.period, s); ok && err == nil {
			out, err = segment.AppendCells(out, p.segments, ref, span)
		}
	}
	for _, q := range a.queued {
		if ref, ok := a.refIn(q.period, s); ok && err == nil {
			out, err = segment.AppendCells(out, []*segment.Segment{q.segment}, ref, span)
		}
	}
	segment.SortCells(out)
	return out, err
}
