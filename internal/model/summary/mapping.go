package summary

import "slices"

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

// values yields the group and value of each kept entry of a column, absent ones too.
func (m *Mapping) values(column []float64) func(func(int32, float64) bool) {
	return func(yield func(int32, float64) bool) {
		for at, group := range m.To {
			if m.From != nil {
				at = int(m.From[at])
			}
			if at >= len(column) || !yield(group, column[at]) {
				return
			}
		}
	}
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
