package raw

import (
	"cmp"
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
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/statefile"
)

// A block that is put beside the store's own is a direct write too: summaries must take it in, and no agent has a copy of it.
// So the store keeps a file of its own blocks. It lists the sources of any other, and counts it as a direct write
// until the catalog knows of that. From then on it is one of its own.

// namedWithin is more than a compaction takes to choose its block's name, which has the time.
const namedWithin = time.Minute

// blockList is the file.
type blockList struct {
	Own []string
	// Making, while blocks are being made, has the times in their names.
	Making pane.Spans `cbor:",omitempty"`
}

// ownBlocks tells the store's blocks from added ones. It is safe for concurrent use.
type ownBlocks struct {
	dir string
	log *slog.Logger
	// direct, unless nil, is told of added blocks. It is set before the store opens.
	direct *directList

	mu     sync.Mutex
	names  map[string]bool
	making pane.Spans
	// added are listed, and not yet known to the catalog.
	added map[string]*addedBlock
}

type addedBlock struct {
	from int64
	// counted is the store's uptime when it was first counted, or 0.
	counted time.Duration
}

func (o *ownBlocks) file() statefile.File[blockList] {
	return statefile.File[blockList](filepath.Join(o.dir, "blocks"))
}

func (o *ownBlocks) path(name string) string { return filepath.Join(o.dir, "tsdb", name) }

// findOwnBlocks takes all for the store's own if it has no file of them, as after an upgrade.
func findOwnBlocks(dir string, log *slog.Logger) *ownBlocks {
	o := &ownBlocks{dir: dir, log: log, names: map[string]bool{}, added: map[string]*addedBlock{}}
	list, err := o.file().Load()
	blocks, _ := listBlocks(o.path("")) // opening the store reports what is wrong
	for path, meta := range blocks {
		if name := filepath.Base(path); err != nil || list.Making.Has(int64(meta.ULID.Time())) {
			o.names[name] = true
		}
	}
	for _, name := range list.Own {
		o.names[name] = true
	}
	return o
}

// produce runs a step that writes blocks from some others, or from none, and that names them within a time.
func (o *ownBlocks) produce(parents []string, within time.Duration, step func() (names []string)) {
	o.mu.Lock()
	own := !slices.ContainsFunc(parents, func(path string) bool { return !o.names[filepath.Base(path)] })
	if now := time.Now().UnixMilli(); own {
		o.making = pane.Set(pane.Span{From: now, To: now + within.Milliseconds()})
	}
	o.save()
	o.mu.Unlock()
	names := step()
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, name := range names {
		o.names[name] = own
	}
	o.making = nil
	o.save()
}

// save needs the lock. If it fails, a crash only makes some of the store's blocks pass for added ones.
func (o *ownBlocks) save() {
	maps.DeleteFunc(o.names, func(name string, own bool) bool {
		_, err := os.Stat(o.path(name))
		return !own || errors.Is(err, fs.ErrNotExist)
	})
	if err := o.file().Save(blockList{slices.Sorted(maps.Keys(o.names)), o.making}); err != nil {
		o.log.Warn("Cannot record which blocks the store has", "err", err)
	}
}

// listAdded lists the sources of the blocks that have been added since its last call. No block is being made meanwhile.
func (o *ownBlocks) listAdded(ctx context.Context) error {
	if o.direct == nil {
		return nil
	}
	blocks, _ := listBlocks(o.path("")) // the TSDB reports what is wrong
	o.mu.Lock()
	maps.DeleteFunc(blocks, func(path string, _ tsdb.BlockMeta) bool {
		_, listed := o.added[filepath.Base(path)]
		return listed || o.names[filepath.Base(path)]
	})
	o.mu.Unlock()
	for path, meta := range blocks {
		spans, err := sourcesOfBlock(ctx, path, o.direct.sourceLabels(), pane.Span{From: meta.MinTime, To: meta.MaxTime}, o.log)
		if err != nil {
			return fmt.Errorf("the added block %s cannot be read; mend it, or move it away: %w", filepath.Base(path), err)
		}
		end, err := o.direct.begin(spans)
		if err != nil {
			return err
		}
		end()
		o.mu.Lock()
		o.added[filepath.Base(path)] = &addedBlock{from: max(meta.MinTime, 1)}
		o.mu.Unlock()
	}
	return nil
}

// count returns the first time of the blocks that the store must count as a direct write when it tells its start at some uptime, or 0.
func (o *ownBlocks) count(uptime time.Duration) (oldest int64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, b := range o.added {
		b.counted, oldest = cmp.Or(b.counted, uptime), min(cmp.Or(oldest, b.from), b.from)
	}
	return oldest
}

// adopt is told that the catalog knows of the direct writes that were counted by some uptime.
func (o *ownBlocks) adopt(known time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	before := len(o.added)
	for name, b := range o.added {
		if b.counted > 0 && b.counted <= known {
			delete(o.added, name)
			o.names[name] = true
		}
	}
	if len(o.added) < before {
		o.save()
	}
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
