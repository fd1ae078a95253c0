package samplelog

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// errLost means that both copies of an object of a roll-up are missing or damaged.
var errLost = errors.New("both copies of an object of a roll-up are missing or damaged")

// readAgainAfter is the pause before the second and last attempt at an object that seems lost.
const readAgainAfter = time.Second

// machine is a Log as the object log sees it.
type machine struct {
	log *Log
	// trailingGaps has the gaps that no record with data has followed. Log.mu guards it.
	trailingGaps []objectlog.Gap
	// renumbering is nil unless a piece of a roll-up is lost.
	renumbering *renumbering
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
		if r.Local == nil {
			err = m.renumbering.fitRecord(s, decoded)
		}
		if err != nil {
			return
		}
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
			l.noteIfNeedsMerge(s.sources.get(decoded.updates[i].source))
		}
	})
	if err != nil || r.Local != nil || r.Gap != nil {
		return err
	}
	return l.checkReplayFits()
}

// checkReplayFits first merges what the last owner had merged, so that a log fits wherever it did before.
func (l *Log) checkReplayFits() error {
	if !l.resources.isFilling() {
		return nil
	}
	return errors.Join(l.mergeDueSegments(context.Background()), l.resources.admitLoading())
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
	loader := &rowLoader{state: s, resources: m.log.resources}
	defer loader.resources.update(&loader.reported, usage{})
	err = loader.loadRollUps(ctx, data, c.RollUps)
	if err != nil {
		return err
	}
	for _, src := range s.sources.unpacked() {
		src = src.copy()
		src.noteBlocks(s.Cut)
		src.thin(s.applied.Time, loader.resources)
		s.put(src)
		m.log.noteIfNeedsMerge(src)
	}
	m.log.change(func(live *state) { *live = *s })
	m.log.saved = saved{through: c.Through, rollUps: c.RollUps, metadataChanges: s.families.changes}
	m.log.rollUps = len(c.RollUps)
	m.renumbering = loader.renumbering
	if loader.loss != nil {
		return loader.loss
	}
	return nil
}

// loadRollUps takes roll-ups in order, and the pieces of each side by side, since no two of those share a source.
func (l *rowLoader) loadRollUps(ctx context.Context, data bucket.Bucket, rollUps []rollUp) error {
	nextPiece, stop := iter.Pull2(readPieces(ctx, data, rollUps))
	defer stop()
	for i, r := range rollUps {
		later := rollUps[i+1:]
		l.withHeaders = !slices.ContainsFunc(later, func(r rollUp) bool { return r.Full })
		loads, loading := errgroup.WithContext(ctx)
		loads.SetLimit(min(runtime.GOMAXPROCS(0), transfers))
		var lost error
		for n := 0; n < r.Pieces && loading.Err() == nil; n++ {
			piece, err, _ := nextPiece()
			if errors.Is(err, errLost) {
				lost = err
				continue
			}
			loads.Go(func() error {
				if err != nil {
					return err
				}
				return decodePiece(piece, l.load)
			})
		}
		err := errors.Join(loads.Wait(), ctx.Err())
		if err == nil && r.Metadata && !slices.ContainsFunc(later, func(r rollUp) bool { return r.Metadata }) {
			err = l.state.loadMetadata(ctx, data, r)
		}
		if err != nil {
			return fmt.Errorf("loading the roll-up in %s: %w", r.Folders[0], err)
		}
		if lost != nil {
			l.noteLoss(r, lost)
		}
	}
	return nil
}

func (l *rowLoader) noteLoss(r rollUp, cause error) {
	if l.loss == nil {
		l.renumbering = newRenumbering()
	}
	if l.loss == nil || r.After.Seq < l.loss.WholeThrough.Seq {
		l.loss = &objectlog.PartialLoad{Detail: cause.Error(), WholeThrough: r.After}
	}
}

// rowLoader adds the rows of one roll-up to a state. Those of different sources may be loaded at once.
type rowLoader struct {
	// withHeaders is false if a later roll-up has the headers.
	withHeaders bool
	// loss and renumbering are nil unless an earlier roll-up has lost a piece.
	loss        *objectlog.PartialLoad
	renumbering *renumbering

	mu         sync.Mutex
	state      *state
	resources  *Resources
	reported   usage
	needsMerge []plan.Source
}

