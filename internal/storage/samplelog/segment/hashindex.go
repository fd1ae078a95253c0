package segment

// HashIndex finds the items of a list by their hashes. It keeps no keys, and so takes a fifth of the memory of a map.
// Its zero value is empty.
type HashIndex struct {
	// slots has places in the list plus one, or 0. An item is in the first slot from its hash on that was free.
	slots []uint32
	count uint32
}

// Find returns the place of an item that has a hash and passes a test.
func (x *HashIndex) Find(hash uint64, is func(place uint32) bool) (place uint32, found bool) {
	if x.count == 0 {
		return 0, false
	}
	slot := x.probe(hash, is)
	return *slot - 1, *slot != 0
}

// probe returns the first slot that is free, or whose item passes a test.
func (x *HashIndex) probe(hash uint64, is func(place uint32) bool) *uint32 {
	for ; ; hash++ {
		slot := &x.slots[hash&uint64(len(x.slots)-1)]
		if *slot == 0 || is(*slot-1) {
			return slot
		}
	}
}

// Push indexes the next item of the list.
func (x *HashIndex) Push(hashOf func(place uint32) uint64) {
	first := x.count
	x.count++
	if 4*int(x.count) > 3*len(x.slots) {
		x.slots = make([]uint32, max(4, 2*len(x.slots)))
		first = 0
	}
	for place := first; place < x.count; place++ {
		*x.probe(hashOf(place), func(uint32) bool { return false }) = place + 1
	}
}

// Pop undoes the last push. No other item was placed after that one, so none lies behind its slot.
func (x *HashIndex) Pop(hash uint64) {
	x.count--
	*x.probe(hash, func(place uint32) bool { return place == x.count }) = 0
}

// Bytes is what it takes in memory.
func (x *HashIndex) Bytes() int { return 4 * len(x.slots) }
