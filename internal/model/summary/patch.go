package summary

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// Known is some panes of one summary that a sender and a receiver both have. It is immutable, and the zero value is empty.
//
// A patch is a block that is coded against them, and leaves out the keys, values and cells that they have already.
// It holds new values, never amounts to add: applying it gives the sender's block, bit for bit, however often that is done.
type Known struct {
	// panes are in order of time.
	panes []knownPane
}

type knownPane struct {
	time   int64
	keys   keyList
	pane   Pane
	digest uint64
}

// With returns k with the panes of blocks in place of any at their times, less those over keep milliseconds older than the newest.
func (k Known) With(blocks []*Block, keep int64) Known {
	panes := slices.Clone(k.panes)
	for _, b := range blocks {
		keys := xxhash.Sum64String(b.keys.text())
		for i, p := range b.decoded() {
			digest := xxhash.NewWithSeed(keys ^ uint64(b.Times[i]))
			_, _ = digest.Write(binary.AppendUvarint(nil, uint64(len(p.values))))
			_, _ = digest.Write(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(p.values))), 8*len(p.values)))
			_, _ = digest.Write(p.cells)
			at, found := Known{panes}.search(b.Times[i])
			if !found {
				panes = slices.Insert(panes, at, knownPane{})
			}
			panes[at] = knownPane{b.Times[i], b.keys, p, digest.Sum64()}
		}
	}
	if len(panes) == 0 {
		return Known{}
	}
	oldest, _ := Known{panes}.search(panes[len(panes)-1].time - keep)
	return Known{slices.Delete(panes, 0, oldest)}
}

func (k Known) search(t int64) (int, bool) {
	return slices.BinarySearchFunc(k.panes, t, func(p knownPane, t int64) int { return cmp.Compare(p.time, t) })
}

// Digest stands for the contents of k. It is 0 if there are none.
func (k Known) Digest() (digest uint64) {
	for _, p := range k.panes {
		digest += p.digest
	}
	return digest
}

// Bytes returns the memory that k holds.
func (k Known) Bytes() (n int64) {
	for i, p := range k.panes {
		n += int64(unsafe.Sizeof(p)) + p.pane.Bytes()
		if i == 0 || p.keys != k.panes[i-1].keys {
			n += int64(p.keys.bytes())
		}
	}
	return n
}

// Patch codes b against k.
func (k Known) Patch(b *Block) ([]byte, error) { return k.AppendPatch(nil, b) }

// AppendPatch appends what Patch returns.
func (k Known) AppendPatch(out []byte, b *Block) ([]byte, error) {
	return b.appendTo(out, &patcher{Known: k})
}

// Apply returns the block of a patch that was coded against panes with the digest of k.
func (k Known) Apply(patch []byte) (*Block, error) {
	return readBlock(patch, &patcher{Known: k})
}

// patcher makes or applies one patch.
type patcher struct {
	Known
	// keys are the block's, and places has the place among them of each key of another list, or -1.
	keys   keyList
	places map[keyList][]int32
	// payloads and cells are scratch.
	payloads [][]byte
	cells    []byte
}

// baseKeys are those that the block's keys are coded against.
func (p *patcher) baseKeys() keyList {
	if len(p.panes) == 0 {
		return keyList{}
	}
	return p.panes[len(p.panes)-1].keys
}

// placesOf finds the keys of a list among the block's. A key is found if both lists are sorted, as a fold leaves them.
func (p *patcher) placesOf(keys keyList) []int32 {
	if places, ok := p.places[keys]; ok {
		return places
	}
	places, at := make([]int32, keys.n), 0
	for i := range places {
		key := keys.at(i)
		for at < p.keys.n && p.keys.at(at) < key {
			at++
		}
		places[i] = -1
		if at < p.keys.n && p.keys.at(at) == key {
			places[i], at = int32(at), at+1
		}
	}
	if p.places == nil {
		p.places = map[keyList][]int32{}
	}
	p.places[keys] = places
	return places
}

