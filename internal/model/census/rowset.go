package census

import (
	"math/bits"
	"slices"
)

// rowSet has a bit for each row of a Census.
type rowSet []uint64

func (s rowSet) add(row int) { s[row/64] |= 1 << (row % 64) }

func (s rowSet) has(row int) bool { return s[row/64]&(1<<(row%64)) != 0 }

func (s rowSet) size() (n int) {
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}

func (s rowSet) addAll(other rowSet) {
	for i, word := range other {
		s[i] |= word
	}
}

func (s rowSet) keepOnly(other rowSet) {
	for i, word := range other {
		s[i] &= word
	}
}

// without returns the rows of s that other lacks. It leaves s as it is.
func (s rowSet) without(other rowSet) rowSet {
	left := slices.Clone(s)
	for i, word := range other {
		left[i] &^= word
	}
	return left
}
