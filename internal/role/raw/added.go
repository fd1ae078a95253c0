package raw

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/oklog/ulid/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/statefile"
)

// A block that is put beside the store's own is a direct write too. A clean stop records which blocks are its own,
// and the next start lists the sources of any others.

func blocksFile(dir string) statefile.File[[]string] {
	return statefile.File[[]string](filepath.Join(dir, "blocks"))
}

func blockNames(dir string) (map[string]tsdb.BlockMeta, error) {
	byPath, err := listBlocks(filepath.Join(dir, "tsdb"))
	byName := map[string]tsdb.BlockMeta{}
	for path, meta := range byPath {
		byName[filepath.Base(path)] = meta
	}
	return byName, err
}

// ownBlocks has the names of the blocks that were there at the start, and of those made since from nothing else.
type ownBlocks struct{ names sync.Map }

func (o *ownBlocks) has(path string) bool {
	_, own := o.names.Load(filepath.Base(path))
	return own
}

func (o *ownBlocks) add(blocks []ulid.ULID, parents []string) {
	for _, id := range blocks {
		if !slices.ContainsFunc(parents, func(path string) bool { return !o.has(path) }) {
			o.names.Store(id.String(), true)
		}
	}
}

func findOwnBlocks(dir string) *ownBlocks {
	own := &ownBlocks{}
	blocks, _ := blockNames(dir) // opening the store reports what is wrong
	for name := range blocks {
		own.names.Store(name, true)
	}
	return own
}

// record is called once the store has closed.
func (o *ownBlocks) record(dir string) error {
	blocks, err := blockNames(dir)
	if err != nil {
		return err
	}
	return blocksFile(dir).Save(slices.DeleteFunc(slices.Sorted(maps.Keys(blocks)), func(name string) bool { return !o.has(name) }))
}

// listAddedBlocks is called before the store opens.
func (l *directList) listAddedBlocks(ctx context.Context, dir string, log *slog.Logger) error {
	own, err := blocksFile(dir).Load()
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	blocks, _ := blockNames(dir) // opening the store reports what is wrong
	for name, meta := range blocks {
		if err != nil || slices.Contains(own, name) {
			continue
		}
		spans, err := sourcesOfBlock(ctx, filepath.Join(dir, "tsdb", name), l.labels, pane.Span{From: meta.MinTime, To: meta.MaxTime}, log)
		if err != nil {
			return fmt.Errorf("the added block %s cannot be read; mend it, or move it away: %w", name, err)
		}
		end, err := l.begin(spans)
		if err != nil {
			return err
		}
		end()
	}
	// After a crash the store's own new blocks would pass for added ones.
	return os.Remove(string(blocksFile(dir)))
}

func sourcesOfBlock(ctx context.Context, path string, sourceLabels plan.SourceLabels, span pane.Span, log *slog.Logger) (_ map[plan.Source]pane.Span, err error) {
	block, err := tsdb.OpenBlock(log, path, nil, nil)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, block.Close()) }()
	reader, err := block.Index()
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, reader.Close()) }()
	all, err := allSeries(ctx, reader)
	if err != nil {
		return nil, err
	}
	spans := map[plan.Source]pane.Span{}
	var series labels.ScratchBuilder
	for all.Next() {
		if err := reader.Series(all.At(), &series, nil); err != nil {
			return nil, err
		}
		spans[sourceLabels.Of(series.Labels())] = span
	}
	return spans, all.Err()
}
