package samples

import (
	"bufio"
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
)

const (
	// The head is flushed once it has headScrapes samples of each series, at a size between these two.
	headScrapes  = 24
	minHeadBytes = 3 << 20
	maxHeadBytes = 16 << 20
	// The keys of series may take up to maxKeyRoom of it besides, and at most a part in keyShare of the room for series.
	maxKeyRoom, keyShare = 12 << 20, 20
	// smallSegment is a size that is always worth rewriting, so that a usual host has one segment a partition.
	smallSegment = 2 << 20
	// flushedPointBytes guesses what a point of the head adds to a segment.
	flushedPointBytes = 16
	// A flush merges at most flushMerge bytes of segments, while a partition has fewer than maxLayers.
	flushMerge, maxLayers = 4 << 20, 32
	mergeAll              = math.MaxInt64
	writeBuffer           = 64 << 10
)

func (s *Store) headIsFull() bool {
	limit := max(minHeadBytes, 64*s.tails.len(), headScrapes*pointBytes*s.head.series.repeated)
	return s.head.isFull(limit, s.keyRoom.Load())
}

// makeRoom flushes a full head. Until the first Sync, a full disk lets the head grow instead: an agent adds its log's samples
// then, and could otherwise not open, nor resend any. The caller holds s.writing.
func (s *Store) makeRoom() error {
	if !s.headIsFull() {
		return nil
	}
	_, bytes := s.head.state()
	room := s.room.Load()
	mayOverflow := !s.replayed && (room == 0 || bytes < room)
	if mayOverflow && s.overflows {
		return nil
	}
	err := s.flush()
	s.overflows = mayOverflow && durable.IsFull(err)
	if s.overflows {
		return nil
	}
	return err
}

// flush moves the head into segments, without syncing them. It changes nothing if it fails.
// The caller holds s.writing.
func (s *Store) flush() error {
	if len(s.head.partitions) == 0 {
		return nil
	}
	var written, replaced []*segment
	out := bufio.NewWriterSize(nil, writeBuffer)
	for _, partition := range slices.Sorted(maps.Keys(s.head.partitions)) {
		inputs := s.toMerge(partition)
		var segment *segment
		w, err := s.createSegment(out)
		if err == nil {
			segment, err = rewrite(context.Background(), w, partition, inputs, s.head, nil)
		}
		if err != nil {
			discard(written)
			return err
		}
		written, replaced = append(written, segment), append(replaced, inputs...)
	}
	segments := slices.DeleteFunc(slices.Concat(s.segments, written), func(s *segment) bool { return slices.Contains(replaced, s) })
	slices.SortStableFunc(segments, func(a, b *segment) int { return cmp.Compare(a.partition(), b.partition()) })
	_, bytes := s.head.state()
	s.unsynced.Add(bytes)
	s.mu.Lock()
	s.segments, s.head = segments, s.head.next(s.keyRoom.Load())
	s.mu.Unlock()
	discard(replaced)
	s.tails.forget()
	s.compactSoon()
	return nil
}

// toMerge picks the segments of a partition that a flush merges with the head: few enough that no write
// waits long, unless compactions have fallen far behind.
func (s *Store) toMerge(partition int64) []*segment {
	all, limit := s.segmentsOf(partition), int64(flushMerge)
	if c := s.compaction; c != nil {
		all = all[slices.Index(all, c.inputs[len(c.inputs)-1])+1:]
	}
	if len(all) >= maxLayers {
		limit = mergeAll
	}
	return mergeable(all, s.head.partitions[partition]*flushedPointBytes, limit)
}

func (s *Store) segmentsOf(partition int64) []*segment {
	return slices.DeleteFunc(slices.Clone(s.segments), func(s *segment) bool { return s.partition() != partition })
}

// mergeable picks the newest of a partition's segments, up to limit bytes, to merge with size newer bytes.
// Without a limit, each segment that is left is over twice the size of all newer ones, which bounds both
// their number and how often a sample is rewritten.
func mergeable(all []*segment, size, limit int64) []*segment {
	first := len(all)
	for ; first > 0; first-- {
		next := all[first-1].size()
		limit -= next
		if limit < 0 || size > 0 && next > max(smallSegment, 2*size) {
			break
		}
		size += next
	}
	return all[first:]
}

// rewrite writes one segment that holds the inputs and the head's samples in the partition.
// Unless keep is nil, it has only the series that pass it.
func rewrite(ctx context.Context, w *segmentWriter, partition int64, inputs []*segment, head *head, keep func(Key) bool) (*segment, error) {
	span := partitionSpan(partition)
	view := Snapshot{span: span, segments: inputs, head: head, points: head.points}
	var run Run
	var encoder chunkEncoder
	err := view.Scan(ctx, "", span, func(series *Series) error {
		if keep != nil && !keep(series.key) {
			return nil
		}
		if len(series.pieces) == 1 && len(series.recent) == 0 {
			chunk, err := series.pieces[0].bytes()
			if err == nil {
				w.add(series.key, &series.pieces[0].digest, chunk)
			}
			return err
		}
		err := series.Read(&run, nil)
		if err == nil {
			w.add(series.key, new(digestOf(&run)), encoder.encode(&run))
		}
		return err
	})
	if err == nil {
		err = w.finish()
	}
	if err != nil {
		discard([]*segment{w.segment})
		return nil, err
	}
	return w.segment, nil
}
