package raw

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/tsdb/fileutil"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

const format = "terrace-raw 1"

var errStarting = errors.New("the raw store is reading its logs, waiting for disk space, or stopping: try again")

// store is a directory, and the database that is open on it. A database whose logs have failed
// is closed and opened again, which repairs them.
type store struct {
	dir         string
	retention   time.Duration
	log         *slog.Logger
	lock        fileutil.Releaser
	families    *families
	own         *ownBlocks
	syncSeconds prometheus.Histogram
	account     *memory.Account
	clock       clock
	// space returns the free and total bytes of the disk.
	space func() (free, total uint64, err error)
	// large is largeStore. atQuota is set while the ballast cannot be made on a disk that has the space.
	large   int64
	atQuota atomic.Bool
	// ballastFailed is when the ballast last could not be made, and served is set once a database has been open. Only run uses them.
	ballastFailed time.Time
	served        bool
	// cramped has an opening use the ballast's room, and as little as it can. Only run uses it.
	cramped bool

	// writers are the turns of forward, by the hash of a writer's name.
	writers [4096]sync.Mutex

	mu sync.RWMutex
	db *database
}

func openStore(dir string, retention time.Duration, log *slog.Logger) (*store, error) {
	lock, _, err := fileutil.Flock(filepath.Join(dir, "raw.lock"))
	if err != nil {
		return nil, fmt.Errorf("cannot lock %s; is another raw store using it? %w", dir, err)
	}
	if err := checkFormat(dir); err != nil {
		return nil, errors.Join(err, lock.Release())
	}
	return &store{
		dir: dir, retention: retention, log: log, lock: lock, clock: clock{wall: time.Now}, large: largeStore,
		own:      findOwnBlocks(dir, log),
		families: openFamilies(filepath.Join(dir, "metadata.json"), log),
		syncSeconds: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "terrace_raw_sync_seconds", Help: "Time taken by each group sync of the raw store's logs.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 4, 9),
		}),
		space: func() (free, total uint64, err error) {
			var stat syscall.Statfs_t
			err = syscall.Statfs(dir, &stat)
			return stat.Bavail * uint64(stat.Bsize), stat.Blocks * uint64(stat.Bsize), err
		},
	}, nil
}

func checkFormat(dir string) error {
	path := filepath.Join(dir, "raw.format")
	found, err := os.ReadFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		if err := durable.Replace(path, []byte(format+"\n"), 0o644); err != nil {
			return err
		}
		return durable.Sync(filepath.Dir(dir))
	case err == nil && strings.TrimSpace(string(found)) != format:
		return fmt.Errorf("%s says %.40q, and this version reads %q: run the version that wrote it", path, found, format)
	}
	return err
}

// run keeps a database open until ctx ends. It calls started once the first is, or is waiting for disk space.
func (s *store) run(ctx context.Context, started func()) (err error) {
	defer func() { err = errors.Join(err, s.families.save(), s.lock.Release()) }()
	for ctx.Err() == nil {
		db, err := s.openDatabase(ctx)
		if s.cramped = durable.IsFull(err); s.cramped {
			s.log.Error("The raw store cannot start until its disk has room", "err", err)
			started()
			await.Sleep(ctx, 2*time.Second)
			continue
		}
		if ctx.Err() != nil && err != nil {
			break
		}
		if err != nil {
			return fmt.Errorf("opening the raw store in %s: %w", s.dir, err)
		}
		s.holdBallast(db)
		s.set(db)
		s.served = true
		started()
		s.tend(ctx, db)
		s.set(nil)
		if ctx.Err() != nil && (s.hasRoom(4) != nil || db.wrecked.Load()) {
			break // Closing writes chunks that the next start would only delete.
		}
		if err := db.close(); err != nil {
			s.log.Error("Closing the raw store's database", "err", err)
		}
	}
	return nil
}

// tend returns when ctx ends, or when db has failed and there is room to open it again. Until then it serves reads.
func (s *store) tend(ctx context.Context, db *database) {
	var compactor sync.WaitGroup
	defer compactor.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	compactor.Go(func() { db.compactLoop(ctx, func() bool { return s.proveRoom() == nil }) })
	tick := time.NewTicker(time.Second)
	defer tick.Stop()
	for {
		s.holdBallast(db)
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		}
		if s.hasRoom(1) != nil {
			continue
		}
		if err := s.families.save(); err != nil {
			s.log.Warn("Cannot save metric metadata", "err", err)
		}
		if err := db.logs.failure(); err != nil && !db.wrecked.Load() && s.proveRoom() == nil {
			s.log.Error("Opening the raw store again after a disk error", "err", err)
			return
		}
	}
}

func (s *store) set(db *database) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.db = db
}

// acquire returns the open database, which stays open until the caller calls db.users.Done.
func (s *store) acquire() (*database, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.db == nil {
		return nil, errors.Join(errStarting, s.hasRoom(4))
	}
	if s.db.blind.Load() {
		return nil, s.db.logs.failure()
	}
	s.db.users.Add(1)
	return s.db, nil
}

func (s *store) ready() error {
	db, err := s.acquire()
	if err != nil {
		return err
	}
	defer db.users.Done()
	return errors.Join(s.hasRoom(1), db.logs.failure())
}

// tsdbMetrics collects from whichever database is open. It describes nothing, so it is not checked.
type tsdbMetrics struct{ store *store }

func (tsdbMetrics) Describe(chan<- *prometheus.Desc) {}

func (m tsdbMetrics) Collect(ch chan<- prometheus.Metric) {
	if db, err := m.store.acquire(); err == nil {
		defer db.users.Done()
		db.metrics.Collect(ch)
	}
}
