// Package headlog reads the two logs of a closed TSDB, for imports.
package headlog

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/prometheus/prometheus/tsdb/record"
	"github.com/prometheus/prometheus/tsdb/wlog"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
)

// A segment of a log is pages of fragments. Each fragment starts with its type, its length and its checksum.
const (
	// PageBytes is the size of a page.
	PageBytes      = 32 << 10
	fragmentHeader = 7
)

// Flaw is what is wrong with a segment.
type Flaw int

// A segment is one of these.
const (
	Whole Flaw = iota
	// Unfinished is a segment that stops short, as a crash or a full disk leaves the newest. In any other it is damage.
	Unfinished
	Damaged
)

// Read calls use for each whole record, and tells it whether some were lost before that one.
// Its errors are those of use and of the disk, and say nothing of the segment.
func Read(path string, use func(rec []byte, afterDamage bool) error) (Flaw, error) {
	file, err := os.Open(path)
	if err != nil {
		return Whole, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return Whole, err
	}
	// The reader takes a page of zeros for padding, but the log writes none.
	zeroed := int64(0)
	for kind := [1]byte{}; zeroed < info.Size(); zeroed += PageBytes {
		if _, err := file.ReadAt(kind[:], zeroed); err != nil {
			return Whole, err
		} else if kind[0] == 0 {
			break
		}
	}
	found, reader := Whole, wlog.NewReader(bufio.NewReaderSize(io.LimitReader(file, info.Size()), 1<<20))
	var decoder record.Decoder
	var good int64
	// After a bad fragment the reader goes on from where that ended, and falls into step at the next good one or page.
	for before := int64(-1); reader.Offset() > before; {
		before = reader.Offset()
		if reader.Next() {
			good = reader.Offset()
			if good > zeroed {
				found = Damaged
			}
			// No checksum covers the bit that says whether a record is compressed.
			if decoder.Type(reader.Record()) == record.Unknown {
				found = Damaged
			} else if err := use(reader.Record(), found == Damaged); err != nil {
				return found, err
			}
			continue
		}
		err := reader.Err()
		if _, unreadable := errors.AsType[syscall.Errno](err); unreadable {
			return found, err
		}
		if err == nil || errors.Is(err, io.ErrUnexpectedEOF) || strings.HasSuffix(err.Error(), "last record is torn") {
			break
		}
		found = Damaged
	}
	if found == Damaged {
		return found, nil
	}
	if zeroed < info.Size() {
		found = Unfinished
	}
	if reader.Err() == nil {
		return found, nil
	}
	tail := make([]byte, info.Size()-max(good, (info.Size()-1)/PageBytes*PageBytes))
	if _, err := file.ReadAt(tail, info.Size()-int64(len(tail))); err != nil {
		return found, err
	}
	if hidesRecords(tail) {
		return Damaged, nil
	}
	return Unfinished, nil
}

// hidesRecords tells a fragment that was cut off from one whose header is wrong, so that it only seems to reach past the end.
// tail starts with that fragment. In the second case its checksum holds for some of the bytes that are there.
func hidesRecords(tail []byte) bool {
	if len(tail) <= fragmentHeader {
		return false
	}
	if tail[0] == 0 { // Padding has nothing after it.
		return slices.Max(tail) > 0
	}
	length, sum, data := int(binary.BigEndian.Uint16(tail[1:])), binary.BigEndian.Uint32(tail[3:]), tail[fragmentHeader:]
	for n := 1; n <= len(data); n++ {
		if durable.Checksum(data[:n]) == sum {
			const first, middle = 2, 3 // A record may also be cut off after one of these.
			kind := tail[0] & 7
			return n != length || n != len(data) || kind != first && kind != middle
		}
	}
	return false
}
