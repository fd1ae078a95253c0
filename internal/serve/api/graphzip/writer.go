// Package graphzip writes gzip, with a compressor that knows where the JSON of a graph repeats itself.
//
// Nearly all of a graph is points, such as [1799145600,"0.123"]. A general compressor searches at every byte, and takes
// many short matches among the digits. This one looks once for each point, for the last that had the same value.
// That leaves fewer bytes to send, and fewer symbols for the client to decode. journal/decisions/wide-graphs.md compares the two.
//
// What it knows of the text only says where to look. Every match is compared, so any text comes back as it was.
package graphzip

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"math"
	"slices"
	"sync"

	"github.com/pellucid-freight/terrace/internal/platform/guard"
)

// ahead is how many pieces of one stream are compressed at once. One core is slower than a link of 1 Gbit/s.
const ahead = 4

// header has no name or time, and says that the system is unknown (RFC 1952).
var header = []byte{0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 0xff}

// Writer writes one gzip stream. The caller chooses for each piece whether it is worth compressing.
// Pieces are compressed apart from each other, so they should have 100 kB or so. The first error ends the stream.
type Writer struct {
	w         io.Writer
	crc, size uint32
	queue     []*piece
	err       error
}

type piece struct {
	text, out []byte
	// done gets one result for each time that the piece is compressed.
	done chan error
}

var (
	pieces    = sync.Pool{New: func() any { return &piece{done: make(chan error, 1)} }}
	deflaters = sync.Pool{New: func() any { return new(deflater) }}
)

// NewWriter starts a stream.
func NewWriter(w io.Writer) *Writer {
	_, err := w.Write(header)
	return &Writer{w: w, err: err}
}

// Deflate adds text, compressed. It may be written by a later call.
func (z *Writer) Deflate(text []byte) error {
	p := z.take(text)
	p.text = append(slices.Grow(p.text[:0], len(text)+slack), text...)
	z.queue = append(z.queue, p)
	go func() {
		p.done <- guard.Run(func() error {
			d := deflaters.Get().(*deflater)
			p.out = d.appendBlock(p.out[:0], p.text)
			deflaters.Put(d)
			return nil
		})
	}()
	return z.drain(ahead - 1)
}

// Store adds text as it is, and writes it.
func (z *Writer) Store(text []byte) error {
	p := z.take(text)
	defer pieces.Put(p)
	p.out = p.out[:0]
	for block := range slices.Chunk(text, math.MaxUint16) {
		size := uint32(len(block))
		p.out = append(binary.LittleEndian.AppendUint32(append(p.out, 0), size|^size<<16), block...)
	}
	_ = z.drain(0) // write returns its error
	return z.write(p.out)
}

// Close writes what is left, and ends the stream with an empty final block and the checksum.
func (z *Writer) Close() error {
	_ = z.drain(0) // write returns its error
	return z.write(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32([]byte{1, 0, 0, 0xff, 0xff}, z.crc), z.size))
}

func (z *Writer) take(text []byte) *piece {
	z.crc, z.size = crc32.Update(z.crc, crc32.IEEETable, text), z.size+uint32(len(text))
	return pieces.Get().(*piece)
}

// drain writes the oldest pieces until at most so many are left.
func (z *Writer) drain(left int) error {
	for len(z.queue) > left {
		p := z.queue[0]
		if err := <-p.done; z.err == nil {
			z.err = err
		}
		_ = z.write(p.out) // z.err has it
		z.queue = slices.Delete(z.queue, 0, 1)
		pieces.Put(p)
	}
	return z.err
}

func (z *Writer) write(data []byte) error {
	if z.err == nil {
		_, z.err = z.w.Write(data)
	}
	return z.err
}
