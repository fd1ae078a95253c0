package raw

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"path/filepath"
	"strings"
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

func (s *store) openDatabase(ctx context.Context) (*database, error) {
	dir, retention, log := filepath.Join(s.dir, "tsdb"), s.retention, s.log
	_, total, err := s.space()
	if err != nil {
		return nil, err
	}
	if err := repair(dir, log); err != nil {
		return nil, fmt.Errorf("repairing the logs: %w", err)
	}
	options := tsdb.DefaultOptions()
	options.RetentionDuration = retention.Milliseconds()
	options.MaxBlockDuration = min(retention/10, 31*24*time.Hour).Milliseconds()
	options.MaxBlockChunkSegmentSize = int64(max(reserve(total)/4, 64<<10)) // Each is allocated in full before it is written.
	options.OutOfOrderTimeWindow = oldest.Milliseconds()
	options.OutOfOrderCapMax = lateChunk
	options.WALCompression = compression.Snappy
	options.NoLockfile = true
	// The TSDB's own timer would write chunks to a full disk, and panic. compactLoop does its work.
	options.BlockReloadInterval = math.MaxInt64
	// Compact then only merges blocks. Otherwise, if the head has moved on, it moves late samples without moveLate's care.
	options.CompactionDelay = math.MaxInt64

	db := &database{log: log, metrics: prometheus.NewRegistry()}
	options.NewCompactorFunc = db.newCompactor
	db.logs = newLogs(s.syncSeconds, filepath.Join(dir, "wal"), filepath.Join(dir, "wbl"))
	var damaged atomic.Bool
	watched := slog.New(watcher{log.With("part", "tsdb").Handler(), func(r slog.Record) {
		// Some failures to write or sync a log reach no caller, and are only logged.
		if r.Level >= slog.LevelError && !strings.HasPrefix(r.Message, "Failed to calculate size") {
			db.logs.fail(errors.New(r.Message))
		}
		if strings.HasPrefix(r.Message, "Encountered WAL read error") {
			damaged.Store(true)
		}
	}})
	if db.DB, err = tsdb.Open(dir, watched, db.metrics, options, nil); err != nil {
		return nil, err
	}
	db.DisableCompactions()
	stopMeasuringLateness(db.Head())
	if damaged.Load() {
		// The TSDB cut its log at the damage, and then skipped the out-of-order log.
		log.Error("The raw store's log is damaged before its end, and the samples after the damage are lost", "dir", dir)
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
		// What was read back may never have been synced, and a repeat of it is acknowledged without a write.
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

// watcher shows the TSDB's log to a function, and demotes its running commentary.
type watcher struct {
	slog.Handler
	see func(slog.Record)
}

func (w watcher) Enabled(ctx context.Context, level slog.Level) bool {
	return level >= slog.LevelInfo || w.Handler.Enabled(ctx, slog.LevelDebug)
}

func (w watcher) Handle(ctx context.Context, r slog.Record) error {
	w.see(r)
	if !w.Handler.Enabled(ctx, r.Level) || r.Level < slog.LevelWarn && !w.Handler.Enabled(ctx, slog.LevelDebug) {
		return nil
	}
	return w.Handler.Handle(ctx, r)
}

func (w watcher) WithAttrs(attrs []slog.Attr) slog.Handler {
	return watcher{w.Handler.WithAttrs(attrs), w.see}
}

func (w watcher) WithGroup(name string) slog.Handler {
	return watcher{w.Handler.WithGroup(name), w.see}
}
