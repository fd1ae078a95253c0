package samplelog

import (
	"iter"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// sourceTable is a log's sources. History has a source for each past pod, far more than are ever live. So those that are
// idle, or that only imports have written, are kept packed, in a fraction of the memory. Its zero value is empty.
type sourceTable struct {
	// A source is in at most one of these two.
	whole  table[plan.Source, *source]
	packed table[plan.Source, packedSource]
	// shapes has those of the packed sources.
	shapes table[shapeKey, usedShape]
	// newestPacked is a Seq that no packed source has a record after.
	newestPacked uint64

	// tailBytes and tableBytes are the sums of source.bytes of the whole sources. packedBytes is what the others take,
	// and idleBytes the part of that which is not of imports.
	tailBytes, tableBytes, packedBytes, idleBytes int64
}

func (t *sourceTable) usage() usage {
	return usage{all: t.tailBytes + t.tableBytes, tail: t.tailBytes, table: t.tableBytes, packed: t.packedBytes, idle: t.idleBytes}
}

// countPacked counts the bytes of a shape, or of one of its sources.
func (t *sourceTable) countPacked(s *shape, bytes int64) {
	t.packedBytes += bytes
	if s.idle {
		t.idleBytes += bytes
	}
}

type usedShape struct {
	*shape
	users int
}

// share must be called before the table is copied.
func (t *sourceTable) share() {
	t.whole.share()
	t.packed.share()
	t.shapes.share()
}

func (t *sourceTable) count() int { return t.whole.count + t.packed.count }

func (t *sourceTable) has(name plan.Source) bool {
	return t.whole.get(name) != nil || t.packed.get(name).shape != nil
}

// get returns nil if the table lacks the source.
func (t *sourceTable) get(name plan.Source) *source {
	if src := t.whole.get(name); src != nil {
		return src
	}
	if p := t.packed.get(name); p.shape != nil {
		return p.unpack(name)
	}
	return nil
}

func (t *sourceTable) set(src *source) {
	t.deletePacked(src.name)
	t.countWhole(t.whole.get(src.name), -1)
	if !src.idle && !src.isImported() {
		t.countWhole(src, 1)
		t.whole.set(src.name, src)
		return
	}
	t.whole.delete(src.name)
	p := pack(src)
	used := t.shapes.get(p.shape.key)
	if used.users == 0 {
		used.shape = p.shape
		t.countPacked(p.shape, p.shape.bytes())
	}
	used.users++
	t.shapes.set(used.key, used)
	p.shape = used.shape
	t.packed.set(src.name, p)
	t.countPacked(p.shape, p.bytes(src.name))
	t.newestPacked = max(t.newestPacked, src.newest().Seq)
}

func (t *sourceTable) delete(name plan.Source) {
	t.deletePacked(name)
	t.countWhole(t.whole.get(name), -1)
	t.whole.delete(name)
}

func (t *sourceTable) deletePacked(name plan.Source) {
	p := t.packed.get(name)
	if p.shape == nil {
		return
	}
	t.packed.delete(name)
	t.countPacked(p.shape, -p.bytes(name))
	used := t.shapes.get(p.shape.key)
	used.users--
	t.shapes.set(used.key, used)
	if used.users == 0 {
		t.shapes.delete(used.key)
		t.countPacked(p.shape, -used.bytes())
	}
}

// countWhole does nothing for nil.
func (t *sourceTable) countWhole(src *source, sign int64) {
	if src == nil {
		return
	}
	tail, table := src.bytes()
	t.tailBytes += sign * tail
	t.tableBytes += sign * table
}

// unpacked yields the whole sources, in no fixed order. No other has a tail.
// The caller may set or delete the source that it was given, here and in the other iterators.
func (t *sourceTable) unpacked() iter.Seq2[plan.Source, *source] { return t.whole.all() }

// all unpacks every source, which is slow.
func (t *sourceTable) all() iter.Seq2[plan.Source, *source] { return t.after(0, anyShard) }

func anyShard(int) bool { return true }

// after yields the sources of some shards that have a record after seq.
func (t *sourceTable) after(seq uint64, inShard func(int) bool) iter.Seq2[plan.Source, *source] {
	return func(yield func(plan.Source, *source) bool) {
		for name, src := range t.whole.all() {
			if inShard(src.home.shard) && src.newest().Seq > seq && !yield(name, src) {
				return
			}
		}
		if t.newestPacked <= seq {
			return
		}
		for name, p := range t.packed.all() {
			if inShard(int(p.shard)) && p.newestSeq() > seq && !yield(name, p.unpack(name)) {
				return
			}
		}
	}
}

// where yields the sources whose outlines pass a test.
func (t *sourceTable) where(passes func(outline) bool) iter.Seq2[plan.Source, *source] {
	return t.whereIn(anyShard, passes)
}

// whereIn is where for some shards. It spares the others' outlines.
func (t *sourceTable) whereIn(inShard func(int) bool, passes func(outline) bool) iter.Seq2[plan.Source, *source] {
	return func(yield func(plan.Source, *source) bool) {
		for name, src := range t.whole.all() {
			if inShard(src.home.shard) && passes(src.outline()) && !yield(name, src) {
				return
			}
		}
		for name, p := range t.packed.all() {
			if inShard(int(p.shard)) && passes(p.outline()) && !yield(name, p.unpack(name)) {
				return
			}
		}
	}
}

func (t *sourceTable) names() []plan.Source {
	var names []plan.Source
	for name := range t.whole.all() {
		names = append(names, name)
	}
	for name := range t.packed.all() {
		names = append(names, name)
	}
	return names
}
