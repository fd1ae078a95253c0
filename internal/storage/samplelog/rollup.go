package samplelog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

const (
	// pieceBytes is the size at which a piece takes no more sources.
	pieceBytes = 4 << 20
	// transfers is how many pieces are written or read at once.
	transfers = 8
	// tidySegments is how many unsaved segments a source may have before some are merged in memory.
	tidySegments = 32
)

// RollUp merges each source's new records, and saves them so that the object log can be trimmed.
func (l *Log) RollUp(ctx context.Context) error {
	if err := l.rollUp(ctx, nil); err != nil {
		return fmt.Errorf("rolling up log %d: %w", l.number, err)
	}
	return nil
}

// rollUp saves the state. If cut is not nil, it saves the state as cut changes it, in a full roll-up, and then makes that change.
func (l *Log) rollUp(ctx context.Context, cut func(*state)) error {
	if err := l.saving.Enter(ctx); err != nil {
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

	folder, done := l.objects.NewFolder()
	defer done()
	r := rollUp{Folder: folder, Full: cut != nil, Span: pane.Span{To: -1}}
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
	if err := l.writeCheckpoint(ctx, next, s.archive); err != nil {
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
		}
		l.unsavedBytes -= unsavedBytes
		l.rollUps = len(next.rollUps)
	})
	return nil
}

// rolledSource is what a roll-up has made of a source.
type rolledSource struct {
	before *source
	row    row
	// thinned stands for all the history of before.
	thinned history
}

// rollSource merges what a source has gained after a record.
func rollSource(src *source, after uint64, full bool, now int64) (rolledSource, error) {
	rolled := rolledSource{before: src, thinned: src.history.thinned(now)}
	rolled.row = row{name: src.name, home: src.home, first: src.first, mended: src.mended, writers: src.writers, history: rolled.thinned}
	if !full {
		rolled.row.history = src.history[src.history.after(after):].thinned(now)
	}
	for i := range src.parts {
		p := &src.parts[i]
		if len(p.unsaved()) == 0 {
			continue
		}
		merged, err := mergeSegments(p.unsaved())
		if err != nil {
			return rolled, fmt.Errorf("samples of %.200q: %w", src.name, err)
		}
		a := addition{period: p.period, known: p.savedSeries, defined: p.dictionary[p.savedSeries:], segment: merged}
		rolled.row.additions = append(rolled.row.additions, a)
	}
	return rolled, nil
}

// applyTo takes a copy of the source, which may have gained records since it was rolled up.
func (r rolledSource) applyTo(src *source) {
	src.history = append(r.thinned, src.history[len(r.before.history):]...)
	for _, a := range r.row.additions {
		p, before := src.part(a.period), r.before.part(a.period)
		p.replace(p.savedSegments, len(before.segments), a.segment)
		p.savedSegments++
		p.savedSeries = len(before.dictionary)
	}
}

// writeRollUp fills the folder of r, and completes its description.
func (l *Log) writeRollUp(ctx context.Context, s *state, r *rollUp) (all []rolledSource, err error) {
	ctx, hold, end := l.upkeep(ctx)
	defer end()
	uploads, ctx := errgroup.WithContext(ctx)
	uploads.SetLimit(transfers)
	defer func() { err = errors.Join(uploads.Wait(), err) }()
	upload := func(key string, body []byte, suffixes ...string) {
		object := seal(key, body)
		for _, suffix := range append(suffixes, "") {
			uploads.Go(func() error { return bucket.PutBytes(ctx, l.objects.Data(), key+suffix, object) })
		}
	}
	var piece pieceWriter
	flush := func() {
		upload(pieceKey(r.Folder, r.Pieces, rowsObject), piece.rows, copySuffix)
		upload(pieceKey(r.Folder, r.Pieces, segmentsObject), piece.segments)
		piece = pieceWriter{}
		r.Pieces++
	}

	if r.Metadata {
		upload(r.Folder+metadataObject, appendList(nil, s.families.list(), appendDescription), copySuffix)
	}
	for _, src := range s.sources.all() {
		if !r.Full && src.newest().Seq <= l.saved.through.Seq {
			continue
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		rolled, err := rollSource(src, l.saved.through.Seq, r.Full, s.applied.Time)
		if err != nil {
			return nil, err
		}
		for _, a := range rolled.row.additions {
			r.Period = max(r.Period, a.period)
			r.Span = pane.Set(r.Span, a.segment.span()).Hull()
			if err := hold.Add(a.segment.bytes()); err != nil {
				return nil, err
			}
		}
		all = append(all, rolled)
		piece.add(rolled.row)
		if piece.bytes() >= pieceBytes {
			flush()
		}
	}
	if piece.bytes() > 0 {
		flush()
	}
	return all, nil
}

// tidy does in the background what would otherwise slow reads down. It indexes new series, and merges the segments of
// sources that get many records between two roll-ups.
func (l *Log) tidy(ctx context.Context) error {
	if err := l.saving.Enter(ctx); err != nil {
		return err
	}
	defer l.saving.Leave()
	l.mu.Lock()
	untidy := l.untidy
	l.untidy = map[plan.Source]bool{}
	l.mu.Unlock()
	if len(untidy) == 0 {
		return nil
	}
	s := l.current()
	for name := range untidy {
		src := s.sources.get(name)
		if src == nil || ctx.Err() != nil {
			continue
		}
		for i := range src.parts {
			p := &src.parts[i]
			p.index.extend(p.dictionary)
			if err := l.mergeNewest(name, p); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// mergeNewest merges a part's newest segments, back to one that is far larger than all after it.
// So a sample is merged a logarithmic number of times.
func (l *Log) mergeNewest(name plan.Source, p *part) error {
	if len(p.unsaved()) < tidySegments {
		return nil
	}
	from, to := len(p.segments), len(p.segments)
	bytes := int64(0)
	for from > p.savedSegments && (from-p.savedSegments > tidySegments/2 || p.segments[from-1].bytes() <= 2*bytes) {
		from--
		bytes += p.segments[from].bytes()
	}
	merged, err := mergeSegments(p.segments[from:to])
	if err != nil {
		return err
	}
	l.change(func(live *state) {
		src := live.sources.get(name).copy()
		src.part(p.period).replace(from, to, merged)
		live.put(src)
	})
	return nil
}
