package objectlog

import (
	"bytes"
	"context"
	"io"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
)

// breaking is a bucket whose replies break off after some bytes.
type breaking struct {
	bucket.Bucket
	after int
}

func (b breaking) Get(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	body, err := b.Bucket.Get(ctx, key, offset, length)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	data, err := io.ReadAll(body)
	if len(data) <= b.after {
		return io.NopCloser(bytes.NewReader(data)), err
	}
	return io.NopCloser(io.MultiReader(bytes.NewReader(data[:b.after]), iotest.ErrReader(io.ErrUnexpectedEOF))), err
}

// A large merge makes thousands of reads, and would seldom end if any broken reply failed it.
func TestAReadGoesOnWhereItsReplyBrokeOff(t *testing.T) {
	const content = "abcdefghijklmnopqrstuvwxyz"
	objects := buckettest.NewMemory()
	require.NoError(t, objects.Create(t.Context(), "key", []byte(content)))
	read := func(breakAfter int, length int64) (string, error) {
		body, err := openStream(t.Context(), breaking{objects, breakAfter}, "key", 1, length)
		require.NoError(t, err)
		defer body.Close()
		data, err := io.ReadAll(body)
		return string(data), err
	}
	for length, want := range map[int64]string{20: content[1:21], bucket.ToEnd: content[1:]} {
		got, err := read(2, length)
		assert.NoError(t, err)
		assert.Equal(t, want, got)
	}
	_, err := read(0, 20)
	assert.ErrorIs(t, err, io.ErrUnexpectedEOF, "a read that makes no progress must end")
}
