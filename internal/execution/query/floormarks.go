package query

import (
	"encoding/binary"
	"sync/atomic"
)

// floorMarks has a time for each panel that is at least the newest that it was served for. It stands in for the floors
// that their cache has dropped, and takes the same room however many panels there are. Each panel raises two marks,
// which others may share, and goes by the lower. A floor that is too high costs only a wait, or an answer from raw.
type floorMarks [1 << 16]atomic.Int64

func (m *floorMarks) of(p panel) [2]*atomic.Int64 {
	const odd = 0x9e3779b97f4a7c15
	hash := binary.LittleEndian.Uint64(p.query[:])
	if p.punctual {
		hash = ^hash
	}
	for _, part := range []uint64{uint64(p.step), uint64(p.maxLag), uint64(len(p.origin)), p.generation} {
		hash = (hash ^ part) * odd
	}
	return [2]*atomic.Int64{&m[uint16(hash>>48)], &m[uint16(hash>>32)]}
}

// raise is not for concurrent use.
func (m *floorMarks) raise(p panel, evaluated int64) {
	for _, mark := range m.of(p) {
		mark.Store(max(mark.Load(), evaluated))
	}
}

func (m *floorMarks) newest(p panel) int64 {
	marks := m.of(p)
	return min(marks[0].Load(), marks[1].Load())
}

// servedTimes returns those of a panel, or its mark if the cache may have dropped them.
func (f *floors) servedTimes(p panel) []servedTime {
	served, held := f.byPanel.Get(p)
	mayBeDropped := !held && f.byPanel.Bytes() > floorBytes/2
	if newest := f.marks.newest(p); mayBeDropped && newest != 0 {
		return []servedTime{{evaluated: newest, at: newest, from: FromSummary}}
	}
	return served
}
