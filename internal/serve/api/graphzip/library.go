package graphzip

import (
	"bytes"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/flate"

	"github.com/pellucid-freight/terrace/internal/platform/lru"
)

// partSeconds is the time that one cached part of a series covers: 240 steps of a minute.
const partSeconds = 240 * 60

var (
	deflated  = lru.New[uint64, []byte](64 << 20)
	libraries = sync.Pool{New: func() any { w, _ := flate.NewWriter(nil, flate.BestSpeed); return w }}
)

// appendCachedParts deflates text with the library, a part of a series at a time, and keeps the parts by their content.
func appendCachedParts(out, text []byte) []byte {
	w := libraries.Get().(*flate.Writer)
	defer libraries.Put(w)
	for len(text) > 0 {
		part := text[:partSize(text)]
		key := xxhash.Sum64(part)
		block, ok := deflated.Get(key)
		if !ok {
			var b bytes.Buffer
			w.Reset(&b)
			_, _ = w.Write(part) // A buffer takes all.
			_ = w.Flush()
			block = b.Bytes()
			deflated.Put(key, block, 64+cap(block))
		}
		out, text = append(out, block...), text[len(part):]
	}
	return out
}

// partSize cuts at the first point past the shortest part whose time is a multiple of partSeconds.
func partSize(text []byte) int {
	const shortest = 512
	for at := shortest; at < len(text); at += stampSize {
		n := bytes.IndexByte(text[at:], '[')
		if at += n + 1; n < 0 || at+10 > len(text) {
			break
		}
		t := 0
		for _, c := range text[at : at+10] {
			t = 10*t + int(c-'0')
		}
		if t%partSeconds == 0 {
			return at
		}
	}
	return len(text)
}
