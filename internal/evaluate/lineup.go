package evaluate

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"unsafe"

	"github.com/pellucid-freight/terrace/internal/pane"
	"github.com/pellucid-freight/terrace/internal/samples"
)

const (
	// A lineup serves rounds for lineupAhead, a little longer than an agent goes between flushes.
	lineupAhead = 6 * 60_000
	// lineupBehind is how far before the store's newest sample a write may land without spoiling a lineup.
	lineupBehind = 10_000
	// maxLineupTasks is the width of entrant.matched.
	maxLineupTasks = 64
)

var errNoLineup = errors.New("the series do not suit a lineup")

// lineup is what one scan of a round read up to a cut, decoded, matched and grouped. The next rounds then read
// only the samples after the cut, which are in memory. Like a memo, it is a function of the samples in past,
// and is dropped when a write touches them. It holds no native histogram and no wild float.
type lineup struct {
	// past ends at the cut. Edition is the latest that is known to agree on it.
	past    pane.Span
	edition samples.Edition
	// reads has what was read for each task, which is more than that task needed then.
	reads     []reading
	groupings []*groups

	// entrants are in key order, and index the lists that follow. Numbers has one for each entrant and grouping.
	entrants []entrant
	keys     []byte
	all      samples.Run
	numbers  []int16
}

// entrant is one series of a lineup. Its key, values, outlines and others start where those of the one before end.
type entrant struct {
	matched                      uint64
	key, values, outlines, other int32
	// times is where its times start. The series of one scrape share theirs.
	times       int32
	sourceLabel int32
}

// lineups are those of one round, and belong to whoever has its turn.
type lineups struct {
	slots map[lineupName]*lineupSlot
	// room is the most that they may hold together.
	room int64
}

// lineupName tells the scans of a call apart.
type lineupName struct {
	metric string
	number int
}

type lineupSlot struct {
	*lineup
	backoff
	// wanted is set if the current call has such a scan.
	wanted bool
}

func (ls *lineups) bytes() (n int64) {
	for _, s := range ls.slots {
		if n += slotBytes; s.lineup != nil {
			n += s.bytes()
		}
	}
	return n
}

// sweep ends a call. It frees the lineups of scans that the call did not have.
func (ls *lineups) sweep() {
	for name, s := range ls.slots {
		if !s.wanted {
			delete(ls.slots, name)
		}
		s.wanted = false
	}
}

func (l *lineup) bytes() int64 {
	n := l.all.Capacity() + int64(cap(l.keys)+2*cap(l.numbers)+cap(l.entrants)*int(unsafe.Sizeof(entrant{})))
	for _, g := range l.groupings {
		n += g.bytes
	}
	return n
}

// lineupOf returns a lineup that serves the scan, or nil. It makes one if that is due.
func (r *scanner) lineupOf(ctx context.Context, snapshot *samples.Snapshot) *lineup {
	name := lineupName{metric: r.scan.tasks[0].name}
	if r.lineups == nil || name.metric == "" {
		return nil
	}
	for r.lineups.slots[name] != nil && r.lineups.slots[name].wanted {
		name.number++
	}
	s := r.lineups.slots[name]
	if s == nil { // the first call makes none, since it may be the only one
		r.lineups.slots[name] = &lineupSlot{wanted: true}
		return nil
	}
	s.wanted = true
	cut := min(r.first, snapshot.Newest()) - lineupBehind
	old := s.lineup
	if old != nil {
		// Once samples after its cut are on disk, a new one is quicker.
		outdated := s.uses >= worthUses && old.past.To < snapshot.Flushed() && snapshot.Flushed() <= cut
		if !outdated && old.serves(r) && old.edition.Agrees(snapshot.Edition(), old.past) {
			old.edition = snapshot.Edition()
			s.uses++
			return old
		}
		s.lineup = nil
		s.ended()
	}
	if !s.due() || !r.suitsLineup(cut) {
		return nil
	}
	l, err := r.makeLineup(ctx, snapshot, cut, old)
	if err != nil {
		if ctx.Err() == nil {
			s.failed()
		}
		return nil
	}
	s.lineup, s.uses = l, 1
	return l
}

