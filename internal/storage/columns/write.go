package columns

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
)

// draft is a segment that is to be written: some panes from memory, and older segments that it takes the place of.
type draft struct {
	shelf *shelf
	fresh timeline
	// times are those of all inputs, in order.
	times  []int64
	inputs []*input
	// replaced has the inputs' segments, and those that have nothing left to give.
	replaced []*segment
	// complete says that the draft has every pane of its tile.
	complete bool
}

// input is a segment that is merged into a draft.
type input struct {
	segment *segment
	// times are those that no newer input has.
	times []int64
	// to has the draft's place for each pane, or -1, and rows its row for each key.
	to   []int
	rows []int32

	reader *pageReader
	// next is the first key that is not yet copied, and page the page that the reader has decoded.
	next, page int
}

// newDraft chooses what to merge with fresh panes of one tile. It takes in each older segment that is at most twice what
// it has so far. So a tile has few segments, a pane is written a few times, and a small repair leaves a full segment alone.
// The save that first completes a tile takes in all, since the tile is then read for a day.
func (sh *shelf) newDraft(fresh timeline, older []*segment, capacity int) *draft {
	d := &draft{shelf: sh, fresh: fresh}
	for _, e := range fresh {
		d.times = append(d.times, e.time)
	}
	var had []int64
	for _, s := range older {
		had = union(had, s.times.all())
	}
	completes := len(had) < capacity && len(union(had, d.times)) == capacity
	for _, s := range slices.Backward(older) {
		own := slices.DeleteFunc(s.times.all(), func(t int64) bool { _, found := slices.BinarySearch(d.times, t); return found })
		if len(own) > 2*len(d.times) && !completes {
			break
		}
		d.times, d.replaced = union(d.times, own), append(d.replaced, s)
		if len(own) > 0 && s.keys != nil {
			d.inputs = append(d.inputs, &input{segment: s, times: own, page: -1})
		}
	}
	d.complete = len(d.times) == capacity
	return d
}

func union(a, b []int64) []int64 {
	all := slices.Concat(a, b)
	slices.Sort(all)
	return slices.Compact(all)
}

// write appends the segment to a file, a page at a time: a tile may be larger than memory has room for.
func (d *draft) write() (*segment, error) {
	s := &segment{id: ids.Add(1), times: newTimeSet(d.times)}
	var bytes int64
	for _, e := range d.fresh {
		s.version, bytes = max(s.version, e.version), bytes+e.pane.Bytes()
	}
	for _, old := range d.replaced {
		s.version = max(s.version, old.version)
	}
	for _, in := range d.inputs {
		bytes += in.segment.data.size * int64(len(in.times)) / int64(in.segment.times.len())
	}
	keys, rows, err := d.numberKeys()
	if err != nil || len(keys) == 0 {
		return s, err
	}
	s.keys, err = d.saveKeys(keys, rows)
	if err != nil {
		return nil, err
	}
	s.pageKeys = int(min(max(pageBytes*int64(len(keys))/bytes, 1), maxPageKeys))
	s.data, err = d.append(func(write func([]byte) error) error { return d.writePages(s, rows, write) })
	return s, err
}

func (d *draft) append(fill func(write func([]byte) error) error) (*extent, error) {
	files, life := d.shelf.store.files, brief
	if d.complete {
		life = lasting
	}
	// Compaction needs room to make room, and the summaries that keep to their reservations come first.
	spare := files.fileBytes()
	if d.shelf.borrowsDisk() {
		spare = files.budget.Load() / 10
	}
	return files.append(life, spare, fill)
}

// numberKeys returns the keys that the draft has. For each set of keys that it draws on, rows has their places in
// that list, or -1 for those that no pane has.
func (d *draft) numberKeys() (keys []summary.GroupKey, rows map[keysID][]int32, err error) {
	all, rows := newDictionary(), map[keysID][]int32{}
	for _, in := range d.inputs {
		if id := in.segment.keys.id; rows[id] == nil {
			table, err := d.shelf.keyTable(in.segment.keys)
			if err != nil {
				return nil, nil, err
			}
			rows[id] = make([]int32, table.len())
			for i := range rows[id] {
				rows[id][i] = all.numberOf(table.key(int32(i)))
			}
		}
	}
	for _, e := range d.fresh {
		known, id := *e.dictionary.published.Load(), e.dictionary.id
		if rows[id] == nil {
			rows[id] = slices.Repeat([]int32{-1}, len(known))
		}
		own := rows[id]
		for i := range e.pane.Present() {
			if own[i] < 0 {
				own[i] = all.numberOf(known[i])
			}
		}
	}
	return all.keys, rows, nil
}

