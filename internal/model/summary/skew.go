package summary

import "strconv"

const (
	// commonestKept is how many values of each label a Skew follows.
	commonestKept = 8
	// fewestCommon is the fewest groups of a value that a contributor reports. Most summaries of a large plan then report none.
	fewestCommon = 8
)

// Skew bounds from below how many groups have the commonest value of each label. The zero value knows of none.
type Skew struct {
	// Groups is the sum over the contributors, so it counts a group that they share once for each.
	Groups int64 `cbor:",omitempty"`
	// Commonest has such sums for each label, of the values that are the commonest on some contributor. They are named by their hashes.
	Commonest map[string]Spread `cbor:",omitempty"`
	// Most has, for each label, the most groups that one contributor has with one value.
	Most map[string]int64 `cbor:",omitempty"`
}

// merge adds o to s, whose maps it may change, and returns the result.
func (s Skew) merge(o Skew) Skew {
	s.Groups += o.Groups
	for label, spread := range o.Commonest {
		if s.Commonest == nil {
			s.Commonest, s.Most = map[string]Spread{}, map[string]int64{}
		}
		s.Commonest[label] = s.Commonest[label].merge(spread)
		s.Most[label] = max(s.Most[label], o.Most[label])
	}
	return s
}

// trimmed returns a copy of s with at most commonestKept values of each label.
func (s Skew) trimmed() Skew {
	kept := Skew{}.merge(s)
	for label, spread := range kept.Commonest {
		kept.Commonest[label] = spread.trimmed(commonestKept)
	}
	return kept
}

// CommonestShares returns, for the labels that are known to be skewed, the least share of the groups that one value has.
func (s Size) CommonestShares() (shares map[string]float64) {
	if len(s.Skew.Commonest) == 0 {
		return nil
	}
	groups := max(s.Groups(), 1)
	countedAgain := max(s.Skew.Groups-groups, 0)
	shares = map[string]float64{}
	for label, spread := range s.Skew.Commonest {
		most := s.Skew.Most[label]
		for _, sum := range spread {
			most = max(most, sum-countedAgain)
		}
		shares[label] = min(float64(most)/float64(groups), 1)
	}
	return shares
}

// candidateValues finds each value that over a 32nd of some groups have, by Misra and Gries's method. Its counts are too low by at most that share.
type candidateValues map[uint32]int64

func (c candidateValues) add(hash uint32) {
	const counters = 32
	if c[hash] > 0 || len(c) < counters {
		c[hash]++
		return
	}
	for other := range c {
		c[other]--
		if c[other] == 0 {
			delete(c, other)
		}
	}
}

// skewOf returns that of one contributor with so many groups, given the candidates of each label.
func skewOf(groups int, byLabel map[string]candidateValues) Skew {
	skew := Skew{Groups: int64(groups)}
	for label, candidates := range byLabel {
		var commonest uint32
		var most int64
		for hash, n := range candidates {
			if n > most || n == most && hash < commonest {
				commonest, most = hash, n
			}
		}
		if most >= fewestCommon {
			value := strconv.FormatUint(uint64(commonest), 36)
			skew = skew.merge(Skew{Commonest: map[string]Spread{label: {value: most}}, Most: map[string]int64{label: most}})
		}
	}
	return skew
}
