package summary

import (
	"math"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/table"
)

// Stored returns the summary whose panes an engine stores for s. The leaders of a summary are few and change
// from pane to pane, so they are stored as the series of a TopK with one group. Any other is stored as it is.
func Stored(s *plan.Summary) *plan.Summary {
	if !s.Leaders.Only() || ranked(s.Kind) {
		return s
	}
	stored := *s
	stored.Input = string(s.Kind) + "(" + s.Input + ")" // A file's header must tell a sum from a count.
	stored.Kind, stored.K, stored.Parts = plan.TopK, s.Leaders.Top+s.Leaders.Bottom, 1
	return &stored
}

// StoredShape returns Stored(s), and what an engine sees of that.
func StoredShape(s *plan.Summary, sh Shape) (*plan.Summary, Shape) {
	if s.Leaders.Only() {
		sh = Shape{Groups: 1, Series: sh.Groups, KeyBytes: sh.KeyBytes}
	}
	return Stored(s), sh
}

// Part is one part of a pane, and the block whose keys it indexes.
type Part struct {
	Block *Block
	Pane  Pane
}

// Lead returns the block of Stored(s) that has the leaders of panes[i] at times[i]. Each pane is given as all of
// its parts, merged over all shards: a group's rank is known no earlier.
func Lead(s *plan.Summary, times []int64, panes [][]Part) *Block {
	var (
		keys    []GroupKey
		payload []byte
	)
	index, out, sums := map[GroupKey]int{}, make([]Pane, len(panes)), sumsOf(s)
	for i, parts := range panes {
		// Prometheus leaves histograms out of a ranking with a notice, which only raw can give.
		if slices.ContainsFunc(parts, func(p Part) bool { return p.Pane.undecided || len(p.Pane.cells) > 0 }) {
			out[i].undecided = true
			continue
		}
		for _, p := range parts {
			out[i].terms = out[i].terms.Join(p.Pane.terms)
		}
		taken := map[GroupKey]bool{}
		for _, l := range slices.Concat(best(parts, s.Leaders.Top, 1, sums), best(parts, s.Leaders.Bottom, -1, sums)) {
			if taken[l.key] {
				continue
			}
			n, known := index[l.key]
			if taken[l.key] = true; !known {
				n, index[l.key], keys = len(keys), len(keys), append(keys, l.key)
			}
			payload = appendNumber(payload[:0], l.value)
			out[i].cells = appendCell(out[i].cells, n, payload)
		}
	}
	return NewBlock(Stored(s), times, keys, out)
}

type leader struct {
	key   GroupKey
	value float64
}

// best returns the k groups with the largest values times sign. NaN comes last, and labels settle ties,
// as they do when a query ranks a whole pane.
func best(parts []Part, k int, sign float64, sums dialect.Sums) []leader {
	if k == 0 {
		return nil
	}
	compare := func(a, b leader) int {
		if c := dialect.CompareRanks(sign*b.value, sign*a.value, sums); c != 0 {
			return c
		}
		return a.key.compare(b.key)
	}
	// It gathers up to 2k and then drops the worse half, after which most groups fail one comparison with the bar.
	var kept []leader
	bar, full := leader{value: math.NaN()}, false
	for _, part := range parts {
		for i, v := range part.Pane.values {
			if sign*v < dialect.Below(sign*bar.value) || table.IsAbsent(v) {
				continue
			}
			l := leader{part.Block.GroupKey(i), v}
			if full && compare(l, bar) > 0 {
				continue
			}
			if kept = append(kept, l); len(kept) == 2*k {
				slices.SortFunc(kept, compare)
				kept, bar, full = kept[:k], kept[k-1], true
			}
		}
	}
	slices.SortFunc(kept, compare)
	return kept[:min(k, len(kept))]
}
