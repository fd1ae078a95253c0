package summary

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// The format is described in docs/formats/block.md.
const (
	blockVersion = 2
	// oldestVersion is the first that can be read. Its blocks are valid in every later one.
	oldestVersion = 1
	// maxShared caps the prefix that a key takes from the one before, and so how far input can expand.
	maxShared = 512
	// maxTime keeps arithmetic on decoded times from overflowing.
	maxTime = 1 << 60
)

// kinds is indexed by a kind's number on the wire. Only append to it.
var kinds = []plan.Kind{
	plan.Sum, plan.Count, plan.Min, plan.Max, plan.TopK, plan.BottomK,
	plan.Quantile, plan.Series, plan.Pooled, plan.Increase,
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (b *Block) MarshalBinary() ([]byte, error) {
	size := 32 + b.keys.bytes()/2
	for _, p := range b.panes {
		size += 12 + 9*len(p.values) + len(p.cells)
	}
	return b.AppendBinary(make([]byte, 0, size))
}

// AppendBinary implements encoding.BinaryAppender.
func (b *Block) AppendBinary(out []byte) ([]byte, error) {
	kind := slices.Index(kinds, b.kind)
	if kind < 0 {
		return nil, invalid("cannot encode a block of kind %q", b.kind)
	}
	out = append(out, blockVersion, byte(kind), byte(b.scale))
	for _, n := range []uint64{b.Key.Generation, uint64(b.Key.Summary), uint64(b.Len())} {
		out = binary.AppendUvarint(out, n)
	}
	var last GroupKey
	for i := range b.Len() {
		key, shared := b.keys.at(i), 0
		for shared < min(len(key), len(last), maxShared) && key[shared] == last[shared] {
			shared++
		}
		out = binary.AppendUvarint(out, uint64(shared))
		out = append(binary.AppendUvarint(out, uint64(len(key)-shared)), key[shared:]...)
		last = key
	}
	out = binary.AppendUvarint(out, uint64(len(b.Times)))
	var before int64
	for i, p := range b.panes {
		out, before = binary.AppendVarint(out, b.Times[i]-before), b.Times[i]
		if p.undecided {
			out = append(out, 1)
			continue
		}
		out = binary.AppendUvarint(append(out, 0), uint64(len(p.values)))
		for _, v := range p.values {
			out = appendNumber(out, v)
		}
		out = append(binary.AppendUvarint(out, uint64(len(p.cells))), p.cells...)
	}
	return out, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler. It checks all that later code relies on.
func (b *Block) UnmarshalBinary(data []byte) error {
	r := varint.Reader{Rest: data}
	if version := r.Uint(); version < oldestVersion || version > blockVersion {
		return invalid("block has format version %d, and this build reads %d to %d: run the same version on all nodes", version, oldestVersion, blockVersion)
	}
	out := Block{kind: kinds[r.UpTo(len(kinds)-1)], scale: r.UpTo(MaxScale)}
	out.Key = pane.Key{Generation: r.Uint(), Summary: r.UpTo(math.MaxInt32)}
	out.keys = readKeys(&r)
	out.Times = make([]int64, r.Count())
	out.panes = make([]Pane, len(out.Times))
	var before int64
	for i := 0; i < len(out.Times) && !r.Bad; i++ {
		t := before + r.Int()
		if i > 0 && t <= before || t < -maxTime || t > maxTime {
			r.Fail()
		}
		out.Times[i], before = t, t
		out.panes[i] = out.readPane(&r)
	}
	if !r.Done() {
		return invalid("block of %d bytes is malformed", len(data))
	}
	*b = out
	return nil
}

func readKeys(r *varint.Reader) keyList {
	b := newKeyListBuilder()
	last := 0 // where the key before starts
	for range r.Count() {
		start := len(b.data)
		b.data = append(b.data, b.data[last:][:r.UpTo(min(start-last, maxShared))]...)
		if b.data = append(b.data, r.Bytes()...); r.Bad || len(b.data) > math.MaxInt32 || !validKey(b.data[start:]) {
			r.Fail()
			return keyList{}
		}
		b.endKey()
		last = start
	}
	return b.finish()
}

func (b *Block) readPane(r *varint.Reader) Pane {
	if r.UpTo(1) == 1 {
		return Pane{undecided: true}
	}
	values := make([]float64, r.Count())
	if len(values) > b.Len() || len(values) > 0 && !dense(b.kind) {
		r.Fail()
	}
	for i := range values {
		values[i] = readNumber(r)
	}
	cells, decided := r.Bytes(), true
	for c := (varint.Reader{Rest: cells}); len(c.Rest) > 0; {
		c.UpTo(b.Len() - 1)
		valid, usable := b.checkCell(c.Bytes())
		if decided = decided && usable; c.Bad || !valid {
			r.Fail()
			return Pane{}
		}
	}
	if !decided {
		return Pane{undecided: true}
	}
	return Pane{values: values, cells: append([]byte(nil), cells...)}
}

// checkCell says whether a payload is well formed, and whether a pane that holds it can be decided.
func (b *Block) checkCell(payload []byte) (valid, usable bool) {
	switch b.kind {
	case plan.Sum, plan.Series:
		return checkHistogram(payload)
	case plan.TopK, plan.BottomK:
		r := varint.Reader{Rest: payload}
		readNumber(&r)
		return r.Done(), true
	case plan.Quantile, plan.Pooled:
		return validSketch(payload, b.scale), true
	case plan.Increase:
		return validRises(payload), true
	default:
		return false, false
	}
}
