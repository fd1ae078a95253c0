package remotewrite

import (
	"bytes"
	"io"
	"net/http"
	"sync"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"

	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

// encoding is a Content-Encoding. A body's size is found first, so that it can be refused before it is allocated.
type encoding struct {
	name string
	// measure returns the size that a body decompresses to. It may stop once that is over most.
	measure func(body []byte, most int, hold *memory.Hold) (int, error)
	// expand takes a buffer of just that size.
	expand func(into, body []byte) ([]byte, error)
}

var (
	snappyBlocks = &encoding{"Snappy's block format", measureSnappy, snappy.Decode}
	encodings    = map[string]*encoding{
		"":       snappyBlocks,
		"snappy": snappyBlocks,
		"gzip":   {"gzip's format", measureGzip, expandGzip},
		"zstd":   {"Zstandard's format, with a window of up to 8 MiB", measureZstd, expandZstd},
	}
)

func (e *encoding) malformed() error {
	return failf(http.StatusBadRequest, "the body is not compressed in %s", e.name)
}

// maxExpansion is above what Snappy can achieve: 64 bytes from 3.
const maxExpansion = 24

func measureSnappy(body []byte, most int, _ *memory.Hold) (int, error) {
	size, err := snappy.DecodedLen(body)
	if size <= most && size > maxExpansion*len(body) {
		return 0, snappy.ErrCorrupt
	}
	return size, err
}

func measureStream(r io.Reader, most int) (int, error) {
	size, err := io.Copy(io.Discard, io.LimitReader(r, int64(most)+1))
	return int(size), err
}

func measureGzip(body []byte, most int, _ *memory.Hold) (int, error) {
	r, err := gzip.NewReader(bytes.NewReader(body))
	if err != nil {
		return 0, err
	}
	return measureStream(r, most)
}

func expandGzip(into, body []byte) ([]byte, error) {
	r, err := gzip.NewReader(bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	_, err = io.ReadFull(r, into)
	return into, err
}

// maxZstdWindow is what RFC 9659 allows in HTTP.
const maxZstdWindow = 8 << 20

// measureZstd allows later frames no larger a window than the first has, or 128 KiB.
func measureZstd(body []byte, most int, hold *memory.Hold) (int, error) {
	var first zstd.Header
	err := first.Decode(body)
	if err != nil {
		return 0, err
	}
	if first.HasFCS && isOnlyFrame(first, body) {
		return int(min(first.FrameContentSize, uint64(most)+1)), nil
	}
	window := min(max(first.WindowSize, first.FrameContentSize, 128<<10), maxZstdWindow)
	charged := memory.Charge{Hold: hold}
	defer charged.Release()
	err = charged.Grow(2 * int64(window))
	if err != nil {
		return 0, err
	}
	r, err := zstd.NewReader(bytes.NewReader(body), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(window))
	if err != nil {
		return 0, err
	}
	defer r.Close()
	return measureStream(r, most)
}

// isOnlyFrame walks the blocks of a frame, as RFC 8878 lays them out. It is false if they cannot hold its stated size.
func isOnlyFrame(frame zstd.Header, body []byte) bool {
	const blockHeader, largestBlock, runOfOneByte, checksum = 3, 128 << 10, 1, 4
	at, end := frame.HeaderSize, len(body)
	if frame.HasCheckSum {
		end -= checksum
	}
	for blocks := uint64(1); at+blockHeader <= end; blocks++ {
		header := int(body[at]) | int(body[at+1])<<8 | int(body[at+2])<<16
		isLast, kind, size := header&1 == 1, header>>1&3, header>>3
		if kind == runOfOneByte {
			size = 1
		}
		at += blockHeader + size
		if isLast {
			return at == end && frame.FrameContentSize <= blocks*largestBlock
		}
	}
	return false
}

// zstdDecoders have valid options, and start no goroutine.
var zstdDecoders = sync.Pool{New: func() any {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true))
	return decoder
}}

func expandZstd(into, body []byte) ([]byte, error) {
	decoder := zstdDecoders.Get().(*zstd.Decoder)
	defer zstdDecoders.Put(decoder)
	return decoder.DecodeAll(body, into[:0])
}
