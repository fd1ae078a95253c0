package summary

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"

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

// appendTo appends the block, or with a patcher a patch.
func (b *Block) appendTo(out []byte, patch *patcher) ([]byte, error) {
	kind := slices.Index(kinds, b.kind)
	if kind < 0 {
		return nil, invalid("cannot encode a block of kind %q", b.kind)
	}
	size := 32 + b.keys.bytes()
	for i := range b.panes {
		p := &b.panes[i]
		size += 16 + maxColumnBytes(len(p.values)) + len(p.cells) + len(p.lone())
	}
	out = append(slices.Grow(out, size), blockVersion, byte(kind), byte(b.scale))
	for _, n := range []uint64{b.Key.Generation, uint64(b.Key.Summary), uint64(b.Key.Partition)} {
		out = binary.AppendUvarint(out, n)
	}
	if patch != nil {
		out = patch.appendKeys(out, b.keys)
	} else {
		out = appendKeys(out, b.keys, 0, b.Len())
	}
	out = binary.AppendUvarint(out, uint64(len(b.Times)))
	var before int64
	var reference Pane
	for i, p := range b.panes {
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
func ReadBlock(data []byte) (*Block, error) { return readBlock(data, nil) }

// UnmarshalBinary implements encoding.BinaryUnmarshaler, as ReadBlock does.
func (b *Block) UnmarshalBinary(data []byte) error {
	read, err := ReadBlock(data)
	if err == nil {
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

// decoder reads the panes of one block.
type decoder struct {
	varint.Reader
	block *Block
	// patch is nil unless the input is one.
	patch *patcher
	room  slab
	// mostValues is how many floats a pane may have.
	mostValues int
	// reference is the last pane that was sent as decided. Copying a pane just after its fields were set stalls the processor.
	reference *Pane
	// cellRoom is what is left of a slab for the panes' cells.
	cellRoom []byte
	// foundUndecided is set once a pane that was sent as decided has proved not to be.
	foundUndecided bool
	histogram      histogram.FloatHistogram
}

func readBlock(data []byte, patch *patcher) (*Block, error) {
	r := decoder{Reader: varint.Reader{Rest: data}, patch: patch, reference: &Pane{}}
	version := r.Uint()
	if version < oldestVersion || version > blockVersion {
		return nil, invalid("block has format version %d, and this build reads %d to %d: run the same version on all nodes", version, oldestVersion, blockVersion)
	}
	head := Block{kind: kinds[r.UpTo(len(kinds)-1)], scale: r.UpTo(MaxScale)}
	head.Key = pane.Key{Generation: r.Uint(), Summary: r.UpTo(math.MaxInt32)}
	head.Key.Partition = r.UpTo(plan.MaxPartitions)
	if patch != nil {
		head.keys = patch.readKeys(&r.Reader)
	} else {
		keys := newKeyListBuilder()
		keys.read(&r.Reader)
		head.keys = keys.finish()
	}
	out := head.withPanes(r.Count())
	r.block, r.room.columns = out, len(out.Times)
	if dense(out.kind) {
		r.mostValues = out.Len()
	}
	var before int64
	for i := 0; i < len(out.Times) && !r.Bad; i++ {
		t := before + r.Int()
		if i > 0 && t <= before || t < -maxTime || t > maxTime {
			r.Fail()
		}
		out.Times[i], before = t, t
		r.readPane(&out.panes[i], t)
	}
	if !r.Done() {
		return nil, invalid("block of %d bytes is malformed", len(data))
	}
	return out, nil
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

// readPane fills an empty pane.
func (r *decoder) readPane(p *Pane, t int64) {
	flags := r.UpTo(allFlags)
	if flags == undecidedFlag {
		p.undecided = true
		return
	}
	p.readTerms(&r.Reader, flags)
	if flags&holesFlag != 0 {
		*p = p.WithHoles(Holes(r.Bytes()))
		if !p.Holes().Valid() {
			r.Fail()
			return
		}
	}
	if r.patch != nil {
		r.reference = new(r.patch.reference(t, *r.reference))
	}
	p.values = readColumn(&r.Reader, r.mostValues, r.reference.values, &r.room)
	cells, decided := r.Bytes(), true
	if len(cells) > 0 {
		p.cells, decided = r.cells(cells)
	}
	// A patch could repeat, without its check, the cell that made an earlier pane undecided.
	r.reference, r.foundUndecided = p, r.foundUndecided || !decided
	if !decided || r.foundUndecided && r.patch != nil {
		r.reference, *p = new(*p), Pane{undecided: true}
	}
}

// cells checks a pane's cells as they were sent, and returns a copy of them. It reports whether the pane can be decided.
func (r *decoder) cells(sent []byte) (_ []byte, decided bool) {
	valid, decided := r.checkCells(sent)
	if !valid {
		r.Fail()
		return nil, false
	}
	if r.patch != nil {
		sent = r.patch.restore(&r.Reader, sent, *r.reference)
	}
	n := len(sent)
	if n > len(r.cellRoom) {
		r.cellRoom = make([]byte, n*max(1, min(r.room.columns+1, slabCellBytes/n)))
	}
	own := r.cellRoom[:n:n]
	r.cellRoom = r.cellRoom[n:]
	copy(own, sent)
	return own, decided
}

// checkCells is checkCell for all the cells of a pane.
func (r *decoder) checkCells(cells []byte) (valid, decided bool) {
	decided = true
	for c := (varint.Reader{Rest: cells}); len(c.Rest) > 0; {
		c.UpTo(r.block.Len() - 1)
		valid, usable := true, true
		if payload := c.Bytes(); len(payload) > 0 || r.patch == nil {
			valid, usable = r.checkCell(payload)
		}
		decided = decided && usable
		if c.Bad || !valid {
			return false, false
		}
	}
	return true, decided
}

// checkCell says whether a payload is well formed, and whether a pane that holds it can be decided.
func (r *decoder) checkCell(payload []byte) (valid, usable bool) {
	switch r.block.kind {
	case plan.Sum, plan.Series:
		return checkHistogram(payload, &r.histogram)
	case plan.TopK, plan.BottomK:
		r := varint.Reader{Rest: payload}
		readNumber(&r)
		if len(r.Rest) > 0 { // Leaders may have bounds.
			readNumber(&r)
			readNumber(&r)
		}
		return r.Done(), true
	case plan.Quantile, plan.Pooled:
		return validSketch(payload, r.block.scale), true
	case plan.Increase:
		return validRises(payload), true
	case plan.Stddev, plan.Stdvar:
		_, valid := readMoments(payload)
		return valid, true
	default:
		return false, false
	}
}
