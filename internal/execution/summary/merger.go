package summary

import (
	"slices"
	"strings"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// memoBytes caps the key lists whose mappings a Merger remembers.
const memoBytes = 256 << 10

// Merger adds up the blocks of disjoint contributors. It is not safe for concurrent use.
//
// It may hold the cap of Reserved[tier] for each of its times. Past that it frees what it has, and fails with
// wire.OverBudget.
type Merger struct {
	*fold
	// memo has the mappings of key lists seen before. Hosts that run the same services send the same list.
	memo     map[keyList][]int32
	memoSize int
}

// NewMerger returns a merger of the panes at times, which are grid times in order, on a node of the tier.
func NewMerger(s *plan.Summary, times []int64, tier plan.Tier) *Merger {
	return &Merger{fold: newFold(s, times, tier), memo: map[keyList][]int32{}}
}

// Add adds the panes of b at the times that it shares with the merger. It refuses a block of another summary.
func (m *Merger) Add(b *Block) error {
	if err := b.Check(m.summary); err != nil {
		return err
	}
	var to []int32
	for j, t := range b.Times {
		i, shared := slices.BinarySearch(m.times, t)
		if !shared || m.panes[i] == nil {
			continue
		}
		if to == nil {
			to = m.mapping(b.keys)
		}
		a, p := m.panes[i], b.panes[j]
		if a.resize(len(m.keys)); p.undecided || !a.merge(p, Mapping{To: to}) {
			m.panes[i] = nil
		}
		if !m.checkBytes() {
			break
		}
	}
	return m.err
}

func (m *Merger) mapping(keys keyList) []int32 {
	if to, ok := m.memo[keys]; ok {
		return to
	}
	to := make([]int32, keys.n)
	for i := range to {
		key := keys.at(i)
		group, ok := m.index[key]
		if !ok {
			group = m.insert(GroupKey(strings.Clone(string(key))))
		}
		to[i] = group
	}
	if size := keyOverhead + keys.bytes() + 4*len(to); m.memoSize+size <= memoBytes {
		m.memo[keys], m.memoSize = to, m.memoSize+size
	}
	return to
}

// Bytes returns the memory that the merger holds.
func (m *Merger) Bytes() int64 { return m.bytes + int64(m.memoSize) }

// Block returns the sum so far. It fails with wire.OverBudget if that outgrew the tier's reservation.
func (m *Merger) Block() (*Block, error) { return m.block() }
