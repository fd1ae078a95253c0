package objectlog_test

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// version1 returns a store, or its backup, as version 1 of the format wrote it. It has "a" in a checkpoint, then "b",
// a gap, and "c" of a later epoch. The files must never be written again.
func version1(t testing.TB, what string) *buckettest.Memory {
	text, err := os.ReadFile("testdata/version1-" + what + ".json")
	require.NoError(t, err)
	var objects map[string][]byte
	require.NoError(t, json.Unmarshal(text, &objects))
	memory := buckettest.NewMemory()
	for key, object := range objects {
		require.NoError(t, memory.Create(t.Context(), key, object))
	}
	return memory
}

func TestVersion1StillOpens(t *testing.T) {
	o := mustTake(t, version1(t, "store"))
	assert.Equal(t, []string{"a", "b", "c"}, o.texts())
	assert.Equal(t, "a block is missing", o.onlyGap(t, objectlog.Damaged).Detail)
	assert.Equal(t, []string{"a", "b", "c"}, restored(t, version1(t, "backup"), replace).texts())
}

func TestABackupHasTheVersionOfItsStoresNewestManifest(t *testing.T) {
	memory := version1(t, "store")
	versionOfBackup := func() byte {
		store, err := objectlog.Open(t.Context(), memory)
		require.NoError(t, err)
		backup := buckettest.NewMemory()
		_, err = store.Backup(t.Context(), backup, nil)
		require.NoError(t, err)
		assert.Equal(t, []string{"a", "b", "c"}, restored(t, backup, replace).texts())
		return withoutChecksum(t, backup, "backup")[4]
	}
	require.EqualValues(t, 1, versionOfBackup())
	mustTake(t, memory).Close()
	require.EqualValues(t, 3, versionOfBackup(), "this release has served one of its logs")
}

// enveloped returns the keys of the objects that this package reads, which a Machine's are not.
func enveloped(memory *buckettest.Memory) []string {
	return slices.DeleteFunc(memory.Keys(""), func(key string) bool {
		return strings.Contains(key, "/data/") || strings.Contains(key, "/catalog/")
	})
}

func withoutChecksum(t testing.TB, b bucket.Bucket, key string) []byte {
	object, err := bucket.ReadAll(t.Context(), b, key)
	require.NoError(t, err)
	return object[:len(object)-4]
}

func putWithChecksum(t testing.TB, b bucket.Bucket, key string, content []byte) {
	object := binary.BigEndian.AppendUint32(slices.Clone(content), durable.Checksum(content))
	require.NoError(t, bucket.PutBytes(t.Context(), b, key, object))
}

func TestNoFlippedBitLosesARecordInSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sound := version1(t, "store")
		for _, key := range enveloped(sound) {
			for offset := range len(withoutChecksum(t, sound, key)) + 4 {
				memory := sound.Clone()
				memory.Damage(key, offset)
				o, err := takeLog(t.Context(), memory, 0, objectlog.Options{})
				if key == "store" {
					require.ErrorIs(t, err, objectlog.ErrDamaged)
					continue
				}
				require.NoError(t, err, key)
				o.Close()
				if len(o.Applied().Gaps) == 1 {
					require.Equal(t, []string{"a", "b", "c"}, o.texts(), "%s at %d", key, offset)
				}
			}
		}
	})
}

func TestALaterVersionIsRefusedAndIsNoGap(t *testing.T) {
	sound := version1(t, "store")
	for _, key := range slices.Concat([]string{"store"}, sound.Keys("/0/manifest/")[:1], sound.Keys("/0/segment/")) {
		memory := sound.Clone()
		content := withoutChecksum(t, memory, key)
		content[4] = 2
		if strings.Contains(key, "/manifest/") {
			content[4] = 4
		}
		putWithChecksum(t, memory, key, content)
		_, err := takeLog(t.Context(), memory, 0, objectlog.Options{})
		require.ErrorContains(t, err, fmt.Sprintf("format version %d is unknown", content[4]))

		content[4] = 1
		putWithChecksum(t, memory, key, content)
		assert.Equal(t, []string{"a", "b", "c"}, mustTake(t, memory).texts())
	}
}

// useIfItOpens checks that a log which opens also keeps what it then acknowledges.
func useIfItOpens(t *testing.T, memory *buckettest.Memory) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	o, err := takeLog(ctx, buckettest.NewFaulty(memory, buckettest.Latency(time.Second)), 0, objectlog.Options{})
	if err != nil {
		return
	}
	defer o.Close()
	for _, it := range o.all() {
		_, _ = o.Check(t.Context(), o.Position(it.ID))
	}
	_, err = o.tryWrite(t.Context(), "new")
	if err == nil {
		assert.Contains(t, mustTake(t, memory).texts(), "new")
	}
}

// FuzzStore replaces any one object of a store. The checksum is right, so that the content reaches its reader.
func FuzzStore(f *testing.F) {
	sound := version1(f, "store")
	keys := enveloped(sound)
	for index, key := range keys {
		f.Add(uint8(index), withoutChecksum(f, sound, key))
	}
	f.Fuzz(func(t *testing.T, index uint8, content []byte) {
		synctest.Test(t, func(t *testing.T) {
			memory := sound.Clone()
			putWithChecksum(t, memory, keys[int(index)%len(keys)], content)
			useIfItOpens(t, memory)
		})
	})
}

// FuzzRestore replaces a backup's mark, and that of an earlier try of the restore.
func FuzzRestore(f *testing.F) {
	sound, place := version1(f, "backup"), buckettest.NewMemory()
	full := buckettest.NewFaulty(place, when(buckettest.Put, "/logs/", buckettest.Fault{Err: bucket.ErrFull}))
	_, err := objectlog.Restore(f.Context(), sound, full, replace)
	require.ErrorIs(f, err, bucket.ErrFull)
	f.Add(withoutChecksum(f, sound, "backup"), withoutChecksum(f, place, "restoring"))
	f.Fuzz(func(t *testing.T, mark, earlierTry []byte) {
		synctest.Test(t, func(t *testing.T) {
			backup, place := sound.Clone(), buckettest.NewMemory()
			putWithChecksum(t, backup, "backup", mark)
			putWithChecksum(t, place, "restoring", earlierTry)
			_, err := objectlog.Restore(t.Context(), backup, place, replace)
			if err == nil {
				useIfItOpens(t, place)
			}
		})
	})
}
