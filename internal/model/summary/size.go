package summary

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/axiomhq/hyperloglog"
	"github.com/cespare/xxhash/v2"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// MeasuredTime is how far back panes are measured for kinds whose pane sees only a few seconds.
const MeasuredTime = 2 * 60_000

// Size is a summary's measured cardinality over some contributors.
type Size struct {
	// Series and Samples count the input: series selected, and their samples a minute.
	Series, Samples int64 `cbor:",omitempty"`
	// AgentSeries and AgentGroups are those of the worst single contributor.
	AgentSeries, AgentGroups int64 `cbor:",omitempty"`
	// ShardSeries and ShardGroups are those of the worst shard, once AsShard has been called.
	ShardSeries, ShardGroups int64 `cbor:",omitempty"`
	// KeyBytes is the mean length of a key, HistogramBytes that of an encoded native histogram, and
	// HistogramBuckets its buckets, each on the contributor where it is largest.
	KeyBytes, HistogramBytes, HistogramBuckets int64 `cbor:",omitempty"`
	// Undecided is set if any contributor left its newest pane to raw.
	Undecided bool `cbor:",omitempty"`
	// Distinct is an encoded HyperLogLog of the group keys.
	Distinct []byte `cbor:",omitempty"`
	// LastHalfHour and HalfHourBefore are like Distinct, for all the panes of those times. Only contributors whose series come and go have them.
	LastHalfHour, HalfHourBefore []byte `cbor:",omitempty"`
	// Cells and RollUp are encoded HyperLogLogs with an item for each byte of the cells of the merged panes
	// at Times, and of one roll-up of them all. A byte that two contributors share counts once, as in a merge.
	Cells, RollUp []byte  `cbor:",omitempty"`
	Times         []int64 `cbor:",omitempty"`
	// Census is empty but for TopK and BottomK.
	Census Census `cbor:",omitzero"`
	// Values samples the labels of the groups. Spread is that of the measured summary's SplitBy, if it has one.
	Values Values `cbor:",omitempty"`
	Spread Spread `cbor:",omitempty"`
	// Skew is that of the groups' labels.
	Skew Skew `cbor:",omitzero"`
	// Runs are those of the worst contributor.
	Runs Runs `cbor:",omitempty"`
	// AgentDisk is the smallest disk budget of the agents that have the input, or 0 if none has said.
	AgentDisk int64 `cbor:",omitempty"`
}

// Size measures the groups of b as those of one contributor. The caller knows the input, and fills in
// Series, Samples and AgentSeries. spread names the label for Size.Spread, or is empty.
func (b *Block) Size(spread string) Size {
	if b.Len() == 0 {
		return Size{}
	}
	distinct := newDistinct(b.Len())
	var key []byte
	for i := range b.Len() {
		key = append(key[:0], b.GroupKey(i)...)
		if b.ranking != nil {
			key = b.GroupKey(i).Regroup(key[:0], b.ranking.Grouping)
		}
		distinct.Insert(key)
	}
	size := Size{AgentGroups: int64(b.Len()), KeyBytes: int64(b.keys.bytes()/b.Len() - 3), Distinct: encodeDistinct(distinct)}
	b.sizeValues(&size, spread)
	if b.ranking != nil {
		size.AgentGroups, size.Census = int64(distinct.Estimate()), b.census()
		size.Skew = Skew{} // Its keys are series, and not groups.
	} else {
		b.sizeCells(&size)
	}
	return size
}

// Groups is Size with only AgentGroups and Distinct, for a kind that IsDense.
func (b *Block) Groups() Size {
	distinct := newDistinct(b.Len())
	for i := range b.Len() {
		distinct.Insert([]byte(b.GroupKey(i)))
	}
	return Size{AgentGroups: int64(b.Len()), Distinct: encodeDistinct(distinct)}
}

// IsDense reports whether the panes of a kind have a place for each group of their neighbours, so that churn makes them wider.
func IsDense(kind plan.Kind) bool { return dense(kind) }

