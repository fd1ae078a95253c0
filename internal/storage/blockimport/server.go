package blockimport

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/prometheus/prometheus/tsdb/record"
	"github.com/prometheus/prometheus/tsdb/wlog"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/storage/blockimport/replay"
	"github.com/pellucid-freight/terrace/internal/storage/headlog"
)

// addServer adds the data folder of Prometheus or of an ingester: its blocks, and what its logs have.
// Its other folders have only further copies: snapshots, and blocks that are being uploaded.
func (p *Plan) addServer(ctx context.Context, dir string) error {
	err := p.lock(filepath.Join(dir, "lock"))
	if err != nil {
		return err
	}
	from := origin{folder: dir}
	found, err := p.addBlocksIn(from)
	if err != nil {
		return err
	}
	head, err := p.findLogs(dir)
	if err != nil {
		return err
	}
	head.Start = max(head.Start, endOfCuts(found))
	err = p.addHead(ctx, head, from)
	if err != nil {
		return err
	}
	// An ingester has no lock. If it has cut a block meanwhile, its log may have lost those samples before it was read.
	after, err := p.blocksIn(dir)
	if err == nil && !slices.Equal(found, after) {
		return fmt.Errorf("%s changed while it was read; stop its server", dir)
	}
	return err
}

// lock keeps a server from starting until the plan is closed. It fails if that is running.
func (p *Plan) lock(path string) error {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	p.locks = append(p.locks, file)
	err = syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return fmt.Errorf("a server is running on %s; stop it, or import a snapshot", filepath.Dir(path))
	}
	if err != nil {
		return fmt.Errorf("locking %s: %w", path, err)
	}
	return nil
}

// endOfCuts returns the time up to which a server's blocks stand for its in-order log. Before it, that log may have
// samples which have been deleted from the blocks.
func endOfCuts(dirs []string) int64 {
	end := int64(math.MinInt64)
	for _, dir := range dirs {
		meta, err := readDescription(dir)
		isCut := !meta.Compaction.FromOutOfOrder() && !meta.Compaction.FromStaleSeries() && !meta.Compaction.FromSelectedSeries()
		if err == nil && isCut && filepath.Ext(dir) == "" {
			end = max(end, meta.MaxTime)
		}
	}
	return end
}

// findLogs lists the segments that a server would read at its start, and notes any that are missing.
func (p *Plan) findLogs(dir string) (head replay.Head, err error) {
	wal := filepath.Join(dir, "wal")
	head = replay.Head{Dir: dir, Start: math.MinInt64}
	head.Late, err = headlog.All(filepath.Join(dir, "wbl"))
	if err == nil {
		head.InOrder, err = headlog.InOrder(wal)
	}
	if err != nil {
		return head, fmt.Errorf("listing the logs of %s: %w; copy it again, or name only its blocks", dir, err)
	}
	if len(head.InOrder) == 0 {
		return head, nil
	}
	_, condensed, err := wlog.LastCheckpoint(wal)
	if errors.Is(err, record.ErrNotFound) {
		condensed = -1
	}
	first, _, err := wlog.Segments(wal)
	if first < 0 || first > condensed+1 {
		p.Damaged = append(p.Damaged, wlog.SegmentName(wal, condensed+1))
	}
	// A checkpoint that cannot be read is reported when its samples are.
	start, stated, _ := wlog.ReadMinValidTime(wal)
	if stated {
		head.Start = start
	}
	return head, err
}

// addHead makes a server's logs into scratch blocks, and adds those.
func (p *Plan) addHead(ctx context.Context, head replay.Head, from origin) error {
	if p.options.Reading != nil {
		p.options.Reading(head.Dir)
	}
	scratch, err := os.MkdirTemp(p.options.Scratch, "terrace-import-")
	if err != nil {
		return err
	}
	p.scratch = append(p.scratch, scratch)
	result, err := head.ToBlocks(ctx, scratch)
	if err != nil {
		return fmt.Errorf("the logs of %s: %w", head.Dir, err)
	}
	p.Damaged = append(p.Damaged, result.Damaged...)
	logged := Logged{Dir: head.Dir, Unnamed: result.Unnamed}
	for _, meta := range result.Blocks {
		logged.Samples += meta.Samples
		block := p.describeBlock(filepath.Join(scratch, meta.ID), from, pane.Span{From: meta.MinTime, To: meta.MaxTime}, nil)
		if !block.Span.Empty() {
			p.Blocks = append(p.Blocks, block)
		}
	}
	p.Logged = append(p.Logged, logged)
	return nil
}
