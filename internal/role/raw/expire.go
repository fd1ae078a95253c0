package raw

import (
	"encoding/json"
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/oklog/ulid/v2"
	"github.com/prometheus/prometheus/tsdb"
)

// deleteExpired deletes the blocks of a closed TSDB that it would delete itself on opening: those that end a whole
// retention before the newest does. It writes nothing, so it frees a disk that is too full for the TSDB to open.
func deleteExpired(dir string, retention time.Duration) error {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	ends, newest := map[string]int64{}, int64(math.MinInt64)
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		if filepath.Ext(path) == doomedSuffix {
			err = errors.Join(err, os.RemoveAll(path))
		} else if end, ok := blockEnd(path); ok {
			ends[path], newest = end, max(newest, end)
		}
	}
	for path, end := range ends {
		if newest-end >= retention.Milliseconds() {
			// Half a block under its own name would keep the TSDB from opening.
			err = errors.Join(err, os.Rename(path, path+doomedSuffix), os.RemoveAll(path+doomedSuffix))
		}
	}
	return err
}

// doomedSuffix is what the TSDB adds to the name of a block that it is deleting.
const doomedSuffix = ".tmp-for-deletion"

// blockEnd is false for anything but a block that can be read. The TSDB deals with the rest.
func blockEnd(path string) (int64, bool) {
	if _, err := ulid.ParseStrict(filepath.Base(path)); err != nil {
		return 0, false
	}
	var meta tsdb.BlockMeta
	data, err := os.ReadFile(filepath.Join(path, "meta.json"))
	ok := err == nil && json.Unmarshal(data, &meta) == nil
	return meta.MaxTime, ok
}