func (b *Block) sizeCells(size *Size) {
	items := 0
	for _, p := range b.decoded() {
		items += len(p.cells)
	}
	cells, rollUp := newDistinct(items), newDistinct(items)
	var n, bytes, buckets int64
	for i, p := range b.decoded() {
		if len(p.cells) == 0 {
			continue
		}
		// Contributors may be measured on either side of a grid time, and a lone pane is the same pane on both.
		var time int64
		if b.kind.AcrossTime() {
			time = b.Times[i]
		}
		size.Times = append(size.Times, time)
		bytes = bytes + int64(len(p.cells))
		for rest := p.cells; len(rest) > 0; n++ {
			group, payload, next := nextCell(rest)
			key := xxhash.Sum64String(string(b.GroupKey(group)))
			for feature, length := range features(b.kind, b.scale, payload) {
				if feature != frameFeature {
					buckets++
				}
				for at := range int64(length) {
					item := mix(mix(key, feature), at)
					cells.InsertHash(mix(item, time))
					if b.kind.AcrossTime() {
						rollUp.InsertHash(item)
					}
				}
			}
			rest = next
		}
	}
	if n == 0 {
		return
	}
	size.Cells, size.RollUp = encodeDistinct(cells), encodeDistinct(rollUp)
	if dense(b.kind) {
		size.HistogramBytes, size.HistogramBuckets = bytes/n, (buckets+n-1)/n
	}
}

// mix is a step of SplitMix64.
func mix(hash uint64, n int64) uint64 {
	z := hash + uint64(n+1)*0x9e3779b97f4a7c15
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

// Groups estimates the distinct groups over all contributors. Its standard error is 0.8%.
func (s Size) Groups() int64 { return max(s.AgentGroups, int64(decodeDistinct(s.Distinct).Estimate())) }

// SetHalfHour takes the groups of the last half hour, which is 0, or of the one before.
func (s *Size) SetHalfHour(half int, of Size) {
	if half == 0 {
		s.LastHalfHour = of.Distinct
	} else {
		s.HalfHourBefore = of.Distinct
	}
}

// Churn estimates how many groups are replaced each hour. It goes by the calmer half hour, so one deployment or flood counts for nothing.
func (s Size) Churn() float64 {
	if len(s.LastHalfHour) == 0 || len(s.HalfHourBefore) == 0 {
		return 0
	}
	with := func(sketches ...[]byte) float64 {
		u := union{sketch: decodeDistinct(s.Distinct)}
		for _, encoded := range sketches {
			u.merge(encoded)
		}
		return float64(u.sketch.Estimate())
	}
	last := with(s.LastHalfHour)
	return 2 * max(0, min(last-with(), with(s.LastHalfHour, s.HalfHourBefore)-last))
}

// CellBytes estimates what a group takes of the mean merged pane, and of a roll-up. It is zero for plain floats.
func (s Size) CellBytes() (pane, rollUp float64) {
	if len(s.Times) == 0 {
		return 0, 0
	}
	groups := float64(max(s.Groups(), 1))
	return float64(decodeDistinct(s.Cells).Estimate()) / groups / float64(len(s.Times)), float64(decodeDistinct(s.RollUp).Estimate()) / groups
}

// AsShard returns s as the size of one whole shard.
func (s Size) AsShard() Size {
	s.ShardSeries, s.ShardGroups = s.Series, s.Groups()
	return s
}

// Merge returns the size over the contributors of both s and o, which are disjoint.
func (s Size) Merge(o Size) Size {
	var total SizeMerger
	total.Add(s)
	total.Add(o)
	return total.Size()
}

// SizeMerger merges many sizes, and encodes their sketches only once. The zero value has none.
type SizeMerger struct {
	counts                       Size
	distinct, cells, rollUp      union
	lastHalfHour, halfHourBefore union
}

// Add takes in the size of further contributors.
func (m *SizeMerger) Add(o Size) {
	s := m.counts
	m.counts = Size{
		Series: s.Series + o.Series, Samples: s.Samples + o.Samples,
		AgentSeries: max(s.AgentSeries, o.AgentSeries), AgentGroups: max(s.AgentGroups, o.AgentGroups),
		ShardSeries: max(s.ShardSeries, o.ShardSeries), ShardGroups: max(s.ShardGroups, o.ShardGroups),
		KeyBytes: max(s.KeyBytes, o.KeyBytes), HistogramBytes: max(s.HistogramBytes, o.HistogramBytes),
		HistogramBuckets: max(s.HistogramBuckets, o.HistogramBuckets), Undecided: s.Undecided || o.Undecided,
		Times: slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.Times, o.Times)))), Census: s.Census.merge(o.Census),
		Values: s.Values.merge(o.Values), Spread: s.Spread.merge(o.Spread), Runs: s.Runs.merge(o.Runs), Skew: s.Skew.merge(o.Skew),
		AgentDisk: min(cmp.Or(s.AgentDisk, o.AgentDisk), cmp.Or(o.AgentDisk, s.AgentDisk)),
	}
	m.distinct.add(o.Distinct)
	m.lastHalfHour.add(o.LastHalfHour)
	m.halfHourBefore.add(o.HalfHourBefore)
	m.cells.add(o.Cells)
	m.rollUp.add(o.RollUp)
}

