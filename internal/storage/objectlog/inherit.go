package objectlog

import (
	"context"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

// parallelLogs is how many logs of a replaced store are read at once.
const parallelLogs = 4

// Inherit returns the State that a restored log of samples begins with, given the backup's.
type Inherit func(restored []byte, replaced ReplacedLog) ([]byte, error)

// ReplacedLog is the last checkpoint of a log that a backup is to replace.
type ReplacedLog struct {
	State []byte
	// FollowsBackup says that the log had all the backup's records by then. One that has itself gone back may not have.
	FollowsBackup bool
	// EndedAt and BackupEndedAt are the times of the last records of that checkpoint's manifest and of the backup.
	// EndedAt is 0 if the log has gone back since the backup, since its state may then be older than its records.
	EndedAt, BackupEndedAt int64
}

// FindWriters returns a WriterFinder for a log that a backup is to replace. backedUp is when the backup began.
type FindWriters func(backedUp int64) WriterFinder

// WriterFinder is a Machine that gets whatever can be read of a replaced log.
type WriterFinder interface {
	Machine
	// Writers returns those that may have records which the backup lacks.
	Writers() Writers
}

// replacedIn returns the stores in a bucket that the backup was made of, or that were restored from those.
func (m *backupMark) replacedIn(ctx context.Context, b bucket.Bucket) []*Store {
	return slices.DeleteFunc(replacedStores(ctx, b), func(s *Store) bool { return s.ID() != m.Store.ID })
}

// inheritFrom changes the states of a backup's logs.
// It reports whether it changed all. A store is restored because it is broken, so what cannot be read is passed over.
func (m *backupMark) inheritFrom(ctx context.Context, replaced []*Store, inherit Inherit) (all bool) {
	for _, store := range replaced {
		changedAll := m.inheritFromStore(ctx, store, inherit)
		all = all || changedAll
	}
	return all
}

// replacedStores returns the store in a bucket. If its object `store` is damaged, or a killed restore has withdrawn it,
// nothing says which store was the last. It then returns all that have a copy of theirs.
func replacedStores(ctx context.Context, b bucket.Bucket) (stores []*Store) {
	present, err := Open(ctx, b)
	if err == nil {
		return []*Store{present}
	}
	prefixes, _ := otherPrefixes(ctx, b, "")
	for _, prefix := range prefixes {
		d, err := load[descriptor](ctx, b, storeMagic, prefix+storeKey)
		if err == nil {
			stores = append(stores, newStore(b, *d))
		}
	}
	return stores
}

func (m *backupMark) inheritFromStore(ctx context.Context, replaced *Store, inherit Inherit) (all bool) {
	all = true
	for log := range m.Store.Settings.Logs {
		newest, err := newestManifest(ctx, replaced.logBucket(log), nil)
		if err != nil {
			all = false
			continue
		}
		saved := &m.Logs[log-Catalog]
		state, err := inherit(saved.Manifest.State, ReplacedLog{
			State: newest.State, FollowsBackup: newest.reaches(saved.Manifest.Head),
			EndedAt: newest.unbrokenUntil(saved.Manifest.Head.Time), BackupEndedAt: saved.Manifest.Head.Time,
		})
		if err != nil {
			all = false
			continue
		}
		saved.Manifest.State = state
	}
	return all
}

// unbrokenUntil returns the time of the manifest's last record, or 0 if the log has gone back since some moment.
func (m *manifest) unbrokenUntil(since int64) int64 {
	if slices.ContainsFunc(m.Gaps, func(g storedGap) bool { return g.foundSetbackAfter(since) }) {
		return 0
	}
	return m.Head.Time
}

// testimony is what the replaced stores know of one log's writers.
type testimony struct {
	writers Writers
	// isWhole says that there were no others.
	isWhole bool
}

// writersOf returns the testimony of each log. The replaced stores must have stopped acknowledging.
func (m *backupMark) writersOf(ctx context.Context, replaced []*Store, options RestoreOptions) map[int]testimony {
	if options.FindWriters == nil || options.Drill {
		return nil
	}
	found := make([]testimony, m.Store.Settings.Logs)
	var readers errgroup.Group
	readers.SetLimit(parallelLogs)
	for log := range found {
		readers.Go(func() error {
			all := testimony{writers: Writers{}, isWhole: len(replaced) > 0}
			for _, store := range replaced {
				one := readWriters(ctx, store.logBucket(log), options.FindWriters(m.Began))
				all.writers.addAll(one.writers)
				all.isWhole = all.isWhole && one.isWhole
			}
			found[log] = all
			return nil
		})
	}
	_ = readers.Wait() // None fails.
	return maps.Collect(slices.All(found))
}

// readWriters returns the writers that a log's readable objects name, and those that its gaps still wait for.
func readWriters(ctx context.Context, objects bucket.Bucket, finder WriterFinder) testimony {
	m, manifestErr := newestManifest(ctx, objects, nil)
	if manifestErr != nil {
		m = new(manifest)
	}
	loadErr := finder.Load(ctx, m.checkpoint(), bucket.WithPrefix(objects, dataDir))
	segments, listErr := listSegmentsOnce(ctx, objects)
	isWhole := errors.Join(manifestErr, loadErr, listErr) == nil && !slices.ContainsFunc(m.Gaps, storedGap.isOpenAndBlind)
	for next := range fetchSegments(ctx, objects, segments) {
		if next.err != nil {
			isWhole = false
			continue
		}
		for index, e := range next.segment.entries {
			if e.kind == dataEntry {
				_ = finder.Apply(Record{ID: next.segment.id(index), Data: e.data})
			}
		}
	}
	writers := m.awaited()
	writers.addAll(finder.Writers())
	return testimony{writers, isWhole}
}

// isOpenAndBlind reports whether the log may itself have lost writers of which it has no record.
func (g storedGap) isOpenAndBlind() bool {
	return g.ClearedAt == 0 && (g.Cause == Restored || g.Cause == Replaced) && !g.Roster.HasReplaced
}
