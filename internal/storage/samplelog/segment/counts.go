package segment

import (
	"encoding/binary"

	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// CountSeries returns how many series have each pair, by its id. The drafts of a series count as one. It reuses into.
func (d *Dictionary) CountSeries(into []uint32) []uint32 {
	counts := into[:0]
	if d.index == nil {
		return counts
	}
	d.index.mu.Lock()
	for _, c := range d.index.chains[:len(d.pairs)] {
		counts = append(counts, c.count)
	}
	d.index.mu.Unlock()
	d.uncountFurtherDrafts(counts)
	return counts
}

// uncountFurtherDrafts takes each draft of a series but one out of the counts of its labels. counts has those of all pairs.
func (d *Dictionary) uncountFurtherDrafts(counts []uint32) {
	seen := map[string]bool{}
	var key []byte
	var others []PairID
	for _, draft := range d.PairsNamed(replica.Label) {
		if !replica.NamesDraft(d.Label(draft).Value) {
			continue
		}
		for ref := range d.Having(draft) {
			key, others = key[:0], others[:0]
			for rest := d.Series(ref); len(rest) > 0; {
				if id, _ := rest.Next(); id != draft {
					key, others = binary.AppendUvarint(key, uint64(id)), append(others, id)
				}
			}
			if !seen[string(key)] {
				seen[string(key)] = true
				continue
			}
			for _, id := range others {
				counts[id]--
			}
		}
	}
}
