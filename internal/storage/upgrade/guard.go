package upgrade

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/prometheus/prometheus/tsdb/wlog"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/storage/blockimport"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/lookup"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// receiptFile, in the folder of an embedded store, says which store has its samples.
const receiptFile = "upgraded"

// ErrNeeded means that a store lacks what an earlier release has stored.
var ErrNeeded = errors.New("the upgrade from an earlier release has not been finished")

// Check fails with ErrNeeded if raw nodes with the data folders dirs must not serve, or make, the store in a bucket.
func Check(ctx context.Context, b bucket.Bucket, dirs ...string) error {
	unfinished, err := bucket.ListAll(ctx, b, objectlog.UpgradingDir)
	if err != nil {
		return err
	}
	if len(unfinished) > 0 {
		return fmt.Errorf("%w: run terrace upgrade again", ErrNeeded)
	}
	for _, dir := range dirs {
		err := checkReceipt(ctx, b, dir)
		if err != nil {
			return err
		}
	}
	return nil
}

func checkReceipt(ctx context.Context, b bucket.Bucket, dir string) error {
	var files lookup.Files
	if !blockimport.IsEmbedded(&files, dir) {
		return files.Err()
	}
	needed := fmt.Errorf("%w: %s has samples that the store lacks; run terrace upgrade with that folder and the controllers'", ErrNeeded, dir)
	store, err := objectlog.Open(ctx, b)
	if errors.Is(err, objectlog.ErrNoStore) {
		return needed
	}
	if err != nil {
		return err
	}
	wanted, err := receiptFor(dir, store.ID())
	if err != nil {
		return err
	}
	receipt, err := os.ReadFile(filepath.Join(dir, receiptFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if string(receipt) != wanted {
		return needed
	}
	return nil
}

// IsUntouched reports whether a folder has an embedded store that no upgrade has finished with, as a backup from before the first one does.
func IsUntouched(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, receiptFile))
	return blockimport.IsEmbedded(new(lookup.Files), dir) && errors.Is(err, fs.ErrNotExist)
}

// receiptFor changes if the earlier release runs on the folder again, since each start begins a segment of its log.
func receiptFor(dir string, store objectlog.StoreID) (string, error) {
	_, segment, err := wlog.Segments(filepath.Join(dir, "tsdb", "wal"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	return fmt.Sprintf("terrace-upgraded 1\nstore %s\nsegment %d\n", store, segment), nil
}

// writeReceipt passes over a folder that cannot be written, since no node can run there.
func writeReceipt(dir string, store objectlog.StoreID) error {
	receipt, err := receiptFor(dir, store)
	if err != nil {
		return err
	}
	err = durable.Replace(filepath.Join(dir, receiptFile), []byte(receipt), 0o644)
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) {
		return nil
	}
	return err
}

func markUnfinished(ctx context.Context, b bucket.Bucket) error {
	return bucket.PutBytes(ctx, b, objectlog.UpgradingDir+rand.Text(), []byte("terrace-upgrading 1\n"))
}

func markFinished(ctx context.Context, b bucket.Bucket) error {
	marks, err := bucket.ListAll(ctx, b, objectlog.UpgradingDir)
	if err != nil {
		return err
	}
	var keys []string
	for _, mark := range marks {
		keys = append(keys, mark.Key)
	}
	return b.Delete(ctx, keys...)
}
