package objectlog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

// takeoverMemory is how long an epoch must last for the takeovers before it to be forgotten.
const takeoverMemory = 5 * time.Minute

// Owner names a node.
type Owner struct {
	ID      string
	Address string
}

// Claim asks for a log.
type Claim struct {
	Log int
	// After is the epoch that Peek showed. The claim fails if there is a later one, so it never deposes an owner that
	// the caller has not watched.
	After uint64
	Owner Owner
	// Server is set by a node that serves the log. A claim with none keeps the last.
	Server Server
}

// Server is the last node that served a log, for a command that takes the log while that node is stopped.
type Server struct {
	ID string
	// Bytes is the memory that it had for all its logs.
	Bytes int64
}

// Status is what a node can see of a log without owning it. An owner is silent while Epoch and Beat stay the same.
type Status struct {
	Epoch uint64
	// Owner is zero if the log is released, or its claim is unreadable.
	Owner Owner
	// Released means that nobody owns the log. Successor is whom its last owner meant it for, if anyone.
	Released  bool
	Successor Owner
	// Former is the last owner of a log that was released to nobody, if that is known.
	Former Owner
	// Server is zero if it is not known.
	Server Server
	// Takeovers counts the owners that were deposed lately, each soon after the one before.
	Takeovers int
	Beat      uint64
}

// claimObject is the content of a claim. Safety rests only on its existence.
type claimObject struct {
	Nonce     uint64 `cbor:"1,keyasint"` // Tells one's own claim from that of another process with the same name.
	Owner     Owner  `cbor:"2,keyasint"`
	Released  bool   `cbor:"3,keyasint"`
	Successor Owner  `cbor:"4,keyasint"`
	Time      int64  `cbor:"5,keyasint"`
	Takeovers int    `cbor:"6,keyasint"`
	Server    Server `cbor:"7,keyasint,omitzero"`
}

func (c *claimObject) recentTakeovers() int {
	if time.Since(time.UnixMilli(c.Time)).Abs() > takeoverMemory {
		return 0
	}
	return c.Takeovers
}

// readClaim takes a damaged claim for that of an unknown owner.
func readClaim(ctx context.Context, objects bucket.Bucket, epoch uint64) (*claimObject, error) {
	if epoch < firstEpoch {
		return &claimObject{}, nil // The bucket has lost every claim.
	}
	claim, err := load[claimObject](ctx, objects, claimMagic, claimKey(epoch))
	if errors.Is(err, ErrDamaged) {
		return &claimObject{}, nil
	}
	return claim, err
}

func newestEpoch(ctx context.Context, objects bucket.Bucket) (newest uint64, err error) {
	err = retryListing(ctx, objects, func(ctx context.Context) error {
		for object, err := range objects.List(ctx, claimDir, "") {
			if err != nil {
				return err
			}
			if epoch, ok := parseClaimKey(object.Key); ok {
				newest = epoch
				break
			}
		}
		return nil
	})
	return newest, err
}

// Peek returns a log's status. It costs one listing and two reads.
func (s *Store) Peek(ctx context.Context, log int) (Status, error) { return s.PeekAgain(ctx, log, 0) }

// PeekAgain is Peek for a caller that has lately seen an epoch. While that is still the newest, a read replaces the listing,
// which costs a bucket far more, and all the reads go side by side.
func (s *Store) PeekAgain(ctx context.Context, log int, seen uint64) (Status, error) {
	err := s.checkLogNumber(log)
	if err != nil {
		return Status{}, err
	}
	objects := s.logBucket(log)
	status, isNewest := statusIfNewest(ctx, objects, seen)
	if isNewest {
		return status, nil
	}
	epoch, err := newestEpoch(ctx, objects)
	if err != nil {
		return Status{}, err
	}
	return statusOf(ctx, objects, epoch)
}

// statusIfNewest returns the status of an epoch, if that has a claim and the next has none.
func statusIfNewest(ctx context.Context, objects bucket.Bucket, epoch uint64) (_ Status, isNewest bool) {
	if epoch < firstEpoch {
		return Status{}, false
	}
	var nextErr error
	var next sync.WaitGroup
	next.Go(func() { _, nextErr = read(ctx, objects, claimKey(epoch+1)) })
	status, err := statusOf(ctx, objects, epoch)
	next.Wait()
	return status, err == nil && errors.Is(nextErr, bucket.ErrNotFound)
}

