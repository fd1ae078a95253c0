package objectlog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

// Record is one record of a log.
type Record struct {
	ID RecordID
	// Data is what was appended. The Machine may keep it, and must not change it.
	Data []byte
	// Local is what Append was given with the data. It is nil in a replay.
	Local any
	// Gap is set, in place of Data, if the record says that the log has lost others.
	Gap *Gap
}

// Machine is the state that a log's records build.
type Machine interface {
	// Load is called once, before any record, with the last checkpoint or the zero one. Its folders are in data, which
	// is the Log's Data. Any error but a *PartialLoad keeps the log from opening.
	Load(ctx context.Context, checkpoint Checkpoint, data bucket.Bucket) error
	// Apply is called with each record after the checkpoint, in order: first in the replay, and then as each new one has
	// become durable, before anyone is told so. It must not wait for the Log. An error closes the Log.
	Apply(Record) error
}

// Options tune a Log. The zero value is right for production.
type Options struct {
	// Interval is the least time from one segment to the next: by default 100 ms, since a bucket charges for each, and
	// none on a folder. A negative value means none.
	Interval time.Duration
	// DeleteAfter is how long a folder of Data outlives the checkpoint that dropped it: by default 5 minutes. It must be
	// longer than any read.
	DeleteAfter time.Duration
	// MaxQueued is the bytes of records that may wait to become durable: by default 128 MiB.
	MaxQueued int
	Logger    *slog.Logger
}

func (o Options) withDefaults(b bucket.Bucket) Options {
	if !bucket.IsExclusive(b) {
		o.Interval = cmp.Or(o.Interval, 100*time.Millisecond)
	}
	o.DeleteAfter = cmp.Or(o.DeleteAfter, 5*time.Minute)
	o.MaxQueued = cmp.Or(o.MaxQueued, 128<<20)
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	return o
}

// Log is one node's ownership of a log, for one epoch. It is safe for concurrent use.
type Log struct {
	store   *Store
	number  int
	objects bucket.Bucket
	machine Machine
	options Options
	epoch   uint64
	claim   []byte // The object that won the epoch.
	server  Server

	ctx     context.Context // Ends when the Log stops. Its cause is Err.
	cancel  context.CancelCauseFunc
	workers sync.WaitGroup

	writeWanted   await.Signal
	fenceWanted   await.Signal
	sweepWanted   await.Signal
	endNoteWanted await.Signal
	called        atomic.Bool // Whether there has been a call since the last beat.
	replaying     atomic.Bool
	preparing     atomic.Bool  // See BeatDuring.
	beatsLast     atomic.Int64 // See ExtendBeats.

	// manifestGate is held while a manifest is written, and guards manifestInDoubt.
	manifestGate await.Gate
	// manifestInDoubt means that a manifest was sent after the one in force, and a successor might load either.
	manifestInDoubt bool

	sweeper sweeper
	pages   pageCache

	mu          sync.Mutex
	manifest    *manifest // The last one that passed the fence.
	tail        []span    // The durable segments after manifest.Base. The last may not be applied yet.
	head        RecordID  // The last record that was applied.
	gaps        []storedGap
	newGaps     []queuedGap
	queue       queue
	round       *fenceRound // What the next look at the fence will confirm.
	counter     uint64      // The last number that this epoch gave to a manifest, a page or a folder.
	uploads     map[string]*upload
	abandoned   []string // The folders that were closed since the last sweep, and that no checkpoint tried to name.
	lastFailure error    // The last failure of the bucket, until a segment is next acknowledged.
}

// Take makes the caller the owner of a log, and deposes any other. It returns once machine has the whole log. If it
// fails, the machine must be discarded. The error is ErrDeposed if another node was first. The Log outlives ctx.
func (s *Store) Take(ctx context.Context, claim Claim, machine Machine, options Options) (*Log, error) {
	l, err := s.take(ctx, claim, machine, options)
	if err != nil {
		return nil, fmt.Errorf("taking log %s: %w", logName(claim.Log), err)
	}
	return l, nil
}

func (s *Store) take(ctx context.Context, claim Claim, machine Machine, options Options) (*Log, error) {
	err := s.checkLogNumber(claim.Log)
	if err != nil {
		return nil, err
	}
	err = s.CheckUnchanged(ctx)
	if err != nil {
		return nil, err
	}
	beforeClaim := time.Now()
	won, err := s.claim(ctx, claim)
	if err != nil {
		return nil, err
	}
	l := &Log{
		store:         s,
		number:        claim.Log,
		objects:       s.logBucket(claim.Log),
		machine:       machine,
		options:       options.withDefaults(s.root),
		epoch:         won.epoch,
		claim:         won.object,
		server:        won.server,
		writeWanted:   await.NewSignal(),
		fenceWanted:   await.NewSignal(),
		sweepWanted:   await.NewSignal(),
		endNoteWanted: await.NewSignal(),
		manifestGate:  await.NewGate(1),
		sweeper:       sweeper{gate: await.NewGate(1)},
		pages:         newPageCache(),
		manifest:      won.manifest,
		head:          won.manifest.Base,
		gaps:          won.manifest.Gaps,
		queue:         queue{full: make(chan struct{})},
		round:         newFenceRound(),
		uploads:       map[string]*upload{},
	}
	l.options.Logger = l.options.Logger.With("log", logName(l.number), "epoch", l.epoch)
	l.ctx, l.cancel = context.WithCancelCause(context.Background())

	l.replaying.Store(true)
	beats := won.beats
	l.workers.Go(func() { l.beatLoop(beats) })
	l.workers.Go(func() { l.fenceLoop(beforeClaim) })
	err = l.recover(ctx, won)
	if err != nil {
		l.Close()
		return nil, err
	}
	l.replaying.Store(false)

	l.queue.last = l.head.Seq
	start := l.head
	l.workers.Go(func() { l.writeLoop(start) })
	l.workers.Go(l.sweepLoop)
	l.workers.Go(l.endNoteLoop)
	return l, nil
}