// saveKeys returns the key table of keys, which it writes unless the shelf has it. It changes rows to those of the table.
func (d *draft) saveKeys(keys []summary.GroupKey, rows map[keysID][]int32) (saved *savedKeys, err error) {
	table := d.shelf.encodedKeys(keys)
	for _, own := range rows {
		for i, row := range own {
			if row >= 0 {
				own[i] = table.rows[row]
			}
		}
	}
	digest := sha256.Sum256(table.data)
	d.shelf.snapshot().eachSegment(always, func(s *segment) {
		if s.keys != nil && s.keys.id == keysID(digest[:]) {
			saved = s.keys
		}
	})
	if saved == nil {
		saved = &savedKeys{id: keysID(digest[:]), count: len(keys), checksum: durable.Checksum(table.data)}
		saved.data, err = d.append(func(write func([]byte) error) error { return write(table.data) })
	}
	return saved, err
}

func (d *draft) place(t int64) int {
	i, _ := slices.BinarySearch(d.times, t)
	return i
}

// writePages writes the pages of s and their directory, and sets its checksum.
func (d *draft) writePages(s *segment, rows map[keysID][]int32, write func([]byte) error) (err error) {
	dealers, places, keysAt := make([]*summary.Dealer, len(d.fresh)), make([]int, len(d.fresh)), map[keysID][]int32{}
	for i, e := range d.fresh {
		id := e.dictionary.id
		if keysAt[id] == nil {
			keysAt[id] = inverse(rows[id], s.keys.count)
		}
		dealers[i], places[i] = summary.NewDealer(*e.pane, rows[id], keysAt[id]), d.place(e.time)
	}
	for _, in := range d.inputs {
		in.rows, in.to = rows[in.segment.keys.id], slices.Repeat([]int{-1}, in.segment.times.len())
		if !slices.IsSorted(in.rows) {
			return d.fail(in, damage{errors.New("a segment has its keys in another order")})
		}
		for i, t := range in.segment.times.all() {
			if _, own := slices.BinarySearch(in.times, t); own {
				in.to[i] = d.place(t)
			}
		}
		in.reader, err = in.segment.open()
		if err != nil {
			return d.fail(in, err)
		}
		defer in.reader.close()
	}

	var (
		sheet          summary.Sheet
		buf, directory []byte
	)
	for p := range s.pages() {
		first, n := s.keysOf(p)
		sheet.Reset(len(d.times), n)
		for i, c := range dealers {
			c.CopyTo(&sheet, places[i], first)
		}
		for _, in := range d.inputs {
			if err := in.copyTo(&sheet, first, n); err != nil {
				return d.fail(in, err)
			}
		}
		start := len(buf)
		buf = sheet.AppendPage(buf)
		directory = binary.LittleEndian.AppendUint32(directory, uint32(len(buf)-start))
		directory = binary.LittleEndian.AppendUint32(directory, durable.Checksum(buf[start:]))
		if len(buf) >= writeBytes {
			if err := write(buf); err != nil {
				return err
			}
			buf = buf[:0]
		}
	}
	s.checksum = durable.Checksum(directory)
	return write(append(buf, directory...))
}

func (d *draft) fail(in *input, err error) error {
	d.shelf.lose(err, func(s *segment) bool { return s == in.segment })
	return err
}

// copyTo adds the input's share to a sheet of n rows from first on.
func (in *input) copyTo(sheet *summary.Sheet, first, n int) error {
	for in.next < len(in.rows) && int(in.rows[in.next]) < first+n {
		if p := in.next / in.segment.pageKeys; p != in.page {
			if err := in.reader.decode(p, len(in.to), func(int) bool { return true }); err != nil {
				return err
			}
			in.page = p
		}
		start, keys := in.segment.keysOf(in.page)
		rows := slices.Repeat([]int32{-1}, keys)
		for ; in.next < start+keys && int(in.rows[in.next]) < first+n; in.next++ {
			rows[in.next-start] = in.rows[in.next] - int32(first)
		}
		in.reader.page.CopyTo(sheet, in.to, rows)
	}
	return nil
}
