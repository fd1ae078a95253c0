package columns

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/execution/summary"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
)

// The format is described in docs/formats/columns.md.
const (
	magic      = "TRCT\x01"
	tileSuffix = ".tile"
	// flushers is how many summaries are written at once, to overlap their syncs.
	flushers = 4
)

// header returns what each file of s starts with. It names all that a pane depends on, so that a disk from
// another cluster, whose generations have the same numbers, is not believed.
func header(s *plan.Summary) []byte {
	meaning := plan.Summary{
		Kind: s.Kind, Input: s.Input, Local: s.Local, Grouping: s.Grouping, K: s.K, Leaders: s.Leaders, Scale: s.Scale, Grid: s.Grid, Reach: s.Reach,
	}
	text, _ := json.Marshal(meaning) // plain data always encodes
	digest := sha256.Sum256(text)
	return append([]byte(magic), digest[:16]...)
}

func (st *Store) dirOf(s *plan.Summary) string {
	return filepath.Join(st.dir, strconv.FormatUint(s.Key.Generation, 10), strconv.Itoa(s.Key.Summary))
}

func tileName(end int64) string { return strconv.FormatInt(end, 10) + tileSuffix }

// loadFiles reads a shelf's tiles, newest first, so that if the budget runs out it is the oldest that are lost.
// A file that is not loaded would go stale unseen, so the next flush removes it.
func (st *Store) loadFiles(sh *shelf) {
	dir := st.dirOf(sh.summary)
	files, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		st.log.Warn("cannot list saved panes, which will be rebuilt", "dir", dir, "err", err)
		sh.mu.Lock()
		sh.unlisted = true
		sh.mu.Unlock()
		return
	}
	var ends []int64
	for _, file := range files {
		if end, err := strconv.ParseInt(strings.TrimSuffix(file.Name(), tileSuffix), 10, 64); err == nil && file.Name() == tileName(end) {
			ends = append(ends, end)
		} else {
			_ = os.Remove(filepath.Join(dir, file.Name())) // left by a crash in mid-write, and never read
		}
	}
	slices.Sort(ends)
	for _, end := range slices.Backward(ends) {
		path := filepath.Join(dir, tileName(end))
		if err := sh.loadTile(path, end); err != nil {
			st.log.Warn("cannot use saved panes, which will be rebuilt", "file", path, "err", err)
			sh.markDirty(end)
		}
	}
}

func (sh *shelf) loadTile(path string, end int64) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	n := len(data) - crc32.Size
	if n < 0 || durable.Checksum(data[:n]) != binary.LittleEndian.Uint32(data[n:]) {
		return errors.New("the checksum does not match")
	}
	body, ok := bytes.CutPrefix(data[:n], header(sh.summary))
	if !ok {
		return errors.New("the file is of another format version or another summary")
	}
	if summary.OfFirstRelease(body) {
		return errors.New("the file is from a release that could add native histograms into the wrong buckets")
	}
	var b summary.Block
	if err := b.UnmarshalBinary(body); err != nil {
		return err
	}
	if len(b.Times) == 0 || ceil(b.Times[0], sh.width) != end || b.Times[len(b.Times)-1] > end {
		return errors.New("the file holds other times than its name says")
	}
	sh.noteFile(end, data)
	return sh.put([][]*summary.Block{{&b}}, false)
}

// Checksums identify the files of a summary, by the ends of their tiles. A file may be whole and yet older than it should be:
// after a folder was copied file by file, or a disk dropped a write.
type Checksums map[int64]uint32

// noteFile records what a tile's file holds. Nil says that there is none.
func (sh *shelf) noteFile(end int64, data []byte) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if delete(sh.checksums, end); data != nil {
		sh.checksums[end] = binary.LittleEndian.Uint32(data[len(data)-crc32.Size:])
	}
}

// Saved returns the checksums of a summary's files, as they were loaded or last flushed.
func (st *Store) Saved(key pane.Key) Checksums {
	sh := st.shelf(key)
	if sh == nil {
		return nil
	}
	sh.mu.Lock()
	defer sh.mu.Unlock()
	return maps.Clone(sh.checksums)
}

