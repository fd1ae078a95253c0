package render

import (
	"cmp"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/platform/guard"
)

// packAbove is the size of a chunk from which packing it saves more time than it takes.
const packAbove = 4 << 10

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

// Offer sends a large chunk that the receiver lacks, without waiting. It need not end up in the text. Any goroutine may call it.
// A small chunk is not worth a goroutine, and is left to Finish.
func (s *Sender) Offer(c *Chunk) {
	if len(c.text) <= packAbove {
		return
	}
	unsent := s.claim(c)
	if !unsent {
		return
	}
	s.packing.Go(func() error {
		return guard.Run(func() error {
			packed, err := pack(c)
			if err != nil {
				return err
			}
			return s.send(Parcel{Text: packed, Packed: true})
		})
	})
}

// claim reports whether the caller must send a chunk, which then counts as on its way.
func (s *Sender) claim(c *Chunk) bool {
	tag := c.Tag()
	s.mu.Lock()
	defer s.mu.Unlock()
	had := s.has[tag]
	s.has[tag] = true
	return !had
}

// Finish returns the outline of t, once all its chunks are sent.
func (s *Sender) Finish(t *Text) (*Outline, error) {
	for _, c := range t.chunks {
		s.Offer(c)
		unsent := s.claim(c)
		if !unsent {
			continue
		}
		if err := s.send(Parcel{Text: c.text}); err != nil {
			return nil, err
		}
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
	chunks, err := openAll(parcels)
	if err != nil {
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

// openAll opens packed parcels in parallel.
func openAll(parcels []Parcel) ([]*Chunk, error) {
	var opening sync.WaitGroup
	chunks, failures := make([]*Chunk, len(parcels)), make([]error, len(parcels))
	for i, p := range parcels {
		open := func() {
			failures[i] = guard.Run(func() (err error) { chunks[i], err = p.open(); return err })
		}
		if p.Packed && i+1 < len(parcels) {
			opening.Go(open)
		} else {
			open()
		}
	}
	opening.Wait()
	return chunks, cmp.Or(failures...)
}

func (p Parcel) open() (c *Chunk, err error) {
	text := p.Text
	if p.Packed {
		text, err = unpack(text)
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
