package samplelog

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"slices"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
)

// rope is the content of an object, in slices that are never copied together.
type rope [][]byte

func (r rope) size() (size int64) {
	for _, part := range r {
		size += int64(len(part))
	}
	return size
}

func (r rope) ReadAt(into []byte, offset int64) (n int, _ error) {
	for _, part := range r {
		skipped := min(offset, int64(len(part)))
		offset -= skipped
		n += copy(into[n:], part[skipped:])
		if n == len(into) {
			return n, nil
		}
	}
	return n, io.EOF
}

// checksum covers the key too, so that one object cannot pass for another.
func (r rope) checksum(key string) (sum uint32) {
	for _, part := range r {
		sum = crc32.Update(sum, crc32.MakeTable(crc32.Castagnoli), part)
	}
	return sum ^ durable.Checksum([]byte(key))
}

func (r rope) withChecksum(key string) rope {
	return append(slices.Clip(r), binary.LittleEndian.AppendUint32(nil, r.checksum(key)))
}
