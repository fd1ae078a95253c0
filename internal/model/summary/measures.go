package summary

import (
	"cmp"
	"math"
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser/posrange"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// measurer offers each group of a pane with its value. It reports false if only raw can rank or count them.
type measurer func(p Pane, offer func(leader)) bool

// measurerOf returns the measurer for the panes of b.
func measurerOf(s *plan.Summary, b *Block) measurer {
	var measure measurer
	switch s.Leaders.By {
	case plan.ByValue:
		measure = b.offerValues
	case plan.ByBuckets:
		measure = newHistogramQuantiler(b, s.Leaders.Quantile).offer
	case plan.BySketch:
		measure = func(p Pane, offer func(leader)) bool { return b.offerQuantiles(p, s.Leaders.Quantile, offer) }
	case plan.ByCount:
		measure = offerCount
	}
	// A group that is missing could have been first.
	return func(p Pane, offer func(leader)) bool {
		return measure != nil && !p.undecided && p.Holes() == "" && measure(p, offer)
	}
}

func (b *Block) offerValues(p Pane, offer func(leader)) bool {
	for i, v := range p.values {
		if !table.IsAbsent(v) {
			offer(leader{b.GroupKey(i), exactly(v)})
		}
	}
	// Prometheus leaves histograms out of a ranking with a notice, which only raw can give.
	return len(p.cells) == 0
}

func offerCount(p Pane, offer func(leader)) bool {
	groups := 0
	for range p.Present() {
		groups++
	}
	offer(leader{estimate: exactly(float64(groups))})
	return true
}

func (b *Block) offerQuantiles(p Pane, q float64, offer func(leader)) bool {
	one := &sketches{meter: &meter{}, scale: b.scale, groups: make([]sketch, 1)}
	for i, payload := range (&Mapping{Identity: true}).cells(p.cells) {
		one.groups[0] = one.groups[0][:0]
		one.addPayload(0, payload, 1)
		if e, presence := one.groups[0].quantile(q, b.scale); presence == present {
			offer(leader{b.GroupKey(i), e})
		}
	}
	return true
}

// histogramQuantiler takes histogram_quantile of the panes of a block. Like Prometheus it mends counts that fall, but gives no notice of it.
type histogramQuantiler struct {
	block *Block
	q     float64
	// classics are the keys that differ in le alone, and plain those that have no le that is a number.
	classics []classicHistogram
	plain    []int
	buckets  promql.Buckets
	native   histogram.FloatHistogram
}

type classicHistogram struct {
	key     GroupKey
	buckets []bucket
}

type bucket struct {
	row   int
	bound float64
}

var withoutBuckets = plan.Grouping{Labels: []string{labels.BucketLabel}, Without: true}

func newHistogramQuantiler(b *Block, q float64) *histogramQuantiler {
	h, index := &histogramQuantiler{block: b, q: q}, map[GroupKey]int{}
	var name []byte
	for row := range b.Len() {
		key := b.GroupKey(row)
		bound, err := strconv.ParseFloat(key.value(labels.BucketLabel), 64)
		if err != nil || math.IsNaN(bound) {
			h.plain = append(h.plain, row)
			continue
		}
		name = key.Regroup(name[:0], withoutBuckets)
		n, known := index[GroupKey(name)]
		if !known {
			n, h.classics = len(h.classics), append(h.classics, classicHistogram{key: GroupKey(name)})
			index[h.classics[n].key] = n
		}
		h.classics[n].buckets = append(h.classics[n].buckets, bucket{row, bound})
	}
	for _, c := range h.classics {
		slices.SortFunc(c.buckets, func(a, b bucket) int { return cmp.Compare(a.bound, b.bound) })
	}
	return h
}

func (h *histogramQuantiler) offer(p Pane, offer func(leader)) bool {
	// A float that is no bucket, or both forms of histogram side by side, may call for a warning.
	if slices.ContainsFunc(h.plain, p.Has) || len(p.cells) > 0 && len(p.values) > 0 {
		return false
	}
	for i, payload := range (&Mapping{Identity: true}).cells(p.cells) {
		merges := readHistogram(&varint.Reader{Rest: payload}, &h.native)
		ranked := &h.native
		if !p.lone().Has(i) {
			ranked = dialect.MeetRank(h.q, ranked)
		}
		v, notices := promql.HistogramQuantile(h.q, ranked, "", posrange.PositionRange{})
		if merges != 0 || len(notices) > 0 {
			return false
		}
		offer(leader{h.block.GroupKey(i), exactly(v)})
	}
	for _, c := range h.classics {
		h.buckets = h.buckets[:0]
		lone := true
		for _, b := range c.buckets {
			if p.Has(b.row) {
				h.buckets = append(h.buckets, promql.Bucket{UpperBound: b.bound, Count: p.values[b.row]})
				lone = lone && p.lone().Has(b.row)
			}
		}
		if !lone {
			dialect.ReachRanks(h.q, h.buckets)
		}
		if len(h.buckets) > 0 {
			v, _, _, _, _, _ := promql.BucketQuantile(h.q, h.buckets)
			offer(leader{c.key, exactly(v)})
		}
	}
	return true
}
