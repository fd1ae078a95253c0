package bucket

import (
	"context"
	"io"
	"iter"
	"strings"
)

// WithPrefix returns the part of a bucket whose keys begin with prefix, which should end with a slash.
func WithPrefix(b Bucket, prefix string) Bucket {
	return prefixed{inner: b, prefix: prefix}
}

type prefixed struct {
	inner  Bucket
	prefix string
}

func (p prefixed) Put(ctx context.Context, key string, body io.ReaderAt, size int64) error {
	return p.inner.Put(ctx, p.prefix+key, body, size)
}

func (p prefixed) Create(ctx context.Context, key string, body []byte) error {
	return p.inner.Create(ctx, p.prefix+key, body)
}

func (p prefixed) Replace(ctx context.Context, key string, old, body []byte) error {
	return p.inner.Replace(ctx, p.prefix+key, old, body)
}

func (p prefixed) Get(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	return p.inner.Get(ctx, p.prefix+key, offset, length)
}

func (p prefixed) List(ctx context.Context, prefix, after string) iter.Seq2[Object, error] {
	if after != "" {
		after = p.prefix + after
	}
	return func(yield func(Object, error) bool) {
		for object, err := range p.inner.List(ctx, p.prefix+prefix, after) {
			object.Key = strings.TrimPrefix(object.Key, p.prefix)
			if !yield(object, err) {
				return
			}
		}
	}
}

func (p prefixed) Delete(ctx context.Context, keys ...string) error {
	full := make([]string, len(keys))
	for i, key := range keys {
		full[i] = p.prefix + key
	}
	return p.inner.Delete(ctx, full...)
}
