package evaluate

import (
	"slices"
	"sync"
)

const (
	// A cadence pays from minCadence times on.
	minCadence = 6
	// maxRhythmBytes holds a rhythm of the longest swath, which has about 3,000 times, in windows of a day.
	maxRhythmBytes = 512 << 10
	// cadenceBytes holds the rhythms of all the pods that a host has in such a swath.
	cadenceBytes = 2 << 20
)

// cadence holds a call's stretches. The series of one target have their floats at the same times, in all its metrics,
// so most find the searches and divisions done. A scan meets the targets in turns, once for each bucket of a histogram.
type cadence struct {
	byKey map[rhythmKey]*rhythm
	// The first live of all are in byKey. The others are memory from earlier calls.
	all  []*rhythm
	live int
	// bytes is the memory of all.
	bytes int
	// dice chooses which rhythm makes room. Dropping the least recently used would drop each just before its turn.
	dice uint32
}

// cadences is used only by calls of many times, so it is empty on a node that just keeps up.
var cadences = sync.Pool{New: func() any { return &cadence{byKey: map[rhythmKey]*rhythm{}} }}

// rhythmKey has all that a rhythm depends on, but of the floats' times only a few.
type rhythmKey struct {
	// steps is the first of the task's times, which do not change during a call.
	steps               *int64
	stepCount           int
	window, offset      int64
	per                 float64
	floats, omitted     int
	first, middle, last int64
}

func (c *cadence) size() int {
	if c == nil {
		return 0
	}
	return c.bytes
}

func (m *machine) releaseCadence() {
	if c := m.cadence; c != nil {
		clear(c.byKey)
		m.cadence, c.live = nil, 0
		cadences.Put(c)
	}
}

// rhythmOf returns the rhythm of a window that was just reset. It is valid until the next call.
func (m *machine) rhythmOf(p *pipeline, times []int64) *rhythm {
	if m.cadence == nil {
		m.cadence = cadences.Get().(*cadence)
	}
	c, w := m.cadence, &m.window
	floats := w.run.T[w.lo:w.hi]
	key := rhythmKey{
		steps: &times[0], stepCount: len(times), window: p.window, offset: p.offset, per: w.per,
		floats: len(floats), omitted: w.omitted, first: floats[0], middle: floats[len(floats)/2], last: floats[len(floats)-1],
	}
	r := c.byKey[key]
	switch {
	case r == nil:
		r = c.take(m.cadenceRoom)
		r.key, c.byKey[key] = key, r
	case sameTimes(r.times, floats):
		return r
	}
	c.bytes -= r.size()
	r.set(w, times)
	c.bytes += r.size()
	return r
}

// sameTimes is slices.Equal. Arrays are compared by the processor's vectors.
func sameTimes(a, b []int64) bool {
	const n = 64
	for ; len(a) >= n && len(b) >= n; a, b = a[n:], b[n:] {
		if *(*[n]int64)(a) != *(*[n]int64)(b) {
			return false
		}
	}
	return slices.Equal(a, b)
}

// take returns a live rhythm that has no key. Besides that one, the cadence then has at most so many bytes.
func (c *cadence) take(room int) *rhythm {
	var spare *rhythm
	for c.bytes > room {
		if c.live == len(c.all) {
			c.evict()
		}
		last := len(c.all) - 1
		spare, c.all[last], c.all = c.all[last], nil, c.all[:last]
		c.bytes -= spare.size()
	}
	if c.live == len(c.all) {
		if spare == nil {
			spare = new(rhythm)
		}
		c.all, c.bytes = append(c.all, spare), c.bytes+spare.size()
	}
	c.live++
	return c.all[c.live-1]
}

// evict takes its key from one of the live rhythms.
func (c *cadence) evict() {
	c.dice = c.dice*1664525 + 1013904223
	at := int(c.dice>>8) % c.live
	delete(c.byKey, c.all[at].key)
	c.live--
	c.all[at], c.all[c.live] = c.all[c.live], c.all[at]
}
