package blocks

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
)

func TestASalvageLosesOnlyWhatLiesInADamagedPage(t *testing.T) {
	shrink(t)
	sound := buckettest.NewMemory()
	s := newStore(t, sound)
	written := collect(tidy(60, 100, 1))
	meta := write(t, s, written...)[0]
	values := map[string]float64{}
	for _, one := range written {
		values[one.Labels.String()] = one.Samples[0].F
	}
	lostTo := func(harm func(*buckettest.Memory)) int {
		harmed := sound.Clone()
		harm(harmed)
		s.Bucket = harmed
		lost, last := len(written), ""
		for one, err := range cold(s).Salvage(t.Context(), meta) {
			require.NoError(t, err)
			name := one.Labels.String()
			require.True(t, name > last && len(one.Samples) == 1 && one.Samples[0].F == values[name], name)
			last = name
			lost--
		}
		return lost
	}

	for _, key := range meta.Keys() {
		data, err := bucket.ReadAll(t.Context(), sound, key)
		require.NoError(t, err)
		// No entry or chunk takes under 16 bytes.
		most := pageBytes/16 + 1
		if !strings.HasSuffix(key, "index") && !strings.Contains(key, "chunks") {
			most = 0
			assert.Zero(t, lostTo(func(b *buckettest.Memory) { b.Lose(key) }), key)
		}
		for at := len(data) - 1; at >= 0; at -= pageBytes {
			lost := lostTo(func(b *buckettest.Memory) { b.Damage(key, at) })
			if key == meta.key(indexFile) && at < pageBytes {
				assert.Len(t, written, lost, "no series has a name without the symbols")
			} else {
				assert.LessOrEqual(t, lost, most, fmt.Sprint(key, " at ", at))
			}
		}
	}
	lost := lostTo(func(b *buckettest.Memory) { b.Lose(meta.key(1)) })
	assert.Positive(t, lost)
	assert.LessOrEqual(t, lost, segmentBytes/16+1)
}

func TestASalvageGivesUpAFileOnlyIfItIsUnreadable(t *testing.T) {
	sound := buckettest.NewMemory()
	s := newStore(t, sound)
	meta := write(t, s, collect(tidy(3, 3, 1))...)[0]
	salvageWith := func(failure error) error {
		s.Bucket = buckettest.NewFaulty(sound, func(r buckettest.Request) buckettest.Fault {
			if r.Key == meta.key(1) {
				return buckettest.Fault{Err: failure}
			}
			return buckettest.Fault{}
		})
		for _, err := range cold(s).Salvage(t.Context(), meta) {
			return err
		}
		return nil
	}
	assert.NoError(t, salvageWith(bucket.ErrUnreadable))
	assert.ErrorIs(t, salvageWith(buckettest.ErrInjected), buckettest.ErrInjected)
}
