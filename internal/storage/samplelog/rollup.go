package samplelog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/segment"
)

const (
	// pieceBytes is the size at which a piece takes no more sources.
	pieceBytes = 4 << 20
	// transfers is how many pieces are written or read at once.
	transfers = 8
)

// RollUp merges each source's new records, and saves them so that the object log can be trimmed.
func (l *Log) RollUp(ctx context.Context) error {
	err := l.rollUp(ctx, nil)
	if err != nil {
		return fmt.Errorf("rolling up log %d: %w", l.number, err)
	}
	return nil
}

// rollUp saves the state. If cut is not nil, it saves the state as cut changes it, in a full roll-up, and then makes that change.
func (l *Log) rollUp(ctx context.Context, cut func(*state)) error {
	err := l.saving.Enter(ctx)
	if err != nil {
		return err
	}
	defer l.saving.Leave()
	l.mu.Lock()
	s, unsavedBytes := l.state.clone(), l.unsavedBytes
	l.mu.Unlock()
	if cut != nil {
		cut(s)
	} else if s.applied == l.saved.through {
		return nil
	}

	r := rollUp{Full: cut != nil}
	if !r.Full && s.lastBlockHeaders <= l.saved.through.Seq {
		r.After = l.saved.through
	}
	for i := range r.Folders {
		folder, done := l.objects.NewFolder()
		defer done()
		r.Folders[i] = folder
	}
	r.Metadata = r.Full || s.families.changes != l.saved.metadataChanges
	rolled, err := l.writeRollUp(ctx, s, &r)
	if err != nil {
		return err
	}
	next := saved{through: s.applied, rollUps: slices.Clone(l.saved.rollUps), metadataChanges: s.families.changes}
	if r.Full {
		next.rollUps = slices.DeleteFunc(next.rollUps, func(old rollUp) bool { return old.Period <= s.Cut })
	}
	next.rollUps = append(next.rollUps, r)
	err = l.writeCheckpoint(ctx, next, s.archive)
	if err != nil {
		return err
	}

	l.change(func(live *state) {
		if cut != nil {
			cut(live)
		}
		for _, one := range rolled {
			src := live.sources.get(one.before.name).copy()
			one.applyTo(src)
			live.put(src)
			l.noteIfNeedsMerge(src)
		}
		live.adopted = live.adopted[len(s.adopted):]
		l.unsavedBytes -= unsavedBytes
		l.rollUps = len(next.rollUps)
	})
	return nil
}

// rolledSource is what a roll-up has made of a source.
type rolledSource struct {
	before *source
	row    row
	merged bool
	// thinned stands for all the history of before.
	thinned      history
	thinnedBytes int
}

func (s *source) unsavedBytes() (bytes int64) {
	for i := range s.parts {
		bytes += segment.BytesOf(s.parts[i].unsaved())
	}
	return bytes
}

// rollSource returns what a source has gained after a record, with an addition for each segment.
func rollSource(src *source, after uint64, full bool, now int64, maxHeaderBytes int) rolledSource {
	rolled := rolledSource{before: src, thinned: src.history.thinned(now)}
	rolled.thinnedBytes = rolled.thinned.coarsen(maxHeaderBytes)
	rolled.row = row{name: src.name, home: src.home, first: src.first, mended: src.mended, writers: src.writers, history: rolled.thinned}
	if !full {
		rolled.row.history = src.history[src.history.after(after):].thinned(now)
		rolled.row.history.coarsen(maxHeaderBytes)
	}
	for i := range src.parts {
		p := &src.parts[i]
		for n, unsaved := range p.unsaved() {
			a := addition{period: p.period, known: p.dictionary.Len(), segment: unsaved}
			if n == 0 {
				a.known, a.defined = p.savedSeries, p.unsavedSeries()
			}
			rolled.row.additions = append(rolled.row.additions, a)
		}
	}
	return rolled
}

// merge leaves one addition for each period.
func (r *rolledSource) merge() (err error) {
	r.merged = true
	r.row.additions = slices.CompactFunc(r.row.additions, func(a, b addition) bool { return a.period == b.period })
	for i := range r.row.additions {
		a := &r.row.additions[i]
		a.segment, err = segment.Merge(r.before.part(a.period).unsaved())
		if err != nil {
			return fmt.Errorf("samples of %.200q: %w", r.before.name, err)
		}
	}
	return nil
}

// changesSource is false for most packed sources, which must not all be held unpacked until the roll-up ends.
func (r rolledSource) changesSource() bool {
	return !r.before.isImported() && (!r.before.idle || len(r.thinned) < len(r.before.history))
}

// applyTo takes a copy of the source, which may have gained records since it was rolled up.
func (r rolledSource) applyTo(src *source) {
	src.history = slices.Concat(r.thinned, src.history[len(r.before.history):])
	src.historyBytes += r.thinnedBytes - r.before.historyBytes
	for _, a := range r.row.additions {
		p, before := src.part(a.period), r.before.part(a.period)
		if r.merged {
			p.replace(p.savedSegments, len(before.segments), a.segment)
		}
		p.savedSegments++
		p.savedSeries = before.dictionary.Len()
	}
	src.noteIfIdle()
}

// writeRollUp fills the folders of r, and completes its description.
func (l *Log) writeRollUp(ctx context.Context, s *state, r *rollUp) (all []rolledSource, err error) {
	ctx, hold, end := l.maintenanceContext(ctx)
	defer end()
	uploads, ctx := errgroup.WithContext(ctx)
	uploads.SetLimit(transfers)
	defer func() { err = errors.Join(uploads.Wait(), err) }()
	upload := func(name string, body ...[]byte) {
		object := rope(body).withChecksum(r.Folders[0] + name)
		for _, folder := range r.Folders {
			uploads.Go(func() error { return l.objects.Data().Put(ctx, folder+name, object, object.size()) })
		}
	}
	buffer := memory.Charge{Hold: hold}
	mergeRoom := l.resources.percent(mergedPercent)
	var piece pieceWriter
	flush := func() {
		upload(pieceName(r.Pieces), piece.body()...)
		piece = pieceWriter{}
		r.Pieces++
	}

	if r.Metadata {
		upload(metadataName, s.families.encode())
	}
	after := l.saved.through.Seq
	if r.Full {
		after = 0
	}
	for _, src := range s.sources.after(after, anyShard) {
		err := ctx.Err()
		if err != nil {
			return nil, err
		}
		rolled := rollSource(src, l.saved.through.Seq, r.Full, s.applied.Time, l.resources.maxHeaderBytes())
		// A merge needs a buffer, and its result is held until the end. If those do not fit, the segments are saved as they are.
		unsaved := src.unsavedBytes()
		if unsaved <= mergeRoom && buffer.Cover(unsaved) == nil && hold.Add(unsaved) == nil {
			mergeRoom -= unsaved
			err = rolled.merge()
		}
		if err != nil {
			return nil, err
		}
		for _, a := range rolled.row.additions {
			r.Period = max(r.Period, a.period)
			err := hold.Add(int64(len(a.defined.Encoded)))
			if err != nil {
				return nil, err
			}
		}
		piece.add(rolled.row)
		if rolled.changesSource() {
			all = append(all, rolled)
		}
		if piece.size() >= pieceBytes {
			flush()
		}
	}
	if piece.size() > 0 {
		flush()
	}
	return all, nil
}
