package summary

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
)

const (
	// sampledValues hashes estimate how many values a label has to within about a quarter.
	sampledValues = 16
	// widestKept is how many values Spread follows. A shard seldom has more, so the widest are counted in full.
	widestKept = 256
)

// Values has, for each label of some groups, the lowest hashes of its values.
type Values map[string][]uint32

// Count estimates how many values a label has.
func (v Values) Count(label string) float64 {
	lowest := v[label]
	if len(lowest) < sampledValues {
		return float64(len(lowest))
	}
	return (sampledValues - 1) * math.MaxUint32 / (float64(lowest[sampledValues-1]) + 1)
}

func (v Values) add(label string, hash uint32) {
	lowest := v[label]
	if at, found := slices.BinarySearch(lowest, hash); !found && at < sampledValues {
		v[label] = slices.Insert(lowest[:min(len(lowest), sampledValues-1)], at, hash)
	}
}

// merge adds o to v, which it may change, and returns the result.
func (v Values) merge(o Values) Values {
	if v == nil && len(o) > 0 {
		v = Values{}
	}
	for label, hashes := range o {
		for _, hash := range hashes {
			v.add(label, hash)
		}
	}
	return v
}

// Spread counts the groups that have each of the commonest values of one label. Those of a summary that
// is also grouped by source are the sources that have the value.
type Spread map[string]int64

func (s Spread) merge(o Spread) Spread {
	if s == nil && len(o) > 0 {
		s = Spread{}
	}
	for value, n := range o {
		s[value] += n
	}
	return s
}

// Widest returns the values, from the one with the most groups.
func (s Spread) Widest() []string {
	return slices.SortedFunc(maps.Keys(s), func(a, b string) int { return cmp.Or(cmp.Compare(s[b], s[a]), cmp.Compare(a, b)) })
}

// trimmed returns a copy of s with at most so many values.
func (s Spread) trimmed(values int) (kept Spread) {
	for _, value := range s.Widest()[:min(len(s), values)] {
		kept = kept.merge(Spread{value: s[value]})
	}
	return kept
}

// sizeValues samples the labels of b's groups, and counts the values of one of them unless that is empty.
func (b *Block) sizeValues(size *Size, spread string) {
	size.Values = Values{}
	counts, candidates := Spread{}, map[string]candidateValues{}
	for i := range b.Len() {
		b.GroupKey(i).each(func(name, value string) {
			hash := uint32(xxhash.Sum64String(value))
			size.Values.add(name, hash)
			if candidates[name] == nil {
				candidates[name] = candidateValues{}
			}
			candidates[name].add(hash)
			if name == spread {
				counts[value]++
			}
		})
	}
	size.Spread = counts.trimmed(widestKept)
	size.Skew = skewOf(b.Len(), candidates)
}

// Runs says, for each label of a grouping, how often its value changes from one input series to the next in an agent's store.
// A scan for some partitions leaps over each run of the others.
type Runs map[string]int64

// merge keeps the worst of r and o in r, which it may change, and returns the result.
func (r Runs) merge(o Runs) Runs {
	if r == nil && len(o) > 0 {
		r = Runs{}
	}
	for label, n := range o {
		r[label] = max(r[label], n)
	}
	return r
}
