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

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/util/compression"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
)

const (
	// oldest is how far back the store takes samples: what agents accept, and time for them to deliver it.
	oldest = remotewrite.DefaultPast + 6*time.Hour

	// lateChunk is how many out-of-order samples of a series are held uncompressed, at 40 bytes each.
	lateChunk = 120
)

// database is one opening of the TSDB.
type database struct {
	*tsdb.DB
	log     *slog.Logger
	logs    *logs
	metrics *prometheus.Registry
	users   sync.WaitGroup
	stripes [1024]stripe
	// doubtful is the newest out-of-order sample that the logs held. A crash may have taken
	// the samples that made it so, and then the TSDB would take its time for a free one.
	doubtful int64
	// wrecked is set once the TSDB has panicked. Only a new process can open it again.
	wrecked atomic.Bool
	// late counts the samples added out of order since the last move to blocks.
	late atomic.Int64
	// lateWrites is shared by writers of out-of-order samples. moveLate holds it until admitLate is called.
	lateWrites sync.RWMutex
	admitLate  atomic.Pointer[func()]
}

// tsdbOptions are those of a store on a disk of so many bytes.
func tsdbOptions(retention time.Duration, disk uint64) *tsdb.Options {
	options := tsdb.DefaultOptions()
	options.RetentionDuration = retention.Milliseconds()
	options.MaxBlockDuration = min(retention/10, 31*24*time.Hour).Milliseconds()
	options.MaxBlockChunkSegmentSize = int64(max(reserve(disk)/4, 64<<10)) // Each is allocated in full before it is written.
	// A start copies segments, and must find room for one in the reserve.
	options.WALSegmentSize = int(max(reserve(disk)/2>>20, 1) << 20)
	options.OutOfOrderTimeWindow = oldest.Milliseconds()
	options.OutOfOrderCapMax = lateChunk
	options.WALCompression = compression.Snappy
	options.NoLockfile = true
	// The TSDB's own timer would write chunks to a full disk, and panic. compactLoop does its work.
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
	if err := s.proveRoom(); err != nil {
		return nil, err
	}
	free, total, err := s.space()
	if err != nil {
		return nil, err
	}
	workers := min(runtime.GOMAXPROCS(0), 4, int(max(free/maxReserve, 1)))
	if err := (rewriter{dir, s.log, workers}).repair(); err != nil {
		return nil, fmt.Errorf("repairing the logs: %w", err)
	}

	db := &database{log: s.log, metrics: prometheus.NewRegistry(), logs: newLogs(s.syncSeconds, filepath.Join(dir, "wal"), filepath.Join(dir, "wbl"))}
	options := tsdbOptions(s.retention, total)
	options.NewCompactorFunc = db.newCompactor
	log := slog.New(tsdbLog{s.log.With("part", "tsdb").Handler(), db.logs.fail})
	if db.DB, err = tsdb.Open(dir, log, db.metrics, options, nil); err != nil {
		return nil, err
	}
	db.DisableCompactions()
	stopMeasuringLateness(db.Head())
	if damaged, err := metDamage(db.metrics); err != nil {
		return nil, errors.Join(err, db.close())
	} else if damaged {
		// The TSDB cut its log at the damage, and then skipped the out-of-order log.
		s.log.Error("The raw store's log is damaged before its end, and the samples after the damage are lost", "dir", dir)
		if err := db.close(); err != nil {
			return nil, err
		}
		return s.openDatabase(ctx)
	}
	db.doubtful = db.Head().MaxOOOTime()
	// The out-of-order log may name series whose records the crash took. Their numbers are about
	// to be used again, so it must be emptied before the first write.
	err = db.moveLate(ctx)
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
	return db.Close()
}
