// Package buckettest has what tests of a bucket's users need: a bucket in memory, faults to put before any bucket, a
// conformance suite, and real S3 servers.
package buckettest

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

// Memory is a bucket in memory that never fails. Wrap it with NewFaulty for delays and faults.
type Memory struct {
	mu      sync.Mutex
	objects map[string][]byte // The slices are never changed, so readers and clones share them.
}

// NewMemory returns an empty bucket.
func NewMemory() *Memory {
	return &Memory{objects: map[string][]byte{}}
}

// Put implements bucket.Bucket.
func (m *Memory) Put(ctx context.Context, key string, body io.ReaderAt, size int64) error {
	err := ctx.Err()
	if err != nil {
		return err
	}
	data, err := readBody(body, size)
	if err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.objects[key] = data
	return nil
}

func readBody(body io.ReaderAt, size int64) ([]byte, error) {
	data := make([]byte, size)
	_, err := io.ReadFull(io.NewSectionReader(body, 0, size), data)
	return data, err
}

// Create implements bucket.Bucket.
func (m *Memory) Create(ctx context.Context, key string, body []byte) error {
	err := ctx.Err()
	if err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if _, taken := m.objects[key]; taken {
		return fmt.Errorf("%s: %w", key, bucket.ErrExists)
	}
	m.objects[key] = bytes.Clone(body)
	return nil
}

// Replace implements bucket.Bucket.
func (m *Memory) Replace(ctx context.Context, key string, old, body []byte) error {
	err := ctx.Err()
	if err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	present, found := m.objects[key]
	if !found {
		return fmt.Errorf("%s: %w", key, bucket.ErrNotFound)
	}
	if !bytes.Equal(present, old) {
		return fmt.Errorf("%s: %w", key, bucket.ErrExists)
	}
	m.objects[key] = bytes.Clone(body)
	return nil
}

// Get implements bucket.Bucket.
func (m *Memory) Get(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	err := ctx.Err()
	if err != nil {
		return nil, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	data, found := m.objects[key]
	if !found {
		return nil, fmt.Errorf("%s: %w", key, bucket.ErrNotFound)
	}
	end := offset + length
	if length == bucket.ToEnd {
		end = max(offset, int64(len(data)))
	}
	if end > int64(len(data)) {
		return nil, fmt.Errorf("%s: %w", key, bucket.ErrTooShort)
	}
	return io.NopCloser(bytes.NewReader(data[offset:end])), nil
}

// List implements bucket.Bucket.
func (m *Memory) List(ctx context.Context, prefix, after string) iter.Seq2[bucket.Object, error] {
	return func(yield func(bucket.Object, error) bool) {
		err := ctx.Err()
		if err != nil {
			yield(bucket.Object{}, err)
			return
		}
		for _, object := range m.list(prefix) {
			if object.Key > after && !yield(object, nil) {
				return
			}
		}
	}
}

func (m *Memory) list(prefix string) []bucket.Object {
	m.mu.Lock()
	defer m.mu.Unlock()
	var objects []bucket.Object
	for key, data := range m.objects {
		if strings.HasPrefix(key, prefix) {
			objects = append(objects, bucket.Object{Key: key, Size: int64(len(data))})
		}
	}
	slices.SortFunc(objects, func(a, b bucket.Object) int { return strings.Compare(a.Key, b.Key) })
	return objects
}

// Delete implements bucket.Bucket.
func (m *Memory) Delete(ctx context.Context, keys ...string) error {
	err := ctx.Err()
	if err != nil {
		return err
	}
	m.Lose(keys...)
	return nil
}

// Keys returns, in order, the keys that contain part anywhere.
func (m *Memory) Keys(part string) []string {
	var keys []string
	for _, object := range m.list("") {
		if strings.Contains(object.Key, part) {
			keys = append(keys, object.Key)
		}
	}
	return keys
}

// Lose makes objects vanish.
func (m *Memory) Lose(keys ...string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, key := range keys {
		delete(m.objects, key)
	}
}

// Damage flips a bit of the byte at offset, modulo the object's size. It panics if the object is absent or empty.
func (m *Memory) Damage(key string, offset int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	data := bytes.Clone(m.objects[key])
	data[offset%len(data)] ^= 1
	m.objects[key] = data
}

// Clone returns a snapshot of the bucket.
func (m *Memory) Clone() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	return &Memory{objects: maps.Clone(m.objects)}
}

// Revert takes the bucket back to a snapshot, under whoever is using it.
func (m *Memory) Revert(snapshot *Memory) {
	objects := snapshot.Clone().objects
	m.mu.Lock()
	defer m.mu.Unlock()
	m.objects = objects
}
