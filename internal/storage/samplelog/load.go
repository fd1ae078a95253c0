package samplelog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/platform/varint"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// ErrDamaged means that both copies of an object are lost, and that the log cannot be read without it.
var ErrDamaged = errors.New("an object of the log is missing or damaged")

// machine is a Log as the object log sees it.
type machine struct {
	log *Log
	// losses has the pieces whose segments Load found to be lost.
	losses []loss
	// trailingGaps has the gaps that no record with data has followed. Log.mu guards it.
	trailingGaps []objectlog.Gap
}

// loss is a piece of one of the checkpoint's roll-ups.
type loss struct{ rollUp, piece int }

func (m *machine) Apply(r objectlog.Record) (err error) {
	l := m.log
	decoded, _ := r.Local.(*record)
	switch {
	case r.Gap != nil:
		decoded = &record{}
	case decoded == nil:
		// The data may be part of a far larger object.
		decoded, err = decodeRecord(bytes.Clone(r.Data))
		if err != nil {
			return err
		}
	}
	l.change(func(s *state) {
		err = s.apply(r.ID, decoded)
		if err != nil {
			return
		}
		if r.Gap != nil {
			m.trailingGaps = append(m.trailingGaps, *r.Gap)
		} else {
			m.trailingGaps = nil
		}
		l.unsavedBytes += int64(len(r.Data))
		for i := range decoded.updates {
			name, a := decoded.updates[i].source, decoded.updates[i].addition
			if len(a.defined) > 0 || a.segment != nil && len(s.sources.get(name).part(a.period).unsaved()) >= tidySegments {
				l.untidy[name] = true
			}
		}
	})
	return err
}

// Load runs before anything else can reach the Log.
func (m *machine) Load(ctx context.Context, stored objectlog.Checkpoint, data bucket.Bucket) error {
	if len(stored.State) == 0 {
		return nil
	}
	c, err := decodeCheckpoint(stored.State)
	if err != nil {
		return err
	}
	pieces, err := readPieces(ctx, data, c.RollUps)
	if err != nil {
		return err
	}
	s := &state{applied: c.Through, archive: c.Archive}
	lastFull, lastMetadata := 0, -1
	for i, r := range c.RollUps {
		if r.Full {
			lastFull = i
		}
		if r.Metadata {
			lastMetadata = i
		}
	}
	for _, p := range pieces {
		if p.lost && !slices.Contains(c.RollUps[p.rollUp].Lost, p.piece) {
			m.losses = append(m.losses, p.loss)
		}
		for _, r := range p.rows {
			if err := s.loadRow(r, p.rollUp >= lastFull); err != nil {
				return err
			}
		}
	}
	for _, src := range s.sources.all() {
		src = src.copy()
		src.history = src.history.thinned(s.applied.Time)
		s.put(src)
	}
	if lastMetadata >= 0 {
		if err := s.loadMetadata(ctx, data, c.RollUps[lastMetadata].Folder); err != nil {
			return err
		}
	}
	m.log.state = s
	m.log.saved = saved{through: c.Through, rollUps: c.RollUps, metadataChanges: s.families.changes}
	m.log.rollUps = len(c.RollUps)
	return nil
}

// loadRow adds a row's samples, and its headers unless a later roll-up has them.
func (s *state) loadRow(r row, withHeaders bool) error {
	src := s.edit(r.name, r.home)
	for _, a := range r.additions {
		if a.period <= s.Cut {
			continue
		}
		if err := src.extend(a, nil); err != nil {
			return err
		}
		p := src.part(a.period)
		p.savedSeries, p.savedSegments = len(p.dictionary), len(p.segments)
	}
	if withHeaders {
		if src.first != r.first {
			// The source is new, or retention has removed an earlier one of that name.
			src.history = nil
		}
		src.home, src.first, src.mended, src.writers = r.home, r.first, r.mended, r.writers
		src.history = append(src.history, r.history...)
	}
	if withHeaders || len(src.parts) > 0 {
		s.put(src)
	}
	return nil
}

func (s *state) loadMetadata(ctx context.Context, data bucket.Bucket, folder string) error {
	body, err := readSealed(ctx, data, folder+metadataObject, copySuffix)
	if errors.Is(err, ErrDamaged) {
		// Senders repeat their metadata.
		return nil
	}
	if err != nil {
		return err
	}
	r := &varint.Reader{Rest: body}
	for _, d := range readList(r, readDescription) {
		s.families.add(d, 0)
	}
	if !r.Done() {
		return fmt.Errorf("the metadata in %s is %w", folder, errMalformed)
	}
	return nil
}

type loadedPiece struct {
	loss
	rows []row
	// lost says that the rows have no segments.
	lost bool
}

// readPieces returns the pieces of some roll-ups, in order.
func readPieces(ctx context.Context, data bucket.Bucket, rollUps []rollUp) ([]*loadedPiece, error) {
	var pieces []*loadedPiece
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(transfers)
	for i, r := range rollUps {
		for number := range r.Pieces {
			p := &loadedPiece{loss: loss{rollUp: i, piece: number}}
			pieces = append(pieces, p)
			reads.Go(func() error { return p.read(ctx, data, r) })
		}
	}
	return pieces, reads.Wait()
}

func (p *loadedPiece) read(ctx context.Context, data bucket.Bucket, r rollUp) error {
	body, err := readSealed(ctx, data, pieceKey(r.Folder, p.piece, rowsObject), copySuffix)
	if err != nil {
		return err
	}
	p.rows, err = decodeRows(body)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(p.rows, func(r row) bool { return len(r.additions) > 0 }) {
		return nil
	}
	// Segments that turn up after all are not read, since other values may have been accepted at their times.
	if slices.Contains(r.Lost, p.piece) {
		p.lost = true
		return nil
	}
	body, err = readSealed(ctx, data, pieceKey(r.Folder, p.piece, segmentsObject))
	if errors.Is(err, ErrDamaged) {
		p.lost = true
		return nil
	}
	if err != nil {
		return err
	}
	return attachSegments(p.rows, body)
}

// readSealed returns the body of an object, or else of the first sound copy whose key has one of the suffixes.
func readSealed(ctx context.Context, data bucket.Bucket, key string, suffixes ...string) ([]byte, error) {
	for _, suffix := range append([]string{""}, suffixes...) {
		object, err := bucket.ReadAll(ctx, data, key+suffix)
		if err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return nil, err
		}
		if body, ok := unseal(key, object); ok {
			return body, nil
		}
	}
	return nil, fmt.Errorf("%w: %s; put it back, or restore the store from a backup", ErrDamaged, key)
}
