package samplelog

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/cardinality"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/segment"
)

// transaction is one attempt to decide on a write's samples of one source. It does no I/O. If it needs samples of blocks
// that existing lacks, it notes that there and goes on, and is then rolled back.
//
// It changes the appender only by adding series, which appender.rollBack undoes, until commit.
type transaction struct {
	appender *appender
	view     view
	rules    *rules
	existing *existingSamples
	// verdicts is nil unless the write is compared with blocks in parts.
	verdicts *blockVerdicts
	// knownBefore is the appender's series at the start, and bytesBefore its size.
	knownBefore []knownSeries
	bytesBefore int64
	limits      cardinality.Limits
	// growth and backlog are what the transaction adds to the counts of active series and of old ones.
	growth  growth
	backlog backlog
	// lackOfRoom is why the source cannot be added, once askedForRoom.
	lackOfRoom   *limitViolation
	askedForRoom bool
	offenders    []cardinality.Offender

	kept     []keptSeries
	refusals []series.Refusal
	// slots says for each of the appender's series where kept has it, if that entry names it in turn. So it is never cleared.
	slots []uint32
	// order has the reference of each of kept, above its place there. Those sort faster than kept itself.
	order []uint64
	// continued has the samples of a Continuation, and continuedRefusals index its series.
	continued         []series.Sample
	continuedRefusals []series.Refusal
	// withBeats, if a replica's series was kept, is all that was kept with all its beats, new or not.
	withBeats []series.Series
	// grades are those that the owner has added.
	grades []header.Grades
	// resent has the samples of replicas that a mending write repeats. A damaged block may have lost only their beats.
	resent []series.Series
	// displaced has the samples of a mending write that found another value in their place.
	displaced []displacedValue
	// added and repeats count samples other than beats.
	added, repeats int
	// old counts the kept series that have no recent sample.
	old int
	// hasCopy says that a series of an HA replica was kept, and atLimit that a limit refused a series.
	hasCopy, atLimit bool

	// next is the series that is likely to come next, since senders keep their order.
	next  uint32
	keys  keyer
	cells []segment.Cell
}

// keptSeries is the new samples of one series, rising.
type keptSeries struct {
	// at is its place in appender.series.
	at  uint32
	ref segment.Ref
	// index is its place in the write, or negative if that does not spell it out.
	index   int32
	labels  labels.Labels
	samples []series.Sample
	// owned says that samples is surely not the writer's slice.
	owned bool
}

var transactions = sync.Pool{New: func() any { return &transaction{} }}

func newTransaction(a *appender, v view, r *rules, e *existingSamples) *transaction {
	t := transactions.Get().(*transaction)
	t.appender = a
	t.view = v
	t.rules = r
	t.existing = e
	t.limits = v.Limits.WithDefaults()
	t.knownBefore = a.series
	t.bytesBefore = a.usage().all
	return t
}

func (t *transaction) recycle() {
	clear(t.kept)
	clear(t.continued)
	*t = transaction{kept: t.kept[:0], continued: t.continued[:0], slots: t.slots, order: t.order[:0], keys: t.keys}
	transactions.Put(t)
}

// addedBeat stands for the index of a series that the owner added.
const addedBeat = -1

// decide judges one source's part of a write, and adds beats for what it keeps.
func (t *transaction) decide(all []series.Series, g *group) error {
	t.verdicts = g.verdicts
	if g.continuation != nil {
		err := t.decideContinued(g.continuation)
		if err != nil {
			return err
		}
	}
	for _, index := range g.indexes {
		err := t.decideSeries(index, &all[index])
		if err != nil {
			return err
		}
	}
	return t.addBeats()
}

