package samplelog

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// ErrDamaged means that both copies of an object are lost, and that the log cannot be read without it.
var ErrDamaged = errors.New("an object of the log is missing or damaged")

// machine is a Log as the object log sees it.
type machine struct {
	log *Log
	// trailingGaps has the gaps that no record with data has followed. Log.mu guards it.
	trailingGaps []objectlog.Gap
}

func (m *machine) Apply(r objectlog.Record) (err error) {
	l := m.log
	decoded, _ := r.Local.(*record)
	switch {
	case r.Gap != nil:
		decoded = &record{}
	case decoded == nil:
		decoded, err = decodeRecord(r.Data)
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
		if r.Local != nil {
			l.queuedBytes -= decoded.bytes()
		}
		for i := range decoded.updates {
			l.noteUntidy(s.sources.get(decoded.updates[i].source))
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
	s := &state{applied: c.Through, archive: c.Archive}
	err = s.loadRollUps(ctx, data, c.RollUps)
	if err != nil {
		return err
	}
	for _, src := range s.sources.all() {
		src = src.copy()
		src.noteBlocks(s.Cut)
		src.history = src.history.thinned(s.applied.Time)
		src.historyBytes = src.history.coarsen(m.log.resources.maxHeaderBytes(s.tableBytes))
		s.put(src)
	}
	m.log.state = s
	m.log.saved = saved{through: c.Through, rollUps: c.RollUps, metadataChanges: s.families.changes}
	m.log.rollUps = len(c.RollUps)
	return nil
}

// loadRollUps takes roll-ups in order, and the pieces of each side by side, since no two of those share a source.
func (s *state) loadRollUps(ctx context.Context, data bucket.Bucket, rollUps []rollUp) error {
	pieces, err := readPieces(ctx, data, rollUps)
	if err != nil {
		return err
	}
	loader := &rowLoader{state: s}
	for i, r := range rollUps {
		later := rollUps[i+1:]
		loader.withHeaders = !slices.ContainsFunc(later, func(r rollUp) bool { return r.Full })
		var loads errgroup.Group
		loads.SetLimit(runtime.GOMAXPROCS(0))
		for _, piece := range pieces[i] {
			loads.Go(func() error { return decodePiece(piece, loader.load) })
		}
		err := errors.Join(loads.Wait(), ctx.Err())
		pieces[i] = nil
		if err == nil && r.Metadata && !slices.ContainsFunc(later, func(r rollUp) bool { return r.Metadata }) {
			err = s.loadMetadata(ctx, data, r)
		}
		if err != nil {
			return fmt.Errorf("loading the roll-up in %s: %w", r.Folders[0], err)
		}
	}
	return nil
}

// rowLoader adds the rows of one roll-up to a state. Those of different sources may be loaded at once.
type rowLoader struct {
	// withHeaders is false if a later roll-up has the headers.
	withHeaders bool
	mu          sync.Mutex
	state       *state
}

func (l *rowLoader) load(r row) error {
	l.mu.Lock()
	src, cut := l.state.edit(r.name, r.home), l.state.Cut
	l.mu.Unlock()
	for _, a := range r.additions {
		if a.period <= cut {
			continue
		}
		err := src.extend(a)
		if err != nil {
			return err
		}
		p := src.part(a.period)
		p.savedSeries, p.savedSegments = p.dictionary.len(), len(p.segments)
	}
	if l.withHeaders {
		if src.first != r.first {
			// The source is new, or retention has removed an earlier one of that name.
			src.history = nil
		}
		src.home, src.first, src.mended, src.writers = r.home, r.first, r.mended, r.writers
		src.history = append(src.history, r.history...)
	}
	if l.withHeaders || len(src.parts) > 0 {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.state.put(src)
	}
	return nil
}

func (s *state) loadMetadata(ctx context.Context, data bucket.Bucket, r rollUp) error {
	body, err := r.read(ctx, data, metadataName)
	if errors.Is(err, ErrDamaged) {
		// Senders repeat their metadata.
		return nil
	}
	if err != nil {
		return err
	}
	return s.families.decode(body)
}

// readPieces returns the pieces of each roll-up.
func readPieces(ctx context.Context, data bucket.Bucket, rollUps []rollUp) ([][][]byte, error) {
	pieces := make([][][]byte, len(rollUps))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(transfers)
	for i, r := range rollUps {
		pieces[i] = make([][]byte, r.Pieces)
		for number := range r.Pieces {
			reads.Go(func() (err error) {
				pieces[i][number], err = r.read(ctx, data, pieceName(number))
				return err
			})
		}
	}
	return pieces, reads.Wait()
}

// read returns the body of the first sound copy of an object.
func (r rollUp) read(ctx context.Context, data bucket.Bucket, name string) ([]byte, error) {
	key := r.Folders[0] + name
	failure := fmt.Errorf("%w: %s, and its copy in %s; put one back, or restore the store from a backup", ErrDamaged, key, r.Folders[1])
	for _, folder := range r.Folders {
		object, err := bucket.ReadAll(ctx, data, folder+name)
		if err != nil && !errors.Is(err, bucket.ErrNotFound) {
			failure = err
		}
		if body, ok := unseal(key, object); ok {
			return body, nil
		}
	}
	return nil, failure
}
