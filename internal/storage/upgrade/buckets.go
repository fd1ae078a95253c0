package upgrade

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/oklog/ulid/v2"
	"github.com/prometheus/prometheus/tsdb"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/storage/lookup"
)

// Cortex keeps two lists of the blocks in a bucket. An ingester lists those that it has uploaded and still holds, and
// the compactor lists all of them every 15 minutes, in the bucket's index. Between them they show a partial copy.

// indexSlack is how long a block may be missing from the index. Its ingester lists it for at least 8 hours.
const indexSlack = 6 * time.Hour

type uploads struct {
	Uploaded []ulid.ULID `json:"uploaded"`
}

type bucketIndex struct {
	Blocks  []indexedBlock `json:"blocks"`
	Deleted []indexedBlock `json:"block_deletion_marks"`
	// Updated is in Unix seconds.
	Updated int64 `json:"updated_at"`
}

type indexedBlock struct {
	ID      ulid.ULID `json:"block_id"`
	MinTime int64     `json:"min_time"`
	MaxTime int64     `json:"max_time"`
}

// checkBuckets returns a flaw for each of Cortex's lists that names a block which the folders lack.
func checkBuckets(folders []string) (flaws []flaw, _ error) {
	var files lookup.Files
	isIngester := func(dir string) bool { return files.Exists(dir, "wal") }
	// inBuckets also has the blocks that were merged into one that is there.
	inBuckets := map[ulid.ULID]bool{}
	made := map[string][]time.Time{}
	for _, dir := range slices.DeleteFunc(slices.Clone(folders), isIngester) {
		blocks, err := wholeBlocks(&files, dir)
		if err != nil {
			return nil, err
		}
		for _, block := range blocks {
			for _, id := range append(block.Compaction.Sources, block.ULID) {
				inBuckets[id] = true
				made[dir] = append(made[dir], id.Timestamp())
			}
			for _, parent := range block.Compaction.Parents {
				inBuckets[parent.ULID] = true
			}
		}
	}
	for _, dir := range folders {
		if isIngester(dir) {
			flaws = append(flaws, checkUploads(dir, inBuckets)...)
		} else {
			flaws = append(flaws, checkIndex(dir, made[dir], inBuckets)...)
		}
	}
	return flaws, files.Err()
}

func wholeBlocks(files *lookup.Files, dir string) (blocks []tsdb.BlockMeta, _ error) {
	paths, err := subfolders(files, dir)
	if err != nil {
		return nil, err
	}
	for _, path := range paths {
		if !isWholeBlock(files, path) {
			continue
		}
		var meta tsdb.BlockMeta
		err := readJSON(filepath.Join(path, "meta.json"), &meta)
		if err != nil {
			return nil, err
		}
		blocks = append(blocks, meta)
	}
	return blocks, nil
}

func checkUploads(dir string, inBuckets map[ulid.ULID]bool) []flaw {
	var list uploads
	err := readJSON(filepath.Join(dir, "thanos.shipper.json"), &list)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return partialBucket(err.Error(), allUntilNow())
	}
	for _, id := range list.Uploaded {
		if !inBuckets[id] {
			return partialBucket(fmt.Sprintf("%s uploaded block %s, which is in no bucket that was given", dir, id), allUntilNow())
		}
	}
	return nil
}

// checkIndex is given the times at which the bucket's blocks were made. There is at least one.
func checkIndex(dir string, made []time.Time, inBuckets map[ulid.ULID]bool) []flaw {
	// A bucket has no index until the compactor first meets it.
	index := bucketIndex{Updated: slices.MinFunc(made, time.Time.Compare).Unix()}
	path := filepath.Join(dir, "bucket-index.json.gz")
	err := readJSON(path, &index)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return partialBucket(err.Error(), allUntilNow())
	}
	newest := slices.MaxFunc(made, time.Time.Compare)
	if newest.Sub(time.Unix(index.Updated, 0)) > indexSlack {
		return partialBucket(path+" is missing or out of date, so blocks may be missing too", allUntilNow())
	}
	missing := slices.DeleteFunc(index.Blocks, func(block indexedBlock) bool {
		deleted := slices.ContainsFunc(index.Deleted, func(mark indexedBlock) bool { return mark.ID == block.ID })
		return deleted || inBuckets[block.ID]
	})
	if len(missing) == 0 {
		return nil
	}
	lacks := pane.Span{From: missing[0].MinTime, To: missing[0].MaxTime}
	for _, block := range missing {
		lacks = pane.Span{From: min(lacks.From, block.MinTime), To: max(lacks.To, block.MaxTime)}
	}
	return partialBucket(fmt.Sprintf("%s lacks %s of its index, such as %s", dir, english.Plural(len(missing), "block", "blocks"), missing[0].ID), lacks)
}

func partialBucket(problem string, lacks pane.Span) []flaw {
	return []flaw{{problem: problem, remedy: "give a whole copy of each ring's bucket, made after Cortex stopped", lacks: &lacks}}
}

// readJSON inflates a file whose name ends in .gz.
func readJSON(path string, into any) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var text io.Reader = file
	if filepath.Ext(path) == ".gz" {
		text, err = gzip.NewReader(file)
	}
	if err == nil {
		err = json.NewDecoder(text).Decode(into)
	}
	if err != nil {
		return fmt.Errorf("%s cannot be read: %w", path, err)
	}
	return nil
}