func (l *rowLoader) load(r row) error {
	l.mu.Lock()
	src := l.state.edit(r.name, r.home)
	cut, now := l.state.Cut, l.state.applied.Time
	l.mu.Unlock()
	for _, a := range r.additions {
		if a.period <= cut {
			continue
		}
		a, err := l.renumbering.fit(src, a)
		if err != nil {
			return err
		}
		if a.segment == nil && a.defined.Count == 0 {
			continue
		}
		err = src.extend(a)
		if err != nil {
			return err
		}
		p := src.part(a.period)
		p.savedSeries, p.savedSegments = p.dictionary.Len(), len(p.segments)
	}
	if l.withHeaders {
		if src.first != r.first {
			// The source is new, or retention has removed an earlier one of that name.
			src.history, src.historyBytes = nil, 0
		}
		src.home = r.home
		src.first = r.first
		src.mended = r.mended
		src.writers = r.writers
		src.history = append(src.history, r.history...)
		src.historyBytes += r.history.shareAll()
	}
	if !l.withHeaders && len(src.parts) == 0 {
		return nil
	}
	src.noteIfIdle()
	if src.idle || len(src.history) > 4*exactHeaders || src.historyBytes > l.resources.maxHeaderBytes() {
		src.thin(now, l.resources)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.put(src)
	if src.needsMerge() {
		l.needsMerge = append(l.needsMerge, src.name)
	}
	// Unless memory is filling, merging is left until the log serves.
	for len(l.needsMerge) > 0 && l.resources.isFilling() {
		merged := l.state.sources.get(l.needsMerge[0]).copy()
		l.needsMerge = l.needsMerge[1:]
		for i := range merged.parts {
			err := merged.parts[i].mergeAllDue()
			if err != nil {
				return err
			}
		}
		l.put(merged)
	}
	return l.resources.admitLoading()
}

// put must be called with l.mu held.
func (l *rowLoader) put(src *source) {
	l.state.put(src)
	l.resources.update(&l.reported, l.state.sources.usage())
}

func (s *source) thin(now int64, resources *Resources) {
	s.history = s.history.thinned(now)
	s.historyBytes = s.history.coarsen(resources.maxHeaderBytes())
}

func (s *state) loadMetadata(ctx context.Context, data bucket.Bucket, r rollUp) error {
	body, err := r.read(ctx, data, metadataName)
	if errors.Is(err, errLost) {
		// Senders repeat their metadata.
		return nil
	}
	if err != nil {
		return err
	}
	return s.families.decode(body)
}

// readPieces yields the pieces of some roll-ups in order, and reads a few ahead.
func readPieces(ctx context.Context, data bucket.Bucket, rollUps []rollUp) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		var readers sync.WaitGroup
		defer readers.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		type result struct {
			piece []byte
			err   error
		}
		var ahead []chan result
		yieldFirst := func() bool {
			first := <-ahead[0]
			ahead = ahead[1:]
			return yield(first.piece, first.err)
		}
		for _, r := range rollUps {
			for number := range r.Pieces {
				if len(ahead) == transfers && !yieldFirst() {
					return
				}
				done := make(chan result, 1)
				ahead = append(ahead, done)
				readers.Go(func() {
					piece, err := r.read(ctx, data, pieceName(number))
					done <- result{piece, err}
				})
			}
		}
		for more := true; more && len(ahead) > 0; {
			more = yieldFirst()
		}
	}
}

// read returns the body of an object. It asks twice before it gives the object up.
func (r rollUp) read(ctx context.Context, data bucket.Bucket, name string) ([]byte, error) {
	body, err := r.readAnyCopy(ctx, data, name)
	if !errors.Is(err, errLost) {
		return body, err
	}
	await.Sleep(ctx, readAgainAfter)
	return r.readAnyCopy(ctx, data, name)
}

func (r rollUp) readAnyCopy(ctx context.Context, data bucket.Bucket, name string) ([]byte, error) {
	key := r.Folders[0] + name
	failure := fmt.Errorf("%w: %s, and its copy in %s", errLost, key, r.Folders[1])
	for _, folder := range r.Folders {
		object, err := bucket.ReadAll(ctx, data, folder+name)
		if err != nil && !errors.Is(err, bucket.ErrNotFound) && !errors.Is(err, bucket.ErrUnreadable) {
			failure = err
		}
		if body, ok := verifyChecksum(key, object); ok {
			return body, nil
		}
	}
	return nil, failure
}
