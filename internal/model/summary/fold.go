package summary

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// What a fold holds besides its accumulators' arrays.
const (
	// keyOverhead is a key's entry in a map and in a list, with their room to grow.
	keyOverhead = 80
	// paneOverhead is an empty accumulator.
	paneOverhead = 128
)

// fold is what a Builder and a Merger share: keys, an accumulator for each time, and a cap on their bytes.
type fold struct {
	meter
	summary *plan.Summary
	tier    plan.Tier
	times   []int64
	// limit is the tier's reservation for each time.
	limit int64
	// err is final. A fold that has one holds no memory.
	err error

	keys  []GroupKey
	index map[GroupKey]int32
	// inherited is set while the two above are shared with it. Listing is that of the last block.
	inherited *Keys
	listing   listing
	// panes has nil at the times that are undecided.
	panes []accumulator
	// holes, unless nil, has those of each time. Those in shed are at all times: the groups of each share one place,
	// whose value is never used.
	holes []Holes
	shed  Holes
	// sheds counts the times that keys were numbered anew, and moved has the new place of each Ref from before.
	sheds int
	moved []int32
	// totals is the state that the accumulators of a Sum or a Count share.
	totals *sums

	// For TopK and BottomK, groupOf numbers the group of each key.
	groups  map[GroupKey]int32
	groupOf []int32
	sums    dialect.Sums
	// seen and floats are scratch for their panes.
	seen   []bool
	floats []candidate
}

func newFold(s *plan.Summary, times []int64, tier plan.Tier) *fold {
	f := &fold{summary: s, tier: tier, times: slices.Clone(times), limit: math.MaxInt64, panes: make([]accumulator, len(times))}
	if n, reserved := int64(max(len(times), 1)), s.Reserved[tier].Cap(0); reserved > 0 && reserved < math.MaxInt64/n {
		f.limit = reserved * n
	}
	f.reset()
	if !slices.Contains(kinds, s.Kind) || s.Scale < 0 || s.Scale > MaxScale {
		f.fail(invalid("this build has no summary of kind %q and scale %d: run the same version on all nodes", s.Kind, s.Scale))
	}
	return f
}

// reset gives the fold new accumulators, and no keys.
func (f *fold) reset() {
	s := f.summary
	tier := f.tier
	times := f.times
	f.keys = nil
	f.index = map[GroupKey]int32{}
	f.inherited = nil
	if ranked(s.Kind) {
		f.groups, f.sums = map[GroupKey]int32{}, sumsOf(s)
	}
	var views []sumsAt
	if s.Kind == plan.Sum || s.Kind == plan.Count {
		f.totals, views = newSums(&f.meter, s, len(times)), make([]sumsAt, len(times))
		f.totals.onUndecided = f.markGroupUndecided
	}
	for i := range f.panes {
		switch {
		case f.totals != nil:
			views[i] = sumsAt{f.totals, i}
			f.panes[i] = &views[i]
		case ranked(s.Kind):
			f.panes[i] = &ranking{meter: &f.meter, of: f}
		default:
			f.panes[i] = newAccumulator(s, tier, &f.meter)
		}
	}
	f.bytes = paneOverhead * int64(len(times))
}

func (f *fold) fail(err error) {
	f.err = err
	f.keys = nil
	f.index = nil
	f.groups = nil
	f.groupOf = nil
	f.seen, f.floats = nil, nil
	f.totals = nil
	f.bytes = 0
	clear(f.panes)
}

// checkBytes fails the fold if it has outgrown its cap, and cannot shed enough. It reports whether the fold can go on.
// The places of keys may change.
func (f *fold) checkBytes() bool {
	for f.bytes > f.limit {
		if !f.Shed() {
			f.fail(OverBytes(f.summary, f.tier, f.summary.Reserved[f.tier].Cap(0)))
		}
	}
	return f.err == nil
}

// markGroupUndecided leaves one group undecided at times[i].
func (f *fold) markGroupUndecided(group, i int) {
	if _, known := f.holesAt(i).cover(f.keys[group]); !known {
		f.addHoles(i, HolesOf(Hole{Labels: f.keys[group]}))
	}
}

