// Package bucket stores named objects in a local folder or an S3 bucket.
package bucket

import (
	"bytes"
	"context"
	"errors"
	"io"
	"iter"
)

var (
	// ErrNotFound means that no object has the key.
	ErrNotFound = errors.New("no such object")
	// ErrTooShort means that an object ends before the range that was asked for. A broken connection never means that.
	ErrTooShort = errors.New("the object is too short")
	// ErrUnreadable means that a disk which otherwise works keeps failing to read a part of the object.
	ErrUnreadable = errors.New("the disk cannot read the object")
	// ErrExists means that Create found the key taken, or Replace another content.
	ErrExists = errors.New("the object exists")
	// ErrFull means that the bucket has no room for the object.
	ErrFull = errors.New("no space is left for the store")
)

// ToEnd is the length that makes Get read to the end of an object.
const ToEnd = -1

// Object is an entry of a listing.
type Object struct {
	Key  string
	Size int64
}

// Bucket is a strongly consistent store of objects. It is safe for concurrent use.
//
// A key is a relative path with slashes, as in io/fs, and no element of it begins with a dot. An object appears whole or
// not at all. A write that returns nil is durable, and every Get and List that starts later sees it.
//
// A write or a deletion that fails may still take effect, at any later time. So a caller must never give a key a second
// content but by Replace, or use a key again after deleting it.
type Bucket interface {
	// Put stores size bytes of body, and replaces any object that has the key. It takes objects of any size.
	Put(ctx context.Context, key string, body io.ReaderAt, size int64) error

	// Create stores body only if no object has the key, and otherwise returns ErrExists. Of racing calls, at most one wins.
	// A request can be repeated on its way, so the object that exists may be the caller's own.
	Create(ctx context.Context, key string, body []byte) error

	// Replace stores body only if the object's content is old, so a request that arrives late undoes no later one.
	// Otherwise it returns ErrExists or ErrNotFound. As with Create, the object that exists may be the caller's own.
	Replace(ctx context.Context, key string, old, body []byte) error

	// Get reads length bytes from offset, or all that follow if length is ToEnd. It returns ErrNotFound if the object is
	// absent. If the object ends before the range does, the error is ErrTooShort. Do not ask for no bytes.
	Get(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error)

	// List yields the objects whose keys begin with prefix and sort after the key after, in byte order. An error ends it.
	// It is no snapshot: an object that is written or deleted meanwhile may or may not appear.
	List(ctx context.Context, prefix, after string) iter.Seq2[Object, error]

	// Delete removes objects. An absent one is no error.
	Delete(ctx context.Context, keys ...string) error
}

// PutBytes stores body under key.
func PutBytes(ctx context.Context, b Bucket, key string, body []byte) error {
	return b.Put(ctx, key, bytes.NewReader(body), int64(len(body)))
}

// ReadAll returns a whole object.
func ReadAll(ctx context.Context, b Bucket, key string) ([]byte, error) {
	body, err := b.Get(ctx, key, 0, ToEnd)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

// ReadAt fills into with the bytes of an object from offset on.
func ReadAt(ctx context.Context, b Bucket, key string, into []byte, offset int64) error {
	body, err := b.Get(ctx, key, offset, int64(len(into)))
	if err != nil {
		return err
	}
	defer body.Close()
	_, err = io.ReadFull(body, into)
	return err
}

// ListAll returns every object whose key begins with prefix, in byte order.
func ListAll(ctx context.Context, b Bucket, prefix string) ([]Object, error) {
	var objects []Object
	for object, err := range b.List(ctx, prefix, "") {
		if err != nil {
			return nil, err
		}
		objects = append(objects, object)
	}
	return objects, nil
}

// IsExclusive reports whether no other process can be using a bucket, as is so of a locked folder.
func IsExclusive(b Bucket) bool {
	lockable, ok := b.(interface{ Exclusive() bool })
	return ok && lockable.Exclusive()
}

type reserveKey struct{}

// WithReserve returns a context whose writes may use the space that a folder holds back. It is for the few small objects
// without which a full store can be neither read nor freed.
func WithReserve(ctx context.Context) context.Context {
	return context.WithValue(ctx, reserveKey{}, true)
}

// UsesReserve reports whether a context comes from WithReserve.
func UsesReserve(ctx context.Context) bool {
	return ctx.Value(reserveKey{}) != nil
}
