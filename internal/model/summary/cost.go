package summary

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"unsafe"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// Shape is what one node sees of a summary in one pane. The byte formulas add no room to grow.
type Shape struct {
	// Groups counts the groups on this node.
	Groups int64
	// Series counts the input series of all contributors beneath this node, and Samples their samples a minute.
	Series, Samples int64
	// Children counts the blocks that this node merges, and ChildGroups the groups of one. They are ignored on an agent.
	Children, ChildGroups int64
	// KeyBytes, HistogramBytes and HistogramBuckets are as in Size. Zero means DefaultKeyBytes, floats, and a bucket a byte.
	KeyBytes, HistogramBytes, HistogramBuckets int64
	// CellBytes and RollUpBytes are those of Size.CellBytes, over the whole fleet. Zero leaves them to a formula.
	CellBytes, RollUpBytes float64
	// Kept is that of Census, over the whole fleet. Zero means that every group is full.
	Kept float64
	// Churn is that of Size. Only the size of what engines store depends on it.
	Churn float64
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
	day              = 24 * 60 * 60_000
	// labelBytes is about one label of a key.
	labelBytes = 20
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
		kept := float64(max(s.K, 1))
		return min(max(sh.Series, sh.Groups), int64(math.Ceil(float64(sh.Groups)*min(cmp.Or(sh.Kept, kept), kept))))
	}
	return sh.Groups
}

// values returns how many values the sketches of a pane or roll-up of the given width take in.
func (sh Shape) values(s *plan.Summary, width int64) float64 {
	n := float64(max(sh.Series, sh.Groups))
	if s.Kind != plan.Pooled {
		width = s.Window
	}
	return max(n, max(n, float64(sh.Samples))*float64(width)/60_000)
}

// buckets returns how many buckets the values of one group spread over.
func (sh Shape) buckets(s *plan.Summary) float64 {
	return max(math.Ldexp(cmp.Or(sh.Octaves, spreadOctaves), s.Scale), 1)
}

// bins returns the buckets that n values are expected to occupy, if they spread evenly over groups and
// octaves. Any other spread within those octaves occupies fewer.
func (sh Shape) bins(s *plan.Summary, n float64) float64 {
	bins := occupied(n, float64(max(sh.Groups, 1))*sh.buckets(s))
	if sh.CellBytes > 0 {
		// No node has more than the fleet. The widest pane of a Pooled holds more than the mean one.
		widest := 1.0
		if s.Kind == plan.Pooled {
			widest = float64(slices.Min(s.Grid)*(Panes(s.Grid, day)-1)) / day
		}
		bins = min(bins, widest*float64(sh.Groups)*max(sh.CellBytes-frameBytes-sketchBytes, binBytes)/binBytes)
	}
	return bins
}

