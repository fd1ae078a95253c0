package objectlog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

// These two guard only against a bucket that loses claims. The fence itself needs no clock.
const (
	// ownClaimInterval is how often a look also reads the owner's own claim.
	ownClaimInterval = time.Second
	// relistAfter is how long after the last look the next also lists the manifests. It is less than any wait for a takeover.
	// The bucket's steady delays do not count. Otherwise each slow listing would call for the next.
	relistAfter = 4 * time.Second
)

// fenceRound is all that one look at the fence confirms: the segments whose writes returned, and the reads that arrived,
// before the look began.
type fenceRound struct {
	batches []*batch
	wanted  bool
	// hasManifest says that a manifest is to be put in force.
	hasManifest bool
	done        chan struct{} // Closed once the look has passed, and the batches are applied.
}

func newFenceRound() *fenceRound { return &fenceRound{done: make(chan struct{})} }

// Head is the end of a log.
type Head struct {
	Position Position
	// Gaps is the gaps that have not been cleared, oldest first.
	Gaps []Gap
}

// Head returns the end of the log, and is the barrier for reads: once it has returned, the Machine has every record that
// any owner acknowledged before the call. Concurrent callers share one look at the bucket. It waits for no write.
func (l *Log) Head(ctx context.Context) (Head, error) {
	err := l.barrier(ctx)
	if err != nil {
		return Head{}, err
	}
	return l.Applied(), nil
}

// Applied returns the end of the log as this owner knows it. Another may have taken the log and gone on.
func (l *Log) Applied() Head {
	l.mu.Lock()
	head, gaps := l.head, l.openGaps()
	l.mu.Unlock()
	return Head{Position: l.Position(head), Gaps: gaps}
}

// barrier returns once a look at the fence that began after the call has passed.
func (l *Log) barrier(ctx context.Context) error { return l.awaitLook(ctx, func(*fenceRound) {}) }

// awaitLook is barrier for a caller that adds something to the look's round.
func (l *Log) awaitLook(ctx context.Context, join func(*fenceRound)) error {
	l.mu.Lock()
	next := l.round
	next.wanted = true
	join(next)
	l.mu.Unlock()
	l.fenceWanted.Send()
	select {
	case <-next.done:
		return nil
	case <-l.Done():
		return l.Err()
	case <-ctx.Done():
		return l.waitError(ctx)
	}
}

// confirmLater has the next look acknowledge a segment whose write has returned.
//
// Invariant 1 of docs/design.md rests on this order: a successor either reads the segment, or has its claim seen.
func (l *Log) confirmLater(b *batch) {
	l.mu.Lock()
	l.round.batches = append(l.round.batches, b)
	l.round.wanted = true
	l.mu.Unlock()
	l.fenceWanted.Send()
}

func (l *Log) fenceLoop(beforeClaim time.Time) {
	last := lastFenceChecks{any: beforeClaim}
	for {
		select {
		case <-l.fenceWanted:
		case <-l.Done():
			return
		}
		current := l.closeRound()
		if !current.wanted {
			continue
		}
		err := l.passFence(current, &last)
		if err != nil {
			l.stop(l.stopIfGoneBack(err))
			return
		}
		for _, b := range current.batches {
			err := l.apply(&b.segment)
			if err != nil {
				l.stop(err)
				return
			}
			l.acknowledge(b)
		}
		close(current.done)
	}
}

// closeRound returns the round that has been gathering. Whatever comes from now on waits for the next.
func (l *Log) closeRound() *fenceRound {
	l.mu.Lock()
	defer l.mu.Unlock()
	current := l.round
	l.round = newFenceRound()
	return current
}

// lastFenceChecks describes the last looks that passed.
type lastFenceChecks struct {
	// any is when the last began, plus its steady delays. withOwnClaim is when the last that read the own claim began.
	any, withOwnClaim time.Time
	reads, listings   steadyDelay
	// segment is the last that was confirmed, or zero.
	segment storedSegment
}

// passFence looks until the bucket answers. It returns nil if this node still owns the log.
func (l *Log) passFence(round *fenceRound, last *lastFenceChecks) error {
	for {
		err := l.checkFence(round, last)
		if err == nil || errors.Is(err, ErrDeposed) || errors.Is(err, ErrStoreChanged) {
			return err
		}
		l.recordFailure(err)
		if !await.Sleep(l.ctx, longestPause) {
			return l.Err()
		}
	}
}

