package replica

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"syscall"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
)

// disk is what a replica knows of its data directory.
type disk int

const (
	unread disk = iota
	empty
	usable
)

var errDiskInUse = errors.New("another process uses this controller's data directory")

// inspect reads the whole disk before etcd does, because etcd meets damage with a panic in a goroutine of its own.
//
// Only files that were read in full and found wrong are set aside. Any other failure is the machine's, such as a
// missing permission or a volume that is away, and says nothing about a catalog that may be the only copy.
func (r *Replica) inspect() (disk, error) {
	if _, err := os.Lstat(r.Dir); errors.Is(err, fs.ErrNotExist) {
		return empty, nil
	}
	if err := readable(r.Dir); err != nil {
		return unread, fmt.Errorf("cannot read the catalog, which is left as it is: %w", err)
	}
	if !wal.Exist(datadir.ToWALDir(r.Dir)) {
		return empty, r.setAside("damaged") // what is there, if anything, cannot be started from
	}
	newest, err := verify(r.Dir)
	if err == nil {
		if err = finishSnapshot(r.Dir, newest); err == nil {
			_, err = verify(r.Dir)
		} else if errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
	}
	if err == nil {
		return usable, nil
	}
	if errors.Is(err, bolterrors.ErrTimeout) {
		return unread, errDiskInUse
	}
	if errno, ok := errors.AsType[syscall.Errno](err); ok && errno != syscall.ENOENT {
		return unread, err
	}
	r.Log.Warn("The disk is damaged", "err", err)
	return empty, r.setAside("damaged")
}

// readable reads all that is at a path, through any links. etcd cannot be asked: it takes a directory that it
// may not list for an empty one, and loses the cause of many other errors.
func readable(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	names, err := file.Readdirnames(0)
	if errors.Is(err, syscall.ENOTDIR) {
		_, err = io.Copy(io.Discard, file)
	}
	for _, name := range names {
		err = cmp.Or(err, readable(filepath.Join(path, name)))
	}
	return err
}

// finishSnapshot puts in place the database that came with the log's newest snapshot, and fails with fs.ErrNotExist if that is done.
//
// etcd renames it without syncing the folder, and then records the snapshot's index in the database that it has replaced.
// If a loss of power undoes the rename, etcd takes that one for current, and runs with no members or with an old catalog.
func finishSnapshot(dir string, index uint64) error {
	if err := os.Rename(filepath.Join(datadir.ToSnapDir(dir), fmt.Sprintf("%016x.snap.db", index)), datadir.ToBackendFileName(dir)); err != nil {
		return err
	}
	return durable.Sync(datadir.ToSnapDir(dir))
}

// verify returns the index of the log's newest snapshot.
func verify(dir string) (newest uint64, err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer catch(&err)
	db, err := bbolt.Open(datadir.ToBackendFileName(dir), 0o600, &bbolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return 0, err
	}
	defer db.Close()
	if err := db.View(func(tx *bbolt.Tx) error {
		return tx.ForEach(func(_ []byte, b *bbolt.Bucket) error {
			return b.ForEach(func(_, value []byte) error {
				crc32.ChecksumIEEE(value) // touches every page
				return nil
			})
		})
	}); err != nil {
		return 0, err
	}
	// This checks the CRC of every record. It allows for a last one that a loss of power has torn.
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), datadir.ToWALDir(dir))
	for _, s := range snapshots {
		newest = max(newest, s.GetIndex())
	}
	return newest, err
}

// checkDisk calls DiskFailed if an error that etcd cannot go on from is the disk's. Only its text is left to tell by.
func (r *Replica) checkDisk(err error) {
	for _, errno := range []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG, syscall.EROFS, syscall.EIO} {
		if strings.Contains(err.Error(), errno.Error()) {
			r.DiskFailed(err)
		}
	}
}

// catch turns a panic into an error.
func catch(err *error) {
	if cause := recover(); cause != nil {
		if inner, ok := cause.(error); ok {
			*err = fmt.Errorf("cannot read etcd's files: %w", inner)
		} else {
			*err = fmt.Errorf("cannot read etcd's files: %v", cause)
		}
	}
}

// setAside empties the data directory. The last one that was given up for each reason is kept.
func (r *Replica) setAside(reason string) error {
	if _, err := os.Stat(r.Dir); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	aside := r.Dir + "." + reason
	if err := os.RemoveAll(aside); err != nil {
		return err
	}
	return os.Rename(r.Dir, aside)
}