func statusOf(ctx context.Context, objects bucket.Bucket, epoch uint64) (Status, error) {
	var beat *uint64
	var beatErr error
	var beatRead sync.WaitGroup
	beatRead.Go(func() { beat, beatErr = load[uint64](ctx, objects, beatMagic, beatKey(epoch)) })
	claim, err := readClaim(ctx, objects, epoch)
	beatRead.Wait()
	if err != nil {
		return Status{}, err
	}
	status := Status{
		Epoch:     epoch,
		Owner:     claim.Owner,
		Released:  claim.Released,
		Successor: claim.Successor,
		Server:    claim.Server,
		Takeovers: claim.recentTakeovers(),
	}
	if claim.Released && claim.Successor == (Owner{}) {
		last, err := readClaim(ctx, objects, epoch-1)
		if err == nil {
			status.Former = last.Owner
		}
	}
	if claim.Released || isLost(beatErr) {
		return status, nil
	}
	if beatErr != nil {
		return Status{}, beatErr
	}
	status.Beat = *beat
	return status, nil
}

// claimed is an epoch that a node has won, and what the log held afterwards.
type claimed struct {
	epoch    uint64
	object   []byte
	server   Server
	manifest *manifest
	segments segmentKeys
	beats    uint64 // How many the node has written.
}

// claim fences the log's owner, and only then lists the log.
func (s *Store) claim(ctx context.Context, c Claim) (*claimed, error) {
	objects := s.logBucket(c.Log)
	// A claim is never deleted, so spend none on a log that cannot open.
	known, err := newestManifest(ctx, objects, nil)
	if err != nil {
		return nil, err
	}
	previous, err := readClaim(ctx, objects, c.After)
	if errors.Is(err, bucket.ErrNotFound) {
		return nil, fmt.Errorf("%w: it has no epoch %d", ErrDeposed, c.After)
	}
	if err != nil {
		return nil, err
	}
	content := claimObject{
		Nonce:     randomUint64(),
		Owner:     c.Owner,
		Time:      time.Now().UnixMilli(),
		Takeovers: previous.recentTakeovers(),
		Server:    cmp.Or(c.Server, previous.Server),
	}
	restarted := previous.Owner == c.Owner
	if !previous.Released && !restarted {
		content.Takeovers++
	}

	won := &claimed{epoch: c.After, object: encode(claimMagic, content), server: content.Server, manifest: known}
	for {
		won.epoch++
		err := create(bucket.WithReserve(ctx), objects, claimKey(won.epoch), won.object)
		if errors.Is(err, bucket.ErrExists) {
			return nil, ErrDeposed
		}
		if err != nil {
			return nil, err
		}
		err = s.listAfterClaim(ctx, c.Log, won)
		if err != nil {
			return nil, err
		}
		// Objects of this epoch or a later one mean that a later owner has come, and the next claim fails. Or the
		// bucket has lost claims, and their owner is not fenced yet.
		if won.epoch > max(won.manifest.Name.Epoch, won.segments.lastEpoch()) {
			return won, nil
		}
	}
}

// listAfterClaim copies a claim, and finds what the log holds after that.
// It beats meanwhile, since other nodes time the owner's silence from its claim.
func (s *Store) listAfterClaim(ctx context.Context, log int, won *claimed) (err error) {
	var beater sync.WaitGroup
	defer beater.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	beater.Go(func() { won.beats = s.beatLoop(ctx, log, won.epoch, won.beats, func() bool { return true }) })

	if !bucket.IsExclusive(s.root) {
		// Only its existence counts. It may be left from an earlier claim of this epoch, which the bucket has lost.
		err = create(bucket.WithReserve(ctx), s.logBucket(log), claimCopyKey(won.epoch), won.object)
	}
	if err != nil && !errors.Is(err, bucket.ErrExists) {
		return err
	}
	won.manifest, err = newestManifest(ctx, s.logBucket(log), won.manifest)
	if err != nil {
		return err
	}
	won.segments, err = listSegments(ctx, s.logBucket(log))
	return err
}
