package evaluate

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"unsafe"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	written "github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

var errNoRoom = errors.New("the sheet does not fit")

// sheet is the last few minutes of one metric of some sources, decoded. Live panes read from the store only what has changed since.
//
// It has exactly the samples in span that its edition of the store has. It keeps no result, so no late sample has anything to mend.
type sheet struct {
	metric  string
	span    pane.Span
	edition samples.Edition
	// lines are in the order of their keys, as in a scan, so sums have their terms in the same order. None is empty.
	lines []line
	// typed is set once a series has had a type or a unit.
	typed bool
	// bytes is the memory of the lines.
	bytes int64
	// readers and outlets have what tasks and feeds have found out about the lines.
	readers map[*selector]*reader
	outlets map[*input]*outlet
}

// line is one series of a sheet.
type line struct {
	// times are those of values. The series of one scrape share them.
	times  *timeline
	values []float64
	// No float after the time fell is less than the one before it.
	fell int64
	// wild and others are those of a samples.Run.
	wild   bool
	others []written.Sample
	key    samples.Key
}

// timeline is the times of some lines' floats. No two of a sheet are equal.
type timeline struct {
	t []int64
	// The rest belongs to the update that replaces it. That keeps t[from:to], and last made next of them.
	from, to int
	next     *timeline
}

func newSheet(metric string) *sheet {
	return &sheet{metric: metric, span: pane.Span{To: -1}, readers: map[*selector]*reader{}, outlets: map[*input]*outlet{}}
}

func (l *line) run() samples.Run {
	return samples.Run{T: l.times.t, V: l.values, Others: l.others, Wild: l.wild}
}

func (l *line) isEmpty() bool { return len(l.values)+len(l.others) == 0 }

// update replaces all but some samples of each line of a sheet.
type update struct {
	kept pane.Span
	// timelines are the new ones, by a hash.
	timelines map[uint64]*timeline
	bytes     int64
	emptied   bool
}

// refresh makes a sheet hold a span of a snapshot. After an error it must be dropped.
func (r *scanner) refresh(ctx context.Context, sh *sheet, snapshot *samples.Snapshot, span pane.Span, room int64) error {
	from := span.From
	if sh.span.Has(from) {
		changed := sh.edition.DiffersFrom(snapshot.Edition(), pane.Span{From: from, To: sh.span.To}, pane.MetricsOf(sh.metric))
		span.To, from = max(span.To, sh.span.To), min(sh.span.To+1, changed)
	}
	unchanged := span == sh.span && from > span.To
	sh.span, sh.edition = span, snapshot.Edition()
	if unchanged {
		return nil
	}

	u := update{kept: pane.Span{From: span.From, To: from - 1}, timelines: map[uint64]*timeline{}}
	rest, read := sh.lines, pane.Span{From: from, To: span.To}
	var added []line
	var none samples.Run
	err := snapshot.Scan(ctx, sh.metric, read, func(s *samples.Series) error {
		var l *line
		for len(rest) > 0 && l == nil {
			order := bytes.Compare(rest[0].key, s.Key())
			if order > 0 {
				break
			}
			if order == 0 {
				l = &rest[0]
			} else {
				u.apply(&rest[0], &none)
			}
			rest = rest[1:]
		}
		if l == nil {
			if !r.moveTo(s.Key()) {
				return nil
			}
			sh.typed = sh.typed || r.series.variant != summary.Plain
			added = append(added, line{key: slices.Clone(s.Key()), times: &timeline{}, fell: math.MinInt64})
			l = &added[len(added)-1]
		}
		return r.readInto(l, &u, s, read, room)
	})
	if err != nil {
		return err
	}
	for i := range rest {
		u.apply(&rest[i], &none)
	}
	sh.bytes = u.bytes
	if len(added) > 0 || u.emptied {
		sh.rearrange(added)
	}
	return nil
}

func (r *scanner) readInto(l *line, u *update, s *samples.Series, span pane.Span, room int64) error {
	if u.bytes+16*int64(s.Floats(allSamples)) > room {
		return errNoRoom
	}
	err := s.Read(&r.decoded, nil)
	if err != nil {
		return err
	}
	if r.decoded.Histograms.Full() {
		return errNoRoom
	}
	more := &r.decoded
	if all := more.Span(); all.From < span.From || all.To > span.To {
		more = new(more.Within(span))
	}
	u.apply(l, more)
	return nil
}

var allSamples = samples.Needs{{To: math.MaxInt64, Need: samples.NeedSamples}}