// appendKeys appends 0 for the base's keys. Otherwise it appends their number plus one, and then edits until
// there are that many: keys to add, and how many of the base's to skip and to copy.
func (p *patcher) appendKeys(out []byte, keys keyList) []byte {
	p.keys = keys
	if keys == p.baseKeys() {
		return append(out, 0)
	}
	out = binary.AppendUvarint(out, uint64(keys.n+1))
	places := p.placesOf(p.baseKeys())
	for done := 0; done < keys.n; {
		skipped := 0
		copied := 0
		upTo := keys.n
		for skipped < len(places) && places[skipped] < 0 {
			skipped++
		}
		places = places[skipped:]
		if len(places) > 0 {
			upTo = int(places[0])
		}
		for copied < len(places) && int(places[copied]) == upTo+copied {
			copied++
		}
		out = binary.AppendUvarint(binary.AppendUvarint(appendKeys(out, keys, done, upTo), uint64(skipped)), uint64(copied))
		done, places = upTo+copied, places[copied:]
	}
	return out
}

func (p *patcher) readKeys(r *varint.Reader) keyList {
	base := p.baseKeys()
	n := r.UpTo(base.n+len(r.Rest)+1) - 1
	p.keys = base
	if n < 0 {
		return base
	}
	keys := newKeyListBuilder()
	for at := 0; keys.len() < n && !r.Bad; {
		keys.read(r)
		at += r.UpTo(base.n - at)
		for end := at + r.UpTo(base.n-at); at < end; at++ {
			keys.data = append(keys.data, base.at(at)...)
			keys.endKey()
		}
	}
	p.keys = keys.finish()
	return p.keys
}

// reference returns what the pane at t is coded against, indexed by the block's keys: the known pane at that
// time, or else the one before it in the block, or else the known one before it.
func (p *patcher) reference(t int64, before Pane) Pane {
	at, found := p.search(t)
	if !found {
		at--
		if at < 0 || !before.Empty() {
			return before
		}
	}
	known := p.panes[at]
	if known.keys == p.keys {
		return known.pane
	}
	places := p.placesOf(known.keys)
	var moved Pane
	if len(known.pane.values) > 0 {
		moved.values = absentColumn(p.keys.n)
	}
	scatter(moved.values, known.pane.values, places)
	for key, payload := range (&Mapping{To: places}).cells(known.pane.cells) {
		moved.cells = appendCell(moved.cells, key, payload)
	}
	return moved
}

// payloadsOf returns the payload of each of the block's keys in a reference.
func (p *patcher) payloadsOf(reference Pane) [][]byte {
	p.payloads = slices.Grow(p.payloads[:0], p.keys.n)[:p.keys.n]
	clear(p.payloads)
	for key, payload := range (&Mapping{Identity: true}).cells(reference.cells) {
		p.payloads[key] = payload
	}
	return p.payloads
}

// elide empties the payloads that the reference has. No real one is empty.
func (p *patcher) elide(cells []byte, reference Pane) []byte {
	if len(cells) == 0 {
		return nil
	}
	known := p.payloadsOf(reference)
	p.cells = p.cells[:0]
	for key, payload := range (&Mapping{Identity: true}).cells(cells) {
		if bytes.Equal(payload, known[key]) {
			payload, known[key] = nil, nil
		}
		p.cells = appendCell(p.cells, key, payload)
	}
	return p.cells
}

// restore undoes elide, on checked cells. Each known payload serves once, which bounds what a patch can expand to.
func (p *patcher) restore(r *varint.Reader, cells []byte, reference Pane) []byte {
	if len(cells) == 0 {
		return nil
	}
	known := p.payloadsOf(reference)
	p.cells = p.cells[:0]
	for key, payload := range (&Mapping{Identity: true}).cells(cells) {
		if len(payload) == 0 {
			payload, known[key] = known[key], nil
			if payload == nil {
				r.Fail()
				return nil
			}
		}
		p.cells = appendCell(p.cells, key, payload)
	}
	return p.cells
}
