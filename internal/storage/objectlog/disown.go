package objectlog

import "slices"

// PartialLoad is the error of a Machine that has lost a part of its checkpoint, and has loaded the rest.
//
// The log opens all the same. Its new epoch begins with a gap, and disowns every earlier record after WholeThrough.
// The Machine is still given those records, but their positions are Lacking from then on. So agents resend their samples,
// and no cache that reflects one of them is used again.
type PartialLoad struct {
	Detail string
	// WholeThrough is a record up to which the Machine has lost nothing. It may be zero.
	WholeThrough RecordID
}

func (p *PartialLoad) Error() string { return p.Detail }

// gapFor returns the gap of a partial load. That also stands for any damage to the segments after the checkpoint.
func (l *Log) gapFor(partial *PartialLoad, last RecordID) *storedGap {
	gap := newGap(l.number, Damaged, partial.Detail, last.Time)
	gap.WholeAt = l.manifest.wholeAt(partial.WholeThrough.Time)
	return gap
}

// disowns reports whether a later epoch has disowned a record.
func (m *manifest) disowns(seq uint64) bool {
	later := m.Epochs[m.epochIndex(seq)+1:]
	return slices.ContainsFunc(later, func(e epochStart) bool { return e.DisownsFrom != 0 && e.DisownsFrom <= seq })
}

// DisownedFrom returns the Seq of the first record that was disowned since the last checkpoint, or 0 if none was.
func (l *Log) DisownedFrom() (first uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	m := l.manifest
	for _, e := range m.Epochs[m.epochIndex(m.Base.Seq)+1:] {
		if e.DisownsFrom != 0 && (first == 0 || e.DisownsFrom < first) {
			first = e.DisownsFrom
		}
	}
	return first
}

// hasGapForDisowned reports whether a record was in the log until an epoch disowned it.
func (m *manifest) hasGapForDisowned(lost RecordID) bool {
	epoch := m.epochIndex(lost.Seq)
	return epoch >= 0 && m.Epochs[epoch].ID.Nonce == lost.Nonce && m.disowns(lost.Seq)
}