func (f *fold) addHoles(i int, holes Holes) {
	if f.holes == nil {
		f.holes = make([]Holes, len(f.times))
	}
	f.holes[i] = f.holes[i].Union(holes)
}

func (f *fold) holesAt(i int) Holes {
	if f.holes == nil {
		return f.shed
	}
	return f.holes[i].Union(f.shed)
}

// place returns the number of a key, which need not outlive the call.
func (f *fold) place(key GroupKey) int32 {
	if i, known := f.index[key]; known {
		return i
	}
	if hole, shed := f.shed.cover(key); shed && hole.Labels != key {
		return f.place(hole.Labels)
	}
	return f.insert(GroupKey(strings.Clone(string(key))))
}

// insert numbers a new key, and keeps its memory.
func (f *fold) insert(key GroupKey) int32 {
	f.ownKeys()
	i := int32(len(f.keys))
	f.index[key], f.keys = i, append(f.keys, key)
	f.bytes += keyOverhead + int64(len(key))
	// Rows are checked as they come, since one block may bring very many, and each has all the times.
	if f.totals != nil && f.bytes <= f.limit {
		f.totals.resize(len(f.keys))
	}
	if f.groups != nil {
		name := GroupKey(key.Regroup(nil, f.summary.Grouping))
		group, ok := f.groups[name]
		if !ok {
			group = int32(len(f.groups))
			f.groups[name] = group
			f.bytes += keyOverhead + int64(len(name))
		}
		f.groupOf = extend(&f.meter, f.groupOf, len(f.keys), group)
	}
	return i
}

// block returns the panes so far, over the keys that they use. The keys are sorted, which makes them
// short on the wire, and makes like contributors send the same list.
func (f *fold) block() (*Block, error) {
	if f.err != nil {
		return nil, f.err
	}
	panes, used := make([]Pane, len(f.panes)), make([]bool, len(f.keys))
	for i, a := range f.panes {
		panes[i].undecided = a == nil
		if a == nil || f.totals != nil {
			continue
		}
		panes[i] = a.pane()
		for key := range panes[i].Present() {
			used[key] = true
		}
	}
	for key := 0; key < len(used) && f.totals != nil; key++ {
		for i := 0; i < len(panes) && !used[key]; i++ {
			used[key] = !panes[i].undecided && f.totals.has(key, i)
		}
	}
	f.listing = f.list(used)
	order := f.listing.order
	if f.totals != nil {
		f.totals.fill(panes, order)
	} else {
		to := slices.Repeat([]int32{-1}, len(f.keys))
		for i, key := range order {
			to[key] = int32(i)
		}
		for i := range panes {
			panes[i] = Join(panes[i:i+1], [][]int32{to})
		}
	}
	var keys []GroupKey
	for i := range panes {
		if holes := f.holesAt(i); holes != "" && !panes[i].undecided {
			for _, key := range order[len(keys):] {
				keys = append(keys, f.keys[key])
			}
			panes[i] = panes[i].without(holes, keys)
		}
	}
	block := NewBlock(f.summary, f.times, nil, panes)
	block.keys = f.listing.list
	return block, nil
}

// list sorts the keys that are used, and not shed.
func (f *fold) list(used []bool) listing {
	if f.inherited != nil && f.shed == "" && slices.Equal(used, f.inherited.listing.used) {
		return f.inherited.listing
	}
	order := make([]int32, 0, len(f.keys))
	for key := range f.keys {
		if _, shed := f.shed.cover(f.keys[key]); used[key] && !shed {
			order = append(order, int32(key))
		}
	}
	slices.SortFunc(order, func(a, b int32) int { return cmp.Compare(f.keys[a], f.keys[b]) })
	list := newKeyListBuilder()
	for _, key := range order {
		list.data = append(list.data, f.keys[key]...)
		list.endKey()
	}
	return listing{used, order, list.finish()}
}

// without returns p with holes in place of the groups that they cover, whose values are not to be trusted.
func (p Pane) without(holes Holes, keys []GroupKey) Pane {
	to := make([]int32, len(keys))
	for i, key := range keys {
		if _, covered := holes.cover(key); covered {
			to[i] = -1
		} else {
			to[i] = int32(i)
		}
	}
	return Join([]Pane{p.WithHoles(holes)}, [][]int32{to})
}
