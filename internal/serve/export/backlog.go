package export

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

const (
	// stretchLength is how far one source may be ahead of another. Prometheus and its kin allow an hour.
	stretchLength = 5 * time.Minute
	// shardsAtOnce is how many shards' headers a raw node must hold in memory for one call.
	shardsAtOnce = 4
)

// backlog is what the logs have after their cursors.
type backlog struct {
	heads storeapi.Cut
	// moved are the logs whose heads are not their cursors.
	moved []int
	// feeds has the sources that still have planned times.
	feeds map[plan.Source]*feed
}

// readBacklog needs every log. If the others went ahead of one, the receiver might refuse its samples as too old.
func (e Export) readBacklog(ctx context.Context) (backlog, error) {
	heads, err := e.Store.Heads(ctx)
	if err != nil {
		return backlog{}, err
	}
	b := backlog{heads: storeapi.Cut{}, feeds: map[plan.Source]*feed{}}
	for log, head := range heads {
		b.heads[log] = head.Position
		cursor, err := e.loadCursor(log, head.Position)
		if err != nil {
			return backlog{}, err
		}
		if cursor == head.Position {
			continue
		}
		b.moved = append(b.moved, log)
		for _, shards := range shardGroups(head) {
			headers, err := e.Store.Headers(ctx, log, storeapi.HeadersRequest{Shards: shards, After: cursor, UpTo: head.Position})
			if err != nil {
				return backlog{}, err
			}
			b.add(feed{store: e.Store, log: log, cursor: cursor, known: head.Position}, headers)
		}
	}
	return b, nil
}

// loadCursor puts a cursor at the head if there is none.
func (e Export) loadCursor(log int, head objectlog.Position) (objectlog.Position, error) {
	cursor, err := e.Cursor(log).Load()
	if errors.Is(err, fs.ErrNotExist) {
		return head, e.Cursor(log).Save(head)
	}
	if err != nil {
		return cursor, fmt.Errorf("%w: %w", err, errCursor)
	}
	return cursor, nil
}

// shardGroups returns at least one group, so that a log with no shards checks the cursor too.
func shardGroups(head header.Head) [][]int {
	if len(head.Shards) == 0 {
		return [][]int{nil}
	}
	var ids []int
	for _, shard := range head.Shards {
		ids = append(ids, shard.ID)
	}
	return slices.Collect(slices.Chunk(ids, shardsAtOnce))
}

// add plans the times of some headers. A new source's feed is a copy of blank.
func (b backlog) add(blank feed, headers []header.Header) {
	for _, h := range headers {
		times := h.Written.Times()
		if len(times) == 0 {
			continue
		}
		if b.feeds[h.Source] == nil {
			blank.source = h.Source
			b.feeds[h.Source] = new(blank)
		}
		f := b.feeds[h.Source]
		f.planned = f.planned.Union(times)
	}
}

// takeOldest makes the stretch that begins at the oldest time due, and returns the feeds that have a part of it.
func (b backlog) takeOldest() (stretch []*feed) {
	from := int64(math.MaxInt64)
	for _, f := range b.feeds {
		from = min(from, f.planned[0].From)
	}
	length := stretchLength.Milliseconds()
	times := pane.Spans{{From: from, To: min(from, math.MaxInt64-length) + length}}
	for source, f := range b.feeds {
		if !times.Has(f.planned[0].From) {
			continue
		}
		stretch = append(stretch, f)
		f.due = f.planned.Intersect(times)
		f.planned = f.planned.Subtract(times)
		if len(f.planned) == 0 {
			delete(b.feeds, source)
		}
	}
	return stretch
}
