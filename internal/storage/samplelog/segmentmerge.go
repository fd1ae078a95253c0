package samplelog

import (
	"context"
	"errors"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/segment"
)

const (
	// maxUnmergedSegments is how many unsaved segments a part may have before some are merged.
	maxUnmergedSegments = 32
	// packSegments is how many saved segments are merged into one, unless they have over maxPackBytes.
	packSegments = 6
	maxPackBytes = 64 << 20
)

// mergeDueSegments merges segments in memory. Each segment costs a series some bytes, and its reads a search.
func (l *Log) mergeDueSegments(ctx context.Context) error {
	err := l.saving.Enter(ctx)
	if err != nil {
		return err
	}
	defer l.saving.Leave()
	l.mu.Lock()
	untidy := l.needsMerge
	l.needsMerge = map[plan.Source]bool{}
	l.mu.Unlock()
	for name := range untidy {
		for merged := true; merged && ctx.Err() == nil; {
			merged, err = l.mergeSome(ctx, name)
			if err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// mergeSome makes one merge, if a source is due for any and there is memory for it. It must be called with l.saving held.
func (l *Log) mergeSome(ctx context.Context, name plan.Source) (bool, error) {
	l.mu.Lock()
	src := l.viewOf(name).source
	l.mu.Unlock()
	for _, p := range src.parts {
		from, to := p.dueMerge()
		if from == to {
			continue
		}
		merged, err := l.mergeCharged(ctx, p.segments[from:to])
		if errors.Is(err, memory.ErrShort) {
			return false, nil
		}
		if err != nil {
			return false, err
		}
		l.change(func(live *state) {
			src := live.sources.get(name).copy()
			src.part(p.period).replace(from, to, merged)
			live.put(src)
		})
		return true, nil
	}
	return false, nil
}

// mergeCharged is mergeSegments, but first charges for its buffer and its result.
func (l *Log) mergeCharged(ctx context.Context, segments []*segment.Segment) (*segment.Segment, error) {
	_, hold, end := l.maintenanceContext(ctx)
	defer end()
	err := hold.Add(2 * segment.BytesOf(segments))
	if err != nil {
		return nil, err
	}
	return segment.Merge(segments)
}

// mergeAllDue is for a part that nobody reads yet.
func (p *part) mergeAllDue() error {
	for from, to := p.dueMerge(); from < to; from, to = p.dueMerge() {
		merged, err := segment.Merge(p.segments[from:to])
		if err != nil {
			return err
		}
		p.replace(from, to, merged)
	}
	return nil
}

func (s *source) needsMerge() bool {
	for i := range s.parts {
		p := &s.parts[i]
		if len(p.unsaved()) >= maxUnmergedSegments || p.savedSegments-p.packed >= packSegments {
			return true
		}
	}
	return false
}

// dueMerge returns the segments to merge next, from one index up to another. They are all saved or all unsaved.
func (p *part) dueMerge() (from, to int) {
	bytes := int64(0)
	switch {
	case p.savedSegments-p.packed >= packSegments:
		from = p.packed
		for to = from; to < from+packSegments && bytes < maxPackBytes; to++ {
			bytes += p.segments[to].Bytes()
		}
	case len(p.unsaved()) >= maxUnmergedSegments:
		// These reach back to one that is far larger than all after it, so a sample is merged a logarithmic number of times.
		from, to = len(p.segments), len(p.segments)
		for from > p.savedSegments && (from-p.savedSegments > maxUnmergedSegments/2 || p.segments[from-1].Bytes() <= 2*bytes) {
			from--
			bytes += p.segments[from].Bytes()
		}
	}
	return from, to
}

// noteIfNeedsMerge must be called with l.mu held.
func (l *Log) noteIfNeedsMerge(src *source) {
	if src.needsMerge() {
		l.needsMerge[src.name] = true
	}
}
