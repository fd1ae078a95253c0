package summary

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/internal/platform/guard"
)

// partition returns the partition of s that a key of its blocks belongs to.
func (k GroupKey) partition(s *plan.Summary) int {
	switch {
	case s.SplitBy != "":
		return s.PartitionOf([]byte(k.value(s.SplitBy)))
	case ranked(s.Kind):
		k = GroupKey(k.Regroup(nil, s.Grouping))
	}
	if s.WholeGroups {
		return s.PartitionOf([]byte(k))
	}
	return s.PartitionOf(k.Regroup(make([]byte, 0, len(k)), withoutBuckets)) // A quantile needs all its buckets from one evaluation.
}

// PartitionOf returns the partition of s that an input series belongs to.
func PartitionOf(s *plan.Summary, series labels.Labels) int {
	groups := groupsOf(s)
	return GroupKey(groups.appendKey(make([]byte, 0, 128), series)).partition(s)
}

// value returns the value of a label, or "" if k lacks it.
func (k GroupKey) value(label string) (found string) {
	k.each(func(name, value string) {
		if name == label {
			found = value
		}
	})
	return found
}

// Split returns the block of each partition of s, given a block of the whole. Partition n is at index n-1.
func (b *Block) Split(s *plan.Summary) ([]*Block, error) {
	if err := b.Check(s); err != nil {
		return nil, err
	}
	keys, panes := make([][]GroupKey, s.Partitions), make([][]Pane, s.Partitions)
	owner, place := make([]uint8, b.Len()), make([]int32, b.Len())
	for i := range owner {
		key := b.GroupKey(i)
		n := key.partition(s) - 1
		owner[i], place[i], keys[n] = uint8(n), int32(len(keys[n])), append(keys[n], key)
	}
	for n := range panes {
		panes[n] = make([]Pane, len(b.Times))
	}
	for at, whole := range b.decoded() {
		for i, v := range whole.values {
			if p := &panes[owner[i]][at]; !table.IsAbsent(v) {
				if p.values == nil {
					p.values = absentColumn(len(keys[owner[i]]))
				}
				p.values[place[i]] = v
			}
		}
		for i := range min(len(owner), 8*len(whole.lone())) {
			if whole.lone().Has(i) {
				panes[owner[i]][at].ownMarks().lone.Add(int(place[i]))
			}
		}
		for rest := whole.cells; len(rest) > 0; {
			i, payload, next := nextCell(rest)
			p := &panes[owner[i]][at]
			p.cells, rest = appendCell(p.cells, int(place[i]), payload), next
		}
		for n := range panes {
			p := &panes[n][at]
			p.values, p.terms, p.undecided = trimAbsent(p.values), whole.terms, whole.undecided
			*p = p.WithHoles(whole.Holes().within(s, n+1))
		}
	}
	blocks := make([]*Block, s.Partitions)
	for n := range blocks {
		blocks[n] = &Block{Key: b.Key, Times: b.Times, kind: b.kind, scale: b.scale, keys: newKeyList(keys[n]), panes: panes[n]}
		blocks[n].Key.Partition = n + 1
	}
	return blocks, nil
}

// part is one partition of a pane, and the block whose keys it indexes.
type part struct {
	block *Block
	pane  Pane
}

// Assemble returns what an engine stores of s, oldest first, given the blocks of each of s.Pulled().
// It refuses them unless every partition has each of the panes exactly once.
func Assemble(s *plan.Summary, pulled [][]*Block) (blocks []*Block, _ error) {
	err := guard.Run(func() (err error) { blocks, err = assemble(s, pulled); return err })
	return blocks, err
}

func assemble(s *plan.Summary, pulled [][]*Block) (blocks []*Block, _ error) {
	units := s.Pulled()
	if len(pulled) != len(units) {
		return nil, invalid("summary %v has %d partitions, and was given %d", s.Key, len(units), len(pulled))
	}
	var times []int64
	var panes [][]part
	for n, unit := range units {
		var err error
		blocks, err = inOrder(unit, pulled[n])
		if err != nil {
			return nil, err
		}
		if len(units) == 1 {
			return blocks, nil
		}
		var own []int64
		for _, b := range blocks {
			for i, t := range b.Times {
				own = append(own, t)
				if len(own) > len(panes) {
					panes = append(panes, nil)
				}
				panes[len(own)-1] = append(panes[len(own)-1], part{b, b.decoded()[i]})
			}
		}
		if n > 0 && !slices.Equal(own, times) {
			return nil, invalid("partition %d of summary %v has other panes than the first", n+1, s.Key)
		}
		times = own
	}
	if s.Leaders.Only() {
		return []*Block{leadersOfParts(s, times, panes)}, nil
	}
	return []*Block{joinParts(s, times, panes)}, nil
}

// inOrder returns the blocks that have panes, as they are stored and oldest first, having checked that those are of s and that none repeats.
func inOrder(s *plan.Summary, blocks []*Block) (sorted []*Block, _ error) {
	for _, b := range blocks {
		if s.Leaders.Only() && b.Check(s) == nil {
			b = b.Leaders(s)
		}
		if err := b.Check(Stored(s)); err != nil {
			return nil, err
		}
		if i := slices.IndexFunc(b.Times, func(t int64) bool { return !s.Grid.Has(t) }); i >= 0 {
			return nil, invalid("summary %v has no pane at %d", s.Key, b.Times[i])
		}
		if len(b.Times) > 0 {
			sorted = append(sorted, b)
		}
	}
	slices.SortFunc(sorted, func(a, b *Block) int { return cmp.Compare(a.Times[0], b.Times[0]) })
	for i := 1; i < len(sorted); i++ {
		if before := sorted[i-1].Times; sorted[i].Times[0] <= before[len(before)-1] {
			return nil, invalid("summary %v was given a pane twice", s.Key)
		}
	}
	return sorted, nil
}

// joinParts returns the block that has all of panes[i] at times[i].
func joinParts(s *plan.Summary, times []int64, panes [][]part) *Block {
	var keys []GroupKey
	index := map[GroupKey]int32{}
	places := map[keyList][]int32{}
	joined := make([]Pane, len(times))
	for at, parts := range panes {
		pieces, to := make([]Pane, len(parts)), make([][]int32, len(parts))
		for n, part := range parts {
			list := part.block.keys
			for i := len(places[list]); i < list.n; i++ {
				place, known := index[list.at(i)]
				if !known {
					place = int32(len(keys))
					index[list.at(i)], keys = place, append(keys, list.at(i))
				}
				places[list] = append(places[list], place)
			}
			pieces[n], to[n] = part.pane, places[list]
		}
		joined[at] = Join(pieces, to)
	}
	return NewBlock(s, times, keys, joined)
}
