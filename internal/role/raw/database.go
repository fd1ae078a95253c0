package raw

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/oklog/ulid/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/prometheus/prometheus/util/compression"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

const (
	// oldest is how far back the store takes samples at any retention: what agents accept, and time for them to deliver it.
	oldest = remotewrite.DefaultPast + 6*time.Hour
	// oldestResent is the same for what they send again after a loss, if the retention is that long.
	oldestResent = plan.MostLate*time.Millisecond + 5*time.Hour

	// lateChunk is how many out-of-order samples of a series are held uncompressed, at 40 bytes each.
	lateChunk = 120
)

// database is one opening of the TSDB.
type database struct {
	*tsdb.DB
	log         *slog.Logger
	logs        *logs
	metrics     *prometheus.Registry
	users       sync.WaitGroup
	stripes     [1024]stripe
	pairs       replica.Watch
	window      *window
	shares      shares
	census      census
	lateSamples *lateSamples
	// snapshots hides late writes from reads until they are whole.
	snapshots snapshots
	// padding is shared by readers while they find a series, and held to commit late gauge histograms. A reader pads those in
	// place with the buckets of their neighbours, and the TSDB logs them only after they have come within its reach.
	padding sync.RWMutex
	// doubtful is a time up to which the TSDB may take a sample in order though the store has one. It checks only the head,
	// so this is the newest sample of the blocks that it found, or of the late log.
	doubtful atomic.Int64
	// known has the blocks that the TSDB has loaded or written. It is used only under the TSDB's lock for compactions.
	known map[ulid.ULID]bool
	own   *ownBlocks
	// abandonChunks is what guardChunks returned.
	abandonChunks func()
	// wrecked is set once the TSDB has panicked. Only a new process can open it again.
	wrecked atomic.Bool
	// blind is set once the TSDB has passed over a block that it could not read.
	blind   atomic.Bool
	account *memory.Account
	// merging is the memory of the merge under way. Only compact uses it.
	merging memory.Share
	// lateDue is set from a cut of the head until late samples have moved too. Only compact uses it.
	lateDue bool
	// unmapped is about the most bytes that chunks have gained since the full ones last went to disk.
	unmapped atomic.Int64
	// late counts the samples added out of order since the last move to blocks.
	late atomic.Int64
	// lateWrites is shared by writers of out-of-order samples. moveLate holds it until walked is called.
	lateWrites sync.RWMutex
	walked     atomic.Pointer[func()]
	// sweeping is what the move under way does before the TSDB sweeps the head.
	sweeping atomic.Pointer[func()]
}

// lateWindow is how far back a store with some retention takes samples.
func lateWindow(retention time.Duration) time.Duration {
	return max(oldest, min(retention, oldestResent))
}

// tsdbOptions are those of a store on a disk of so many bytes.
func tsdbOptions(retention time.Duration, disk uint64) *tsdb.Options {
	options := tsdb.DefaultOptions()
	options.RetentionDuration = retention.Milliseconds()
	options.MaxBlockDuration = min(retention/10, 31*24*time.Hour).Milliseconds()
	options.MaxBlockChunkSegmentSize = int64(max(reserve(disk)/4, 64<<10)) // Each is allocated in full before it is written.
	// A start copies segments, and must find room for one in the reserve.
	options.WALSegmentSize = int(max(reserve(disk)/2>>20, 1) << 20)
	options.OutOfOrderTimeWindow = lateWindow(retention).Milliseconds()
	options.OutOfOrderCapMax = lateChunk
	options.WALCompression = compression.Snappy
	options.NoLockfile = true
	options.HeadChunksWriteQueueSize = chunkQueue
	// The TSDB's own timer would write chunks to a full disk. compactLoop does its work.
	options.BlockReloadInterval = math.MaxInt64
	// Compact then only merges blocks. Otherwise, if the head has moved on, it moves late samples without moveLate's care.
	options.CompactionDelay = math.MaxInt64
	return options
}

