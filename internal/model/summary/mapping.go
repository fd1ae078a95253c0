package summary

import (
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/table"
)

// Mapping says which group each key of a pane falls in. It covers every key that its panes index.
type Mapping struct {
	// From lists the keys that are kept, in order. Nil keeps all.
	From []int32
	// To has the group of each key that is kept.
	To []int32
	// Identity promises that every key is kept as the group of the same index.
	Identity bool
	// Merges says that two keys may fall in one group. Only a read needs to be told.
	Merges bool
	// Keys counts the keys, kept or not. Only a read needs to be told.
	Keys int
}

// group returns the group of key i, or -1 if it is left out.
func (m *Mapping) group(i int) int {
	if m.Identity {
		return i
	}
	if m.From == nil {
		return int(m.To[i])
	}
	return m.search(i)
}

func (m *Mapping) search(i int) int {
	if at, ok := slices.BinarySearch(m.From, int32(i)); ok {
		return int(m.To[at])
	}
	return -1
}

// kept yields each of the first keys that is kept, and its group.
func (m *Mapping) kept(keys int) func(func(int, int32) bool) {
	return func(yield func(int, int32) bool) {
		for key, group := range m.To {
			if m.From != nil {
				key = int(m.From[key])
			}
			if key >= keys || !yield(key, group) {
				return
			}
		}
	}
}

// values yields the group and value of each kept entry of a column, absent ones too.
func (m *Mapping) values(column []float64) func(func(int32, float64) bool) {
	return func(yield func(int32, float64) bool) {
		for key, group := range m.kept(len(column)) {
			if !yield(group, column[key]) {
				return
			}
		}
	}
}

// rows returns the groups of some keys.
func (m *Mapping) rows(keys table.Rows) (groups table.Rows) {
	if m.Identity {
		return keys
	}
	for key, group := range m.kept(8 * len(keys)) {
		if keys.Has(key) {
			groups.Add(int(group))
		}
	}
	return groups
}

// cells yields the group and payload of each kept cell.
func (m *Mapping) cells(cells []byte) func(func(int, []byte) bool) {
	return func(yield func(int, []byte) bool) {
		for len(cells) > 0 {
			i, payload, rest := nextCell(cells)
			if group := m.group(i); group >= 0 && !yield(group, payload) {
				return
			}
			cells = rest
		}
	}
}
