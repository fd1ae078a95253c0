package columns

import (
	"slices"
	"strings"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/execution/summary"
)

const (
	// entryOverhead is a key's place in a map and two lists, with their room to grow, and the rounding
	// of its two strings.
	entryOverhead = 104
	// dictionaryOverhead is an empty dictionary.
	dictionaryOverhead = 512
)

// dictionary numbers keys in the order in which they came. It only grows, so a number keeps its meaning.
// Readers use id and published. All else belongs to the holder of the shelf's lock.
type dictionary struct {
	id        uint64
	published atomic.Pointer[entries]

	entries
	index   map[summary.GroupKey]int32
	bytes   int64
	scratch labels.ScratchBuilder
}

type entries struct {
	keys   []summary.GroupKey
	series []labels.Labels
}

// ids names dictionaries and tiles, so that the cache can refer to them without keeping them alive.
var ids atomic.Uint64

func newDictionary() *dictionary {
	d := &dictionary{id: ids.Add(1), index: map[summary.GroupKey]int32{}, bytes: dictionaryOverhead}
	d.publish()
	return d
}

func entryBytes(key summary.GroupKey) int64 { return entryOverhead + 2*int64(len(key)) }

// numbering is the numbers of a block's keys in one dictionary.
type numbering struct {
	// to has -1 for the keys that are not yet looked up. Pending lists at least those: after a block's first pane, few.
	to, pending []int32
}

func newNumbering(n int) *numbering {
	pending := make([]int32, n)
	for i := range pending {
		pending[i] = int32(i)
	}
	return &numbering{slices.Repeat([]int32{-1}, n), pending}
}

// number looks up the keys of b that p is the first to have, adds those that are new, and calls found with the number
// of each. Readers see them after publish.
func (d *dictionary) number(b *summary.Block, p summary.Pane, numbers *numbering, found func(int32)) {
	lookUp := func(i int) {
		key := b.GroupKey(i)
		n, ok := d.index[key]
		if !ok {
			n = d.add(summary.GroupKey(strings.Clone(string(key))))
		}
		numbers.to[i] = n
		found(n)
	}
	if p.HasFloats() {
		numbers.pending = slices.DeleteFunc(numbers.pending, func(i int32) bool {
			if p.Has(int(i)) {
				lookUp(int(i))
			}
			return numbers.to[i] >= 0
		})
	}
	for i := range p.Cells().Present() {
		if numbers.to[i] < 0 {
			lookUp(i)
		}
	}
}

// add numbers a new key, and keeps its memory.
func (d *dictionary) add(key summary.GroupKey) int32 {
	n := int32(len(d.keys))
	d.index[key] = n
	d.keys, d.series = append(d.keys, key), append(d.series, key.Labels(&d.scratch))
	d.bytes += entryBytes(key)
	return n
}

func (d *dictionary) publish() {
	d.published.Store(&entries{slices.Clip(d.keys), slices.Clip(d.series)})
}

// rollBack forgets the keys that were not published.
func (d *dictionary) rollBack() {
	n := len(d.published.Load().keys)
	if n == len(d.keys) {
		return
	}
	for _, key := range d.keys[n:] {
		d.bytes -= entryBytes(key)
	}
	// Copies let go of the room that a refused flood of keys made.
	d.keys, d.series = slices.Clone(d.keys[:n]), slices.Clone(d.series[:n])
	d.index = make(map[summary.GroupKey]int32, n)
	for i, key := range d.keys {
		d.index[key] = int32(i)
	}
}
