package render

import (
	"bytes"
	"errors"
	"slices"
	"sync"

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

// The options are valid.
var (
	packers = sync.Pool{New: func() any {
		packer, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(128<<10), zstd.WithEncoderConcurrency(1))
		return packer
	}}
	unpacker, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(largestChunk))
)

// Outline is a Text without its chunks, which travel before it or are at the receiver already.
type Outline struct {
	_      struct{} `cbor:",toarray"`
	Series int
	// Lacking lists, in order, each series that a chunk has no point of, as series*len(Chunks)+chunk.
	Lacking []int
	Chunks  []Tag
}

// Parcel is a chunk on its way.
type Parcel struct {
	_      struct{} `cbor:",toarray"`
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

// Sender sends one text to another engine.
type Sender struct {
	send    func(Parcel) error
	packing errgroup.Group

	mu sync.Mutex
	// has names the chunks that the receiver has, or that are on their way.
	has map[Tag]bool
}

// NewSender returns a sender to an engine that has the chunks with some tags. The caller must close it.
func NewSender(have []Tag, send func(Parcel) error) *Sender {
	s := &Sender{send: send, has: make(map[Tag]bool, len(have))}
	for _, tag := range have {
		s.has[tag] = true
	}
	return s
}

// Offer sends a chunk that the receiver lacks, without waiting. It need not end up in the text. Any goroutine may call it.
func (s *Sender) Offer(c *Chunk) {
	tag := c.Tag()
	s.mu.Lock()
	had := s.has[tag]
	s.has[tag] = true
	s.mu.Unlock()
	if had {
		return
	}
	s.packing.Go(func() error {
		return guard.Run(func() error {
			p, err := pack(c)
			if err != nil {
				return err
			}
			return s.send(p)
		})
	})
}

func pack(c *Chunk) (Parcel, error) {
	if len(c.text) <= packAbove {
		return Parcel{Text: c.text}, nil
	}
	var out bytes.Buffer
	packer := packers.Get().(*zstd.Encoder)
	defer packers.Put(packer)
	packer.ResetContentSize(&out, int64(len(c.text)))
	_, err := packer.Write(c.text)
	err = errors.Join(err, packer.Close())
	return Parcel{Text: out.Bytes(), Packed: true}, err
}

// Finish returns the outline of t, once all its chunks are sent.
func (s *Sender) Finish(t *Text) (*Outline, error) {
	for _, c := range t.chunks {
		s.Offer(c)
	}
	o := &Outline{Series: t.count, Chunks: t.Tags()}
	for i, place := range t.places {
		if place < 0 {
			o.Lacking = append(o.Lacking, i)
		}
	}
	return o, s.packing.Wait()
}

// Close returns once nothing is being sent.
func (s *Sender) Close() { _ = s.packing.Wait() } // Finish reports any error that matters.

// Fill returns the text, from the parcels that came before the outline, and the text whose tags the sender was given.
func (o *Outline) Fill(parcels []Parcel, held *Text, instant bool) (*Text, error) {
	var group errgroup.Group
	chunks := make([]*Chunk, len(parcels))
	for i, p := range parcels {
		group.Go(func() error { return guard.Run(func() (err error) { chunks[i], err = p.open(); return err }) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if held != nil {
		chunks = append(chunks, held.chunks...)
	}
	t := &Text{instant: instant, count: o.Series}
	for _, tag := range o.Chunks {
		i := slices.IndexFunc(chunks, func(c *Chunk) bool { return c.Tag() == tag })
		if i < 0 {
			return nil, errBadChunk
		}
		t.chunks = append(t.chunks, chunks[i])
	}
	if !t.place(o.Lacking) {
		return nil, errBadChunk
	}
	return t, nil
}

func (p Parcel) open() (c *Chunk, err error) {
	text := p.Text
	if p.Packed {
		text, err = unpacker.DecodeAll(text, nil)
	}
	if err == nil {
		c, err = parseChunk(text)
	}
	if err == nil {
		c.Tag() // while this goroutine has the text at hand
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
