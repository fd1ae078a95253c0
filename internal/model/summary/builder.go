package summary

import (
	"math"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// Builder makes one contributor's panes from its series. It is not safe for concurrent use.
//
// It may hold the cap of Reserved[Agent] for each of its times. Past that it sheds the groups that crowd it.
// If none do, it frees what it has, ignores further input, and Block fails with wire.OverBudget.
type Builder struct {
	*fold
	// group makes the key of a series' group, and key that of the series itself.
	group, key grouper
	buf        []byte
	// scanner is nil but for Increase.
	scanner *riseScanner
}

// Ref stands for a series in the Builder that returned it.
type Ref int32

func groupsOf(s *plan.Summary) grouper {
	return grouper{Grouping: s.Grouping, whole: s.Kind == plan.Series, nameless: s.Kind == plan.Increase}
}

// NewBuilder returns a builder for the panes at times, which are grid times in order.
func NewBuilder(s *plan.Summary, times []int64) *Builder {
	b := &Builder{
		fold:  newFold(s, times, plan.Agent),
		group: groupsOf(s),
		key:   grouper{whole: true},
	}
	if b.totals != nil && len(times) >= leastFirstTimes {
		b.totals.firsts.room = b.limit / 8
	}
	if s.Kind == plan.Increase {
		var ok bool
		b.scanner, ok = newRiseScanner(s.Grid, s.Reach)
		if !ok {
			b.fail(invalid("increase of %s has a reach of %d ms, and needs %d", s.Input, s.Reach, IncreaseReach(s.Grid)))
		}
	}
	return b
}

// Series returns the reference for a series, or false if the caller should skip it: its group belongs to
// another partition, or the builder has failed.
func (b *Builder) Series(series labels.Labels) (ref Ref, inPart bool) {
	if b.err != nil {
		return 0, false
	}
	b.buf = b.group.appendKey(b.buf[:0], series)
	if ranked(b.summary.Kind) {
		b.buf = b.key.appendKey(b.buf[:0], series)
	}
	if n := b.summary.Key.Partition; n != 0 && GroupKey(b.buf).partition(b.summary) != n {
		return 0, false
	}
	i, ok := b.index[GroupKey(b.buf)]
	if !ok {
		i = b.place(GroupKey(b.buf))
	}
	ref = Ref(int(i) + len(b.moved))
	return ref, b.checkBytes()
}

// placeOf returns where a series is now, which shedding may have changed.
func (b *Builder) placeOf(ref Ref) int {
	if int(ref) < len(b.moved) {
		return int(b.moved[ref])
	}
	return int(ref) - len(b.moved)
}

// Add takes a series' value at times[i]. For Pooled, it takes one sample of that pane.
func (b *Builder) Add(ref Ref, i int, v float64) {
	if math.IsNaN(v) {
		v = math.NaN() // never the one that means absent
	}
	if a := b.panes[i]; a != nil {
		a.resize(len(b.keys))
		b.added(ref, i, a.add(b.placeOf(ref), v))
	}
}

// AddAll is Add for several values of one series at times[i].
func (b *Builder) AddAll(ref Ref, i int, values []float64) {
	if a, ok := b.panes[i].(*sketches); ok && a.plain {
		a.resize(len(b.keys))
		held := &a.values[b.placeOf(ref)]
		*held = grow(a.meter, *held, len(*held)+len(values))
	}
	for _, v := range values {
		b.Add(ref, i, v)
	}
}

// AddRun is Add for a series' values at the times from times[from] on.
func (b *Builder) AddRun(ref Ref, from int, values []float64) {
	for b.totals != nil && len(values) > 0 {
		taken := b.totals.addRun(b.placeOf(ref), from, values)
		if taken == len(values) {
			return
		}
		b.UndecidedGroup(ref, from+taken)
		from, values = from+taken+1, values[taken+1:]
	}
	for i, v := range values {
		b.Add(ref, from+i, v)
	}
}

// AddHistogram is Add for a native histogram, and the merges that went into it. It keeps no reference to h.
func (b *Builder) AddHistogram(ref Ref, i int, h *histogram.FloatHistogram, merges native.Merges) {
	if a := b.panes[i]; a != nil {
		a.resize(len(b.keys))
		b.added(ref, i, a.addHistogram(b.placeOf(ref), h, merges))
	}
}

// AddSamples takes all of one series' float samples for Increase, in order and without staleness markers,
// from times[0]-Reach on. Call it once for each series.
func (b *Builder) AddSamples(ref Ref, variant Variant, ts []int64, vs []float64) {
	if b.scanner == nil {
		clear(b.panes)
		return
	}
	b.scanner.start(ts, vs)
	for i, t := range b.times {
		if a, ok := b.panes[i].(*increases); ok {
			if c := b.scanner.pane(t); c != (rises{}) {
				c.variant = variant
				a.resize(len(b.keys))
				a.groups[b.placeOf(ref)].add(&c)
				b.checkBytes()
			}
		}
	}
}

func (b *Builder) added(ref Ref, i int, decided bool) {
	switch {
	case decided:
	case b.summary.Kind == plan.Sum:
		b.UndecidedGroup(ref, i)
	default:
		b.Undecided(i)
	}
	b.checkBytes()
}

// Merge adds the panes that another builder made of other series, at the times that the two share.
func (b *Builder) Merge(block *Block) error {
	return (&Merger{fold: b.fold}).Add(block)
}

// Undecided leaves the answer at times[i] to the raw store.
func (b *Builder) Undecided(i int) { b.panes[i] = nil }

// UndecidedGroup leaves to the raw store only the answers at times[i] that a series' group may be part of.
func (b *Builder) UndecidedGroup(ref Ref, i int) {
	if b.panes[i] != nil {
		b.markGroupUndecided(b.placeOf(ref), i)
	}
}

// Bytes returns the memory that the builder holds.
func (b *Builder) Bytes() int64 {
	if b.totals == nil {
		return b.bytes
	}
	return b.bytes + b.totals.firsts.bytes
}

// Block returns the panes. It fails with wire.OverBudget if they outgrew Reserved[Agent].
func (b *Builder) Block() (*Block, error) { return b.block() }
