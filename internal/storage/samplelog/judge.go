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
	name  plan.Source
	tally *tally
	// users counts those who hold the gate or wait for it, and reported is what Resources was told. Log.mu guards both.
	users    int
	reported usage

	// gate guards the rest. It is not held while blocks are read, but for an election.
	gate  await.Gate
	built bool
	// home is nil until a record of the source has been queued.
	home *home
	// lastSeq is that of the last record that it has queued.
	lastSeq uint64

	// series has every series of the tail and of the queued records, and others that are active.
	series []knownSeries
	byKey  hashIndex
	// othersLatest is a time that no sample of any other series of the source is later than.
	othersLatest int64
	// counted and perMetric are how many of them are active, and so count towards the source's limits.
	counted   int
	perMetric map[pane.Metric]int
	// activeWeight is what they count towards the node's limit.
	activeWeight int64
	// teamLabel is the one by which they were given their teams, and changes is what the tally has not heard of them.
	teamLabel string
	changes   []tallyChange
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
	// place is its reference in the judge's period plus one, or 0.
	place  uint32
	metric pane.Metric
	// team is set while it is active.
	team teamID
	// weight is what it counts towards the node's limit while it is active.
	weight uint8
	// These are its other traits. That struct would bring its padding along.
	isCopy, isBeat bool
	// active says that it may have a sample in the last activeFor.
	active bool
}

func newKnownSeries(key seriesKey, name labels.Labels, latest int64) knownSeries {
	t := traitsOf(name)
	s := knownSeries{key: key, latest: latest, base: math.NaN(), metric: t.metric, isCopy: t.isCopy, isBeat: t.isBeat}
	if !s.isBeat {
		s.weight = uint8(min(1+name.ByteSize()/labelBytesPerWeight, math.MaxUint8))
	}
	return s
}

func (s *knownSeries) traits() traits { return traits{s.metric, s.isCopy, s.isBeat} }

// refIn returns the reference that a series has in a period.
func (j *judge) refIn(period uint32, s *knownSeries) (seriesRef, bool) {
	place := uint32(0)
	switch j.period {
	case period:
		place = s.place
	case period + 1:
		at, found := j.find(s.key)
		if found && int(at) < len(j.olderPlaces) {
			place = j.olderPlaces[at]
		}
	}
	return place - 1, place != 0
}

// queuedSegment is the samples of a record that may not have been applied yet.
type queuedSegment struct {
	seq     uint64
	period  uint32
	segment *segment
}

// hasOldTeams reports whether the team label has changed. The judge must then be built again, once its records are applied.
func (j *judge) hasOldTeams(v view) bool {
	return j.built && j.teamLabel != v.Limits.WithDefaults().TeamLabel
}

// catchUp brings the judge up to a view.
func (j *judge) catchUp(v view, r *rules) {
	j.clockLead = r.clockLead
	j.dropApplied(v)
	if !j.built || j.hasOldTeams(v) {
		j.build(v, r.now)
	}
	j.advance(v.period)
	if j.sweptCut != v.Cut {
		j.sweep(v, r.now)
	}
}

func (j *judge) dropApplied(v view) {
	j.queued = slices.DeleteFunc(j.queued, func(q queuedSegment) bool { return q.seq <= v.applied })
}

// advance moves on to a period, if that is a new one.
func (j *judge) advance(period uint32) {
	if period == j.period {
		return
	}
	j.olderPlaces = make([]uint32, len(j.series))
	for i := range j.series {
		if period == j.period+1 {
			j.olderPlaces[i] = j.series[i].place
		}
		j.series[i].place = 0
	}
	j.period = period
	j.defined = 0
	j.byRef = nil
	j.edition = rand.Uint64()
}

