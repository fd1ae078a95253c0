package blockimport

import (
	"context"
	"errors"
	"io"
	"math"
	"runtime/debug"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/prometheus/prometheus/tsdb/index"
	"github.com/prometheus/prometheus/tsdb/tombstones"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/guard"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
)

// input is an open block. It is safe for concurrent use.
type input struct {
	Block
	block      *tsdb.Block
	index      tsdb.IndexReader
	chunks     tsdb.ChunkReader
	tombstones tombstones.Reader
}

func open(block Block) (*input, error) {
	in := &input{Block: block}
	err := readMapped(func() (err error) {
		in.block, err = tsdb.OpenBlock(nil, block.Dir, nil, nil)
		return err
	})
	if err != nil {
		return nil, err
	}
	// These fail only once the block is being closed.
	in.index, _ = in.block.Index()
	in.chunks, _ = in.block.Chunks()
	in.tombstones, _ = in.block.Tombstones()
	return in, nil
}

func (in *input) close() {
	for _, part := range []io.Closer{in.index, in.chunks, in.tombstones, in.block} {
		part.Close()
	}
}

// readMapped runs a read of files that are mapped into memory. If their disk or mount fails, it returns an error.
func readMapped(read func() error) error {
	before := debug.SetPanicOnFault(true)
	defer debug.SetPanicOnFault(before)
	return guard.Run(read)
}

// guarded runs a read of the block, and names the block in its error.
func (in *input) guarded(read func() error) error {
	err := readMapped(read)
	if err != nil {
		return blockError(in.Dir, err)
	}
	return nil
}

// scan visits each series that has chunks in a span. It returns a time before which
// the block has no sample after the span, or math.MaxInt64 if it has none at all.
func (in *input) scan(ctx context.Context, span pane.Span, visit func(storage.SeriesRef, labels.Labels)) (int64, error) {
	next := int64(math.MaxInt64)
	err := in.guarded(func() error {
		name, value := index.AllPostingsKey()
		all, err := in.index.Postings(ctx, name, value)
		if err != nil {
			return err
		}
		var builder labels.ScratchBuilder
		var metas []chunks.Meta
		for ctx.Err() == nil && all.Next() {
			err := in.index.Series(all.At(), &builder, &metas)
			if err != nil {
				return err
			}
			present := false
			for _, meta := range metas {
				present = present || meta.OverlapsClosedInterval(span.From, span.To)
				if meta.MaxTime > span.To {
					next = min(next, max(meta.MinTime, span.To+1))
				}
			}
			if present {
				visit(all.At(), builder.Labels())
			}
		}
		return errors.Join(ctx.Err(), all.Err())
	})
	return next, err
}

// appendSamples appends those that a series has in a span, and that were not deleted.
//
// It reads chunk by chunk. Prometheus's iterator goes on after one that it cannot decode, and expects them in order,
// which those of some old blocks are not.
func (in *input) appendSamples(dst []series.Sample, ref storage.SeriesRef, span pane.Span) ([]series.Sample, error) {
	err := in.guarded(func() error {
		var metas []chunks.Meta
		err := in.index.Series(ref, &labels.ScratchBuilder{}, &metas)
		if err != nil {
			return err
		}
		deleted, err := in.tombstones.Get(ref)
		if err != nil {
			return err
		}
		start := len(dst)
		for _, meta := range metas {
			if !meta.OverlapsClosedInterval(span.From, span.To) {
				continue
			}
			chunk, _, err := in.chunks.ChunkOrIterable(meta)
			if err != nil {
				return err
			}
			dst, err = blocks.AppendSamples(dst, chunk.Iterator(nil))
			if err != nil {
				return err
			}
		}
		kept := slices.DeleteFunc(dst[start:], func(s series.Sample) bool {
			return !span.Has(s.T) || tombstones.Interval{Mint: s.T, Maxt: s.T}.IsSubrange(deleted)
		})
		dst = dst[:start+len(kept)]
		return nil
	})
	return dst, err
}
