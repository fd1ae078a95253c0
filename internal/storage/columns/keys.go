package columns

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// keySet is numbered keys: a dictionary's in memory, or a key table from the disk.
type keySet interface {
	len() int
	// key returns key i.
	key(i int32) summary.GroupKey
	// matching returns the numbers of the keys that pass all matchers, from some number on.
	matching(matchers []*labels.Matcher, from int) []int32
}

// keyTable is the keys of a segment, by label: each label has its distinct values, and the number of one for each key.
// So a filter tests each value once, and then compares small numbers.
type keyTable struct {
	keys int
	// columns are in order of their names.
	columns []labelColumn
	bytes   int
}

type labelColumn struct {
	name string
	// values[0] stands for a key without the label.
	values []string
	// numbers has one for each key, in as many bytes as the largest needs.
	numbers []byte
	width   int
}

func numberWidth(values int) int {
	switch {
	case values <= 1<<8:
		return 1
	case values <= 1<<16:
		return 2
	}
	return 4
}

func (c *labelColumn) number(key int32) int {
	switch c.width {
	case 1:
		return int(c.numbers[key])
	case 2:
		return int(binary.LittleEndian.Uint16(c.numbers[2*key:]))
	}
	return int(binary.LittleEndian.Uint32(c.numbers[4*int(key):]))
}

func (t *keyTable) len() int { return t.keys }

func (t *keyTable) key(i int32) summary.GroupKey {
	key := make([]byte, 0, 128)
	for c := range t.columns {
		if c := &t.columns[c]; c.number(i) > 0 {
			key = summary.AppendLabel(key, c.name, c.values[c.number(i)])
		}
	}
	return summary.GroupKey(key)
}

func (t *keyTable) matching(matchers []*labels.Matcher, from int) []int32 {
	kept := numbers(from, t.keys)
	for _, m := range matchers {
		at := slices.IndexFunc(t.columns, func(c labelColumn) bool { return c.name == m.Name })
		if at < 0 {
			if !m.Matches("") {
				return nil
			}
			continue
		}
		c := &t.columns[at]
		passes, n := make([]bool, len(c.values)), 0
		for i, value := range c.values {
			passes[i] = m.Matches(value)
		}
		for _, key := range kept {
			if passes[c.number(key)] {
				kept[n], n = key, n+1
			}
		}
		kept = kept[:n]
	}
	return kept
}

func numbers(from, to int) []int32 {
	all := make([]int32, to-from)
	for i := range all {
		all[i] = int32(from + i)
	}
	return all
}

// encodeKeys returns the key table of distinct keys, and the row of each in it. Rows are in order of the label first,
// then of the others by name, and of "le" last. That keeps what one request reads together, and since the order of two
// keys does not depend on the others, segments can be merged a page at a time.
func encodeKeys(keys []summary.GroupKey, first string) (data []byte, rows []int32) {
	type column struct {
		index   map[string]uint32
		values  []string
		numbers []uint32
	}
	columns := map[string]*column{}
	for i, key := range keys {
		key.Each(func(name, value string) {
			c := columns[name]
			if c == nil {
				c = &column{index: map[string]uint32{}, numbers: make([]uint32, len(keys))}
				columns[name] = c
			}
			n := c.index[value]
			if n == 0 {
				c.values = append(c.values, value)
				n = uint32(len(c.values))
				c.index[value] = n
			}
			c.numbers[i] = n
		})
	}
	names := slices.Sorted(maps.Keys(columns))
	var ranks [3][][]uint32
	for _, name := range names {
		c := columns[name]
		slices.Sort(c.values)
		sorted := make([]uint32, len(c.values)+1)
		for i, value := range c.values {
			sorted[c.index[value]] = uint32(i + 1)
		}
		for i, n := range c.numbers {
			c.numbers[i] = sorted[n]
		}
		rank := 1
		switch name {
		case first:
			rank = 0
		case labels.BucketLabel:
			rank = 2
		}
		ranks[rank] = append(ranks[rank], c.numbers)
	}
	order, by := numbers(0, len(keys)), slices.Concat(ranks[:]...)
	slices.SortFunc(order, func(a, b int32) int {
		for _, numbers := range by {
			if numbers[a] != numbers[b] {
				return cmp.Compare(numbers[a], numbers[b])
			}
		}
		return 0
	})

	data = appendUints(nil, len(keys), len(names))
	for _, name := range names {
		c := columns[name]
		data = appendUints(appendText(data, name), len(c.values))
		for _, value := range c.values {
			data = appendText(data, value)
		}
		width := numberWidth(len(c.values) + 1)
		for _, key := range order {
			data = binary.LittleEndian.AppendUint32(data, c.numbers[key])[:len(data)+width]
		}
	}
	return s2.Encode(nil, data), inverse(order, len(keys))
}

// inverse returns, for each of n places, which index of to has it, or -1.
func inverse(to []int32, n int) []int32 {
	from := slices.Repeat([]int32{-1}, n)
	for i, place := range to {
		if place >= 0 {
			from[place] = int32(i)
		}
	}
	return from
}

func decodeKeys(compressed []byte) (*keyTable, error) {
	data, err := s2.Decode(nil, compressed)
	if err != nil {
		return nil, err
	}
	r, text := varint.Reader{Rest: data}, string(data)
	readText := func() string {
		n := len(r.Bytes())
		return text[len(text)-len(r.Rest)-n:][:n]
	}
	t := &keyTable{keys: r.UpTo(math.MaxInt32), bytes: 128 + 2*len(data)}
	for range r.Count() {
		c := labelColumn{name: readText()}
		c.values = make([]string, 1+r.Count())
		for i := 1; i < len(c.values); i++ {
			c.values[i] = readText()
		}
		c.width = numberWidth(len(c.values))
		c.numbers = r.Take(c.width * t.keys)
		t.columns, t.bytes = append(t.columns, c), t.bytes+128+16*len(c.values)
	}
	if !r.Done() {
		return nil, errors.New("a table of keys is malformed")
	}
	return t, nil
}

func appendUints[T int | int64 | uint32 | uint64](b []byte, all ...T) []byte {
	for _, n := range all {
		b = binary.AppendUvarint(b, uint64(n))
	}
	return b
}

func appendText[T ~string | ~[]byte](b []byte, text T) []byte {
	return append(appendUints(b, len(text)), text...)
}
