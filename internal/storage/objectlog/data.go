package objectlog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

// file is an object with what it takes to verify a copy.
type file struct {
	Key      string `cbor:"1,keyasint"`
	Size     int64  `cbor:"2,keyasint"`
	Checksum uint32 `cbor:"3,keyasint"` // CRC-32C.
}

func newChecksum() hash.Hash32 { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }

// upload is an open folder. Its files are keyed by their paths within it.
type upload struct {
	begun    map[string]file
	stored   map[string]file
	finished bool // A checkpoint has tried to name it, so it takes no more files.
}

// NewFolder opens a folder of Data, whose name ends with a slash and is never used again. Nothing in it is deleted while
// it is open. Fill it, name it in a checkpoint, and then call done. A folder that is neither open nor named is deleted.
func (l *Log) NewFolder() (folder string, done func()) {
	folder = l.newName().String() + "/"
	l.mu.Lock()
	defer l.mu.Unlock()
	l.uploads[folder] = &upload{begun: map[string]file{}, stored: map[string]file{}}
	return folder, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		u := l.uploads[folder]
		if u != nil && !u.finished && len(u.begun) > 0 {
			l.abandoned = append(l.abandoned, folder)
			l.sweepWanted.Send()
		}
		delete(l.uploads, folder)
	}
}

// finishFolder returns the files of a folder that a checkpoint names. It must be called with l.mu held.
func (l *Log) finishFolder(folder string) ([]file, error) {
	if files, named := l.manifest.Folders[folder]; named {
		return files, nil
	}
	u := l.uploads[folder]
	if u == nil {
		return nil, fmt.Errorf("the folder %q is neither open nor in the last checkpoint, so it may have been deleted", folder)
	}
	u.finished = true
	return slices.SortedFunc(maps.Values(u.stored), func(a, b file) int { return strings.Compare(a.Key, b.Key) }), nil
}

// Data returns the bucket for the Machine's own objects. It takes writes only into open folders, and no deletions.
// Writes, and the opening of a read, have time limits and are tried several times.
func (l *Log) Data() bucket.Bucket {
	return dataBucket{Bucket: l.store.paced(bucket.WithPrefix(l.objects, dataDir)), log: l}
}

type dataBucket struct {
	bucket.Bucket
	log *Log
}

func (d dataBucket) Put(ctx context.Context, key string, body io.ReaderAt, size int64) error {
	return d.write(key, io.NewSectionReader(body, 0, size), func() error {
		return pacesOf(d.Bucket).writes.retry(ctx, size, func(ctx context.Context) error { return d.Bucket.Put(ctx, key, body, size) })
	})
}

func (d dataBucket) Create(ctx context.Context, key string, body []byte) error {
	return d.write(key, bytes.NewReader(body), func() error { return create(ctx, d.Bucket, key, body) })
}

func (d dataBucket) Get(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	return openStream(ctx, d.Bucket, key, offset, length)
}

func (d dataBucket) Replace(context.Context, string, []byte, []byte) error {
	return errors.New("a log's objects never change")
}

func (d dataBucket) Delete(context.Context, ...string) error {
	return errors.New("only the log deletes its objects: leave the folder out of a checkpoint")
}

// write calls store, and notes the file in its folder.
func (d dataBucket) write(key string, body io.Reader, store func() error) error {
	checksum := newChecksum()
	size, err := io.Copy(checksum, body)
	if err != nil {
		return err
	}
	folder, path, _ := strings.Cut(key, "/")
	f := file{Key: path, Size: size, Checksum: checksum.Sum32()}

	err = d.log.withOpenFolder(folder+"/", func(u *upload) error {
		// An earlier attempt may still arrive, and replace this one.
		if earlier, found := u.begun[path]; found && earlier != f {
			return fmt.Errorf("%s: %w, or may, with another content", key, bucket.ErrExists)
		}
		u.begun[path] = f
		return nil
	})
	if err != nil {
		return err
	}
	err = store()
	if err != nil {
		return err
	}
	return d.log.withOpenFolder(folder+"/", func(u *upload) error {
		u.stored[path] = f
		return nil
	})
}

func (l *Log) withOpenFolder(folder string, use func(*upload) error) error {
	err := l.Err()
	if err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	u := l.uploads[folder]
	if u == nil || u.finished {
		return fmt.Errorf("%q is not an open folder", folder)
	}
	return use(u)
}
