package columns

import (
	"encoding/binary"
	"sort"
	"sync"
	"unique"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
)

const (
	// pageBytes is about the size of a page: little more to read from a disk than one sector, and some microseconds to decode.
	pageBytes = 32 << 10
	// maxPageKeys bounds the columns that a page of few values decodes to.
	maxPageKeys = 512
	// directoryEntry is a page's length and checksum.
	directoryEntry = 8
)

// segment is some panes of one tile on the disk, over just the keys that they have. It is immutable.
type segment struct {
	id uint64
	// version is that of the last put that went into it.
	version uint64
	times   timeSet
	// keys and data are nil if all the panes are empty.
	keys *savedKeys
	// data has the pages, each of pageKeys keys, and then their directory, whose checksum this is.
	data     *extent
	pageKeys int
	checksum uint32
}

// savedKeys is a key table on the disk. A shelf's segments with the same keys share one.
type savedKeys struct {
	id       keysID
	count    int
	data     *extent
	checksum uint32
}

// timeSet is times in order, as distances from the first. Most segments have the same distances, and share them.
type timeSet struct {
	first     int64
	distances unique.Handle[string]
}

func newTimeSet(times []int64) timeSet {
	distances := make([]byte, 0, 4*len(times))
	for _, t := range times {
		distances = binary.LittleEndian.AppendUint32(distances, uint32(t-times[0]))
	}
	return timeSet{times[0], unique.Make(string(distances))}
}

func (s timeSet) len() int { return len(s.distances.Value()) / 4 }

func (s timeSet) at(i int) int64 {
	return s.first + int64(binary.LittleEndian.Uint32([]byte(s.distances.Value()[4*i:][:4])))
}

func (s timeSet) all() []int64 {
	times := make([]int64, s.len())
	for i := range times {
		times[i] = s.at(i)
	}
	return times
}

// within returns the place of the first time in span, if there is one.
func (s timeSet) within(span pane.Span) (int, bool) {
	i := 0
	if span.From > s.first {
		i = sort.Search(s.len(), func(i int) bool { return s.at(i) >= span.From })
	}
	return i, i < s.len() && s.at(i) <= span.To
}

func (s *segment) pages() int { return (s.keys.count + s.pageKeys - 1) / s.pageKeys }

// bytesPerValue returns the mean size of one key in one pane.
func (s *segment) bytesPerValue() float64 {
	return float64(s.data.size) / float64(s.keys.count*s.times.len())
}

func (k *savedKeys) read() (*keyTable, error) {
	data, err := k.data.read(nil, 0, int(k.data.size))
	if err != nil {
		return nil, err
	}
	if durable.Checksum(data) != k.checksum {
		return nil, errChecksum
	}
	return decodeKeys(data)
}

// pageReader reads pages of one segment, in order.
type pageReader struct {
	segment *segment
	// Page p lies from offsets[p] to offsets[p+1].
	offsets   []int64
	directory []byte
	// buf has the pages from first up to end.
	buf        []byte
	first, end int
	page       summary.Page
}

var pageReaders = sync.Pool{New: func() any { return new(pageReader) }}

// open returns a reader, which the caller closes.
func (s *segment) open() (r *pageReader, err error) {
	r, _ = pageReaders.Get().(*pageReader)
	size := directoryEntry * s.pages()
	r.directory, err = s.data.read(r.directory, s.data.size-int64(size), size)
	if err != nil {
		return nil, err
	}
	if durable.Checksum(r.directory) != s.checksum {
		return nil, errChecksum
	}
	r.segment, r.offsets, r.first, r.end = s, append(r.offsets[:0], 0), 0, 0
	for p := range s.pages() {
		r.offsets = append(r.offsets, r.offsets[p]+int64(binary.LittleEndian.Uint32(r.directory[directoryEntry*p:])))
	}
	return r, nil
}

func (r *pageReader) close() {
	r.segment = nil
	pageReaders.Put(r)
}

// keysOf returns the first key of page p, and how many it has.
func (s *segment) keysOf(p int) (first, n int) {
	return p * s.pageKeys, min(s.pageKeys, s.keys.count-p*s.pageKeys)
}

// decode leaves the first panes of page p in r.page. The pages after it that wanted accepts are read with it.
func (r *pageReader) decode(p, panes int, wanted func(page int) bool) (err error) {
	if p < r.first || p >= r.end {
		end := p + 1
		for end < len(r.offsets)-1 && r.offsets[end]-r.offsets[p] < readBytes && wanted(end) {
			end++
		}
		r.buf, err = r.segment.data.read(r.buf, r.offsets[p], int(r.offsets[end]-r.offsets[p]))
		if err != nil {
			return err
		}
		r.first, r.end = p, end
	}
	data := r.buf[r.offsets[p]-r.offsets[r.first] : r.offsets[p+1]-r.offsets[r.first]]
	if durable.Checksum(data) != binary.LittleEndian.Uint32(r.directory[directoryEntry*p+4:]) {
		return errChecksum
	}
	_, keys := r.segment.keysOf(p)
	return r.page.Decode(data, panes, keys)
}

// read returns the segment's panes over the kept keys, which are in order, and become the keys 0, 1 and so on.
// Pane i goes to to[i], unless that is -1, and those past the end of to are not even decoded.
func (s *segment) read(kept []int32, to []int, panes int) ([]summary.Pane, error) {
	var sheet summary.Sheet
	sheet.Reset(panes, len(kept))
	if len(kept) == 0 {
		return sheet.Panes, nil
	}
	r, err := s.open()
	if err != nil {
		return nil, err
	}
	defer r.close()
	sheet.CellBytes = int(s.bytesPerValue()*float64(len(kept))) + 2*len(kept)
	wanted := func(p int) bool {
		i := sort.Search(len(kept), func(i int) bool { return int(kept[i]) >= p*s.pageKeys })
		return i < len(kept) && int(kept[i])/s.pageKeys == p
	}
	rows := make([]int32, s.pageKeys)
	for row := 0; row < len(kept); {
		p := int(kept[row]) / s.pageKeys
		if err := r.decode(p, len(to), wanted); err != nil {
			return nil, err
		}
		first, n := s.keysOf(p)
		for k := range n {
			rows[k] = -1
			if row < len(kept) && int(kept[row]) == first+k {
				rows[k], row = int32(row), row+1
			}
		}
		r.page.CopyTo(&sheet, to, rows[:n])
	}
	return sheet.Panes, nil
}
