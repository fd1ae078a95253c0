package samples

import (
	"bufio"
	"context"
	"slices"
)

// compaction is a merge of segments that is too large to make a write wait for. One runs at a time.
type compaction struct {
	// inputs are neighbours in one partition. No flush merges them meanwhile.
	inputs []*segment
	cancel context.CancelFunc
	done   chan struct{}
}

// compactSoon starts a compaction if one is due and none is running. The caller holds s.writing.
func (s *Store) compactSoon() {
	if s.compaction != nil || s.usable() != nil {
		return
	}
	for i, newest := range s.segments {
		if i+1 < len(s.segments) && s.segments[i+1].partition() == newest.partition() {
			continue
		}
		inputs := mergeable(s.segmentsOf(newest.partition()), 0, mergeAll)
		if len(inputs) < 2 {
			continue
		}
		w, err := s.createSegment(bufio.NewWriterSize(nil, writeBuffer))
		if err != nil {
			return // the next flush tries again, and reports a disk that stays bad
		}
		ctx, cancel := context.WithCancel(context.Background())
		s.compaction = &compaction{inputs: retain(inputs), cancel: cancel, done: make(chan struct{})}
		go s.compact(ctx, s.compaction, w)
		return
	}
}

// compact puts one segment in the place of the inputs. If it fails, they stay.
func (s *Store) compact(ctx context.Context, c *compaction, w *segmentWriter) {
	defer close(c.done)
	defer c.cancel()
	defer release(c.inputs)
	merged, err := rewrite(ctx, w, c.inputs[0].partition(), c.inputs, newHead(), nil)

	s.writing.Lock()
	defer s.writing.Unlock()
	s.compaction = nil
	if err != nil {
		return
	}
	if at := slices.Index(s.segments, c.inputs[0]); at < 0 { // trimmed or thinned, or the store is closed
		discard([]*segment{merged})
	} else {
		s.mu.Lock()
		s.segments = slices.Concat(s.segments[:at], []*segment{merged}, s.segments[at+len(c.inputs):])
		s.mu.Unlock()
		discard(c.inputs)
	}
	s.compactSoon()
}
