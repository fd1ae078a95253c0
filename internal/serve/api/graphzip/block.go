package graphzip

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
)

// The alphabets of RFC 1951, section 3.2.5. Bytes, the end of the block and the lengths of matches share the first.
const (
	endOfBlock, firstLength         = 256, 257
	literalSymbols, distanceSymbols = 286, 30
	longestCode                     = 15
)

// block gathers the matches in a piece of text, and writes them with Huffman codes made for that piece.
type block struct {
	text []byte
	// done is the end of the last match.
	done      int
	matches   []match
	literals  [literalSymbols]uint32
	distances [distanceSymbols]uint32
}

// match is some bytes as they are, and then a repeat. Its length and distance count from the least that they can be.
type match struct {
	literals               uint32
	distance               uint16
	length, distanceSymbol uint8
}

func (b *block) reset(text []byte) { *b = block{text: text, matches: b.matches[:0]} }

// repeat says that the n bytes at at are the same as those at from. Calls come in order, and do not overlap.
func (b *block) repeat(at, from, n int) {
	if n < shortestMatch {
		return
	}
	for _, c := range b.text[b.done:at] {
		b.literals[c]++
	}
	m := match{literals: uint32(at - b.done), distance: uint16(at - from - 1), length: uint8(n - shortestMatch)}
	m.distanceSymbol = distanceSymbol(m.distance)
	b.literals[firstLength+int(lengths[m.length].symbol)]++
	b.distances[m.distanceSymbol]++
	b.matches, b.done = append(b.matches, m), at+n
}

// distanceSymbol gives each power of two a pair of symbols. The bits below the first two follow the symbol as they are.
func distanceSymbol(distance uint16) uint8 {
	extra := max(2, bits.Len16(distance)) - 2
	return uint8(2*extra + int(distance>>extra))
}

// lengths gives each power of two four symbols, and the longest match one of its own.
var lengths = func() (all [256]struct{ symbol, extra uint8 }) {
	for n := range uint8(255) {
		extra := uint8(max(3, bits.Len8(n)) - 3)
		all[n].symbol, all[n].extra = 4*extra+n>>extra, extra
	}
	all[255].symbol = 28
	return all
}()

// appendTo writes the block, whose piece ends at end. An empty stored block follows, which ends on a whole byte.
func (b *block) appendTo(out []byte, end int) []byte {
	for _, c := range b.text[b.done:end] {
		b.literals[c]++
	}
	b.literals[endOfBlock]++
	var codes [literalSymbols + distanceSymbols]code
	literals, distances := (*[literalSymbols]code)(codes[:]), (*[distanceSymbols]code)(codes[literalSymbols:])
	huffman(literals[:], b.literals[:], longestCode)
	huffman(distances[:], b.distances[:], longestCode)
	var byLength [256]code
	for n, l := range lengths {
		c := literals[firstLength+int(l.symbol)]
		byLength[n] = code{c.bits | uint32(n&(1<<l.extra-1))<<c.size, c.size + uint32(l.extra)}
	}

	// No byte takes over 16 bits, and the header has under 512 bytes.
	buf := slices.Grow(out, 2*end+512)
	buf = buf[:cap(buf)]
	w := writeHeader(buf, cursor{at: len(out)}, codes[:])
	at := 0
	for _, m := range b.matches {
		for _, c := range b.text[at : at+int(m.literals)] {
			w = w.put(buf, uint64(literals[c].bits), literals[c].size)
		}
		length, distance, extra := byLength[m.length], distances[m.distanceSymbol], uint32(max(2, m.distanceSymbol)/2-1)
		far := uint64(distance.bits | uint32(m.distance)&(1<<(extra&31)-1)<<(distance.size&31))
		w = w.put(buf, uint64(length.bits)|far<<(length.size&63), length.size+distance.size+extra)
		at += int(m.literals) + int(m.length) + shortestMatch
	}
	for _, c := range b.text[at:end] {
		w = w.put(buf, uint64(literals[c].bits), literals[c].size)
	}
	w = w.put(buf, uint64(literals[endOfBlock].bits), literals[endOfBlock].size+3)
	w = w.put(buf, 0, -w.size&7)
	return append(buf[:w.at], 0, 0, 0xff, 0xff)
}

