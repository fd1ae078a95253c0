package samples

import (
	"math"
	"sync"
	"unique"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	// recentTime is how far behind the store's newest sample a source may still matter to Behind.
	// That sample may be ten minutes ahead of the clock.
	recentTime = 2*Silence + Silence + 2*Patience
	tailBytes  = 48
)

// tails is all that the store remembers of a series between flushes, and only while the series is active.
type tails struct {
	sourceLabels plan.SourceLabels

	mu sync.Mutex
	// byHash is keyed by the hash of the labels. Series that collide share the newer tail, which is harmless.
	byHash map[uint64]sourceTail
	// floor is no older than any held sample that is newer than its series' tail, or whose series has none.
	floor int64
	// newest is no older than any tail.
	newest int64
	// bySource is the progress of the tails in byHash.
	bySource map[unique.Handle[plan.Source]]*sourceProgress
}

type sourceProgress struct {
	Progress
	// doubtful is set if a series that the progress rests on has ended. Only a newer sample, or a count of
	// all tails, tells what the progress is then.
	doubtful bool
}

type sourceTail struct {
	Tail
	source unique.Handle[plan.Source]
}

func (t *tails) observe(batch ...rawclient.Series) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var source unique.Handle[plan.Source]
	var p *sourceProgress // that of source
	for _, series := range batch {
		if len(series.Samples) == 0 {
			continue
		}
		hash := series.Labels.Hash()
		tail, ok := t.byHash[hash]
		if !ok {
			source, _ := t.sourceLabels.Of(series.Labels)
			tail.source = unique.Make(source)
		}
		before := tail.Tail
		for _, sample := range series.Samples {
			tail.Observe(sample)
		}
		t.byHash[hash], t.newest = tail, max(t.newest, tail.newest)
		if tail.source != source {
			source, p = tail.source, t.progressOf(tail.source)
		}
		live := p.live
		p.Add(tail.Tail)
		p.doubtful = p.live == live && (p.doubtful || ok && tail.stale && !before.stale && before.newest == live)
	}
}

// progressOf needs mu.
func (t *tails) progressOf(source unique.Handle[plan.Source]) *sourceProgress {
	p := t.bySource[source]
	if p == nil {
		p = &sourceProgress{Progress: NewProgress()}
		t.bySource[source] = p
	}
	return p
}

// notNewer returns the indexes of the series whose samples may not all be newer than those held.
func (t *tails) notNewer(batch []rawclient.Series) (indexes []int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i, series := range batch {
		if len(series.Samples) == 0 || series.Samples[0].T > max(t.floor, t.newest) {
			continue
		}
		newest := t.floor
		if tail, ok := t.byHash[series.Labels.Hash()]; ok {
			newest = max(newest, tail.newest)
		}
		if series.Samples[0].T <= newest {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

// recount works out each source's progress from all tails. The caller holds mu.
func (t *tails) recount() {
	t.bySource = map[unique.Handle[plan.Source]]*sourceProgress{}
	for _, tail := range t.byHash {
		t.progressOf(tail.source).Add(tail.Tail)
	}
}

// forget drops the series that have ended or fallen silent.
func (t *tails) forget() {
	t.mu.Lock()
	defer t.mu.Unlock()
	progress, newest, before := t.bySource, int64(math.MinInt64), len(t.byHash)
	for _, p := range progress {
		newest = max(newest, p.newest)
	}
	for hash, tail := range t.byHash {
		if tail.stale || tail.newest < max(newest-recentTime, progress[tail.source].newest-2*Patience) {
			t.floor = max(t.floor, tail.newest)
			delete(t.byHash, hash)
		}
	}
	if len(t.byHash) < before {
		t.recount()
	}
	if len(t.byHash) < before/2 { // a map never shrinks by itself
		kept := make(map[uint64]sourceTail, len(t.byHash))
		for hash, tail := range t.byHash {
			kept[hash] = tail
		}
		t.byHash = kept
	}
}

func (t *tails) len() int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return int64(len(t.byHash))
}

// Behind returns, for each of the sources that sent lately and has not ended, the times at which it is
// behind unless it sends more. It does not read the disk, and seldom looks at a series.
func (s *Store) Behind(sources []plan.Source) []pane.Span {
	s.tails.mu.Lock()
	defer s.tails.mu.Unlock()
	var spans []pane.Span
	for _, source := range sources {
		if p := s.tails.bySource[unique.Make(source)]; p != nil && p.doubtful {
			s.tails.recount()
		}
		if p := s.tails.bySource[unique.Make(source)]; p != nil {
			if span, ok := p.Behind(); ok {
				spans = append(spans, span)
			}
		}
	}
	return spans
}
