package raw

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// The TSDB's logs keep a record whole or not at all, but only samples of one kind that are in order, and not too many, share one.
// Any other write is first synced to a file of its own, and a start finishes it before anything reads the store.
// The file has only samples that the store has admitted, so finishing it again changes nothing.

// redoName is the folder of those files, in the TSDB's directory. Each is a CRC-32C, and the Remote Write body that it covers.
const redoName = "redo"

// secure makes sure that series are stored whole, if any of their samples is.
func (w *write) secure(series []rawclient.Series) error {
	if !w.limited { // a marker, which is one sample, or a write that has its file
		return nil
	}
	dir := filepath.Join(w.db.Dir(), redoName)
	file, err := os.CreateTemp(dir, "")
	if err == nil {
		w.redo = file.Name()
		body := rawclient.Encode(series)
		_, err = file.Write(binary.BigEndian.AppendUint32(nil, durable.Checksum(body)))
		if err == nil {
			_, err = file.Write(body)
		}
		err = errors.Join(err, file.Sync(), file.Close(), durable.Sync(dir))
	}
	if err != nil {
		w.dropRedo()
		return fmt.Errorf("the raw store's disk failed, and writes resume once it works: %w", err)
	}
	return nil
}

// dropRedo is called once the logs have all of the write on disk, or none of it. A file that stays only costs the next start some time.
func (w *write) dropRedo() {
	if w.redo != "" {
		_ = os.Remove(w.redo)
		w.redo = ""
	}
}

// redo finishes the writes that a crash or a failure of the disk cut short. Nobody else may be using the database yet.
func (db *database) redo(ctx context.Context) error {
	dir := filepath.Join(db.Dir(), redoName)
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return err
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		// A write that ends the process, as for lack of memory, must not keep the store from starting for good.
		path, tried := filepath.Join(dir, entry.Name()), filepath.Join(dir, entry.Name()+"+")
		data, err := os.ReadFile(path)
		if err == nil {
			err = os.Rename(path, tried)
		}
		if err != nil {
			return err
		}
		if strings.HasSuffix(path, "+++") {
			err = errors.New("it has ended three starts")
		} else if err = db.finish(ctx, data); ctx.Err() != nil || db.logs.failure() != nil {
			return errors.Join(ctx.Err(), db.logs.failure(), os.Rename(tried, path))
		}
		if err != nil {
			db.log.Error("Cannot finish a write that was not acknowledged, so a part of it may show until it is sent again", "err", err)
		}
		if err := os.Remove(tried); err != nil {
			return err
		}
	}
	return nil
}

func (db *database) finish(ctx context.Context, file []byte) (err error) {
	if len(file) <= 4 || binary.BigEndian.Uint32(file) != durable.Checksum(file[4:]) {
		return nil // The write had not begun.
	}
	w := write{db: db, horizon: rawclient.EndOfTime}
	if w.series, err = remotewrite.Decode(file[4:]); err != nil {
		return err
	}
	if err := errors.Join(w.apply(ctx), db.logs.sync()); err != nil {
		return err
	}
	if crowding, _, _ := db.lateSamples.state(); crowding {
		return db.moveLate(ctx)
	}
	return nil
}

// mixesKinds reports whether series have both floats and histograms, or histograms with and without custom buckets.
func mixesKinds(series []rawclient.Series) bool {
	var floats, exponential, custom int
	for _, s := range series {
		for _, sample := range s.Samples {
			switch {
			case sample.H == nil:
				floats = 1
			case sample.H.UsesCustomBuckets():
				custom = 1
			default:
				exponential = 1
			}
		}
	}
	return floats+exponential+custom > 1
}