// contentBytes returns the values and cells of a finished pane, or a roll-up, of the given width.
func (sh Shape) contentBytes(s *plan.Summary, tier plan.Tier, width int64) float64 {
	keys := float64(sh.Keys(s))
	if tier == plan.Engine && sh.CellBytes > 0 {
		return keys * sh.measuredBytes(s, width)
	}
	frame := float64(uvarintLen(int(keys)) + 1)
	switch s.Kind {
	case plan.TopK, plan.BottomK:
		if tier == plan.Engine { // Its cells index a dictionary of all that have led.
			return keys * float64(uvarintLen(int(max(sh.Series, sh.Groups)))+1+9)
		}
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

// measuredBytes returns what a group takes of the fleet's pane or roll-up, going by what was measured.
func (sh Shape) measuredBytes(s *plan.Summary, width int64) float64 {
	bytes, rollUp := sh.CellBytes, width > slices.Min(s.Grid)
	if rollUp {
		bytes = max(bytes, sh.RollUpBytes)
	}
	if s.Kind != plan.Quantile && s.Kind != plan.Pooled {
		return bytes
	}
	groups := float64(max(sh.Groups, 1))
	bins, n := max(bytes-frameBytes-sketchBytes, 0)/binBytes, sh.values(s, width)/groups
	if rollUp {
		// A roll-up is wider than what was measured. Find the spread that gives the measured bins, and fill it further.
		seen := sh.values(s, MeasuredTime) / groups
		spread := float64(sort.Search(int(sh.buckets(s)), func(buckets int) bool { return occupied(seen, float64(buckets+1)) >= bins }) + 1)
		more := max(occupied(n, spread)-bins, 0)
		bytes, bins = bytes+more*binBytes, bins+more
	}
	// Contributors cannot tell how long the counts will be once they are added up.
	return bytes + bins*float64(uvarintLen(int(n/max(bins, 1)))-1)
}

// occupied returns how many of some equally likely buckets n values are expected to fall in.
func occupied(n, buckets float64) float64 { return -buckets * math.Expm1(-n/buckets) }

// PaneBytes returns what a Builder (on plan.Agent) or a Merger (on the other tiers) holds for one pane,
// which is the figure that Reserved[tier] caps.
func PaneBytes(s *plan.Summary, tier plan.Tier, sh Shape) int64 {
	keys, key := float64(sh.Groups), keyOverhead+sh.keyBytes()
	var arrays, rest float64
	switch s.Kind {
	case plan.Sum, plan.Count:
		pages := math.Ceil(keys / pageTotals)
		arrays, rest = pages*float64(unsafe.Sizeof([]total{})), pages*float64(unsafe.Sizeof([pageTotals]total{}))
		if sh.HistogramBytes > 0 && s.Kind == plan.Sum {
			// Merging brings in buckets that no one contributor has.
			buckets := float64(cmp.Or(sh.HistogramBuckets, sh.HistogramBytes))
			if tier != plan.Agent {
				buckets *= max(sh.CellBytes/float64(sh.HistogramBytes), 1)
			}
			arrays += keys * float64(unsafe.Sizeof([]histogramTotal{}))
			// A total begins with exactly the buckets of its first term, so it has half the usual room to grow.
			rest += keys * (float64(unsafe.Sizeof(histogramTotal{})) + (1+growth)/2*buckets*float64(unsafe.Sizeof(bucketTotal{})))
		}
	case plan.TopK, plan.BottomK:
		candidates := max(sh.Series, sh.Groups)
		if tier != plan.Agent && sh.Children > 0 {
			candidates = min(candidates, sh.Children*sh.Keys(s))
		}
		name := key
		if !s.Without {
			name = min(key, keyOverhead+labelBytes*float64(len(s.Labels)))
		}
		rest, keys = keys*name, float64(candidates)
		arrays = keys * float64(unsafe.Sizeof(candidate{})+4)
	case plan.Increase:
		arrays = keys * float64(unsafe.Sizeof(rises{}))
	case plan.Quantile, plan.Pooled:
		n, header := sh.values(s, slices.Min(s.Grid)), float64(unsafe.Sizeof(sketch{}))
		arrays = keys*2*header + 8*n
		if folds(s, tier) {
			arrays = keys*header + sh.bins(s, n)*float64(unsafe.Sizeof(bin{}))
		}
	default:
		arrays = keys * 8
		if sh.HistogramBytes > 0 && s.Kind == plan.Series {
			arrays += keys * float64(24+sh.HistogramBytes)
		}
	}
	if tier != plan.Agent {
		rest += sh.memoBytes(s)
	}
	return int64(paneOverhead + keys*key + growth*arrays + rest)
}

// memoBytes returns what a Merger remembers of its children's key lists. Children that have every group send the same.
func (sh Shape) memoBytes(s *plan.Summary) float64 {
	lists, keys := min(sh.Children, sh.Groups), sh.ChildGroups
	switch {
	case ranked(s.Kind):
		lists, keys = sh.Children, min(keys*int64(max(s.K, 1)), sh.Series/max(sh.Children, 1)+1)
	case keys >= sh.Groups:
		lists = min(lists, 1)
	}
	list := keyOverhead + float64(keys)*(sh.keyBytes()+8)
	return list * min(float64(lists), math.Floor(memoBytes/list))
}

// BlockBytes returns the memory of a one-pane block as the tier sends it. It is no larger on the wire,
// but for half a byte a float.
func BlockBytes(s *plan.Summary, tier plan.Tier, sh Shape) int64 {
	keys := float64(sh.Keys(s)) * (sh.keyBytes() + 4)
	return int64(float64(unsafe.Sizeof(Block{})+unsafe.Sizeof(Pane{})+32) + keys + ContentBytes(s, tier, sh, slices.Min(s.Grid)))
}

// WireBytes estimates that block as it is encoded. Sorted keys share most of their bytes with the one before.
func WireBytes(s *plan.Summary, tier plan.Tier, sh Shape) float64 {
	content := sh.contentBytes(s, tier, slices.Min(s.Grid))
	if dense(s.Kind) && sh.HistogramBytes == 0 {
		content *= 8.5 / 8
	}
	return 32 + float64(sh.Keys(s))*(sh.keyBytes()+4)/4 + content
}

// ContentBytes returns the memory, less keys, of a finished pane or of a roll-up of the given width.
func ContentBytes(s *plan.Summary, tier plan.Tier, sh Shape, width int64) float64 {
	// The allocator rounds a small object up by at most an eighth or so, and a large one to a page.
	// Panes whose size was measured vary, and so meet half of that on average.
	n := sh.contentBytes(s, tier, width)
	if tier == plan.Engine && (sh.CellBytes > 0 || ranked(s.Kind)) {
		return n + min(n/16+8, 4<<10)
	}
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
