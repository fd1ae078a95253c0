package blockimport

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog"
)

// Room is what the raw nodes of a store have left for imported sources.
type Room struct {
	// Owners has the node of each log, and Bytes what each node has left for all its logs.
	Owners map[int]string
	Bytes  map[string]int64
	// Known returns those of some sources that a log has already.
	Known func(ctx context.Context, log int, sources []plan.Source) ([]plan.Source, error)
}

// checkRoom fails if some node has no room for the import's new sources. It counts the least that each takes,
// so an import that only just passes may still have a batch refused.
func (r *run) checkRoom(ctx context.Context) error {
	room := r.store.Room
	if room == nil {
		return nil
	}
	byLog, err := r.listSources(ctx)
	if err != nil {
		return err
	}
	needed := map[string]int64{}
	for log, sources := range byLog {
		for some := range slices.Chunk(slices.Collect(maps.Keys(sources)), batchSources) {
			known, err := room.Known(ctx, log, some)
			if err != nil {
				return err
			}
			needed[room.Owners[log]] += bytesOfSources(some) - bytesOfSources(known)
		}
	}
	for _, node := range slices.Sorted(maps.Keys(needed)) {
		if needed[node] > room.Bytes[node] {
			return fmt.Errorf("the import's new sources need %s on the raw node %s, which has %s left for them; import less history with --from, or raise its --max-memory",
				humanize.IBytes(uint64(needed[node])), node, humanize.IBytes(uint64(room.Bytes[node])))
		}
	}
	return nil
}

func bytesOfSources(sources []plan.Source) (bytes int64) {
	for _, source := range sources {
		bytes += samplelog.ImportedSourceBytes(source)
	}
	return bytes
}

// listSources returns those of the whole import, by log.
func (r *run) listSources(ctx context.Context) (map[int]map[plan.Source]bool, error) {
	byLog := map[int]map[plan.Source]bool{}
	for log := range r.store.Logs {
		byLog[log] = map[plan.Source]bool{}
	}
	builder := labels.NewBuilder(labels.EmptyLabels())
	for _, block := range r.plan.Blocks {
		in, err := open(block)
		if err != nil {
			return nil, blockError(block.Dir, err)
		}
		_, err = in.scan(ctx, block.Span.Intersect(r.plan.options.span()), func(_ storage.SeriesRef, own labels.Labels) {
			e := r.entryFor(r.plan.options.Clash.apply(builder, own, in.Labels), in.origin)
			if e.invalid == nil {
				byLog[e.log][e.source] = true
			}
		})
		in.close()
		if err != nil {
			return nil, err
		}
	}
	return byLog, nil
}