// openDatabase returns a database in which every sample that can be read is on disk. It has to be: a write that
// repeats such a sample is acknowledged without being written again.
func (s *store) openDatabase(ctx context.Context) (*database, error) {
	dir := filepath.Join(s.dir, "tsdb")
	if err := deleteExpired(dir, s.retention); err != nil {
		s.log.Warn("Cannot delete the blocks that are past retention", "err", err)
	}
	if err := s.makeRoomToOpen(); err != nil {
		return nil, err
	}
	free, total, err := s.space()
	if err != nil {
		return nil, err
	}
	workers := min(runtime.GOMAXPROCS(0), 4, int(max(free/maxReserve, 1)))
	if s.cramped {
		workers = 1
	}
	repairs := rewriter{dir: dir, log: s.log, workers: workers}
	if err := repairs.repair(); err != nil {
		return nil, fmt.Errorf("repairing the logs: %w", err)
	}
	s.own.produce(nil, 24*time.Hour, func() (spilled []string) {
		spilled, err = repairs.spill(ctx, s.account.Usage().Ceiling, *tsdbOptions(s.retention, total))
		return spilled
	})
	if ctx.Err() != nil {
		return nil, ctx.Err()
	} else if err != nil {
		s.log.Error("Cannot move the log's series to disk in parts, so the start may pass the memory ceiling", "err", err)
	}
	if err := keepLogInReach(dir); err != nil {
		return nil, err
	}

	db := &database{log: s.log, own: s.own, account: s.account, metrics: prometheus.NewRegistry(), logs: newLogs(s.syncSeconds, dir)}
	db.snapshots.writes, db.snapshots.reads = map[*lateWrite]struct{}{}, map[*snapshot]struct{}{}
	db.shares = sharesOf(s.account.Usage().Ceiling)
	db.lateSamples, db.snapshots.room = newLateSamples(db.shares.late), int(db.shares.hidden)
	gaps := new(atomic.Int64)
	gaps.Store(db.shares.gaps)
	for i := range db.stripes {
		db.stripes[i].room = gaps
	}
	options := tsdbOptions(s.retention, total)
	db.census.lateOnly, db.census.left = map[chunks.HeadSeriesRef]labels.Labels{}, map[chunks.HeadSeriesRef]labels.Labels{}
	options.SeriesLifecycleCallback = &db.census
	db.doubtful.Store(never)
	db.known = map[ulid.ULID]bool{}
	// The TSDB asks this of the blocks that it is about to load.
	options.BlocksToDelete = func(blocks []*tsdb.Block) map[ulid.ULID]struct{} {
		db.doubtStrangers(blocks)
		if err := s.own.listAdded(ctx); err != nil {
			s.log.Error("Cannot tell summaries of a block that has been added, and will try again", "err", err)
		}
		return expiring(s.retention)(blocks)
	}
	options.NewCompactorFunc = db.newCompactor
	log := tsdbLog{Handler: s.log.With("part", "tsdb").Handler(), fail: db.logs.fail, skipsBlock: func() { db.blind.Store(true) },
		cutsLog: func() error { return repairs.noteDamage("") }, sweeps: db.beforeSweep}
	if db.DB, err = log.open(dir, db.metrics, options); err != nil {
		return nil, err
	}
	db.abandonChunks = guardChunks(db.Head(), db.logs.fail)
	db.DisableCompactions()
	stopMeasuringLateness(db.Head())
	if damaged, err := metDamage(db.metrics); err != nil {
		return nil, errors.Join(err, db.close())
	} else if damaged {
		// The TSDB cut its log at the damage, and then skipped the out-of-order log.
		if err := errors.Join(repairs.noteDamage(""), db.close()); err != nil {
			return nil, err
		}
		return s.openDatabase(ctx)
	}
	if s.served {
		if err := checkUndamaged(dir); err != nil {
			return nil, errors.Join(err, db.close())
		}
	}
	db.doubt(db.Head().MaxOOOTime())
	// The out-of-order log may name series whose records the crash took. Their numbers are about
	// to be used again, so it must be emptied before the first write.
	if err = db.moveLate(ctx); err == nil {
		db.window = newWindow(db.DB, s.clock.settled)
		db.window.advance()
		err = db.withdrawPulses(ctx)
	}
	if err == nil {
		err = db.redo(ctx)
	}
	if err == nil {
		if err := db.evictIdle(ctx); err != nil {
			s.log.Warn("Series that have ended count against the limit until the head moves on", "err", err)
		}
	}
	if err == nil {
		err = errors.Join(durable.Sync(dir), durable.Sync(filepath.Dir(dir)), db.logs.sync())
	}
	if err != nil {
		return nil, errors.Join(err, db.close())
	}
	return db, nil
}

func (db *database) close() error {
	db.users.Wait()
	db.logs.close()
	db.abandonChunks()
	return db.Close()
}