// apply leaves a line its kept samples, and appends more.
func (u *update) apply(l *line, more *samples.Run) {
	old := l.times
	l.times = u.follow(old, more.T)
	kept := l.values[old.from:old.to]
	switch n := len(l.times.t); {
	case n > cap(l.values): // Doubling would waste a quarter of an agent's largest structure.
		l.values = append(slices.Grow([]float64(nil), n+n/8+4), kept...)
	case old.from > 0:
		l.values = append(l.values[:0], kept...)
	default:
		l.values = kept
	}
	l.values = append(l.values, more.V...)

	unchecked := len(kept)
	if l.wild {
		l.wild, unchecked = false, 0
	}
	for i := unchecked; i < len(l.values); i++ {
		if i > 0 && l.values[i] < l.values[i-1] {
			l.fell = l.times.t[i]
		}
		l.wild = l.wild || samples.IsWild(l.values[i])
	}
	if len(l.others)+len(more.Others) > 0 {
		u.applyOthers(l, more)
	}
	u.bytes += int64(unsafe.Sizeof(*l)) + int64(cap(l.key)+8*cap(l.values))
	u.emptied = u.emptied || l.isEmpty()
}

func (u *update) applyOthers(l *line, more *samples.Run) {
	l.others = slices.DeleteFunc(l.others, func(s written.Sample) bool { return !u.kept.Has(s.T) })
	kept := len(l.others)
	normalize(more)
	for _, s := range more.Others {
		if s.H != nil {
			s.H = s.H.Copy()
		}
		l.others = append(l.others, s)
	}
	setHintsFrom(l.others, kept)
	l.wild = l.wild || slices.ContainsFunc(l.others, func(s written.Sample) bool { return s.H != nil })
	u.bytes += (&samples.Run{Others: l.others}).Bytes()
}

// follow returns the timeline with the kept times of an old one, and then more.
func (u *update) follow(old *timeline, more []int64) *timeline {
	if old.next == nil {
		old.from = search(old.t, u.kept.From)
		old.to = max(old.from, search(old.t, u.kept.To+1))
	} else if slices.Equal(old.next.t[old.to-old.from:], more) {
		return old.next
	}
	times := slices.Concat(old.t[old.from:old.to], more)
	hash := hashTimes(times)
	for u.timelines[hash] != nil && !slices.Equal(u.timelines[hash].t, times) {
		hash++
	}
	if u.timelines[hash] == nil {
		u.timelines[hash] = &timeline{t: times}
		u.bytes += int64(unsafe.Sizeof(*old)) + 8*int64(cap(times))
	}
	old.next = u.timelines[hash]
	return old.next
}

func hashTimes(times []int64) (hash uint64) {
	for _, t := range times {
		hash = (hash + uint64(t)) * 0x9e3779b97f4a7c15
	}
	return hash
}

// rearrange drops the empty lines and adds new ones, which are in order.
func (sh *sheet) rearrange(added []line) {
	lines := make([]line, 0, len(sh.lines)+len(added))
	// origins has the old place of each line, or -1.
	origins := make([]int32, 0, cap(lines))
	for at := 0; at < len(sh.lines) || len(added) > 0; {
		var next line
		origin := int32(-1)
		if len(added) > 0 && (at == len(sh.lines) || bytes.Compare(added[0].key, sh.lines[at].key) < 0) {
			next, added = added[0], added[1:]
		} else {
			next, origin = sh.lines[at], int32(at)
			at++
		}
		if !next.isEmpty() {
			lines, origins = append(lines, next), append(origins, origin)
		}
	}
	sh.lines = lines
	for _, r := range sh.readers {
		r.parts, r.pastOf = rearranged(r.parts, origins, unmet), nil
	}
	for _, o := range sh.outlets {
		o.refs = rearranged(o.refs, origins, noRef)
	}
}

func rearranged[E any](old []E, origins []int32, blank E) []E {
	moved := slices.Repeat([]E{blank}, len(origins))
	for i, origin := range origins {
		if origin >= 0 {
			moved[i] = old[origin]
		}
	}
	return moved
}

// size returns all the memory that sh holds.
func (sh *sheet) size() int64 {
	size := slotBytes + sh.bytes
	for _, r := range sh.readers {
		size += slotBytes/4 + int64(len(r.parts)+4*len(r.pastOf)) + r.pasts.bytes
	}
	for _, o := range sh.outlets {
		size += slotBytes/4 + 4*int64(len(o.refs)) + o.keys.Bytes()
	}
	return size
}