// addBeats comes after all refusals, so that a replica never leads at a time for which it has no samples.
func (t *transaction) addBeats() error {
	if !t.hasCopy && len(t.resent) == 0 {
		return nil
	}
	kept := make([]series.Series, len(t.kept))
	for i, k := range t.kept {
		kept[i] = series.Series{Labels: k.labels, Samples: k.samples}
	}
	beats := replica.Beats(slices.Concat(kept, t.resent))
	t.withBeats = slices.Concat(kept, beats)
	for i := range beats {
		err := t.decideSeries(addedBeat, &beats[i])
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *transaction) decideSeries(index int, s *series.Series) error {
	a := t.appender
	key := t.keys.of(s.Labels)
	at, found := t.next, true
	if int(at) >= len(a.series) || a.series[at].key != key {
		at, found = a.find(key)
	}
	var known *knownSeries
	if found {
		known = &a.series[at]
		t.next = at + 1
	} else {
		err := checkSeries(s.Labels, t.rules.sourceLabels)
		if err != nil {
			t.refuse(index, series.KindInvalid, err.Error(), series.Times(s.Samples)...)
			return nil
		}
		known = new(newKnownSeries(key, s.Labels, a.othersLatest))
	}
	isResentGrade := known.isBeat && t.rules.mending && replica.IsGrade(s.Labels)
	if known.isBeat && index != addedBeat && !isResentGrade {
		// An agent that mends may send back the beats that it fetched.
		if !t.rules.mending {
			t.refuse(index, series.KindInvalid, "its name is reserved for the raw store's own series", series.Times(s.Samples)...)
		}
		return nil
	}

	if !found {
		at = notAdded
	}
	return t.decideSamples(index, at, known, s.Labels, s.Samples)
}

// notAdded stands for the place of a series that the appender lacks.
const notAdded = math.MaxUint32

// decideSamples needs the series' name only if it is inactive, is a replica's or a draft, or has a sample that is not after its latest.
func (t *transaction) decideSamples(index int, at uint32, known *knownSeries, name labels.Labels, samples []series.Sample) error {
	a, found := t.appender, at != notAdded
	held := t.keptOf(at)
	earlier := held != nil
	var before []series.Sample
	if earlier {
		before = held.samples
	}
	if earlier || !t.plainlyNew(samples, known.latest) {
		var err error
		samples, err = t.newSamples(index, &series.Series{Labels: name, Samples: samples}, known, before)
		if err != nil || len(samples) == 0 {
			return err
		}
	}
	newest := samples[len(samples)-1].T
	counts := known.active || earlier && t.rules.isRecent(before[len(before)-1].T)
	if !counts {
		passed := t.admit(known, name, newest, !found)
		if passed != nil {
			t.refuseForLimit(index, name, samples, passed)
			return nil
		}
	}
	if earlier {
		held.join(samples)
		return nil
	}
	if !t.rules.isRecent(newest) {
		t.old++
	}
	if !found {
		at = a.add(*known)
	}
	t.hasCopy = t.hasCopy || known.isCopy
	if len(t.slots) < len(a.series) {
		t.slots = append(t.slots, make([]uint32, len(a.series)-len(t.slots))...)
	}
	t.slots[at] = uint32(len(t.kept))
	t.kept = append(t.kept, keptSeries{at: at, index: int32(index), labels: name, samples: samples})
	return nil
}

// plainlyNew reports whether samples are floats that rise from after latest, within the times that are accepted.
func (t *transaction) plainlyNew(samples []series.Sample, latest int64) bool {
	if samples[0].T < max(t.rules.accepted.From, t.view.Forgotten) {
		return false
	}
	for i := range samples {
		if samples[i].T <= latest || samples[i].H != nil {
			return false
		}
		latest = samples[i].T
	}
	return latest <= t.rules.accepted.To
}

// newSamples returns the samples of s that are new, given those that the write had of that series before.
//
// Invariant 1 of docs/design.md: the first value stays. A repeat is left out, and another value is refused.
func (t *transaction) newSamples(index int, s *series.Series, known *knownSeries, before []series.Sample) ([]series.Sample, error) {
	samples := slices.Clone(s.Samples)
	slices.SortStableFunc(samples, byTime)
	doubtful := pane.Span{From: samples[0].T, To: min(samples[len(samples)-1].T, known.latest)}
	t.cells = t.cells[:0]
	if !doubtful.Empty() {
		var err error
		t.cells, err = t.appender.tailCells(t.cells, t.view, known, doubtful)
		if err != nil {
			return nil, err
		}
	}

	kept := samples[:0]
	for place, sample := range samples {
		if sample.H != nil {
			var err error
			sample.F = 0
			sample.H, err = segment.NormalHistogram(sample.H)
			if err != nil {
				t.refuse(index, series.KindInvalid, "the native histogram is not valid: "+err.Error(), sample.T)
				continue
			}
		}
		stored, taken, err := t.storedAt(sample.T, known, before, kept)
		if err == nil && !taken && t.mayBeInBlocks(sample.T, known) {
			stored, taken, err = t.storedInBlocks(index, place, sample, s.Labels, known)
		}
		switch {
		case err != nil:
			return nil, err
		case taken && stored.Same(sample):
			if index != addedBeat {
				t.repeats++
			}
			if known.isCopy && !known.isBeat && t.rules.isLost(sample.T) {
				t.noteResent(s.Labels, sample)
			}
		case taken:
			t.refuse(index, series.KindConflict, series.Conflict, sample.T)
			if t.rules.mending && index != addedBeat {
				t.displaced = append(t.displaced, displacedValue{name: s.Labels, lost: sample, kept: stored})
			}
		case t.takesTime(index, sample.T):
			kept = append(kept, sample)
		default:
			err := t.refuseForAge(index, sample.T)
			if err != nil {
				return nil, err
			}
		}
	}
	return kept, nil
}

// takesTime reports whether a series of the write may get a sample at a time. The owner's own grades may be of any age.
func (t *transaction) takesTime(index int, at int64) bool {
	return (t.rules.acceptsTime(at) || index == addedBeat) && at >= t.view.Forgotten
}

func (t *transaction) noteResent(name labels.Labels, sample series.Sample) {
	if len(t.resent) == 0 || !labels.Equal(t.resent[len(t.resent)-1].Labels, name) {
		t.resent = append(t.resent, series.Series{Labels: name})
	}
	last := &t.resent[len(t.resent)-1]
	last.Samples = append(last.Samples, sample)
}

// keptOf returns nil unless the transaction has kept samples of a series.
func (t *transaction) keptOf(at uint32) *keptSeries {
	if int64(at) >= int64(len(t.slots)) || int(t.slots[at]) >= len(t.kept) || t.kept[t.slots[at]].at != at {
		return nil
	}
	return &t.kept[t.slots[at]]
}

// join appends in place if it can, or a series that a write has many times over would take quadratic time.
func (k *keptSeries) join(more []series.Sample) {
	if !k.owned {
		k.samples = slices.Clone(k.samples)
		k.owned = true
	}
	inOrder := more[0].T > k.samples[len(k.samples)-1].T
	k.samples = append(k.samples, more...)
	if !inOrder {
		slices.SortFunc(k.samples, byTime)
	}
}

func byTime(a, b series.Sample) int { return cmp.Compare(a.T, b.T) }

// storedAt returns the sample that a series already has at a time: in this write, or in t.cells.
func (t *transaction) storedAt(at int64, known *knownSeries, inWrite ...[]series.Sample) (series.Sample, bool, error) {
	for _, samples := range inWrite {
		if i, found := series.Find(samples, at); found {
			return samples[i], true, nil
		}
	}
	if at > known.latest || at < t.view.Forgotten {
		return series.Sample{}, false, nil
	}
	i, found := slices.BinarySearchFunc(t.cells, at, func(c segment.Cell, at int64) int { return cmp.Compare(c.Time, at) })
	if found {
		sample, err := t.cells[i].Sample()
		return sample, true, err
	}
	return series.Sample{}, false, nil
}

func (t *transaction) mayBeInBlocks(at int64, known *knownSeries) bool {
	return at >= t.view.Forgotten && at <= min(known.latest, t.view.source.latestInBlocks)
}

// storedInBlocks returns the sample that blocks have at the time of one that was sent. place is that one's among its series' sorted samples.
func (t *transaction) storedInBlocks(index, place int, sent series.Sample, name labels.Labels, known *knownSeries) (series.Sample, bool, error) {
	switch {
	case known.isBeat && !replica.IsTimetable(name):
		return series.Sample{}, false, nil // It is always 1, so storing it again does no harm.
	case index == addedBeat:
		return sent, true, nil // The round may have a timetable with another value. A new one is not worth a read of blocks.
	}
	if t.verdicts != nil && t.verdicts.isComplete {
		stored, found := t.verdicts.storedFor(index, place, sent)
		return stored, found, nil
	}
	stored, found, err := t.existing.sampleAt(t.view, known, name, sent.T)
	if found && t.verdicts != nil {
		t.verdicts.note(index, place, sent, stored)
	}
	return stored, found, err
}

func (t *transaction) refuse(index int, kind series.RefusalKind, cause string, times ...int64) {
	if index == addedBeat {
		return
	}
	// A series has few causes, unless each of its histograms is bad in its own way.
	for i := len(t.refusals) - 1; i >= max(0, len(t.refusals)-8) && t.refusals[i].Series == index; i-- {
		if t.refusals[i].Cause == cause {
			t.refusals[i].Times = append(t.refusals[i].Times, times...)
			return
		}
	}
	t.refusals = append(t.refusals, series.Refusal{Series: index, Times: slices.Clone(times), Cause: cause, Kind: kind})
}

// update returns what the transaction has kept, as the update of a record.
func (t *transaction) update(keepsPast bool) update {
	a := t.appender
	u := update{source: a.name, keepsPast: keepsPast, grades: t.grades}
	if len(t.kept) == 0 {
		return u
	}
	var defined segment.DefinitionWriter
	var times []int64
	for i := range t.kept {
		k := &t.kept[i]
		var known bool
		k.ref, known = a.refIn(a.period, &a.series[k.at])
		if !known {
			k.ref = segment.Ref(a.defined + defined.Count)
			defined.Add(k.labels)
		}
		t.order = append(t.order, uint64(k.ref)<<32|uint64(i))
		times = appendTimes(times, k.samples)
		if !a.series[k.at].isBeat {
			t.added += len(k.samples)
		}
	}
	slices.Sort(t.order)
	inOrder := func(index uint32) *keptSeries { return &t.kept[uint32(t.order[index])] }

	builder := segment.NewBuilder(times, len(t.kept), 8*t.added)
	for i := range uint32(len(t.kept)) {
		k := inOrder(i)
		t.cells = t.cells[:0]
		for _, sample := range k.samples {
			t.cells = append(t.cells, cellOf(sample))
		}
		builder.Add(k.ref, t.cells)
	}
	u.addition = addition{period: a.period, known: a.defined, defined: defined.Definitions, segment: builder.Finish()}
	if t.rules.mending {
		u.mended = uint64(t.added)
	}
	u.written, u.revised = describe(u.addition.segment, keepsPast, func(index uint32, _ segment.Ref) segment.Traits { return a.series[inOrder(index).at].traits() })
	return u
}

// appendTimes appends the times of samples, unless times ends in just those, as it does within a scrape.
func appendTimes(times []int64, samples []series.Sample) []int64 {
	end := times[max(len(times)-len(samples), 0):]
	if slices.EqualFunc(end, samples, func(t int64, s series.Sample) bool { return t == s.T }) {
		return times
	}
	for _, sample := range samples {
		times = append(times, sample.T)
	}
	return times
}

// commit tells the appender that the update is queued as a record.
func (t *transaction) commit(u *update, seq uint64) {
	a := t.appender
	a.lastSeq = seq
	if len(t.kept) == 0 {
		return
	}
	hasLongEnded, hasRecent := true, false
	for i := range t.kept {
		k := &t.kept[i]
		s := &a.series[k.at]
		last := k.samples[len(k.samples)-1]
		hasRecent = hasRecent || t.rules.isRecent(last.T)
		hasLongEnded = hasLongEnded && last.Stale() && !t.rules.isRecent(last.T)
		if s.active && !math.IsNaN(s.base) {
			a.room.interval = max(a.room.interval, k.samples[0].T-s.latest)
		}
		if last.T >= s.latest {
			s.latest, s.base = last.T, baseOf(last)
		}
		s.place = k.ref + 1
		if int(k.ref) == len(a.byRef) {
			a.byRef = append(a.byRef, k.at)
		}
		if (!s.active || s.isDraft()) && t.rules.isRecent(last.T) {
			t.activate(k.at, k.labels)
		}
	}
	switch {
	case t.rules.mending:
	case hasLongEnded && !a.room.wasLive:
		a.room.until = time.Time{}
		t.rules.resources.noteEndedSource()
	default:
		a.room.renew()
		a.room.wasLive = a.room.wasLive || hasRecent
	}
	t.commitBacklog()
	a.defined += u.addition.defined.Count
	a.queued = append(a.queued, queuedSegment{seq: seq, period: a.period, segment: u.addition.segment})
}
