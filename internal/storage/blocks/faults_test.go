package blocks

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
)

func TestEveryChangedByteFailsTheRead(t *testing.T) {
	sound := buckettest.NewMemory()
	s := newStore(t, sound)
	metas := write(t, s, floats("a", 1, 1, 2, 2), floats("b", 1, 1))
	twin := write(t, s, floats("a", 1, 4, 2, 8), floats("c", 1, 1))[0]
	for _, key := range metas[0].Keys() {
		if strings.HasSuffix(key, "meta.json") {
			continue
		}
		check := func(what string, harm func(*buckettest.Memory)) {
			harmed := sound.Clone()
			harm(harmed)
			s.Bucket = harmed
			_, err := readAll(t, cold(s), metas)
			assert.ErrorIs(t, err, ErrDamaged, "%s: %s", key, what)
			assert.ErrorContains(t, err, key)
			_, err = cold(s).Merge(t.Context(), metas)
			assert.ErrorIs(t, err, ErrDamaged, "%s: %s", key, what)
		}
		replace := func(data []byte) func(*buckettest.Memory) {
			return func(b *buckettest.Memory) { require.NoError(t, bucket.PutBytes(t.Context(), b, key, data)) }
		}
		data, err := bucket.ReadAll(t.Context(), sound, key)
		require.NoError(t, err)
		for i := range data {
			check(fmt.Sprint("byte ", i), func(b *buckettest.Memory) { b.Damage(key, i) })
			check(fmt.Sprint("cut at ", i), replace(data[:i]))
		}
		check("lost", func(b *buckettest.Memory) { b.Lose(key) })
		other, err := bucket.ReadAll(t.Context(), sound, strings.Replace(key, metas[0].ID, twin.ID, 1))
		require.NoError(t, err)
		check("another block's", replace(other))
	}
}

func FuzzADamagedBlockIsReadRightlyOrNotAtAll(f *testing.F) {
	shrink(f)
	sound := buckettest.NewMemory()
	s := newStore(f, sound)
	written := within(untidy(rand.New(rand.NewPCG(1, 1)), 60), -Window, -1)
	meta := write(f, s, written...)[0]
	want := lines(written)
	f.Add(uint8(0), uint32(9), []byte{0xff, 0xff, 0xff, 0xff}, int32(0))
	f.Add(uint8(1), uint32(pageBytes-1), []byte{1, 2}, int32(0))
	f.Add(uint8(1), uint32(0), []byte{}, int32(0))
	f.Add(uint8(1), uint32(0), []byte{}, int32(1<<30))
	f.Fuzz(func(t *testing.T, file uint8, offset uint32, patch []byte, moreSegments int32) {
		key := meta.Keys()[int(file)%len(meta.Keys())]
		data, err := bucket.ReadAll(t.Context(), sound, key)
		require.NoError(t, err)
		copy(data[int(offset)%len(data):], patch)
		harmed := cold(s)
		harmed.Bucket = sound.Clone()
		require.NoError(t, bucket.PutBytes(t.Context(), harmed.Bucket, key, data))
		described := meta
		described.Segments += int(moreSegments)
		got, err := readAll(t, harmed, []Meta{described})
		if err != nil {
			require.ErrorIs(t, err, ErrDamaged)
			return
		}
		require.Equal(t, want, lines(got))
	})
}

func TestANewerFormatIsRefused(t *testing.T) {
	s := newStore(t, buckettest.NewMemory())
	metas := write(t, s, floats("a", 1, 1))
	metas[0].Version = versionWithFull + 1
	_, err := readAll(t, s, metas)
	assert.ErrorContains(t, err, "has format 3")
}

