package raw

import (
	"cmp"
	"errors"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

var errOvertaken = errors.New("more late samples arrived during this read than the raw store has the memory to hide from it; try again, or ask for less")

// snapshots isolates reads from late writes, as the TSDB does for writes that are in order.
//
// The TSDB shows an out-of-order sample as soon as it is added, so a read could have a late scrape's first buckets
// and not its last. A late write is therefore announced before it adds anything, and a read leaves out the
// samples of every write that had not ended when the read began.
type snapshots struct {
	// room bounds the bytes that are remembered for one read.
	room int
	// beginning is shared by reads while they open their querier, and held to end a write. Otherwise a late write
	// could end and the next one commit in between, and the read would show the second without the first.
	beginning sync.RWMutex

	mu     sync.Mutex
	writes map[*lateWrite]struct{}
	reads  map[*snapshot]struct{}
}

// lateWrite is the times at which one write adds samples. The store had none at those times.
type lateWrite struct {
	span    pane.Span
	origins []string
	bytes   int
	// series is sorted by key when a read first needs it.
	series []addedTimes
	sort   sync.Once
}

type addedTimes struct {
	key   uint64
	times []int64
}

// seriesKey is seeded, so that no sender can make two series share one.
func seriesKey(series labels.Labels) uint64 {
	var buffer [512]byte
	return maphash.Bytes(stripeSeed, series.Bytes(buffer[:0]))
}

func newLateWrite(late []pending) *lateWrite {
	w := &lateWrite{span: rawclient.Hull(nil), series: make([]addedTimes, 0, len(late))}
	var times []int64
	for _, p := range late {
		if len(p.Samples) == 0 {
			continue
		}
		// The series of a scrape have the same times.
		if !slices.EqualFunc(times, p.Samples, func(t int64, s rawclient.Sample) bool { return t == s.T }) {
			times = rawclient.Times(p.Samples)
			w.span = pane.Span{From: min(w.span.From, times[0]), To: max(w.span.To, times[len(times)-1])}
			w.bytes += 8 * len(times)
		}
		if origin := rawclient.Origin(p.Labels); len(w.origins) == 0 || w.origins[len(w.origins)-1] != origin {
			w.origins = append(w.origins, origin)
			w.bytes += 16 + int(p.Labels.ByteSize())
		}
		w.series = append(w.series, addedTimes{seriesKey(p.Labels), times})
	}
	slices.Sort(w.origins)
	w.origins = slices.Compact(w.origins)
	w.bytes += 128 + 32*cap(w.series)
	return w
}

func (w *lateWrite) timesOf(key uint64) []int64 {
	w.sort.Do(func() { slices.SortFunc(w.series, func(a, b addedTimes) int { return cmp.Compare(a.key, b.key) }) })
	if i, found := slices.BinarySearchFunc(w.series, key, func(a addedTimes, key uint64) int { return cmp.Compare(a.key, key) }); found {
		return w.series[i].times
	}
	return nil
}

// hideFromOpen hides samples that are about to be added out of order from the reads that are open. The TSDB hides the others from those.
func (s *snapshots) hideFromOpen(runs []lateRun) {
	s.mu.Lock()
	open := len(s.reads) > 0
	s.mu.Unlock()
	if !open || len(runs) == 0 {
		return // A read that begins now hides all of the write.
	}
	late := make([]pending, len(runs))
	for i, run := range runs {
		late[i].Labels, late[i].Samples = run.labels, run.samples
	}
	w := newLateWrite(late)
	s.mu.Lock()
	defer s.mu.Unlock()
	for read := range s.reads {
		read.hide(w)
	}
}

// announce hides a write from the reads that begin before end is called.
func (s *snapshots) announce(w *lateWrite) (end func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writes[w] = struct{}{}
	return func() {
		s.beginning.Lock()
		defer s.beginning.Unlock()
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.writes, w)
	}
}

// begin calls open, which opens a querier of the TSDB, and returns the snapshot of that moment.
func (s *snapshots) begin(span pane.Span, open func() error) (*snapshot, error) {
	s.beginning.RLock()
	defer s.beginning.RUnlock()
	if err := open(); err != nil {
		return nil, err
	}
	read := &snapshot{of: s, span: span, room: s.room}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reads[read] = struct{}{}
	for w := range s.writes {
		read.hide(w)
	}
	return read, nil
}

// snapshot is the late writes that one read leaves out.
type snapshot struct {
	of   *snapshots
	span pane.Span
	// hides spares most reads the lock.
	hides atomic.Bool

	mu       sync.Mutex
	byOrigin map[string][]*lateWrite
	// room is the bytes left. Below 0 the writes are forgotten and the read fails, so a stalled client cannot fill the memory.
	room int
}

func (s *snapshot) hide(w *lateWrite) {
	if w.span.To < s.span.From || w.span.From > s.span.To {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.hides.Swap(true) {
		s.byOrigin = map[string][]*lateWrite{}
	}
	if s.room -= w.bytes; s.room < 0 {
		s.byOrigin = nil
		return
	}
	for _, origin := range w.origins {
		s.byOrigin[origin] = append(s.byOrigin[origin], w)
	}
}

// hidden returns the rising times at which a series' samples are left out. It is called once the TSDB has yielded
// the series: that fixes its late chunks, and any write that is in them was announced before.
func (s *snapshot) hidden(series labels.Labels) ([]int64, error) {
	if !s.hides.Load() {
		return nil, nil
	}
	s.mu.Lock()
	writes, room := s.byOrigin[rawclient.Origin(series)], s.room
	s.mu.Unlock()
	if room < 0 {
		return nil, errOvertaken
	}
	if len(writes) == 0 {
		return nil, nil
	}
	var times []int64
	key := seriesKey(series)
	for _, w := range writes {
		times = append(times, w.timesOf(key)...)
	}
	slices.Sort(times)
	return times, nil
}

func (s *snapshot) end() {
	s.of.mu.Lock()
	defer s.of.mu.Unlock()
	delete(s.of.reads, s)
}