// Unlike returns the snapped spans of a loaded summary whose files are not those that Saved once described.
func (st *Store) Unlike(key pane.Key, saved Checksums) (spans pane.Spans) {
	sh := st.shelf(key)
	for end, checksum := range st.Saved(key) {
		if was, listed := saved[end]; !listed || was != checksum {
			spans = spans.Union(pane.Set(sh.summary.Grid.Snap(pane.Span{From: end - sh.width + 1, To: end})))
		}
	}
	return spans
}

func (sh *shelf) markDirty(ends ...int64) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	for _, end := range ends {
		sh.dirty[end] = true
	}
}

// Flush writes the tiles that changed. After it succeeds, a reopened store holds each pane of the summaries
// loaded or put so far at least as new as at the call, or not at all. After it fails, the next one tries again.
func (st *Store) Flush() error {
	// The keys are listed and not the shelves, so that one which is dropped meanwhile is freed.
	st.mu.RLock()
	keys := slices.Collect(maps.Keys(st.shelves))
	st.mu.RUnlock()
	var group errgroup.Group
	group.SetLimit(flushers)
	for _, key := range keys {
		if sh := st.shelf(key); sh != nil {
			group.Go(func() error { return st.flush(sh) })
		}
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("save panes: %w", err)
	}
	return nil
}

func (st *Store) flush(sh *shelf) error {
	sh.load.Do(func() { st.loadFiles(sh) })
	sh.disk.Lock()
	defer sh.disk.Unlock()
	if sh.dropped {
		return nil
	}
	sh.mu.Lock()
	snap, unlisted, ends := sh.snapshot.Load(), sh.unlisted, slices.Sorted(maps.Keys(sh.dirty))
	clear(sh.dirty)
	sh.mu.Unlock()
	if len(ends) == 0 && !unlisted {
		return nil
	}
	if err := st.writeTiles(sh, snap, ends, unlisted); err != nil {
		sh.markDirty(ends...)
		return err
	}
	sh.mu.Lock()
	defer sh.mu.Unlock()
	sh.unlisted = false
	return nil
}

func (st *Store) writeTiles(sh *shelf, snap *snapshot, ends []int64, afresh bool) error {
	dir := st.dirOf(sh.summary)
	if afresh {
		if err := os.RemoveAll(dir); err != nil {
			return err
		}
	}
	// A new directory needs no sync of its own: if a crash takes it, its panes are simply not held.
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return err
	}
	var errs []error
	for _, end := range ends {
		path := filepath.Join(dir, tileName(end))
		sh.noteFile(end, nil)
		if at, held := snap.search(end); held {
			errs = append(errs, sh.writeTile(path, snap.tiles[at]))
		} else if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
			errs = append(errs, err)
		}
	}
	if afresh {
		errs = append(errs, durable.Sync(filepath.Dir(dir)))
	}
	return errors.Join(append(errs, durable.Sync(dir))...)
}

func (sh *shelf) writeTile(path string, t *tile) error {
	s := sh.summary
	times, panes := make([]int64, len(t.panes)), make([]summary.Pane, len(t.panes))
	for i, e := range t.panes {
		times[i], panes[i] = e.time, *e.pane
	}
	keys := t.dictionary.published.Load().keys
	if ranked(s) {
		var to []int32
		keys, to = inUse(keys, t.used)
		for i, p := range panes {
			panes[i] = renumber(p, to)
		}
	}
	data, err := summary.NewBlock(s, times, keys, panes).AppendBinary(header(s))
	if err != nil {
		return err
	}
	data = binary.LittleEndian.AppendUint32(data, durable.Checksum(data))
	sh.noteFile(t.end, data)
	return renameio.WriteFile(path, data, 0o600, renameio.WithTempDir(filepath.Dir(path)))
}

func (st *Store) removeGenerations(keep func(generation uint64) bool) {
	dirs, err := os.ReadDir(st.dir)
	for _, dir := range dirs {
		if generation, bad := strconv.ParseUint(dir.Name(), 10, 64); bad == nil && !keep(generation) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(st.dir, dir.Name())))
		}
	}
	if err != nil {
		st.log.Warn("cannot remove the panes of a retired generation", "dir", st.dir, "err", err)
	}
}