// recover brings the machine to the end of the log, and fixes that end in the epoch's first manifest.
func (l *Log) recover(ctx context.Context, won *claimed) error {
	err := l.machine.Load(ctx, won.manifest.checkpoint(), l.Data())
	partial, isPartial := errors.AsType[*PartialLoad](err)
	if err != nil && !isPartial {
		return err
	}
	replayed, err := replay(ctx, l.objects, won.manifest, won.segments, func(f fetched) error { return l.apply(f.segment) })
	if err == nil && replayed.damage == "" {
		var acknowledged uint64
		acknowledged, err = readEndNote(ctx, l.objects, won.manifest.Name.Epoch)
		replayed.checkReaches(acknowledged)
	}
	if err != nil {
		return err
	}
	l.extendRestoreGap(won.manifest)
	ended := *won.manifest
	ended.Head = replayed.last
	ended.Gaps = l.gaps
	gap, err := l.findSetback(ctx, &ended)
	if err != nil {
		return err
	}
	if gap == nil && replayed.damage != "" {
		gap = newGap(l.number, Damaged, replayed.damage, replayed.last.Time)
		gap.WholeAt = won.manifest.wholeAt(replayed.last.Time)
	}
	if gap != nil {
		gap.Stranded = rangesOf(replayed.stranded)
	}
	if isPartial {
		gap = l.gapFor(partial, replayed.last)
	}
	first := ended.nextEpoch(l.epoch, gap)
	if isPartial {
		first.Epochs[len(first.Epochs)-1].DisownsFrom = partial.WholeThrough.Seq + 1
	}
	err = l.commitManifest(ctx, first)
	if err != nil {
		return err
	}
	if gap != nil {
		l.reportGap(gap.Gap)
	}
	return l.apply(first.startSegment(first.Epochs[len(first.Epochs)-1]))
}

// Number returns which of the store's logs this is.
func (l *Log) Number() int { return l.number }

// Epoch returns the epoch that this Log owns.
func (l *Log) Epoch() uint64 { return l.epoch }

// Position signs the id of a record that the Machine was given, in this epoch or an earlier one.
func (l *Log) Position(id RecordID) Position { return l.store.descriptor.sign(l.number, id) }

// Done is closed once the Log has stopped.
func (l *Log) Done() <-chan struct{} { return l.ctx.Done() }

// Err is nil until the Log has stopped. Then it is ErrClosed, and wraps the reason too, such as ErrDeposed.
func (l *Log) Err() error { return context.Cause(l.ctx) }

func (l *Log) stop(reason error) { l.cancel(fmt.Errorf("%w: %w", ErrClosed, reason)) }

// Close stops the Log as a crash would, and returns once the Machine will get no more calls. Records that were not
// acknowledged may or may not be in the log.
func (l *Log) Close() {
	l.cancel(ErrClosed)
	l.workers.Wait()
}

// Release waits for the queued records, closes the Log, and marks the log as free at once. The successor, which may be
// zero, is only shown to other nodes. The Log is closed even if this fails.
func (l *Log) Release(ctx context.Context, successor Owner) error {
	defer l.Close()
	err := l.drain(ctx)
	if err != nil && !errors.Is(err, bucket.ErrFull) {
		return err
	}
	// With the head in a manifest, the next owner notices the loss of even the last segment.
	err = l.updateManifest(ctx, nil)
	if err != nil {
		return err
	}
	l.Close()
	released := claimObject{Nonce: randomUint64(), Released: true, Successor: successor, Time: time.Now().UnixMilli(), Server: l.server}
	err = create(bucket.WithReserve(ctx), l.objects, claimKey(l.epoch+1), encode(claimMagic, released))
	if errors.Is(err, bucket.ErrExists) {
		return ErrDeposed
	}
	return err
}

// recordFailure keeps a failure of the bucket, to tell callers who give up waiting.
func (l *Log) recordFailure(err error) {
	l.mu.Lock()
	first := l.lastFailure == nil
	l.lastFailure = err
	l.mu.Unlock()
	if first && l.Err() == nil {
		l.options.Logger.Warn("The bucket fails. Trying again until it works.", "err", err)
	}
}

// waitError returns the error for a caller whose context ended while it waited for the bucket.
func (l *Log) waitError(ctx context.Context) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.lastFailure == nil {
		return fmt.Errorf("waiting for the bucket: %w", ctx.Err())
	}
	return fmt.Errorf("waiting for the bucket: %w (its last failure: %s)", ctx.Err(), l.lastFailure.Error())
}
