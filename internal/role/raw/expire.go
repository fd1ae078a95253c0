package raw

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/oklog/ulid/v2"
	"github.com/prometheus/prometheus/tsdb"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// expired returns the blocks after which others cover a whole retention. Times that no block covers do not count.
//
// The TSDB goes by the newest block alone. So one block from a clock that was a year ahead for a few hours would have all the
// real ones deleted. By this rule it costs as many hours of the oldest samples. A store that was down keeps its past that much longer.
func expired(blocks []tsdb.BlockMeta, retention time.Duration) map[ulid.ULID]struct{} {
	spans := make([]pane.Span, len(blocks))
	for i, b := range blocks {
		spans[i] = pane.Span{From: b.MinTime, To: b.MaxTime - 1}
	}
	covered, doomed := pane.Set(spans...), map[ulid.ULID]struct{}{}
	for _, b := range blocks {
		later := covered.Intersect(pane.Set(pane.Span{From: b.MaxTime, To: rawclient.EndOfTime}))
		if b.Compaction.Deletable || later.Length() >= retention.Milliseconds() {
			doomed[b.ULID] = struct{}{}
		}
	}
	return doomed
}

// expiring returns the TSDB's option BlocksToDelete.
func expiring(retention time.Duration) tsdb.BlocksToDeleteFunc {
	return func(blocks []*tsdb.Block) map[ulid.ULID]struct{} {
		metas := make([]tsdb.BlockMeta, len(blocks))
		for i, b := range blocks {
			metas[i] = b.Meta()
		}
		return expired(metas, retention)
	}
}

// deleteExpired deletes the blocks of a closed TSDB that it would delete itself on opening.
// It writes nothing, so it frees a disk that is too full for the TSDB to open.
func deleteExpired(dir string, retention time.Duration) error {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var blocks []tsdb.BlockMeta
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		if filepath.Ext(path) == doomedSuffix {
			err = errors.Join(err, os.RemoveAll(path))
		} else if meta, ok := readBlock(path); ok {
			blocks = append(blocks, meta)
		}
	}
	for id := range expired(blocks, retention) {
		// Half a block under its own name would keep the TSDB from opening.
		path := filepath.Join(dir, id.String())
		err = errors.Join(err, os.Rename(path, path+doomedSuffix), os.RemoveAll(path+doomedSuffix))
	}
	return err
}

// doomedSuffix is what the TSDB adds to the name of a block that it is deleting.
const doomedSuffix = ".tmp-for-deletion"

// readBlock is false for anything but a block that can be read. The TSDB deals with the rest.
func readBlock(path string) (meta tsdb.BlockMeta, _ bool) {
	if _, err := ulid.ParseStrict(filepath.Base(path)); err != nil {
		return meta, false
	}
	data, err := os.ReadFile(filepath.Join(path, "meta.json"))
	ok := err == nil && json.Unmarshal(data, &meta) == nil
	return meta, ok
}