// Size returns the size over all that were added.
func (m *SizeMerger) Size() Size {
	s := m.counts
	s.Values, s.Spread = Values(nil).merge(s.Values), s.Spread.trimmed(widestKept)
	s.Skew = s.Skew.trimmed()
	s.Distinct, s.Cells, s.RollUp = m.distinct.encode(), m.cells.encode(), m.rollUp.encode()
	s.LastHalfHour, s.HalfHourBefore = m.lastHalfHour.encode(), m.halfHourBefore.encode()
	return s
}

// Lots adds up the sizes of one contributor whose series are measured a lot at a time. The zero value has none.
type Lots struct {
	merger SizeMerger
	// first is the size if there is no other lot.
	first         Size
	count, groups int64
}

// Add takes in one lot.
func (l *Lots) Add(lot Size) {
	if lot.AgentGroups == 0 {
		return
	}
	l.count, l.groups = l.count+1, l.groups+lot.AgentGroups
	if l.count == 1 {
		l.first = lot
		return
	}
	l.merger.Add(lot)
}

// Size returns the size of all the lots.
func (l *Lots) Size() Size {
	if l.count < 2 {
		return l.first
	}
	sum := l.first.Merge(l.merger.Size())
	// The lots may share groups. The estimate is allowed four standard errors.
	sum.AgentGroups = min(l.groups, sum.Groups()*33/32)
	return sum
}

// union merges encoded HyperLogLogs. It counts nothing for what is missing or unreadable.
type union struct {
	// only is the first, until there is a second. Most of a large plan's summaries have one contributor in a shard.
	only   []byte
	sketch *hyperloglog.Sketch
}

func (u *union) add(encoded []byte) {
	switch {
	case len(encoded) == 0 || bytes.Equal(encoded, u.only):
	case u.only == nil && u.sketch == nil:
		u.only = encoded
	default:
		u.merge(u.only)
		u.merge(encoded)
		u.only = nil
	}
}

func (u *union) merge(encoded []byte) {
	var decoded hyperloglog.Sketch
	if len(encoded) == 0 || decoded.UnmarshalBinary(encoded) != nil {
		return
	}
	if u.sketch == nil {
		u.sketch = hyperloglog.New()
	}
	_ = u.sketch.Merge(&decoded) // another precision is unreadable too
}

func (u *union) encode() []byte {
	if u.sketch == nil {
		return u.only
	}
	return encodeDistinct(u.sketch)
}

// denseFrom is the number of items from which a sparse HyperLogLog, which sorts its list again and again, saves little
// room and takes ten times as long.
const denseFrom = 4096

// newDistinct returns a HyperLogLog for about so many items.
func newDistinct(items int) *hyperloglog.Sketch {
	if items >= denseFrom {
		return hyperloglog.NewNoSparse()
	}
	return hyperloglog.New()
}

func decodeDistinct(encoded []byte) *hyperloglog.Sketch {
	u := union{sketch: hyperloglog.New()}
	u.merge(encoded)
	return u.sketch
}

func encodeDistinct(distinct *hyperloglog.Sketch) []byte {
	distinct.Estimate()                    // sorts pending hashes in, so that equal sets encode alike
	encoded, _ := distinct.MarshalBinary() // never fails
	return encoded
}
