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

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/index"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/statefile"
)

// A block that is put beside the store's own is a direct write too. A clean stop records which blocks there are,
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

// recordBlocks is called once the store has closed.
func recordBlocks(dir string) error {
	blocks, err := blockNames(dir)
	if err != nil {
		return err
	}
	return blocksFile(dir).Save(slices.Sorted(maps.Keys(blocks)))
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
	name, value := index.AllPostingsKey()
	all, err := reader.Postings(ctx, name, value)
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