// writeHeader starts a block that is not final and has its own codes. It lists every code's length, as section 3.2.7
// describes. Leaving out the runs that it allows costs about 40 bytes a block.
func writeHeader(buf []byte, w cursor, codes []code) cursor {
	var (
		counts [19]uint32
		sizes  [19]code
	)
	for _, c := range codes {
		counts[c.size]++
	}
	huffman(sizes[:], counts[:], 7)
	w = w.put(buf, 0b100|(literalSymbols-257)<<3|(distanceSymbols-1)<<8|uint64(len(sizes)-4)<<13, 17)
	for _, symbol := range [...]int{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15} {
		w = w.put(buf, uint64(sizes[symbol].size), 3)
	}
	for _, c := range codes {
		w = w.put(buf, uint64(sizes[c.size].bits), sizes[c.size].size)
	}
	return w
}

// cursor is a place in a buffer of bits, with the under 8 bits that start its byte. It is a value so as to stay in registers.
type cursor struct {
	at   int
	bits uint64
	size uint32
}

// put writes up to 56 bits, lowest first.
func (w cursor) put(buf []byte, value uint64, size uint32) cursor {
	w.bits, w.size = w.bits|value<<(w.size&63), w.size+size
	binary.LittleEndian.PutUint64(buf[w.at:], w.bits)
	return cursor{w.at + int(w.size/8), w.bits >> (w.size & 56), w.size % 8}
}

// code is a Huffman code, with its first bit lowest.
type code struct{ bits, size uint32 }

// huffman fills in the canonical codes for symbols that occur so often. None is longer than limit.
func huffman(codes []code, counts []uint32, limit uint32) {
	type node struct {
		weight, depth  uint32
		symbol, parent int
	}
	var room [2 * literalSymbols]node
	nodes := room[:0]
	for symbol, count := range counts {
		if count > 0 {
			nodes = append(nodes, node{weight: count, symbol: symbol})
		}
	}
	// Inflaters refuse a code with unused bit patterns, and a complete one has at least two symbols.
	for symbol := 0; len(nodes) < 2; symbol++ {
		if counts[symbol] == 0 {
			nodes = append(nodes, node{weight: 1, symbol: symbol})
		}
	}
	slices.SortFunc(nodes, func(a, b node) int { return cmp.Compare(a.weight, b.weight) })
	leaves := len(nodes)
	for {
		// Joined nodes are made in order of weight, so the lightest is at the head of the leaves or of the joined.
		nodes = nodes[:leaves]
		for leaf, joined := 0, leaves; len(nodes) < 2*leaves-1; {
			var weight uint32
			for range 2 {
				next := &joined
				if leaf < leaves && (joined == len(nodes) || nodes[leaf].weight <= nodes[joined].weight) {
					next = &leaf
				}
				weight, nodes[*next].parent = weight+nodes[*next].weight, len(nodes)
				*next++
			}
			nodes = append(nodes, node{weight: weight})
		}
		for i := len(nodes) - 2; i >= 0; i-- {
			nodes[i].depth = nodes[nodes[i].parent].depth + 1
		}
		if !slices.ContainsFunc(nodes[:leaves], func(n node) bool { return n.depth > limit }) {
			break
		}
		// Evener weights make a shallower tree.
		for i := range leaves {
			nodes[i].weight = nodes[i].weight/2 + 1
		}
	}

	var next [longestCode + 2]uint32
	for _, n := range nodes[:leaves] {
		codes[n.symbol].size = n.depth
		next[n.depth+1]++
	}
	for size := 2; size <= longestCode; size++ {
		next[size] = 2 * (next[size] + next[size-1])
	}
	for i := range codes {
		if size := codes[i].size; size > 0 {
			codes[i].bits = bits.Reverse32(next[size]) >> (32 - size)
			next[size]++
		}
	}
}
