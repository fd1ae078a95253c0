package buckettest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

// Conformance tests every rule of bucket.Bucket that shows without a fault. The function open returns an empty bucket.
func Conformance(t *testing.T, open func(*testing.T) bucket.Bucket) {
	for _, c := range []struct {
		name string
		test func(*testing.T, bucket.Bucket)
	}{
		{"objects come back", objectsComeBack},
		{"ranges", ranges},
		{"a short body stores nothing", shortBody},
		{"one of racing creators wins", racingCreators},
		{"a replacement needs the old content", replacement},
		{"listings are in byte order", listingOrder},
		{"long listings and deletions", longListing},
		{"a large object", largeObject},
		{"an ended context is no answer", endedContext},
		{"the check at a first start", firstStartCheck},
	} {
		t.Run(c.name, func(t *testing.T) { c.test(t, open(t)) })
	}
}

func keysOf(t *testing.T, b bucket.Bucket, prefix, after string) []string {
	t.Helper()
	var keys []string
	for object, err := range b.List(t.Context(), prefix, after) {
		require.NoError(t, err)
		keys = append(keys, object.Key)
	}
	return keys
}

func objectsComeBack(t *testing.T, b bucket.Bucket) {
	ctx := t.Context()
	const key = "a/b c+d%20é"
	_, err := bucket.ReadAll(ctx, b, key)
	require.ErrorIs(t, err, bucket.ErrNotFound)
	for _, content := range []string{"first", "", "third"} {
		require.NoError(t, bucket.PutBytes(ctx, b, key, []byte(content)))
		got, err := bucket.ReadAll(ctx, b, key)
		require.NoError(t, err)
		assert.Equal(t, content, string(got))
		listed, err := bucket.ListAll(ctx, b, "")
		require.NoError(t, err)
		assert.Equal(t, []bucket.Object{{Key: key, Size: int64(len(content))}}, listed)
	}
	require.NoError(t, b.Delete(ctx))
	require.NoError(t, b.Delete(ctx, key, "never/there"))
	_, err = bucket.ReadAll(ctx, b, key)
	assert.ErrorIs(t, err, bucket.ErrNotFound)
	assert.Empty(t, keysOf(t, b, "", ""))
}

func replacement(t *testing.T, b bucket.Bucket) {
	replace := func(old, body string) error { return b.Replace(t.Context(), "key", []byte(old), []byte(body)) }
	require.ErrorIs(t, replace("first", "second"), bucket.ErrNotFound)
	require.NoError(t, b.Create(t.Context(), "key", []byte("first")))
	require.NoError(t, replace("first", "second"))
	require.ErrorIs(t, replace("first", "third"), bucket.ErrExists)
	got, err := bucket.ReadAll(t.Context(), b, "key")
	require.NoError(t, err)
	assert.Equal(t, "second", string(got))
}

func ranges(t *testing.T, b bucket.Bucket) {
	require.NoError(t, b.Create(t.Context(), "digits", []byte("0123456789")))
	get := func(key string, offset, length int64) (string, error) {
		body, err := b.Get(t.Context(), key, offset, length)
		if err != nil {
			return "", err
		}
		defer body.Close()
		data, err := io.ReadAll(body)
		return string(data), err
	}
	for _, c := range []struct {
		offset, length int64
		want           string
		err            error
	}{
		{offset: 0, length: 10, want: "0123456789"},
		{offset: 3, length: 4, want: "3456"},
		{offset: 9, length: 1, want: "9"},
		{offset: 7, length: bucket.ToEnd, want: "789"},
		{offset: 4, length: 0},
		{offset: 8, length: 3, err: bucket.ErrTooShort},
		{offset: 10, length: 1, err: bucket.ErrTooShort},
		{offset: 11, length: bucket.ToEnd, err: bucket.ErrTooShort},
	} {
		got, err := get("digits", c.offset, c.length)
		require.ErrorIs(t, err, c.err, "%+v", c)
		assert.Equal(t, c.want, got)
	}
	_, err := get("absent", 3, 4)
	assert.ErrorIs(t, err, bucket.ErrNotFound)
}