// failEachRequest runs work with its first request failing, then its second, and so on until none is left to fail.
func failEachRequest(t *testing.T, s Store, work func(context.Context, Store) error) {
	for n := int64(1); ; n++ {
		var count atomic.Int64
		faulty := cold(s)
		faulty.Bucket = buckettest.NewFaulty(s.Bucket, func(buckettest.Request) buckettest.Fault {
			return buckettest.Fault{LoseReply: count.Add(1) == n}
		})
		hold := memory.New(1<<30).Open(memory.Query, func(error) {})
		err := work(memory.With(t.Context(), hold), faulty)
		require.Zero(t, hold.Bytes(), "request %d", n)
		left, _ := os.ReadDir(s.Scratch)
		require.Empty(t, left)
		if count.Load() < n {
			require.NoError(t, err)
			require.Greater(t, n, int64(4))
			return
		}
		require.ErrorIs(t, err, buckettest.ErrInjected, "request %d", n)
		require.NotErrorIs(t, err, ErrDamaged)
	}
}

func TestAnyFailedRequestFailsTheCallAndLeavesNothingHeld(t *testing.T) {
	shrink(t)
	s := newStore(t, buckettest.NewMemory())
	all := collect(tidy(4, 1000, 8))
	metas := slices.Concat(write(t, s, all...), write(t, s, all[:700]...))
	for name, work := range map[string]func(context.Context, Store) error{
		"write": func(ctx context.Context, s Store) error {
			_, err := s.Write(ctx, Window, each(all...))
			return err
		},
		"merge": func(ctx context.Context, s Store) error {
			_, err := s.Merge(ctx, metas)
			return err
		},
		"select": func(ctx context.Context, s Store) error {
			q := s.Querier(metas, earliest, latest)
			defer q.Close()
			_, err := drain(q.Select(ctx, true, nil, selector(t, `{host!~".*7",service=~"s1.*"}`)...))
			return err
		},
		"values": func(ctx context.Context, s Store) error {
			_, _, err := s.Querier(metas, earliest, latest).LabelValues(ctx, "service", nil, selector(t, `{host!~".*7"}`)...)
			return err
		},
		"names": func(ctx context.Context, s Store) error {
			_, _, err := s.Querier(metas, earliest, latest).LabelNames(ctx, nil, selector(t, `{host="h0001"}`)...)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) { failEachRequest(t, s, work) })
	}
}

func TestLookUpsReadNoChunks(t *testing.T) {
	b := buckettest.NewMemory()
	counted := buckettest.NewFaulty(b, nil)
	s := newStore(t, counted)
	metas := write(t, s, collect(tidy(30, 1000, 1))...)
	b.Lose(b.Keys("chunks")...)
	list := func(limit int) (found, requests int) {
		before := counted.Count(buckettest.Get)
		q := cold(s).Querier(metas, earliest, latest)
		defer q.Close()
		all, err := drain(q.Select(t.Context(), true, &storage.SelectHints{End: latest, Func: "series", Limit: limit}))
		require.NoError(t, err)
		return len(all), counted.Count(buckettest.Get) - before
	}
	found, forAll := list(0)
	assert.Equal(t, 30_000, found)
	found, forSome := list(100)
	assert.Equal(t, 100, found)
	assert.Less(t, forSome, forAll)

	q := s.Querier(metas, earliest, latest)
	defer q.Close()
	values, _, err := q.LabelValues(t.Context(), "host", nil, selector(t, `{service="s1"}`)...)
	require.NoError(t, err)
	assert.Len(t, values, 50)

	// A caller that forgets to ask the iterator still learns that it failed.
	set := q.Select(t.Context(), true, nil)
	require.True(t, set.Next())
	set.At().Iterator(nil)
	assert.False(t, set.Next())
	assert.ErrorIs(t, set.Err(), ErrDamaged)
}