func (l *Log) checkFence(round *fenceRound, last *lastFenceChecks) error {
	this := *last
	this.any = time.Now()
	group, ctx := errgroup.WithContext(l.ctx)
	group.Go(func() error { return l.checkNoSuccessor(ctx, claimKey(l.epoch+1)) })
	if !bucket.IsExclusive(l.store.root) {
		group.Go(func() error { return l.checkNoSuccessor(ctx, claimCopyKey(l.epoch+1)) })
	}
	group.Go(func() error { return l.store.CheckUnchanged(ctx) })
	// What was written must lie on top of what came before it.
	for _, b := range round.batches {
		previous := this.segment
		group.Go(func() error { return l.checkSegmentKept(ctx, previous) })
		this.segment = b.stored
	}
	if round.hasManifest {
		group.Go(func() error { return l.checkManifestKept(ctx) })
	}
	if time.Since(last.withOwnClaim) >= ownClaimInterval {
		this.withOwnClaim = this.any
		group.Go(func() error { return l.checkOwnClaim(ctx) })
	}
	err := group.Wait()
	delay := this.reads.of(time.Since(this.any))
	if err == nil && time.Since(last.any)-delay >= relistAfter {
		began := time.Now()
		err = l.checkNoLaterManifest(l.ctx)
		delay += this.listings.of(time.Since(began))
	}
	if err != nil {
		return err
	}
	this.any = this.any.Add(delay)
	*last = this
	return nil
}

// checkNoLaterManifest notices a successor whose claim the bucket has lost since this owner last looked.
func (l *Log) checkNoLaterManifest(ctx context.Context) error {
	if bucket.IsExclusive(l.store.root) {
		return nil
	}
	newest, err := newestManifestName(ctx, l.objects)
	if err != nil && !errors.Is(err, bucket.ErrNotFound) {
		return err
	}
	if newest.Epoch > l.epoch {
		return ErrDeposed
	}
	return nil
}

func (l *Log) checkNoSuccessor(ctx context.Context, claim string) error {
	_, err := read(ctx, l.objects, claim)
	if errors.Is(err, bucket.ErrNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	return ErrDeposed
}

// checkOwnClaim notices a bucket that has gone back in time under a running owner. A successor there would claim an
// earlier epoch than the one that this owner watches.
func (l *Log) checkOwnClaim(ctx context.Context) error {
	changed := fmt.Errorf("%w: it lacks this node's claim", errGoneBack)
	return checkContent(ctx, l.objects, claimKey(l.epoch), l.claim, changed)
}

// CheckUnchanged returns ErrStoreChanged if the store was restored or removed since it was opened.
func (s *Store) CheckUnchanged(ctx context.Context) error {
	return checkContent(ctx, s.paced(s.root), storeKey, s.object, ErrStoreChanged)
}

// checkContent returns the error changed if an object is absent, or is not as expected.
func checkContent(ctx context.Context, b bucket.Bucket, key string, expected []byte, changed error) error {
	object, err := read(ctx, b, key)
	if err != nil && !isLost(err) {
		return err
	}
	if !bytes.Equal(object, expected) {
		return changed
	}
	return nil
}

// apply gives the Machine the records of a durable segment that it does not have yet, and moves the head.
func (l *Log) apply(s *segment) error {
	l.mu.Lock()
	applied := l.head.Seq
	// The Machine may ask for a checkpoint as soon as it has a record.
	l.tail = append(l.tail, span{first: s.first, last: s.last()})
	l.mu.Unlock()

	for index, e := range s.entries {
		id := s.id(index)
		if id.Seq <= applied {
			continue
		}
		err := l.applyEntry(id, e)
		if err != nil {
			return fmt.Errorf("applying record %d: %w", id.Seq, err)
		}
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	l.head = s.last()
	return nil
}

func (l *Log) applyEntry(id RecordID, e entry) error {
	switch e.kind {
	case dataEntry:
		return l.machine.Apply(Record{ID: id, Data: e.data, Local: e.local})
	case gapEntry:
		return l.applyGap(id, e.data)
	case clearEntry:
		l.applyClear(id, string(e.data))
	}
	return nil
}

func (l *Log) acknowledge(b *batch) {
	l.mu.Lock()
	l.queue.bytes -= b.bytes
	l.queue.progress = time.Now()
	if l.queue.bytes == 0 {
		l.queue.newest = nil
	}
	l.lastFailure = nil
	l.mu.Unlock()
	if l.beatsLast.Load() > 0 {
		l.Beat()
	}
	b.entries = nil // A Pending that its caller keeps must not hold the data.
	close(b.done)
	l.endNoteWanted.Send()
}
