// Package disk is what an agent keeps across a restart: the Disk that has its files and samples, the framing of those
// files, and the write-ahead log. It knows nothing of what the agent makes of them. docs/formats/agent-disk.md has the formats.
package disk

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"

	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

// Disk is all that an agent keeps across a restart: a flat folder of files, and a sample store.
// It is used concurrently.
type Disk interface {
	// List returns the names of the files, sorted.
	List() ([]string, error)
	// Read fails with fs.ErrNotExist if there is no such file.
	Read(name string) ([]byte, error)
	// Append adds to a file, which it creates if need be. After an error, any prefix of data may be there.
	Append(name string, data []byte) error
	// Sync makes an appended file and its name durable. It fails with fs.ErrNotExist if there is no such file.
	Sync(name string) error
	// Replace writes a whole file, atomically and durably.
	Replace(name string, data []byte) error
	Remove(name string) error
	// NearlyFull reports whether the space that is left is needed for writes.
	NearlyFull() bool

	// OpenSamples fails with samples.ErrCorrupt if the store is damaged.
	OpenSamples(plan.SourceLabels) (Samples, error)
	// RemoveSamples deletes the sample store, which is not open.
	RemoveSamples() error
}

// Samples is an agent's own copy of its sources' samples. See samples.Store.
type Samples interface {
	storage.Queryable
	Add([]series.Series) error
	// Together runs add, and lets no querier begin meanwhile.
	Together(add func() error) error
	// Crowded returns the indexes of the new series that cannot be remembered within so many bytes.
	Crowded(batch []series.Series, room int64) []int
	Progress([]plan.Source) []pane.Progress
	// Oldest returns a time that no sample is older than.
	Oldest() int64
	// CopiesEnd returns a time after every sample of an HA replica, or 0 if there is none.
	CopiesEnd() int64
	Sync(note []byte) error
	// IsSyncDue reports whether the samples since the last Sync would soon be too many to add again on a full disk.
	IsSyncDue() bool
	Note() []byte
	Trim(before int64) error
	// Fitting returns the time from which the samples before another take no more than so many bytes, or 0 if all do.
	Fitting(before, bytes int64) int64
	// Thin may delete all but some metrics before a time. Their names are sorted.
	Thin(before int64, metrics []string) error
	// Err returns samples.ErrCorrupt once any read has met damage.
	Err() error
	Bytes() (memory, disk int64)
	Close() error
}

// Folder is the Disk of a real node.
type Folder struct {
	Path string
	Log  *slog.Logger
}

const samplesFolder = "samples"

func (f Folder) path(name string) string { return filepath.Join(f.Path, name) }

// List implements Disk.
func (f Folder) List() ([]string, error) {
	entries, err := os.ReadDir(f.Path)
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, err
}

// Read implements Disk.
func (f Folder) Read(name string) ([]byte, error) { return os.ReadFile(f.path(name)) }

// Append implements Disk.
func (f Folder) Append(name string, data []byte) error {
	file, err := os.OpenFile(f.path(name), os.O_WRONLY|os.O_APPEND, 0)
	if errors.Is(err, os.ErrNotExist) {
		file, err = os.OpenFile(f.path(name), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
		if err == nil {
			// The name is made durable once, here, so that Sync costs one flush.
			err = f.Sync(".")
			if err != nil {
				return errors.Join(err, file.Close())
			}
		}
	}
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}

// Sync implements Disk.
func (f Folder) Sync(name string) error { return durable.Sync(f.path(name)) }

// Replace implements Disk.
func (f Folder) Replace(name string, data []byte) error {
	return durable.Replace(f.path(name), data, 0o600)
}

// Remove implements Disk.
func (f Folder) Remove(name string) error { return os.RemoveAll(f.path(name)) }

// writeReserve is room for the write-ahead log, a checkpoint and some waiting scrapes. A small disk keeps half of its size instead.
const writeReserve = 256 << 20

// NearlyFull implements Disk.
func (f Folder) NearlyFull() bool {
	var disk syscall.Statfs_t
	err := syscall.Statfs(f.Path, &disk)
	return err == nil && disk.Bavail*uint64(disk.Bsize) < writeReserve && disk.Bavail < disk.Blocks/2
}

// OpenSamples implements Disk.
func (f Folder) OpenSamples(sourceLabels plan.SourceLabels) (Samples, error) {
	store, err := samples.Open(f.path(samplesFolder), sourceLabels, f.Log)
	if err != nil {
		return nil, err
	}
	return store, nil
}

// RemoveSamples implements Disk. It renames first, because a store that a crash left half deleted
// could keep its note and lose the samples that the note vouches for.
func (f Folder) RemoveSamples() error {
	const doomed = samplesFolder + ".deleted"
	if err := f.Remove(doomed); err != nil {
		return err
	}
	if err := os.Rename(f.path(samplesFolder), f.path(doomed)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := f.Sync("."); err != nil {
		return err
	}
	return f.Remove(doomed)
}
