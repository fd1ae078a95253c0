package samples

import (
	"slices"
	"sort"
	"strings"
	"sync"
)

// headSeriesBytes is a headSeries, and its places in a directory and a head.
const headSeriesBytes = 96

// directory numbers the series of a head. It only grows. The next head takes it over while the series stay much the same,
// so a host's keys are copied, hashed and sorted once.
type directory struct {
	// The store's writer owns these.
	byKey map[string]*headSeries
	// bytes is the memory of all series, and unproven that of those which only one batch has had.
	bytes, unproven int64
	// repeated counts the others.
	repeated int64

	mu sync.Mutex
	// all are in order of number. The writer may read it without mu.
	all []*headSeries
	// sorted has the first so many of all, by key. It is replaced, never changed.
	sorted []*headSeries
}

type headSeries struct {
	key    string
	number uint32
	// repeated is set once a second batch has had the series.
	repeated bool
}

func (s *headSeries) bytes() int64 { return headSeriesBytes + int64(len(s.key)) }

// number returns that of a series, which may be new. Scrapes list their series in one order, so a guess mostly saves the look-up.
func (d *directory) number(key Key, guess uint32) uint32 {
	var s *headSeries
	if int(guess) < len(d.all) && d.all[guess].key == string(key) {
		s = d.all[guess]
	} else {
		s = d.byKey[string(key)]
	}
	switch {
	case s == nil:
		s = &headSeries{key: string(key), number: uint32(len(d.all))}
		d.byKey[s.key] = s
		d.bytes, d.unproven = d.bytes+s.bytes(), d.unproven+s.bytes()
		d.mu.Lock()
		d.all = append(d.all, s)
		d.mu.Unlock()
	case !s.repeated:
		s.repeated, d.unproven = true, d.unproven-s.bytes()
		d.repeated++
	}
	return s.number
}

// withPrefix returns the series whose keys start with prefix, in key order.
func (d *directory) withPrefix(prefix []byte) []*headSeries {
	d.mu.Lock()
	if len(d.sorted) < len(d.all) {
		d.sorted = slices.Concat(d.sorted, d.all[len(d.sorted):])
		slices.SortFunc(d.sorted, func(a, b *headSeries) int { return strings.Compare(a.key, b.key) })
	}
	all := d.sorted
	d.mu.Unlock()
	all = all[sort.Search(len(all), func(i int) bool { return all[i].key >= string(prefix) }):]
	return all[:sort.Search(len(all), func(i int) bool { return !hasPrefix(all[i].key, prefix) })]
}