// build learns the series of the tail. It decodes no samples: each series takes the latest time of its source.
func (j *judge) build(v view, now int64) {
	j.deactivateAll()
	j.reset()
	j.built = true
	j.teamLabel = v.Limits.WithDefaults().TeamLabel
	// Whatever becomes active from now on passes through this judge.
	j.knowsActive = v.source.latestInBlocks < now-activeFor.Milliseconds()
	j.othersLatest = v.source.latestInBlocks
	j.sweptCut = v.Cut
	j.period = 0
	latest := v.source.latestTime(math.MaxUint32)
	recent := newSearch(nil, pane.Span{From: now - activeFor.Milliseconds(), To: allTime.To})
	var keys keyer
	var builder labels.ScratchBuilder
	for i := range v.source.parts {
		p := &v.source.parts[i]
		j.advance(p.period)
		j.defined = p.dictionary.len()
		hasRecent := recent.enter(p)
		for ref := range seriesRef(j.defined) {
			name := p.dictionary.labels(ref, &builder)
			key := keys.of(name)
			at, found := j.find(key)
			if !found {
				at = j.add(newKnownSeries(key, name, latest))
			}
			j.series[at].place = ref + 1
			j.byRef = append(j.byRef, at)
			if hasRecent && recent.hasSample(ref) {
				j.activate(at, name)
			}
		}
	}
}

func (j *judge) reset() {
	j.series = nil
	j.byKey = hashIndex{}
	j.counted = 0
	j.activeWeight = 0
	j.perMetric = map[pane.Metric]int{}
}

func (j *judge) find(key seriesKey) (uint32, bool) {
	return j.byKey.find(key[0], func(at uint32) bool { return j.series[at].key == key })
}

func (j *judge) add(s knownSeries) uint32 {
	at := uint32(len(j.series))
	j.series = append(j.series, s)
	j.byKey.push(func(at uint32) uint64 { return j.series[at].key[0] })
	j.count(&s, 1)
	return at
}

func (j *judge) count(s *knownSeries, sign int) {
	if s.isBeat || !s.active {
		return
	}
	j.activeWeight += int64(sign) * int64(s.weight)
	j.counted += sign
	j.perMetric[s.metric] += sign
	if j.perMetric[s.metric] == 0 {
		delete(j.perMetric, s.metric)
	}
}

// truncate undoes the calls of add since the series were those before. It gives back any larger array that they took.
func (j *judge) truncate(before []knownSeries) {
	for _, s := range slices.Backward(j.series[len(before):]) {
		j.byKey.pop(s.key[0])
		j.count(&s, -1)
	}
	j.series = before
}

// sweep finds the series that are no longer active, and drops those of them that are not in the tail.
func (j *judge) sweep(v view, now int64) {
	if distance(now, j.backlog.usedAt) > activeFor.Milliseconds() {
		j.backlog = backlog{}
	}
	j.sweptAt = now
	j.sweptCut = v.Cut
	for at := range j.series {
		if j.series[at].latest < now-activeFor.Milliseconds() {
			j.deactivate(&j.series[at])
		}
	}
	if j.period > v.Cut+1 {
		return // olderPlaces is still needed, and goes by where the series are.
	}
	j.olderPlaces = nil
	needless := func(s knownSeries) bool { return !s.active && (s.place == 0 || j.period <= v.Cut) }
	if !slices.ContainsFunc(j.series, needless) {
		return
	}
	for _, s := range j.series {
		if needless(s) {
			j.othersLatest = max(j.othersLatest, s.latest)
		}
	}
	kept := slices.DeleteFunc(j.series, needless)
	j.reset()
	j.series = make([]knownSeries, 0, len(kept))
	for _, s := range kept {
		at := j.add(s)
		if s.place != 0 {
			j.byRef[s.place-1] = at
		}
	}
}

// tailCells returns what the tail and the queued records have of a series within a span, in order.
func (j *judge) tailCells(out []cell, v view, s *knownSeries, span pane.Span) ([]cell, error) {
	var err error
	for i := range v.source.parts {
		p := &v.source.parts[i]
		if ref, ok := j.refIn(p.period, s); ok && err == nil {
			out, err = appendCells(out, p.segments, ref, span)
		}
	}
	for _, q := range j.queued {
		if ref, ok := j.refIn(q.period, s); ok && err == nil {
			out, err = appendCells(out, []*segment{q.segment}, ref, span)
		}
	}
	sortCells(out)
	return out, err
}
