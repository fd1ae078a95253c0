package summary

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// censusGroups is how many groups a Census samples.
const censusGroups = 256

// Census counts the series that contributors keep in the groups of a TopK or BottomK. It has the groups with the
// lowest hashes, so all contributors sample the same ones.
type Census []GroupCount

// GroupCount is the series of the group with that hash.
type GroupCount struct {
	Hash   uint64
	Series int64
}

// census counts the series of a ranked block's first pane.
func (b *Block) census() Census {
	var (
		counts Census
		key    []byte
	)
	if len(b.Times) == 0 {
		return nil
	}
	for i := range b.decoded()[0].Present() {
		key = b.GroupKey(i).Regroup(key[:0], b.ranking.Grouping)
		counts = append(counts, GroupCount{xxhash.Sum64(key), 1})
	}
	return counts.merge(nil)
}

func (c Census) merge(o Census) (sum Census) {
	all := slices.Concat(c, o)
	slices.SortFunc(all, func(a, b GroupCount) int { return cmp.Compare(a.Hash, b.Hash) })
	for _, g := range all {
		if n := len(sum); n > 0 && sum[n-1].Hash == g.Hash {
			sum[n-1].Series += g.Series
		} else if n < censusGroups {
			sum = append(sum, g)
		}
	}
	return sum
}

// Kept returns how many series the mean group has in a merged pane that keeps k, or 0 if none was counted.
func (c Census) Kept(k int) float64 {
	var kept int64
	for _, g := range c {
		kept += min(max(g.Series, 1), int64(k))
	}
	return float64(kept) / float64(max(len(c), 1))
}
