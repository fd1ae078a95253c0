package columns

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/summary"
)

const (
	// entryOverhead is a key's place in a map and a list, with their room to grow, and the rounding of its string.
	entryOverhead = 84
	// dictionaryOverhead is an empty dictionary.
	dictionaryOverhead = 512
)

// dictionary numbers the keys of panes in memory, in the order in which they came. It only grows, so a number keeps
// its meaning. Readers use id and published. All else belongs to the holder of the shelf's lock.
type dictionary struct {
	id        keysID
	published atomic.Pointer[keySlice]

	keys  keySlice
	index map[summary.GroupKey]int32
	bytes int64
	// used has a bit for each key that a pane has had since mostlyUsed was last called.
	used []uint64
}

// keysID names a keySet, so that the cache can refer to it without keeping it alive. That of a key table is its hash.
type keysID [16]byte

// ids numbers dictionaries, segments and puts.
var ids atomic.Uint64

func newDictionary() *dictionary {
	d := &dictionary{index: map[summary.GroupKey]int32{}, bytes: dictionaryOverhead}
	binary.LittleEndian.PutUint64(d.id[:], ids.Add(1))
	d.publish()
	return d
}

func entryBytes(key summary.GroupKey) int64 { return entryOverhead + int64(len(key)) }

// keySlice is a keySet that is a plain list.
type keySlice []summary.GroupKey

func (s keySlice) len() int                     { return len(s) }
func (s keySlice) key(i int32) summary.GroupKey { return s[i] }

func (s keySlice) matching(matchers []*labels.Matcher, from int) []int32 {
	kept := numbers(from, len(s))
	for _, m := range matchers {
		kept = slices.DeleteFunc(kept, func(i int32) bool { return !m.Matches(valueOf(s[i], m.Name)) })
	}
	return kept
}

// numbering is the numbers of a block's keys in one dictionary.
type numbering struct {
	// to has -1 for the keys that are not yet looked up. Pending lists at least those: after a block's first pane, few.
	to, pending []int32
}

func newNumbering(n int) *numbering { return &numbering{slices.Repeat([]int32{-1}, n), numbers(0, n)} }

// number looks up the keys of b that p is the first to have, and adds those that are new.
// Readers see them after publish.
func (d *dictionary) number(b *summary.Block, p summary.Pane, numbers *numbering) {
	lookUp := func(i int) {
		key := b.GroupKey(i)
		n, ok := d.index[key]
		if !ok {
			n = d.add(summary.GroupKey(strings.Clone(string(key))))
		}
		numbers.to[i] = n
		d.used[n/64] |= 1 << (n % 64)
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
	d.index[key], d.keys = n, append(d.keys, key)
	d.bytes += entryBytes(key)
	if int(n/64) == len(d.used) {
		d.used = append(d.used, 0)
	}
	return n
}

// numberOf returns the number of a key, which it adds if need be.
func (d *dictionary) numberOf(key summary.GroupKey) int32 {
	if n, ok := d.index[key]; ok {
		return n
	}
	return d.add(key)
}

func (d *dictionary) publish() { d.published.Store(new(slices.Clip(d.keys))) }

// mostlyUsed reports whether panes have had most of the keys since the last call.
func (d *dictionary) mostlyUsed() bool {
	n := 0
	for _, word := range d.used {
		n += bits.OnesCount64(word)
	}
	clear(d.used)
	return 8*n >= 7*len(d.keys)
}

// rollBack forgets the keys that were not published.
func (d *dictionary) rollBack() {
	n := d.published.Load().len()
	if n == len(d.keys) {
		return
	}
	for _, key := range d.keys[n:] {
		d.bytes -= entryBytes(key)
	}
	// Copies let go of the room that a refused flood of keys made.
	d.keys, d.used = slices.Clone(d.keys[:n]), slices.Clone(d.used[:(n+63)/64])
	d.index = make(map[summary.GroupKey]int32, n)
	for i, key := range d.keys {
		d.index[key] = int32(i)
	}
}
