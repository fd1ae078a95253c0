package summary

import (
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// Stored returns the summary whose panes an engine stores for s. The leaders of a summary are few and change
// from pane to pane, so they are stored as the series of a TopK with one group. Any other is stored as it is.
func Stored(s *plan.Summary) *plan.Summary {
	if !s.Leaders.Only() || ranked(s.Kind) {
		return s
	}
	stored := *s
	stored.Input = string(s.Kind) + "(" + s.Input + ")" // A file's header must tell a sum from a count.
	stored.Kind = plan.TopK
	stored.K = max(1, s.Leaders.Top+s.Leaders.Bottom)
	stored.Partitions = 1
	return &stored
}

// StoredShape returns Stored(s), and what an engine sees of that.
func StoredShape(s *plan.Summary, sh Shape) (*plan.Summary, Shape) {
	switch {
	case s.Leaders.By == plan.ByCount:
		sh = Shape{Groups: 1, Series: 1}
	case s.Leaders.Only():
		sh = Shape{Groups: 1, Series: sh.Groups, KeyBytes: sh.KeyBytes}
	}
	return Stored(s), sh
}

// Leaders returns the block of Stored(s), for a block of s that is merged over all shards: a group's rank is known no earlier.
// If s is a partition, these are its candidates, of which Assemble takes the best.
func (b *Block) Leaders(s *plan.Summary) *Block {
	if ranked(b.kind) {
		return b
	}
	groups := measurerOf(s, b)
	return selectLeaders(s, b.Times, func(i int, offer func(leader)) (table.Terms, bool) {
		return b.decoded()[i].terms, groups(b.decoded()[i], offer)
	})
}

// leadersOfParts returns the block of Stored(s), given each pane as the candidates of all its partitions.
func leadersOfParts(s *plan.Summary, times []int64, panes [][]part) *Block {
	return selectLeaders(s, times, func(i int, offer func(leader)) (terms table.Terms, _ bool) {
		for _, part := range panes[i] {
			if part.pane.undecided {
				return terms, false
			}
			terms = terms.Join(part.pane.terms)
			for key, payload := range (&Mapping{Identity: true}).cells(part.pane.cells) {
				offer(leader{part.block.GroupKey(key), readEstimate(payload)})
			}
		}
		return terms, true
	})
}

type leader struct {
	key GroupKey
	estimate
}

// selectLeaders keeps the best of the groups that are offered for each time. Offering returns the terms of their sums, and false if the pane is undecided.
func selectLeaders(s *plan.Summary, times []int64, offering func(i int, offer func(leader)) (table.Terms, bool)) *Block {
	var (
		keys    []GroupKey
		payload []byte
	)
	index := map[GroupKey]int{}
	out := make([]Pane, len(times))
	sums := sumsOf(s)
	for i := range times {
		contests, count := selectorsOf(s.Leaders, sums), 0.0
		terms, decided := offering(i, func(l leader) {
			count += l.value
			for n := range contests {
				contests[n].offer(l)
			}
		})
		out[i].undecided = !decided
		if !decided {
			continue
		}
		if s.Leaders.By == plan.ByValue { // The other measures are no sums.
			out[i].terms = terms
		}
		var winners []leader
		if s.Leaders.By == plan.ByCount && count > 0 {
			winners = []leader{{"", exactly(count)}}
		}
		for n := range contests {
			winners = append(winners, contests[n].winners()...)
		}
		taken := map[GroupKey]bool{}
		for _, l := range winners {
			if taken[l.key] {
				continue
			}
			n, known := index[l.key]
			taken[l.key] = true
			if !known {
				n, index[l.key], keys = len(keys), len(keys), append(keys, l.key)
			}
			payload = appendNumber(payload[:0], l.value)
			if s.Leaders.By == plan.BySketch {
				payload = appendNumber(appendNumber(payload, l.low), l.high)
			}
			out[i].cells = appendCell(out[i].cells, n, payload)
		}
	}
	return NewBlock(Stored(s), times, keys, out)
}

// readEstimate reads the cell of a ranking: a value, and its bounds unless it is exact.
func readEstimate(payload []byte) estimate {
	r := varint.Reader{Rest: payload}
	e := exactly(readNumber(&r))
	if len(r.Rest) > 0 {
		e.low, e.high = readNumber(&r), readNumber(&r)
	}
	return e
}

// topKSelector finds the k groups with the largest values times sign. NaN comes last, and labels settle ties,
// as they do when a query ranks a whole pane.
type topKSelector struct {
	k    int
	sign float64
	sums dialect.Sums
	// byBound ranks by the best that a value can be.
	byBound bool
	// It gathers up to 2k and then drops the worse half, after which most groups fail one comparison with kept[k-1].
	kept []leader
	full bool
}

func selectorsOf(l plan.Leaders, sums dialect.Sums) (all []topKSelector) {
	for _, c := range []topKSelector{{k: l.Top, sign: 1, sums: sums}, {k: l.Bottom, sign: -1, sums: sums}} {
		switch {
		case c.k == 0:
		case l.By == plan.BySketch:
			// A query widens a member's bounds to those of the groups that may deserve its place. So it needs the
			// best of the rest too, by value and by bound.
			c.k++
			all = append(all, c, topKSelector{k: c.k, sign: c.sign, sums: sums, byBound: true})
		default:
			all = append(all, c)
		}
	}
	return all
}

func (c *topKSelector) score(l leader) float64 {
	if c.byBound {
		return max(c.sign*l.low, c.sign*l.high)
	}
	return c.sign * l.value
}

func (c *topKSelector) compare(a, b leader) int {
	if order := dialect.CompareRanks(c.score(b), c.score(a), c.sums); order != 0 {
		return order
	}
	return a.key.compare(b.key)
}

func (c *topKSelector) offer(l leader) {
	if c.full && (c.score(l) < dialect.Below(c.score(c.kept[c.k-1])) || c.compare(l, c.kept[c.k-1]) > 0) {
		return
	}
	c.kept = append(c.kept, l)
	if len(c.kept) == 2*c.k {
		c.kept, c.full = c.winners(), true
	}
}

func (c *topKSelector) winners() []leader {
	slices.SortFunc(c.kept, c.compare)
	return c.kept[:min(c.k, len(c.kept))]
}
