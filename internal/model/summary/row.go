package summary

import (
	"maps"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/table"
)

// Keys is the groups that a Builder has met. A host has the same from pane to pane, so the next builder
// can start with them, and its caller can keep their Refs. It is immutable.
type Keys struct {
	keys  []GroupKey
	index map[GroupKey]int32
	bytes int64
	// listing is that of the builder's block.
	listing listing
}

// listing is the keys of a block.
type listing struct {
	// used says of each key of a fold whether the block has it. Order has those that it has, sorted.
	used  []bool
	order []int32
	list  keyList
}

// Bytes returns the memory that k holds. It may be nil.
func (k *Keys) Bytes() int64 {
	if k == nil {
		return 0
	}
	return k.bytes + int64(k.listing.list.bytes())
}

// Keys returns the groups of a builder that has made its block. It returns nil if their Refs would not hold in another, or if most are gone.
func (b *Builder) Keys() *Keys {
	switch {
	case b.Crowded() || ranked(b.summary.Kind) || len(b.keys) > 2*len(b.listing.order)+8:
		return nil
	case b.inherited != nil && b.inherited.listing.list == b.listing.list:
		return b.inherited
	}
	k := &Keys{keys: b.keys, index: b.index, listing: b.listing}
	for _, key := range k.keys {
		k.bytes += keyOverhead + int64(len(key))
	}
	return k
}

// Crowded reports whether the builder has shed groups, or has failed.
func (b *Builder) Crowded() bool { return b.err != nil || b.sheds > 0 }

// Inherit starts a new builder with the groups of an earlier one of the same summary. They count towards its cap.
func (b *Builder) Inherit(k *Keys) {
	if k == nil || b.err != nil {
		return
	}
	b.inherited = k
	b.keys = k.keys
	b.index = k.index
	b.bytes += k.bytes
	if b.totals != nil {
		b.totals.resize(len(b.keys))
	}
}

// ownKeys lets a fold change its keys.
func (f *fold) ownKeys() {
	if f.inherited != nil {
		f.inherited, f.keys, f.index = nil, slices.Clone(f.keys), maps.Clone(f.index)
	}
}

// AddRow is Add for the values of many series at times[i]. It passes over those that are table.Absent.
func (b *Builder) AddRow(refs []Ref, i int, values []float64) {
	for len(values) > 0 {
		if b.totals != nil && b.moved == nil {
			taken := b.totals.addRow(refs, i, values)
			if taken == len(values) {
				return
			}
			refs, values = refs[taken:], values[taken:]
		}
		if !table.IsAbsent(values[0]) {
			b.AddRun(refs[0], i, values[:1])
		}
		refs, values = refs[1:], values[1:]
	}
}

// addRow returns how many values it took before one that needs all of addRun's care.
func (a *sums) addRow(groups []Ref, at int, values []float64) int {
	terms := &a.terms[at]
	if terms.Negative != 0 {
		return 0
	}
	for n, v := range values {
		if !isPlain(v) {
			if table.IsAbsent(v) {
				continue
			}
			return n
		}
		if a.counting {
			v = 1
		}
		terms.Fractions = terms.Fractions || isFraction(v)
		a.row(int(groups[n]))[at].takePlain(v)
	}
	return len(values)
}