func shortBody(t *testing.T, b bucket.Bucket) {
	require.Error(t, b.Put(t.Context(), "short", bytes.NewReader([]byte("abc")), 4))
	assert.Empty(t, keysOf(t, b, "", ""))
}

func racingCreators(t *testing.T, b bucket.Bucket) {
	for race := range 20 {
		key := fmt.Sprint("race/", race)
		results := make([]error, 8)
		var racers sync.WaitGroup
		for i := range results {
			racers.Go(func() { results[i] = b.Create(t.Context(), key, []byte{byte(i)}) })
		}
		racers.Wait()
		var winners []byte
		for i, err := range results {
			if !errors.Is(err, bucket.ErrExists) {
				require.NoError(t, err)
				winners = append(winners, byte(i))
			}
		}
		content, err := bucket.ReadAll(t.Context(), b, key)
		require.NoError(t, err)
		require.Equal(t, content, winners)
	}
}

func listingOrder(t *testing.T, b bucket.Bucket) {
	keys := []string{"a-b", "a/b/c", "a/b0", "a/c", "a0", "b"}
	for _, key := range keys {
		require.NoError(t, b.Create(t.Context(), key, []byte("x")))
	}
	assert.Equal(t, keys, keysOf(t, b, "", ""))
	assert.Equal(t, keys[:5], keysOf(t, b, "a", ""))
	assert.Equal(t, keys[1:4], keysOf(t, b, "a/", ""))
	assert.Equal(t, keys[1:3], keysOf(t, b, "a/b", ""))
	assert.Equal(t, keys[2:4], keysOf(t, b, "a/", "a/b/c"))
	assert.Equal(t, keys[3:], keysOf(t, b, "", "a/bz"))
	assert.Empty(t, keysOf(t, b, "c/", ""))
	assert.Equal(t, []string{"c"}, keysOf(t, bucket.WithPrefix(b, "a/"), "", "b0"))
}

// longListing has more objects than one page of S3's holds.
func longListing(t *testing.T, b bucket.Bucket) {
	keys := make([]string, 1050)
	var writers errgroup.Group
	writers.SetLimit(32)
	for i := range keys {
		keys[i] = fmt.Sprintf("many/%04d", i)
		writers.Go(func() error { return b.Create(t.Context(), keys[i], []byte("x")) })
	}
	require.NoError(t, writers.Wait())
	assert.Equal(t, keys, keysOf(t, b, "many/", ""))
	require.NoError(t, b.Delete(t.Context(), keys[1:]...))
	assert.Equal(t, keys[:1], keysOf(t, b, "", ""))
}

// largeObject is larger than one part of an upload to S3.
func largeObject(t *testing.T, b bucket.Bucket) {
	content := make([]byte, 33<<20+17)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It never fails.
	require.NoError(t, bucket.PutBytes(t.Context(), b, "large", content))
	got := make([]byte, len(content)-5)
	require.NoError(t, bucket.ReadAt(t.Context(), b, "large", got, 5))
	assert.True(t, bytes.Equal(content[5:], got))
	require.NoError(t, b.Delete(t.Context(), "large"))
}

func endedContext(t *testing.T, b bucket.Bucket) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := bucket.ReadAll(ctx, b, "absent")
	assert.ErrorIs(t, err, context.Canceled)
	assert.NotErrorIs(t, err, bucket.ErrNotFound)
	_, err = bucket.ListAll(ctx, b, "")
	assert.ErrorIs(t, err, context.Canceled)
	assert.ErrorIs(t, b.Create(ctx, "key", nil), context.Canceled)
}

func firstStartCheck(t *testing.T, b bucket.Bucket) {
	require.NoError(t, bucket.Check(t.Context(), b))
	assert.Empty(t, keysOf(t, b, "", ""))
}
