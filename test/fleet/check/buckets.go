package check

import (
	"cmp"
	"math"
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

// bucketQuantile is histogram_quantile over summed buckets.
//
// An interval for each bucket would be useless: p99 turns on the last 1% of the count, and one scrape in doubt can
// move every bucket by more than that. But it moves them together. The quantile is where count(x) - q*total crosses
// zero, and that difference is a sum over hosts. So it is bounded host by host, and the quantile lies between the
// crossings of the two bounds.
type bucketQuantile struct {
	q          float64
	leaf       *leaf
	histograms [][]bucket
	// of gives the histogram of each of the leaf's groups.
	of []int
}

type bucket struct {
	upper float64
	group int
}

func (n *bucketQuantile) bind() ([]labels.Labels, error) {
	series := n.leaf.groups.labels
	out, of := regroup(series, &parser.AggregateExpr{Without: true, Grouping: []string{"le"}})
	n.histograms, n.of = make([][]bucket, len(out)), of
	for group, ls := range series {
		upper, err := strconv.ParseFloat(ls.Get("le"), 64)
		if err != nil {
			return nil, unsupported("a bucket without le")
		}
		n.histograms[of[group]] = append(n.histograms[of[group]], bucket{upper, group})
	}
	for _, buckets := range n.histograms {
		slices.SortFunc(buckets, func(a, b bucket) int { return cmp.Compare(a.upper, b.upper) })
		if len(buckets) < 2 || !math.IsInf(buckets[len(buckets)-1].upper, 1) {
			return nil, unsupported("a histogram without all of its buckets")
		}
	}
	return out, nil
}

func (n *bucketQuantile) eval(t int64, v view) []value {
	cells, doubts := n.leaf.read(t, v)
	out, concerned, latest := make([]value, len(n.histograms)), make([][]doubt, len(n.histograms)), make([]int, len(n.histograms))
	for number, d := range doubts {
		for group := range d {
			if i := n.of[group]; latest[i] <= number {
				concerned[i], latest[i] = append(concerned[i], d), number+1
			}
		}
	}
	for i, buckets := range n.histograms {
		// counts is hosts by variant by bucket. The hosts that are not in doubt are one host with one variant.
		// Place 0 is an empty bucket before the first.
		counts, present := [][][]cell{{make([]cell, 1+len(buckets))}}, absent
		for b, bucket := range buckets {
			counts[0][0][1+b] = cells[bucket.group]
		}
		for _, d := range concerned[i] {
			variants := variantsOf(d, buckets)
			counts, present = append(counts, variants), possible
		}
		for _, variants := range counts {
			if !slices.ContainsFunc(variants, func(c []cell) bool { return !c[len(buckets)].present }) {
				present = certain
			}
		}
		if present != absent {
			out[i] = n.bounds(buckets, counts)
			out[i].presence, out[i].doubt = present, len(counts) > 1
		}
	}
	return out
}

// variantsOf returns the counts of one histogram in each variant of a host that is in doubt. Place 0 is an empty bucket.
func variantsOf(d doubt, buckets []bucket) [][]cell {
	var variants [][]cell
	for _, bucket := range buckets {
		variants = grown(variants, len(d[bucket.group]))
	}
	for variant := range variants {
		variants[variant] = make([]cell, 1+len(buckets))
		for b, bucket := range buckets {
			if cells := d[bucket.group]; cells != nil {
				variants[variant][1+b] = cells[variant]
			}
		}
	}
	return variants
}

// bounds follows Prometheus in raising each bucket to the largest before it. So the difference at bucket i
// is the largest, for j up to i, of the smallest, for any k, of count[j] - q*count[k].
func (n *bucketQuantile) bounds(buckets []bucket, counts [][][]cell) value {
	lows, highs := make([]float64, 1+len(buckets)), make([]float64, 1+len(buckets))
	for j := range lows {
		lows[j], highs[j] = math.Inf(1), math.Inf(1)
		for k := 1; k < len(lows); k++ {
			var low, high float64
			for _, variants := range counts {
				least, most := math.Inf(1), math.Inf(-1)
				for _, c := range variants {
					difference, slack := c[j].value-n.q*c[k].value, roundoff*(c[j].magnitude+n.q*c[k].magnitude)
					least, most = min(least, difference-slack), max(most, difference+slack)
				}
				low, high = low+least, high+most
			}
			lows[j], highs[j] = min(lows[j], low), min(highs[j], high)
		}
		if j > 0 {
			lows[j], highs[j] = max(lows[j], lows[j-1]), max(highs[j], highs[j-1])
		}
	}
	// The difference at place 0 is -q*total, and a total of 0 gives NaN.
	out := exactly(math.NaN())
	out.nan = highs[0] >= 0
	if lows[0] < 0 {
		out.lo, out.hi = n.crossing(buckets, highs), n.crossing(buckets, lows)
	}
	return out
}

// crossing interpolates as Prometheus does: linearly in a classic bucket, and exponentially in a native one.
func (n *bucketQuantile) crossing(buckets []bucket, differences []float64) float64 {
	place := slices.IndexFunc(differences[:len(buckets)], func(d float64) bool { return d >= 0 })
	switch place {
	case -1:
		return buckets[len(buckets)-2].upper
	case 0:
		return 0
	}
	lower, upper := 0.0, buckets[place-1].upper
	if place > 1 {
		lower = buckets[place-2].upper
	}
	fraction := differences[place-1] / (differences[place-1] - differences[place])
	if n.leaf.native && lower > 0 {
		return lower * math.Pow(upper/lower, fraction)
	}
	return lower + (upper-lower)*fraction
}
