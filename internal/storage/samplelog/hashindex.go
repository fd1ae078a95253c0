package samplelog

// hashIndex finds the items of a list by their hashes. It keeps no keys, and so takes a fifth of the memory of a map.
// Its zero value is empty.
type hashIndex struct {
	// slots has places in the list plus one, or 0. An item is in the first slot from its hash on that was free.
	slots []uint32
	count uint32
}

// find returns the place of an item that has a hash and passes a test.
func (x *hashIndex) find(hash uint64, is func(place uint32) bool) (place uint32, found bool) {
	if x.count == 0 {
		return 0, false
	}
	slot := x.probe(hash, is)
	return *slot - 1, *slot != 0
}

// probe returns the first slot that is free, or whose item passes a test.
func (x *hashIndex) probe(hash uint64, is func(place uint32) bool) *uint32 {
	for ; ; hash++ {
		slot := &x.slots[hash&uint64(len(x.slots)-1)]
		if *slot == 0 || is(*slot-1) {
			return slot
		}
	}
}

// push indexes the next item of the list.
func (x *hashIndex) push(hashOf func(place uint32) uint64) {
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

// pop undoes the last push. No other item was placed after that one, so none lies behind its slot.
func (x *hashIndex) pop(hash uint64) {
	x.count--
	*x.probe(hash, func(place uint32) bool { return place == x.count }) = 0
}

func (x *hashIndex) bytes() int { return 4 * len(x.slots) }
