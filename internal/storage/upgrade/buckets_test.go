package upgrade

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/oklog/ulid/v2"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/stretchr/testify/require"
)

func writeJSON(t *testing.T, path string, value any) {
	text, err := json.Marshal(value)
	require.NoError(t, err)
	if filepath.Ext(path) == ".gz" {
		var packed bytes.Buffer
		w := gzip.NewWriter(&packed)
		_, err = w.Write(text)
		require.NoError(t, err)
		require.NoError(t, w.Close())
		text = packed.Bytes()
	}
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o750))
	require.NoError(t, os.WriteFile(path, text, 0o600))
}

func TestAPartialCopyOfABucketIsFound(t *testing.T) {
	madeAt := func(hour int) ulid.ULID { return ulid.MustNew(uint64(hour)*uint64(time.Hour.Milliseconds()), nil) }
	expired, oldest, middle, uploaded, merged := madeAt(1), madeAt(24), madeAt(48), madeAt(72), madeAt(73)
	for name, c := range map[string]struct{ removed, problem string }{
		"whole":               {"nothing", ""},
		"a block in between":  {middle.String(), "lacks 1 block of its index, such as " + middle.String()},
		"a part of a block":   {middle.String() + "/meta.json", "lacks 1 block"},
		"the newest block":    {merged.String(), "uploaded block " + uploaded.String()},
		"the index of blocks": {"bucket-index.json.gz", "missing or out of date"},
	} {
		t.Run(name, func(t *testing.T) {
			ingester, bucket := runTSDB(t, t.TempDir()), t.TempDir()
			writeJSON(t, ingester+"/thanos.shipper.json", map[string]any{"uploaded": []ulid.ULID{uploaded}})
			for id, source := range map[ulid.ULID]ulid.ULID{oldest: oldest, middle: middle, merged: uploaded} {
				meta := tsdb.BlockMeta{ULID: id, Compaction: tsdb.BlockMetaCompaction{Sources: []ulid.ULID{source}}}
				writeJSON(t, filepath.Join(bucket, id.String(), "meta.json"), meta)
				writeJSON(t, filepath.Join(bucket, id.String(), "index"), nil)
			}
			writeJSON(t, bucket+"/bucket-index.json.gz", bucketIndex{
				Blocks:  []indexedBlock{{ID: expired}, {ID: oldest}, {ID: middle}, {ID: uploaded}},
				Deleted: []indexedBlock{{ID: expired}},
				Updated: uploaded.Timestamp().Unix(),
			})
			require.NoError(t, os.RemoveAll(filepath.Join(bucket, c.removed)))

			flaws, err := checkBuckets([]string{ingester, bucket})
			require.NoError(t, err)
			if c.problem == "" {
				require.Empty(t, flaws)
				return
			}
			require.NotEmpty(t, flaws)
			require.Contains(t, flaws[0].problem, c.problem)
		})
	}
}
