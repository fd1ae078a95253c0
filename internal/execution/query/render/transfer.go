package render

import (
	"slices"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/platform/guard"
)

const (
	// packAbove is the size of a chunk from which compressing it saves more time than it takes.
	packAbove = 4 << 10
	// largestChunk bounds what a damaged chunk can make its reader allocate.
	largestChunk = 1 << 30
)

// The options are valid. Both are safe for concurrent use.
var (
	packer, _   = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(128<<10), zstd.WithEncoderConcurrency(packers))
	unpacker, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(largestChunk), zstd.WithDecoderConcurrency(packers))
)

const packers = 8

// Parcel is a Text on its way to another engine, without the chunks that that engine has.
type Parcel struct {
	_      struct{} `cbor:",toarray"`
	Series int
	// Lacking lists, in order, each series that a chunk has no point of, as series*len(Chunks)+chunk.
	Lacking []int
	Chunks  []ParcelChunk
}

// ParcelChunk has no text if the receiver has a chunk with that tag.
type ParcelChunk struct {
	_      struct{} `cbor:",toarray"`
	Tag    Tag
	Text   []byte
	Packed bool
}

// Tags returns those of the chunks of t, which may be nil.
func (t *Text) Tags() (tags []Tag) {
	for i := 0; t != nil && i < len(t.chunks); i++ {
		tags = append(tags, t.chunks[i].Tag())
	}
	return tags
}

// Send returns t for an engine that has the chunks with some tags.
func (t *Text) Send(have []Tag) (Parcel, error) {
	p := Parcel{Series: t.count, Chunks: make([]ParcelChunk, len(t.chunks))}
	for i, place := range t.places {
		if place < 0 {
			p.Lacking = append(p.Lacking, i)
		}
	}
	var group errgroup.Group
	for i, c := range t.chunks {
		out := &p.Chunks[i]
		if out.Tag = c.Tag(); slices.Contains(have, out.Tag) {
			continue
		}
		if out.Text, out.Packed = c.text, len(c.text) > packAbove; out.Packed {
			group.Go(func() error { return guard.Run(func() error { out.Text = packer.EncodeAll(c.text, nil); return nil }) })
		}
	}
	return p, group.Wait()
}

// Open returns the text. Its sender was given the tags of held.
func (p Parcel) Open(held *Text, instant bool) (*Text, error) {
	t, have := &Text{instant: instant, count: p.Series, chunks: make([]*Chunk, len(p.Chunks))}, held.Tags()
	var group errgroup.Group
	for i, in := range p.Chunks {
		if n := slices.Index(have, in.Tag); n >= 0 {
			t.chunks[i] = held.chunks[n]
			continue
		}
		group.Go(func() error { return guard.Run(func() (err error) { t.chunks[i], err = in.open(); return err }) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if !t.place(p.Lacking) {
		return nil, errBadChunk
	}
	return t, nil
}

func (in ParcelChunk) open() (c *Chunk, err error) {
	text := in.Text
	if in.Packed {
		text, err = unpacker.DecodeAll(text, nil)
	}
	if err == nil {
		c, err = parseChunk(text)
	}
	if err == nil && c.Tag() != in.Tag {
		err = errBadChunk
	}
	return c, err
}

// place fills in t.places. It reports false unless that uses every series of every chunk, and gives each series a point.
func (t *Text) place(lacking []int) bool {
	entries := len(lacking)
	for _, c := range t.chunks {
		entries += len(c.marks)
	}
	if len(t.chunks) == 0 || entries%len(t.chunks) != 0 || entries/len(t.chunks) != t.count {
		return false
	}
	t.places = make([]int32, 0, entries)
	next := make([]int32, len(t.chunks))
	for range t.count {
		found := false
		for n, c := range t.chunks {
			switch {
			case len(lacking) > 0 && lacking[0] == len(t.places):
				lacking, t.places = lacking[1:], append(t.places, -1)
			case int(next[n]) == len(c.marks):
				return false
			default:
				found, t.places = true, append(t.places, next[n])
				next[n]++
			}
		}
		if !found {
			return false
		}
	}
	return true
}