// suitsLineup leaves out a long window that has no memo, which meets ten times the active series.
func (r *scanner) suitsLineup(cut int64) bool {
	return cut >= r.first-memoBehind && cut < r.first && cut-r.scan.span.From <= localWindow+roundSpan &&
		len(r.scan.tasks) <= maxLineupTasks && !slices.ContainsFunc(r.scan.tasks, func(t *task) bool { return !t.wanted() })
}

// serves reports whether the lineup has all that the scan needs up to the cut.
func (l *lineup) serves(r *scanner) bool {
	for _, t := range r.scan.tasks {
		i := l.indexOf(t)
		if i < 0 {
			return false
		}
		read, needed := l.reads[i], t.span.Intersect(pane.Span{From: math.MinInt64, To: l.past.To})
		if !needed.Empty() && read.span.Intersect(needed) != needed || !read.core.Empty() && read.core.Intersect(t.core) != read.core {
			return false
		}
	}
	return slices.EqualFunc(l.groupings, r.groupings, func(a, b *groups) bool { return slices.Equal(a.names, b.names) })
}

func (l *lineup) indexOf(t *task) int {
	return slices.IndexFunc(l.reads, func(read reading) bool { return read.selector == t.selector })
}

// makeLineup reads the scan's series up to the cut, for all the panes from the cut to lineupAhead.
// It takes over the memory of old, which may be nil.
func (r *scanner) makeLineup(ctx context.Context, snapshot *samples.Snapshot, cut int64, old *lineup) (*lineup, error) {
	l := &lineup{past: pane.Span{From: cut, To: cut}, edition: snapshot.Edition(), groupings: r.groupings}
	if old != nil {
		old.all.Reset()
		l.entrants, l.keys, l.all, l.numbers = old.entrants[:0], old.keys[:0], old.all, old.numbers[:0]
	}
	for _, t := range r.scan.tasks {
		read := t.reading
		if t.recall == nil { // a memo's fresh times do not move
			read = read.widen(r.first-cut, lineupAhead)
		}
		read.span.To, read.core.To = min(read.span.To, cut), min(read.core.To, cut)
		l.reads, l.past.From = append(l.reads, read), min(l.past.From, read.span.From)
	}
	room, s := r.lineups.room-r.lineups.bytes(), &r.series
	var needs samples.Needs
	var needy uint64 // the tasks that needs are of
	err := snapshot.Scan(ctx, r.scan.tasks[0].name, l.past, func(stored *samples.Series) error {
		if !r.match(stored.Key()) {
			return nil
		}
		var matched uint64
		for _, t := range r.matched {
			matched |= 1 << slices.Index(r.scan.tasks, t)
		}
		if matched != needy {
			needy, needs = matched, samples.NoNeeds(needs)
			for _, t := range r.matched {
				needs = l.reads[l.indexOf(t)].addNeeds(needs)
			}
		}
		if stored.Wild() || l.bytes()+16*int64(stored.Floats(needs)) > room {
			return errNoLineup
		}
		if err := stored.Read(&s.run, needs); err != nil {
			return err
		}
		l.add(s, matched, slices.Index(r.sources.labels, s.sourceLabel))
		return nil
	})
	if err == nil && l.bytes() > room {
		err = errNoLineup
	}
	return l, err
}

