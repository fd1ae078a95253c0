package summary

import (
	"cmp"
	"math"
	"slices"
	"unsafe"

	"github.com/pellucid-freight/terrace/internal/pane"
	"github.com/pellucid-freight/terrace/internal/plan"
)

// Shape is what one node sees of a summary in one pane. The byte formulas add no room to grow.
type Shape struct {
	// Groups counts the groups on this node.
	Groups int64
	// Series counts the input series of all contributors beneath this node, and Samples their samples a minute.
	Series, Samples int64
	// Children counts the blocks that this node merges. It is ignored on an agent.
	Children int64
	// KeyBytes and HistogramBytes are as in Size. Zero means DefaultKeyBytes, and floats.
	KeyBytes, HistogramBytes int64
	// Octaves is how widely the values of one group spread, in factors of two. Zero means spreadOctaves.
	Octaves float64
}

// DefaultKeyBytes is the length assumed for a key that was not measured.
const DefaultKeyBytes = 64

const (
	// spreadOctaves is how widely the values of one group are taken to spread: a factor of 65,536.
	spreadOctaves = 16
	// risesBytes is the payload of an Increase cell whose common terms are all fractional.
	risesBytes = 2 + 2*9 + 2*ceilingBytes
	// brokenRisesBytes is that of a cell with every term, as a roll-up of a changing fleet has.
	brokenRisesBytes = 3 + 2*9 + ceilingBytes*(terms-2)
	// growth is the most spare capacity that extend leaves.
	growth = 1.25
)

func (sh Shape) keyBytes() float64 {
	if sh.KeyBytes == 0 {
		return DefaultKeyBytes
	}
	return float64(sh.KeyBytes)
}

// Keys returns the number of keys in one finished pane.
func (sh Shape) Keys(s *plan.Summary) int64 {
	if ranked(s.Kind) {
		return min(max(sh.Series, sh.Groups), sh.Groups*int64(max(s.K, 1)))
	}
	return sh.Groups
}

// values returns how many values the sketches of a pane or roll-up of the given width take in.
func (sh Shape) values(s *plan.Summary, width int64) float64 {
	n := float64(max(sh.Series, sh.Groups))
	if s.Kind == plan.Pooled {
		n = max(n, max(n, float64(sh.Samples))*float64(width)/60_000)
	}
	return n
}

// buckets returns how many buckets the values of one group spread over.
func (sh Shape) buckets(s *plan.Summary) float64 {
	return max(math.Ldexp(cmp.Or(sh.Octaves, spreadOctaves), s.Scale), 1)
}

// bins returns the buckets that n values are expected to occupy, if they spread evenly over groups and
// octaves. Any other spread within those octaves occupies fewer.
func (sh Shape) bins(s *plan.Summary, n float64) float64 {
	buckets := float64(max(sh.Groups, 1)) * sh.buckets(s)
	return -buckets * math.Expm1(-n/buckets)
}

// contentBytes returns the values and cells of a finished pane, or a roll-up, of the given width.
func (sh Shape) contentBytes(s *plan.Summary, tier plan.Tier, width int64) float64 {
	keys := float64(sh.Keys(s))
	frame := float64(uvarintLen(int(keys)) + 1)
	switch s.Kind {
	case plan.TopK, plan.BottomK:
		return keys * (frame + 1 + 9)
	case plan.Increase:
		if width > slices.Min(s.Grid) {
			return keys * (frame + float64(brokenRisesBytes))
		}
		return keys * (frame + risesBytes)
	case plan.Quantile, plan.Pooled:
		n := sh.values(s, width)
		if !folds(s, tier) {
			return keys*(frame+2) + 9*n
		}
		// A group's first bucket takes three bytes, and a later one two if it is far from the last.
		bins := sh.bins(s, n)
		count := float64(uvarintLen(int(4 * n / max(bins, 1))))
		return keys*(frame+3) + bins*(1+count) + min(bins-min(keys, bins), keys*sh.buckets(s)/128)
	default:
		return keys * float64(max(8, sh.HistogramBytes))
	}
}

// PaneBytes returns what a Builder (on plan.Agent) or a Merger (on the other tiers) holds for one pane,
// which is the figure that Reserved[tier] caps.
func PaneBytes(s *plan.Summary, tier plan.Tier, sh Shape) int64 {
	keys, key := float64(sh.Groups), keyOverhead+sh.keyBytes()
	var arrays, rest float64
	switch s.Kind {
	case plan.Sum, plan.Count:
		arrays = keys * float64(unsafe.Sizeof(total{}))
		if sh.HistogramBytes > 0 && s.Kind == plan.Sum {
			// A sum and its compensation, at eight bytes for a count that may have been encoded in one.
			arrays += keys * float64(unsafe.Sizeof(histogramTotal{}))
			rest = keys * 2 * float64(168+8*sh.HistogramBytes)
		}
	case plan.TopK, plan.BottomK:
		candidates := max(sh.Series, sh.Groups)
		if tier != plan.Agent && sh.Children > 0 {
			candidates = min(candidates, sh.Children*sh.Keys(s))
		}
		rest, keys = keys*key, float64(candidates)
		arrays = keys * float64(unsafe.Sizeof(candidate{})+4)
	case plan.Increase:
		arrays = keys * float64(unsafe.Sizeof(rises{}))
	case plan.Quantile, plan.Pooled:
		n, header := sh.values(s, slices.Min(s.Grid)), float64(unsafe.Sizeof(sketch{}))
		if arrays = keys*2*header + 8*n; folds(s, tier) {
			arrays = keys*header + sh.bins(s, n)*float64(unsafe.Sizeof(bin{}))
		}
	default:
		arrays = keys * 8
		if sh.HistogramBytes > 0 && s.Kind == plan.Series {
			arrays += keys * float64(24+sh.HistogramBytes)
		}
	}
	return int64(2*paneOverhead + keys*key + growth*arrays + rest)
}

// BlockBytes returns the memory of a one-pane block as the tier sends it. It is no larger on the wire,
// but for a byte a float.
func BlockBytes(s *plan.Summary, tier plan.Tier, sh Shape) int64 {
	keys := float64(sh.Keys(s)) * (sh.keyBytes() + 4)
	return int64(float64(unsafe.Sizeof(Block{})+unsafe.Sizeof(Pane{})+32) + keys + ContentBytes(s, tier, sh, slices.Min(s.Grid)))
}

// ContentBytes returns the memory, less keys, of a finished pane or of a roll-up of the given width.
func ContentBytes(s *plan.Summary, tier plan.Tier, sh Shape, width int64) float64 {
	// The allocator rounds a small object up by at most an eighth or so, and a large one to a page.
	n := sh.contentBytes(s, tier, width)
	return n + min(n/6+16, 8<<10)
}

// Panes returns how many grid times lie in [0, length].
func Panes(grid pane.Grid, length int64) int64 { return 1 + multiples(grid, 1, length) }

// multiples counts, by inclusion and exclusion, the multiples of base in (0, length] that any step divides.
func multiples(steps pane.Grid, base, length int64) int64 {
	var n int64
	for i, step := range steps {
		gcd := base
		for rest := step; rest != 0; {
			gcd, rest = rest, gcd%rest
		}
		if base/gcd <= length/step {
			lcm := base / gcd * step
			n += length/lcm - multiples(steps[i+1:], lcm, length)
		}
	}
	return n
}
