package samples

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

const (
	segmentSuffix = ".segment"
	// pageSize is the size at which a page of entries is closed.
	pageSize = 8 << 10
)

// extent is a part of a segment. Whatever points to a part holds its checksum, from the manifest down,
// so bytes that are intact but in the wrong place are caught too.
type extent struct {
	Offset int64  `json:"offset"`
	Size   int    `json:"size"`
	Sum    uint32 `json:"sum"`
}

// segmentInfo is what the manifest records of a segment.
type segmentInfo struct {
	Number uint64    `json:"number"`
	Span   pane.Span `json:"span"`
	Index  extent    `json:"index"`
}

func (i segmentInfo) name() string     { return fmt.Sprintf("%08d%s", i.Number, segmentSuffix) }
func (i segmentInfo) partition() int64 { return partitionOf(i.Span.From) }
func (i segmentInfo) size() int64      { return i.Index.Offset + int64(i.Index.Size) }

// segment is an immutable file with a chunk for each of some series, all in one partition.
type segment struct {
	segmentInfo
	file  *os.File
	pages []page
	// damage is the store's, and takes the first ErrCorrupt.
	damage *atomic.Pointer[error]
	// refs counts the store's list and the snapshots. The last to let go closes the file, which stays
	// readable until then even if it is deleted.
	refs atomic.Int32
	// pinned is set, under Store.writing, once a manifest may name the segment. Only a later Sync deletes it.
	pinned bool
	// only is set, under Store.writing, once the segment is known to have no other metrics.
	only []string
	// synced is set under Store.syncing.
	synced bool
}

// page is a run of entries. Their chunks lie before it, in the same order.
type page struct {
	extent
	firstKey []byte
	chunks   int64
}

func retain(segments []*segment) []*segment {
	for _, s := range segments {
		s.refs.Add(1)
	}
	return segments
}

func release(segments []*segment) {
	for _, s := range segments {
		if s.refs.Add(-1) == 0 {
			_ = s.file.Close() // only a Sync promises anything of the contents
		}
	}
}

// discard releases segments that the store no longer lists, and deletes those that are not pinned.
func discard(segments []*segment) {
	for _, s := range segments {
		if !s.pinned {
			s.remove()
		}
	}
	release(segments)
}

// remove ignores errors: the next Open deletes a file that is left behind.
func (s *segment) remove() { _ = os.Remove(s.file.Name()) }

func (s *segment) corrupt(what string) error { return s.fail(ErrCorrupt, what) }

// fail makes the whole store unusable.
func (s *segment) fail(kind error, what string) error {
	err := fmt.Errorf("%w: %s: %s", kind, s.file.Name(), what)
	s.damage.CompareAndSwap(nil, &err)
	return err
}

func (s *segment) readAt(b []byte, offset int64) error {
	_, err := s.file.ReadAt(b, offset)
	if errors.Is(err, syscall.EIO) { // Only an error that repeats is damage.
		_, err = s.file.ReadAt(b, offset)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) {
		return s.corrupt(err.Error())
	}
	return err
}

// read returns the verified bytes of e, in buf if they fit.
func (s *segment) read(e extent, buf []byte) ([]byte, error) {
	buf = sized(buf, e.Size)
	if err := s.readAt(buf, e.Offset); err != nil {
		return nil, err
	}
	if durable.Checksum(buf) != e.Sum {
		return nil, s.corrupt("wrong checksum")
	}
	return buf, nil
}

func sized(buf []byte, n int) []byte {
	if cap(buf) < n {
		return make([]byte, n, n+n/8)
	}
	return buf[:n]
}

func (store *Store) openSegment(info segmentInfo) (*segment, error) {
	file, err := os.Open(filepath.Clean(filepath.Join(store.dir, info.name())))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	} else if err != nil {
		return nil, err
	}
	s := &segment{segmentInfo: info, file: file, damage: &store.damage}
	index, err := s.read(info.Index, nil)
	if err == nil {
		err = s.setIndex(index)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return s, nil
}

// setIndex readies s for reads, and gives the caller its one ref.
func (s *segment) setIndex(index []byte) error {
	d := varint.Reader{Rest: index}
	for end := int64(0); len(d.Rest) > 0; {
		p := page{firstKey: d.Bytes(), chunks: end}
		p.extent = extent{Offset: end + int64(d.UpTo(math.MaxInt64)), Size: d.UpTo(math.MaxInt32), Sum: uint32(d.UpTo(math.MaxUint32))}
		s.pages, end = append(s.pages, p), p.Offset+int64(p.Size)
	}
	if d.Bad {
		return s.corrupt("malformed index")
	}
	s.refs.Store(1)
	return nil
}

// segmentWriter writes a segment from chunks in key order.
type segmentWriter struct {
	segment *segment
	// out keeps its first error, which finish returns.
	out                           *bufio.Writer
	entries, index, firstKey, key []byte
	// The open page's chunks lie from chunks to offset.
	chunks, offset int64
}

func (store *Store) createSegment(out *bufio.Writer) (*segmentWriter, error) {
	store.lastNumber++
	s := &segment{damage: &store.damage, segmentInfo: segmentInfo{Number: store.lastNumber, Span: pane.Span{From: math.MaxInt64, To: math.MinInt64}}}
	var err error
	s.file, err = store.openFile(filepath.Clean(filepath.Join(store.dir, s.name())), os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	s.refs.Store(1)
	out.Reset(s.file)
	return &segmentWriter{segment: s, out: out}, nil
}

func (w *segmentWriter) write(b []byte) extent {
	e := extent{Offset: w.offset, Size: len(b), Sum: durable.Checksum(b)}
	_, _ = w.out.Write(b)
	w.offset += int64(len(b))
	return e
}

func (w *segmentWriter) add(key []byte, d *digest, chunk []byte) {
	shared := 0
	if len(w.entries) == 0 {
		w.firstKey = append(w.firstKey[:0], key...)
	} else {
		shared = sharedPrefix(w.key, key)
	}
	w.key = append(w.key[:0], key...)
	w.entries = binary.AppendUvarint(binary.AppendUvarint(w.entries, uint64(shared)), uint64(len(key)-shared))
	w.entries = appendEntry(append(w.entries, key[shared:]...), w.write(chunk), d)
	span := &w.segment.Span
	span.From, span.To = min(span.From, d.span.From), max(span.To, d.span.To)
	if len(w.entries) >= pageSize {
		w.closePage()
	}
}

func (w *segmentWriter) closePage() {
	e := w.write(w.entries)
	w.index = appendString(w.index, string(w.firstKey))
	for _, n := range [...]uint64{uint64(e.Offset - w.chunks), uint64(e.Size), uint64(e.Sum)} {
		w.index = binary.AppendUvarint(w.index, n)
	}
	w.entries, w.chunks = w.entries[:0], w.offset
}

// finish completes the segment, without syncing it.
func (w *segmentWriter) finish() error {
	if len(w.entries) > 0 {
		w.closePage()
	}
	w.segment.Index = w.write(w.index)
	if err := w.out.Flush(); err != nil {
		return err
	}
	return w.segment.setIndex(w.index)
}