func (l *lineup) add(s *series, matched uint64, sourceLabel int) {
	all, run := &l.all, &s.run
	if n := len(all.T) - len(run.T); n < 0 || !slices.Equal(all.T[n:], run.T) {
		all.T = append(all.T, run.T...)
	}
	all.V, all.Outlines, all.Others = append(all.V, run.V...), append(all.Outlines, run.Outlines...), append(all.Others, run.Others...)
	l.keys = append(l.keys, s.key...)
	for _, g := range l.groupings {
		l.numbers = append(l.numbers, int16(g.of(s)))
	}
	l.entrants = append(l.entrants, entrant{
		matched: matched, sourceLabel: int32(sourceLabel), times: int32(len(all.T) - len(run.T)),
		key: int32(len(l.keys)), values: int32(len(all.V)), outlines: int32(len(all.Outlines)), other: int32(len(all.Others)),
	})
}

// procession takes a lineup's entrants to the scanner in turn.
type procession struct {
	*lineup
	*scanner
	// bits has the bit of each of the scan's tasks in entrant.matched.
	bits []uint64
	// next indexes the entrants, and before is the one before it.
	next   int
	before entrant
	fresh  samples.Run
}

// readLineup takes the series of a lineup and of the store after its cut together, in key order.
func (r *scanner) readLineup(ctx context.Context, snapshot *samples.Snapshot, l *lineup) error {
	p := &procession{lineup: l, scanner: r}
	for _, t := range r.scan.tasks {
		p.bits = append(p.bits, 1<<l.indexOf(t))
	}
	for i, g := range r.groupings {
		g.numbers, g.bytes = l.groupings[i].numbers, l.groupings[i].bytes
	}
	l.groupings = r.groupings
	err := snapshot.Scan(ctx, r.scan.tasks[0].name, pane.Span{From: l.past.To + 1, To: r.scan.span.To}, func(stored *samples.Series) error {
		for p.next < len(l.entrants) {
			switch order := bytes.Compare(p.key(), stored.Key()); {
			case order < 0:
				if err := p.takeNext(ctx, nil); err != nil {
					return err
				}
			case order == 0:
				return p.takeNext(ctx, stored)
			default:
				return p.takeNew(ctx, stored)
			}
		}
		return p.takeNew(ctx, stored)
	})
	for err == nil && p.next < len(l.entrants) {
		err = p.takeNext(ctx, nil)
	}
	return err
}

func (p *procession) key() samples.Key { return p.keys[p.before.key:p.entrants[p.next].key] }

// takeNew takes a series that has no sample in the lineup's past, or that none of its tasks matched.
func (p *procession) takeNew(ctx context.Context, stored *samples.Series) error {
	if !p.match(stored.Key()) {
		return nil
	}
	return p.takeStored(ctx, stored, nil)
}

// takeNext takes the next entrant, with its samples after the cut. Stored is nil if it has none.
func (p *procession) takeNext(ctx context.Context, stored *samples.Series) error {
	e, from, s := p.entrants[p.next], p.before, &p.series
	s.skipTo(p.key())
	s.sourceLabel, p.matched = p.sources.labels[e.sourceLabel], p.matched[:0]
	for i, g := range p.scanner.groupings {
		g.last, g.lastFor = int(p.numbers[p.next*len(p.scanner.groupings)+i]), s.number
	}
	p.next, p.before = p.next+1, e
	for i, t := range p.scan.tasks {
		if e.matched&p.bits[i] != 0 && t.wanted() {
			p.matched = append(p.matched, t)
		}
	}
	s.run.Reset()
	s.run.Extend(&samples.Run{
		T: p.all.T[e.times:][:e.values-from.values], V: p.all.V[from.values:e.values],
		Outlines: p.all.Outlines[from.outlines:e.outlines], Others: p.all.Others[from.other:e.other],
	})
	if stored != nil {
		if stored.Wild() || 16*stored.Floats(nil) > maxRunBytes { // the lineup's outlines will not do, or the run is refused
			p.misled, p.edition = true, samples.Edition{}
			return errUnwanted
		}
		if err := stored.Read(&p.fresh, nil); err != nil {
			return err
		}
		s.run.Extend(&p.fresh)
	}
	return p.take(ctx)
}
