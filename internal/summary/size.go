package summary

import "github.com/axiomhq/hyperloglog"

// Size is a summary's measured cardinality over some contributors.
type Size struct {
	// Series and Samples count the input: series selected, and their samples a minute.
	Series, Samples int64
	// AgentSeries and AgentGroups are those of the worst single contributor.
	AgentSeries, AgentGroups int64
	// KeyBytes is the mean length of a key, and HistogramBytes that of an encoded native histogram,
	// each on the contributor where it is largest.
	KeyBytes, HistogramBytes int64
	// Distinct is an encoded HyperLogLog of the group keys.
	Distinct []byte
}

// Size measures the groups of b as those of one contributor. The caller knows the input, and fills in
// Series, Samples and AgentSeries.
func (b *Block) Size() Size {
	if b.Len() == 0 {
		return Size{}
	}
	distinct := hyperloglog.New()
	var key []byte
	for i := range b.Len() {
		if key = append(key[:0], b.GroupKey(i)...); b.ranking != nil {
			key = b.GroupKey(i).Regroup(key[:0], b.ranking.Grouping)
		}
		distinct.Insert(key)
	}
	size := Size{AgentGroups: int64(b.Len()), KeyBytes: int64(b.keys.bytes()/b.Len() - 3), Distinct: encodeDistinct(distinct)}
	if b.ranking != nil {
		size.AgentGroups = int64(distinct.Estimate())
	}
	if dense(b.kind) {
		var n, bytes int64
		for _, p := range b.panes {
			for rest := p.cells; len(rest) > 0; n++ {
				_, _, rest = nextCell(rest)
			}
			bytes += int64(len(p.cells))
		}
		size.HistogramBytes = bytes / max(n, 1)
	}
	return size
}

// Groups estimates the distinct groups over all contributors. Its standard error is 0.8%.
func (s Size) Groups() int64 { return max(s.AgentGroups, int64(s.distinct().Estimate())) }

// Merge returns the size over the contributors of both s and o, which are disjoint.
func (s Size) Merge(o Size) Size {
	distinct := s.distinct()
	_ = distinct.Merge(o.distinct()) // fails only for another precision, which distinct rules out
	return Size{
		Series: s.Series + o.Series, Samples: s.Samples + o.Samples,
		AgentSeries: max(s.AgentSeries, o.AgentSeries), AgentGroups: max(s.AgentGroups, o.AgentGroups),
		KeyBytes: max(s.KeyBytes, o.KeyBytes), HistogramBytes: max(s.HistogramBytes, o.HistogramBytes),
		Distinct: encodeDistinct(distinct),
	}
}

// distinct decodes s.Distinct. One that is missing or unreadable counts no groups.
func (s Size) distinct() *hyperloglog.Sketch {
	var decoded hyperloglog.Sketch
	distinct := hyperloglog.New()
	if len(s.Distinct) > 0 && decoded.UnmarshalBinary(s.Distinct) == nil {
		_ = distinct.Merge(&decoded) // another precision is unreadable too
	}
	return distinct
}

func encodeDistinct(distinct *hyperloglog.Sketch) []byte {
	distinct.Estimate()                    // sorts pending hashes in, so that equal sets encode alike
	encoded, _ := distinct.MarshalBinary() // never fails
	return encoded
}
