// Package summary holds the contents of panes: one file a kind, with its state, merge, size and bound.
//
// A Builder turns one contributor's series into a Block, a Merger adds blocks up, and Read
// turns stored panes into the columns of a table. All three fold through the same accumulators.
//
// Start with accumulator.go, and with extreme.go as the smallest kind. A pane is "undecided" if the summary cannot give
// the right value for it, so that its time must be answered from raw samples.
package summary

import (
	"slices"
	"unsafe"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// Block is the panes of one summary at a run of grid times. It is immutable.
type Block struct {
	Key   pane.Key
	Times []int64

	kind  plan.Kind
	scale int
	keys  keyList
	// A block has either panes or, if it was read and has many, coded. Use form or decoded to get at them.
	panes []Pane
	coded *codedPanes
	// ranking is the grouping of a TopK or BottomK block that was made on this node. Only Size needs it.
	ranking *grouper
}

// NewBlock returns the block with panes[i] at times[i]. The panes index keys, which are distinct.
func NewBlock(s *plan.Summary, times []int64, keys []GroupKey, panes []Pane) *Block {
	b := &Block{Key: s.Key, Times: times, kind: s.Kind, scale: s.Scale, keys: newKeyList(keys), panes: panes}
	if ranked(s.Kind) {
		b.ranking = newGrouper(s.Grouping)
	}
	return b
}

// Len returns the number of keys that the block's panes index. A key may be absent from every pane.
func (b *Block) Len() int { return b.keys.n }

// GroupKey returns key i. It shares memory with all the others, so clone one to keep it.
func (b *Block) GroupKey(i int) GroupKey { return b.keys.at(i) }

// Pane returns the pane at Times[i].
func (b *Block) Pane(i int) Pane { return b.decoded()[i] }

// EmptyPanes returns how many of the first panes are empty.
func (b *Block) EmptyPanes() int {
	code, panes := b.form()
	if code != nil {
		return code.emptyPanes
	}
	for i := range panes {
		if !isEmpty(&panes[i]) {
			return i
		}
	}
	return len(panes)
}

// Bytes returns the memory that b holds, or will once it is decoded. A slice counts its own panes and all the keys.
func (b *Block) Bytes() int64 {
	n := int64(unsafe.Sizeof(*b)) + int64(b.keys.bytes()+8*len(b.Times))
	if b.coded != nil {
		return n + b.coded.bytes
	}
	for i := range b.panes {
		n += b.panes[i].Bytes()
	}
	return n
}

// KeySet identifies a list of keys. All blocks in a process with the same keys share one copy of them.
type KeySet struct{ keys keyList }

// Shared returns b's keys and how much of Bytes they are, so that a cache can count each list once.
func (b *Block) Shared() (KeySet, int64) { return KeySet{b.keys}, int64(b.keys.bytes()) }

// Slice returns a view of the panes in span.
func (b *Block) Slice(span pane.Span) *Block {
	from, _ := slices.BinarySearch(b.Times, span.From)
	to, found := slices.BinarySearch(b.Times, span.To)
	if found {
		to++
	}
	to = max(from, to)
	view := *b
	if to-from < len(b.Times) {
		view.Times, view.panes, view.coded = b.Times[from:to:to], b.decoded()[from:to:to], nil
	}
	return &view
}

// Detached returns a copy of a slice that does not keep the other panes of its block alive.
func (b *Block) Detached() *Block {
	own := *b
	own.Times, own.panes, own.coded = slices.Clone(b.Times), slices.Clone(b.decoded()), nil
	for i, p := range own.panes {
		if len(p.values) < slabValues {
			own.panes[i].values = slices.Clone(p.values)
		}
		if len(p.cells) < slabCellBytes {
			own.panes[i].cells = slices.Clone(p.cells)
		}
	}
	return &own
}

// Check returns an error unless b holds panes of s.
func (b *Block) Check(s *plan.Summary) error {
	if b == nil {
		return invalid("summary %v was sent an empty block", s.Key)
	}
	if b.Key != s.Key || b.kind != s.Kind || b.scale != s.Scale {
		return invalid("a block of summary %v (%s, scale %d) cannot join summary %v (%s, scale %d)",
			b.Key, b.kind, b.scale, s.Key, s.Kind, s.Scale)
	}
	return nil
}
