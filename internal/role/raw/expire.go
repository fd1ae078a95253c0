package raw

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/oklog/ulid/v2"
	"github.com/prometheus/prometheus/tsdb"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// expired returns the blocks after which others cover a whole retention. Times that no block covers do not count, and nor does the future.
//
// The TSDB goes by the newest block alone. So one block that is dated far ahead, or comes from a clock that was, would have all
// the real ones deleted. By this rule it costs at most as many hours as it spans. A store that was down keeps its past that much longer.
func expired(blocks []tsdb.BlockMeta, retention time.Duration) map[ulid.ULID]struct{} {
	spans := make([]pane.Span, len(blocks))
	for i, b := range blocks {
		spans[i] = pane.Span{From: b.MinTime, To: b.MaxTime - 1}
	}
	covered, doomed, now := pane.Set(spans...), map[ulid.ULID]struct{}{}, time.Now().UnixMilli()
	for _, b := range blocks {
		later := covered.Intersect(pane.Set(pane.Span{From: b.MaxTime, To: now}))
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
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == doomedSuffix {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, entry.Name())))
		}
	}
	blocks, unlisted := listBlocks(dir)
	doomed := expired(slices.Collect(maps.Values(blocks)), retention)
	for path, meta := range blocks {
		if _, ok := doomed[meta.ULID]; ok {
			// Half a block under its own name would keep the TSDB from opening.
			err = errors.Join(err, os.Rename(path, path+doomedSuffix), os.RemoveAll(path+doomedSuffix))
		}
	}
	return errors.Join(err, unlisted)
}

// doomedSuffix is what the TSDB adds to the name of a block that it is deleting.
const doomedSuffix = ".tmp-for-deletion"

// listBlocks returns the blocks of a TSDB by their paths. After an error it has those that could be read.
func listBlocks(dir string) (map[string]tsdb.BlockMeta, error) {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	blocks := map[string]tsdb.BlockMeta{}
	for _, entry := range entries {
		if _, other := ulid.ParseStrict(entry.Name()); other != nil || !entry.IsDir() {
			continue
		}
		path := filepath.Join(dir, entry.Name())
		if meta, _, unread := readMeta(filepath.Join(path, "meta.json")); unread != nil {
			err = errors.Join(err, fmt.Errorf("the block %s cannot be read; mend it, or move it away and go without its samples: %w", path, unread))
		} else {
			blocks[path] = meta
		}
	}
	return blocks, err
}

func readMeta(path string) (meta tsdb.BlockMeta, data []byte, err error) {
	if data, err = os.ReadFile(path); err == nil {
		err = json.Unmarshal(data, &meta)
	}
	return meta, data, err
}
