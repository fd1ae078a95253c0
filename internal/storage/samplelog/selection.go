package samplelog

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/segment"
)

// selection is what one Select finds in the tail, and what it must ask of blocks.
type selection struct {
	span      pane.Span
	limit     int
	warnings  annotations.Annotations
	selectors [][]*labels.Matcher
	parts     []partSeries
	// sorted says that the series of each part are in order, and are to be merged.
	sorted bool

	// mu guards the memory of parts and of the largest series that has been decoded.
	mu               sync.Mutex
	listed, decoding memory.Charge
}

// partSeries is at least one series of a part.
type partSeries struct {
	part *part
	refs []segment.Ref
}

// partSeriesBytes is about what one takes while it is read, apart from its refs.
const partSeriesBytes = 256

func (q *querier) selectTail(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers []*labels.Matcher) (*selection, error) {
	s := &selection{span: q.span}
	s.listed.Hold = memory.HoldOf(ctx)
	s.decoding.Hold = memory.HoldOf(ctx)
	if hints != nil {
		s.span = s.span.Intersect(pane.Span{From: hints.Start, To: hints.End})
		s.limit = hints.Limit
	}
	s.warnings = q.warnings(s.span)
	s.selectors = q.blockSelectors(s.span, matchers)
	q.mu.Lock()
	q.selections = append(q.selections, s)
	q.mu.Unlock()

	// If any few series will do, and none of their samples are read, the rest need not be found.
	wanted := math.MaxInt
	if s.limit > 0 && !sorted && hints.Func == "series" {
		wanted = s.limit
	}
	sorted = sorted || len(s.selectors) > 0
	finder := newSearch(matchers, s.span)
	finder.findsEmpty = q.snapshot.showsEmpty && (hints == nil || hints.Func != "series")
	// A sum of histograms with unlike zero buckets depends on their order, which must not change from one read to the next.
	byName := func(a, b *source) int { return cmp.Compare(a.name, b.name) }
	for _, src := range slices.SortedFunc(q.snapshot.candidates(matchers...), byName) {
		if ctx.Err() != nil || wanted == 0 {
			break
		}
		// Two parts of a source may have the same series.
		sorted = sorted || len(src.parts) > 1
		distinct := 0
		for i := range src.parts {
			count, err := s.add(finder, &src.parts[i], wanted)
			if err != nil {
				return nil, err
			}
			distinct = max(distinct, count)
		}
		wanted -= distinct
	}
	if sorted {
		s.sort(ctx)
	}
	return s, ctx.Err()
}

// add lists at most so many series of a part, and returns how many.
func (s *selection) add(finder *search, p *part, most int) (int, error) {
	worthIt := finder.enter(p)
	if !worthIt {
		return 0, nil
	}
	var refs []segment.Ref
	for ref := range finder.found {
		refs = append(refs, ref)
		if len(refs) == most {
			break
		}
	}
	if len(refs) == 0 {
		return 0, nil
	}
	slices.Sort(refs) // as they were first written, whatever the matchers
	s.parts = append(s.parts, partSeries{p, refs})
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(refs), s.listed.Grow(int64(partSeriesBytes + 4*cap(refs)))
}

// sort stops early if ctx ends.
func (s *selection) sort(ctx context.Context) {
	for _, p := range s.parts {
		if ctx.Err() != nil {
			return
		}
		slices.SortFunc(p.refs, p.part.dictionary.Compare)
	}
	s.sorted = true
}

func (s *selection) release() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.listed.Release()
	s.decoding.Release()
}