func TestRangesAreJoinedAndReadInParallel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := buckettest.NewFaulty(buckettest.NewMemory(), nil)
		s := newStore(t, slow)
		metas := write(t, s, collect(tidy(20, 500, 120))...)
		slow.SetPlan(buckettest.Latency(2 * time.Second))
		for text, want := range map[string]struct{ series, requests int }{`m007`: {500, 9}, `{host="h0007"}`: {20, 28}} {
			began, before := time.Now(), slow.Count(buckettest.Get)
			q := cold(s).Querier(metas, earliest, latest)
			got, err := drain(q.Select(t.Context(), true, nil, selector(t, text)...))
			require.NoError(t, err)
			require.NoError(t, q.Close())
			assert.Len(t, got, want.series)
			assert.LessOrEqual(t, slow.Count(buckettest.Get)-before, want.requests, text)
			assert.LessOrEqual(t, time.Since(began), 8*time.Second, text)
		}
	})
}

func TestAReadOfAStalledBucketEndsWithItsContextOrItsQuerier(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stalled := buckettest.NewFaulty(buckettest.NewMemory(), nil)
		s := newStore(t, stalled)
		metas := write(t, s, floats("a", 1, 1, Window, 1, 2*Window, 1))
		stalled.Pause()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		q := s.Querier(metas, earliest, latest)
		set := q.Select(ctx, true, nil)
		q.Select(t.Context(), true, nil)
		synctest.Wait()
		_, err := drain(set)
		assert.ErrorIs(t, err, context.DeadlineExceeded)
		assert.NoError(t, q.Close())
	})
}

func TestAReadStaysWithinItsMemory(t *testing.T) {
	s := newStore(t, buckettest.NewMemory())
	metas, err := s.Write(t.Context(), Window, tidy(20, 200, 480))
	require.NoError(t, err)
	require.Greater(t, metas[0].Bytes, int64(4<<20))
	read := func() (int, error) {
		s.Cache = NewCache(100<<10, nil)
		hold := memory.New(2<<20).Open(memory.Query, func(error) {})
		q := s.Querier(metas, earliest, latest)
		defer q.Close()
		all, err := drain(q.Select(memory.With(t.Context(), hold), true, nil))
		assert.LessOrEqual(t, s.Cache.Bytes(), int64(100<<10))
		return len(all), err
	}
	_, err = read()
	assert.ErrorIs(t, err, memory.ErrShort)

	shrink(t)
	count, err := read()
	require.NoError(t, err)
	assert.Equal(t, 4000, count)
}

// brokenConnection fails as an HTTP client does if a reply ends within its headers.
type brokenConnection struct{ bucket.Bucket }

func (brokenConnection) Get(context.Context, string, int64, int64) (io.ReadCloser, error) {
	return nil, io.ErrUnexpectedEOF
}

// A repair gives up whatever counts as damaged.
func TestABrokenConnectionIsNoDamage(t *testing.T) {
	s := newStore(t, buckettest.NewMemory())
	metas := write(t, s, floats("a", 1, 1))
	s.Bucket = brokenConnection{s.Bucket}
	_, err := readAll(t, s, metas)
	require.Error(t, err)
	assert.NotErrorIs(t, err, ErrDamaged)
}

// A node that starts on a full disk cannot make that folder.
func TestAWriteMakesItsScratchFolder(t *testing.T) {
	s := newStore(t, buckettest.NewMemory())
	s.Scratch += "/absent"
	assert.Len(t, write(t, s, floats("a", 1, 1)), 1)
}

// Prometheus asks for the next matcher's postings after a failure, and those may lie in the same page.
func TestTwoMatchersThatMeetOneDamagedPageNameTheDamage(t *testing.T) {
	sound := buckettest.NewMemory()
	s := newStore(t, sound)
	metas := write(t, s, collect(tidy(60, 100, 1))...)
	for at := 0; at < int(metas[0].IndexBytes); at += pageBytes {
		harmed := sound.Clone()
		harmed.Damage(metas[0].key(indexFile), at)
		s.Bucket = harmed
		q := cold(s).Querier(metas, earliest, latest)
		_, err := drain(q.Select(t.Context(), true, nil, selector(t, `{__name__=~".+", host=~".+", service=~".+"}`)...))
		require.NoError(t, q.Close())
		if err != nil {
			assert.ErrorIs(t, err, ErrDamaged)
		}
	}
}
