package load

import (
	"bytes"
	"io"
	"sync"
)

// Growing a buffer to the size of a large answer takes longer than receiving that answer, and would be
// timed as the server's. So large answers share the few buffers that have already grown.
const (
	smallBytes = 256 << 10
	// A stack that has both this many buffers and this many bytes takes no more, which caps what a stalled server leaves behind.
	keptBuffers, keptBytes = 64, 512 << 20
)

var small, large stack

// stack is a pool that the garbage collector leaves alone, and that hands out what was used last.
type stack struct {
	mu   sync.Mutex
	free []*bytes.Buffer
	held int
}

func (s *stack) get() *bytes.Buffer {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.free) == 0 {
		return new(bytes.Buffer)
	}
	b := s.free[len(s.free)-1]
	s.free, s.held = s.free[:len(s.free)-1], s.held-b.Cap()
	return b
}

func (s *stack) put(b *bytes.Buffer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	b.Reset()
	if len(s.free) < keptBuffers || s.held < keptBytes {
		s.free, s.held = append(s.free, b), s.held+b.Cap()
	}
}

// buffer starts with a small buffer, and moves to a large one when that is full.
type buffer struct {
	*bytes.Buffer
	moved bool
}

func (b *buffer) ReadFrom(r io.Reader) (int64, error) {
	n, err := b.Buffer.ReadFrom(io.LimitReader(r, smallBytes))
	if err != nil || n < smallBytes {
		return n, err
	}
	if !b.moved {
		next := large.get()
		next.Write(b.Bytes())
		small.put(b.Buffer)
		b.Buffer, b.moved = next, true
	}
	rest, err := b.Buffer.ReadFrom(r)
	return n + rest, err
}

func (b *buffer) release() {
	if b.moved {
		large.put(b.Buffer)
	} else {
		small.put(b.Buffer)
	}
}

// Reserve makes buffers for n answers of up to size bytes, so that even the first answers find their pages mapped.
func Reserve(n, size int) {
	for range n {
		large.put(bytes.NewBuffer(bytes.Repeat([]byte{1}, size)))
	}
}
