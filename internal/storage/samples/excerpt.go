package samples

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/prometheus/prometheus/util/kahansum"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// An excerpt is what a sliding window needs of one series' past, in a few dozen bytes: the samples that
// the window's start will pass over, as a chunk, and outlines of those after them. Excerpts live only in
// memory. A list of them is each key, less the prefix that it shares with the one before, and a body:
//
//	wild   the chunk's size   the chunk   outlines, each: count, first time, length, first, last, [totals]

// ExcerptWriter makes a list of excerpts from series in key order.
type ExcerptWriter struct {
	// Edge is the times to keep every sample of. Core follows it, and Need is what to keep of that.
	Edge, Core pane.Span
	Need       Need

	list, key, body []byte
	encoder         chunkEncoder
}

// Bytes returns the size of the list so far.
func (w *ExcerptWriter) Bytes() int64 { return int64(len(w.list)) }

// Add takes a run that was read with at least the writer's needs.
func (w *ExcerptWriter) Add(key Key, r *Run) {
	whole := w.Edge
	if r.Wild {
		whole.To = w.Core.To
	}
	w.body = append(w.body[:0], flag(r.Wild, flagWild))
	var chunk []byte
	if kept := r.Within(whole); !kept.Span().Empty() {
		chunk = w.encoder.encode(&kept)
	}
	w.body = append(binary.AppendUvarint(w.body, uint64(len(chunk))), chunk...)
	if !r.Wild {
		w.outline(r)
	}
	shared := sharedPrefix(w.key, key)
	w.key = append(w.key[:0], key...)
	w.list = binary.AppendUvarint(binary.AppendUvarint(w.list, uint64(shared)), uint64(len(key)-shared))
	w.list = append(binary.AppendUvarint(append(w.list, key[shared:]...), uint64(len(w.body))), w.body...)
}

// outline joins the floats and outlines of the core into as few outlines as the need allows.
func (w *ExcerptWriter) outline(r *Run) {
	i, _ := slices.BinarySearch(r.T, w.Core.From)
	outlines := r.Outlines
	var open Outline
	for last := 0; ; i = last + 1 {
		done := i == len(r.T) || r.T[i] > w.Core.To
		if open.Count > 0 && (done || w.Need&NeedFalls != 0 && r.V[i] < r.V[last]) {
			w.body = binary.AppendVarint(binary.AppendUvarint(w.body, uint64(open.Count)), r.T[open.At]-w.Core.From)
			w.body = appendFloat(appendFloat(binary.AppendVarint(w.body, r.T[last]-r.T[open.At]), r.V[open.At]), r.V[last])
			if w.Need&NeedTotals != 0 {
				w.body = appendFloat(appendFloat(appendFloat(appendFloat(w.body, open.Min), open.Max), open.Sum), open.Carry)
			}
			open.Count = 0
		}
		if done {
			return
		}
		for len(outlines) > 0 && outlines[0].At < i {
			outlines = outlines[1:]
		}
		next := Outline{At: i, Count: 1, Totals: Totals{Min: r.V[i], Max: r.V[i], Sum: r.V[i]}}
		last = i
		if len(outlines) > 0 && outlines[0].At == i {
			next, last = outlines[0], i+1
		}
		open.join(next)
	}
}

// join extends o by the floats that follow it. Of two equal extremes the older stays, as in PromQL.
func (o *Outline) join(next Outline) {
	if o.Count == 0 {
		*o = next
		return
	}
	o.Count += next.Count
	if next.Min < o.Min {
		o.Min = next.Min
	}
	if next.Max > o.Max {
		o.Max = next.Max
	}
	o.Sum, o.Carry = kahansum.Inc(next.Sum, o.Sum, o.Carry+next.Carry)
}

// Finish returns a reader at the start of the list.
func (w *ExcerptWriter) Finish() Excerpts {
	list := bytes.Clone(w.list)
	return Excerpts{list: list, rest: list, base: w.Core.From, totals: w.Need&NeedTotals != 0}
}

// Excerpts reads a list in key order. Copies made before the first call of Next read on their own.
type Excerpts struct {
	list, rest []byte
	base       int64
	totals     bool
	// key and body are those of the current excerpt, or empty past the last.
	key, body []byte
}

// Bytes returns the size of what is left to read.
func (e *Excerpts) Bytes() int64 { return int64(len(e.rest)) }

// Next moves to the next excerpt, which at first is the first.
func (e *Excerpts) Next() {
	d := varint.Reader{Rest: e.rest}
	shared := d.UpTo(len(e.key))
	e.key = append(e.key[:shared], d.Bytes()...)
	e.body = d.Bytes()
	e.rest = d.Rest
}

// Key returns the key of the current excerpt, which is empty past the last.
func (e *Excerpts) Key() Key { return e.key }

// Read replaces r with what needs asks of the current excerpt. They may ask no more than its writer kept.
func (e *Excerpts) Read(r *Run, needs Needs) { e.read(e.body, r, needs) }

// IsWild reports whether the current excerpt is of a wild run.
func (e *Excerpts) IsWild() bool { return e.body[0] == flagWild }

// Place is where an excerpt lies in its list.
type Place struct {
	from, to int32
	// The column of the chunk's floats begins at values, and has count of them.
	values, count int32
}

// Floats returns how many floats the excerpt has before its outlines.
func (p Place) Floats() int { return int(p.count) }

// Place returns that of the current excerpt.
func (e *Excerpts) Place() Place {
	end := len(e.list) - len(e.rest)
	p := Place{from: int32(end - len(e.body)), to: int32(end)}
	d := varint.Reader{Rest: e.body[1:]}
	if d.Count() > 0 {
		p.count = int32(d.UpTo(partitionLength))
	}
	if p.count > 0 {
		readInts(&d, int(p.count))
		p.values = int32(end - len(d.Rest))
	}
	return p
}

// Float returns one of those that Place.Floats counts.
func (e *Excerpts) Float(p Place, i int) float64 {
	column := readFloats(&varint.Reader{Rest: e.list[p.values:]}, int(p.count))
	return column.at(i)
}

// ReadAt is Read for any excerpt.
func (e *Excerpts) ReadAt(p Place, r *Run, needs Needs) { e.read(e.list[p.from:p.to], r, needs) }

func (e *Excerpts) read(body []byte, r *Run, needs Needs) {
	r.Reset()
	d := varint.Reader{Rest: body}
	r.Wild = d.Byte() == flagWild
	if chunk := d.Bytes(); len(chunk) > 0 {
		decodeChunk(r, chunk, needs, nil) // it has not left this process, so it is well formed
	}
	for len(d.Rest) > 0 {
		o := Outline{At: len(r.T), Count: d.UpTo(math.MaxInt)}
		from := e.base + d.Int()
		to, first, last := from+d.Int(), d.Float(), d.Float()
		if e.totals {
			o.Totals = Totals{d.Float(), d.Float(), d.Float(), d.Float()}
		}
		r.T, r.V = append(r.T, from), append(r.V, first)
		if o.Count > 1 {
			r.T, r.V, r.Outlines = append(r.T, to), append(r.V, last), append(r.Outlines, o)
		}
	}
}

func sharedPrefix(a, b []byte) (n int) {
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}
