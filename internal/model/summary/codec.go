package summary

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// The format is described in docs/formats/block.md.
const (
	blockVersion = 7
	// oldestVersion is the first that can be read. Release 0.4 wrote it.
	oldestVersion = 6
	// maxShared caps the prefix that a key takes from the one before, and so how far input can expand.
	maxShared = 512
	// maxTime keeps arithmetic on decoded times from overflowing.
	maxTime = 1 << 60
)

// The flags of a pane. One that is undecided has no others.
const (
	undecidedFlag = 1 << iota
	fractionsFlag
	cancelledFlag
	negativeFlag
	holesFlag
	loneFlag
	allFlags = 2*loneFlag - 1
)

// kinds is indexed by a kind's number on the wire. Only append to it. The tests of this package check each kind that it lists.
var kinds = []plan.Kind{
	plan.Sum, plan.Count, plan.Min, plan.Max, plan.TopK, plan.BottomK,
	plan.Quantile, plan.Series, plan.Pooled, plan.Increase, plan.Stddev, plan.Stdvar,
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (b *Block) MarshalBinary() ([]byte, error) { return b.AppendBinary(nil) }

// AppendBinary implements encoding.BinaryAppender.
func (b *Block) AppendBinary(out []byte) ([]byte, error) { return b.appendTo(out, nil) }

// CodedBytes returns the room that AppendBinary needs, unless the block has holes.
func (b *Block) CodedBytes() int {
	code, panes := b.form()
	size := 32 + b.keys.bytes() + code.size()
	for i := range panes {
		p := &panes[i]
		size += 16 + maxColumnBytes(len(p.values)) + len(p.cells) + len(p.lone())
	}
	return size
}

// appendTo appends the block, or with a patcher a patch.
func (b *Block) appendTo(out []byte, patch *patcher) ([]byte, error) {
	kind := slices.Index(kinds, b.kind)
	if kind < 0 {
		return nil, invalid("cannot encode a block of kind %q", b.kind)
	}
	code, panes := b.form()
	if code != nil && patch != nil {
		code, panes = nil, b.decoded()
	}
	out = append(slices.Grow(out, b.CodedBytes()), blockVersion, byte(kind), byte(b.scale))
	for _, n := range []uint64{b.Key.Generation, uint64(b.Key.Summary), uint64(b.Key.Partition)} {
		out = binary.AppendUvarint(out, n)
	}
	if patch != nil {
		out = patch.appendKeys(out, b.keys)
	} else {
		out = appendKeys(out, b.keys, 0, b.Len())
	}
	out = binary.AppendUvarint(out, uint64(len(b.Times)))
	if code != nil {
		return append(out, code.data...), nil
	}
	var before int64
	var reference Pane
	for i, p := range panes {
		out, before = binary.AppendVarint(out, b.Times[i]-before), b.Times[i]
		if p.undecided {
			out = append(out, undecidedFlag)
			continue
		}
		cells := p.cells
		if patch != nil {
			reference = patch.reference(b.Times[i], reference)
			cells = patch.elide(cells, reference)
		}
		out = appendColumn(p.appendHead(out), p.values, reference.values)
		out, reference = append(binary.AppendUvarint(out, uint64(len(cells))), cells...), p
	}
	return out, nil
}

// appendHead appends the flags of a decided pane, and what they call for.
func (p Pane) appendHead(out []byte) []byte {
	holes := p.Holes()
	if holes == "" {
		return p.appendTerms(out, 0)
	}
	return append(binary.AppendUvarint(p.appendTerms(out, holesFlag), uint64(len(holes))), holes...)
}

// appendTerms appends the flags, with those for the terms of p's sums, and what the latter call for.
func (p Pane) appendTerms(out []byte, flags byte) []byte {
	lone := p.lone()
	if len(lone) == 0 {
		return appendTerms(out, flags, p.terms)
	}
	out = appendTerms(out, flags|loneFlag, p.terms)
	return append(binary.AppendUvarint(out, uint64(len(lone))), lone...)
}

// readTerms is the reverse of appendTerms.
func (p *Pane) readTerms(r *varint.Reader, flags int) {
	p.terms = readTerms(r, flags)
	if flags&loneFlag != 0 {
		p.ownMarks().lone = slices.Clone(r.Bytes())
	}
}

// readHead is the reverse of appendHead, for a pane with these flags. The marks that it returns share the input's memory.
func readHead(r *varint.Reader, flags int) (terms table.Terms, lone table.Rows, holes []byte) {
	terms = readTerms(r, flags)
	if flags&loneFlag != 0 {
		lone = r.Bytes()
	}
	if flags&holesFlag != 0 {
		holes = r.Bytes()
	}
	return terms, lone, holes
}

func appendTerms(out []byte, flags byte, t table.Terms) []byte {
	if t.Fractions {
		flags |= fractionsFlag
	}
	if t.Cancelled {
		flags |= cancelledFlag
	}
	if t.Negative == 0 {
		return append(out, flags)
	}
	return binary.LittleEndian.AppendUint32(append(out, flags|negativeFlag), math.Float32bits(t.Negative))
}

func readTerms(r *varint.Reader, flags int) table.Terms {
	t := table.Terms{Fractions: flags&fractionsFlag != 0, Cancelled: flags&cancelledFlag != 0}
	if flags&negativeFlag != 0 {
		if bits := r.Take(4); !r.Bad {
			t.Negative = math.Float32frombits(binary.LittleEndian.Uint32(bits))
		}
	}
	if flags&undecidedFlag != 0 || flags&negativeFlag != 0 && !(t.Negative > 0) {
		r.Fail()
	}
	return t
}

// appendKeys appends the keys from one index up to another.
func appendKeys(out []byte, keys keyList, from, to int) []byte {
	out = binary.AppendUvarint(out, uint64(to-from))
	var last GroupKey
	for i := from; i < to; i++ {
		key, shared := keys.at(i), 0
		for shared < min(len(key), len(last), maxShared) && key[shared] == last[shared] {
			shared++
		}
		out = binary.AppendUvarint(out, uint64(shared))
		out = append(binary.AppendUvarint(out, uint64(len(key)-shared)), key[shared:]...)
		last = key
	}
	return out
}

// ReadBlock is the reverse of AppendBinary. It checks all that later code relies on.
// A block of many panes keeps data, which must not change afterwards, until Unshare.
func ReadBlock(data []byte) (*Block, error) { return readBlock(data, nil) }

// UnmarshalBinary implements encoding.BinaryUnmarshaler. It is ReadBlock, but keeps nothing of data.
func (b *Block) UnmarshalBinary(data []byte) error {
	read, err := ReadBlock(data)
	if err == nil {
		read.Unshare()
		*b = *read
	}
	return err
}

// withPanes returns a copy of b that has so many empty panes. A block of one pane is one allocation,
// since an aggregator keeps over a thousand of those for each agent, and each costs every collection its time.
func (b *Block) withPanes(n int) *Block {
	if n != 1 {
		many := *b
		many.Times, many.panes = make([]int64, n), make([]Pane, n)
		return &many
	}
	one := &struct {
		Block
		pane [1]Pane
		time [1]int64
	}{Block: *b}
	one.Times, one.panes = one.time[:], one.pane[:]
	return &one.Block
}

func readBlock(data []byte, patch *patcher) (*Block, error) {
	r := varint.Reader{Rest: data}
	version := r.Uint()
	if version < oldestVersion || version > blockVersion {
		return nil, invalid("block has format version %d, and this build reads %d to %d: run the same version on all nodes", version, oldestVersion, blockVersion)
	}
	head := Block{kind: kinds[r.UpTo(len(kinds)-1)], scale: r.UpTo(MaxScale)}
	head.Key = pane.Key{Generation: r.Uint(), Summary: r.UpTo(math.MaxInt32)}
	head.Key.Partition = r.UpTo(plan.MaxPartitions)
	if patch != nil {
		head.keys = patch.readKeys(&r)
	} else {
		keys := newKeyListBuilder()
		keys.read(&r)
		head.keys = keys.finish()
	}
	count := r.Count()
	if !r.Bad {
		if out, ok := head.withCode(r.Rest, count, patch); ok {
			return out, nil
		}
	}
	return nil, invalid("block of %d bytes is malformed", len(data))
}

// read adds the keys that appendKeys wrote.
func (b *keyListBuilder) read(r *varint.Reader) {
	last := len(b.data) // where the key before starts
	for range r.Count() {
		start := len(b.data)
		b.data = append(b.data, b.data[last:][:r.UpTo(min(start-last, maxShared))]...)
		b.data = append(b.data, r.Bytes()...)
		if r.Bad || len(b.data) > math.MaxInt32 || !validKey(b.data[start:]) {
			r.Fail()
			return
		}
		b.endKey()
		last = start
	}
}
