package samples

import (
	"bufio"
	"cmp"
	"maps"
	"slices"
)

const (
	// The head is flushed at a size that grows with the active series, between these two.
	minHeadBytes = 3 << 20
	maxHeadBytes = 16 << 20
	// smallSegment is a size that is always worth rewriting, so that a usual host has one segment a partition.
	smallSegment = 2 << 20
	// flushedPointBytes guesses what a point of the head adds to a segment.
	flushedPointBytes = 16
)

func (s *Store) headIsFull() bool {
	_, bytes := s.head.state()
	return bytes >= min(max(minHeadBytes, 64*s.tails.len()), maxHeadBytes)
}

// flush moves the head into segments, without syncing them. It changes nothing if it fails.
// The caller holds s.writing.
func (s *Store) flush() error {
	if len(s.head.partitions) == 0 {
		return nil
	}
	var written, replaced []*segment
	out := bufio.NewWriterSize(nil, 64<<10)
	for _, partition := range slices.Sorted(maps.Keys(s.head.partitions)) {
		inputs := s.toMerge(partition)
		segment, err := s.rewrite(partition, inputs, out)
		if err != nil {
			discard(written)
			return err
		}
		written, replaced = append(written, segment), append(replaced, inputs...)
	}
	segments := slices.DeleteFunc(slices.Concat(s.segments, written), func(s *segment) bool { return slices.Contains(replaced, s) })
	slices.SortStableFunc(segments, func(a, b *segment) int { return cmp.Compare(a.partition(), b.partition()) })
	s.mu.Lock()
	s.segments, s.head = segments, newHead()
	s.mu.Unlock()
	discard(replaced)
	s.tails.forget()
	return nil
}

// toMerge picks the newest segments of a partition to merge with the head. Each segment that is left is
// over twice the size of all newer ones, which bounds both their number and how often a sample is rewritten.
func (s *Store) toMerge(partition int64) []*segment {
	all := slices.DeleteFunc(slices.Clone(s.segments), func(s *segment) bool { return s.partition() != partition })
	first, size := len(all), s.head.partitions[partition]*flushedPointBytes
	for first > 0 && all[first-1].size() <= max(smallSegment, 2*size) {
		first--
		size += all[first].size()
	}
	return all[first:]
}

// rewrite writes one segment that holds the inputs and the head's samples in the partition.
func (s *Store) rewrite(partition int64, inputs []*segment, out *bufio.Writer) (*segment, error) {
	w, err := s.createSegment(out)
	if err != nil {
		return nil, err
	}
	span := partitionSpan(partition)
	view := Snapshot{span: span, segments: inputs, head: s.head, batches: s.head.batches}
	var run Run
	var encoder chunkEncoder
	err = view.merge(nil, func([]byte) bool { return true }, s.head.withPrefix(nil), span, func(series *Series) error {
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
