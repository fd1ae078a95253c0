package segment

import (
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"iter"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// Ref is the place of a series in a dictionary.
type Ref = uint32

// PairID is the place of a label's name and value among the distinct ones of a dictionary.
type PairID = uint32

// Dictionary has the series of one source in one period, and is their index too. A process may have tens of millions of
// series, so each takes only a few bytes for a label, and no pointer.
//
// A value never changes. Extending it gives another, which shares its arrays and appends to them.
type Dictionary struct {
	names []string
	pairs []pair
	// values has the value of each pair, one after the other.
	values string
	// data has two varints for each label of each series: its PairID, and how many series before this one the last
	// with that pair is, or 0. So the series of a pair form a chain. ends says where each series ends.
	data  []byte
	ends  []int
	index *dictionaryIndex
}

type pair struct {
	// name is a place in names, and valueEnd one in values.
	name, valueEnd int
}

// dictionaryIndex is what all the values of a dictionary share. It may know series that an older one lacks.
type dictionaryIndex struct {
	// mu is never held while a matcher runs.
	mu      sync.Mutex
	newest  Dictionary
	values  strings.Builder
	nameIDs map[string]int
	byPair  HashIndex
	// pairsOf has the pairs of each name, in ascending order.
	pairsOf [][]PairID
	// chains has one for each pair.
	chains []chain
}

// chain is the series that have one pair.
type chain struct {
	last  Ref
	count uint32
}

var pairSeed = maphash.MakeSeed()

// Len returns the number of series.
func (d *Dictionary) Len() int { return len(d.ends) }

// CountPairs returns how many distinct labels the series have. Their ids count from 0.
func (d *Dictionary) CountPairs() int { return len(d.pairs) }

// LabelNames returns those of all the series. The caller must not change them.
func (d *Dictionary) LabelNames() []string { return d.names }

// Bytes is about what the dictionary takes, with its index. Its values count twice, since a cut needs room for a copy.
func (d *Dictionary) Bytes() int64 {
	if d.index == nil {
		return 0
	}
	bytes := 768 + 36*cap(d.pairs) + len(d.values)*9/4 + cap(d.data) + 8*cap(d.ends)
	for _, name := range d.names {
		bytes += 96 + len(name)
	}
	return int64(bytes)
}

// Extended returns the dictionary with more series. It must be the newest value, or the zero one.
func (d *Dictionary) Extended(more Definitions) Dictionary {
	x := d.index
	if x == nil {
		x = &dictionaryIndex{nameIDs: map[string]int{}}
		x.newest.index = x
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	more.Each(func(series []labels.Label) {
		for _, l := range series {
			x.addLabel(l)
		}
		x.newest.ends = append(x.newest.ends, len(x.newest.data))
	})
	return x.newest
}

// addLabel adds a label to the series that is being defined.
func (x *dictionaryIndex) addLabel(l labels.Label) {
	d := &x.newest
	id, found := x.find(l)
	if !found {
		id = x.addPair(l)
	}
	ref := Ref(d.Len())
	back := Ref(0)
	if found {
		back = ref - x.chains[id].last
	}
	x.chains[id] = chain{last: ref, count: x.chains[id].count + 1}
	d.data = binary.AppendUvarint(d.data, uint64(id))
	d.data = binary.AppendUvarint(d.data, uint64(back))
}

func (x *dictionaryIndex) find(l labels.Label) (PairID, bool) {
	return x.byPair.Find(maphash.Comparable(pairSeed, l), func(id PairID) bool { return x.newest.Label(id) == l })
}

func (x *dictionaryIndex) addPair(l labels.Label) PairID {
	d := &x.newest
	name, found := x.nameIDs[l.Name]
	if !found {
		name = len(d.names)
		d.names = append(d.names, strings.Clone(l.Name))
		x.nameIDs[d.names[name]] = name
		x.pairsOf = append(x.pairsOf, nil)
	}
	id := PairID(len(d.pairs))
	x.values.WriteString(l.Value)
	d.values = x.values.String()
	d.pairs = append(d.pairs, pair{name: name, valueEnd: len(d.values)})
	x.pairsOf[name] = append(x.pairsOf[name], id)
	x.chains = append(x.chains, chain{})
	x.byPair.Push(func(id PairID) uint64 { return maphash.Comparable(pairSeed, d.Label(id)) })
	return id
}

// Label returns the name and value of a pair.
func (d *Dictionary) Label(id PairID) labels.Label {
	start := 0
	if id > 0 {
		start = d.pairs[id-1].valueEnd
	}
	return labels.Label{Name: d.names[d.pairs[id].name], Value: d.values[start:d.pairs[id].valueEnd]}
}

// encodedSeries is what is left to read of one series in a dictionary's data.
type encodedSeries []byte

// Series returns the pairs of a series, to be read in order.
func (d *Dictionary) Series(ref Ref) encodedSeries {
	if ref == 0 {
		return d.data[:d.ends[0]]
	}
	return d.data[d.ends[ref-1]:d.ends[ref]]
}

// Next reads a label.
func (e *encodedSeries) Next() (id PairID, back Ref) {
	first, n := binary.Uvarint(*e)
	second, m := binary.Uvarint((*e)[n:])
	*e = (*e)[n+m:]
	return PairID(first), Ref(second)
}

// Labels returns labels that share no memory with the dictionary.
func (d *Dictionary) Labels(ref Ref, builder *labels.ScratchBuilder) labels.Labels {
	builder.Reset()
	for rest := d.Series(ref); len(rest) > 0; {
		id, _ := rest.Next()
		l := d.Label(id)
		builder.Add(l.Name, l.Value)
	}
	return builder.Labels()
}

// Compare is labels.Compare for two of its series.
func (d *Dictionary) Compare(a, b Ref) int {
	restA, restB := d.Series(a), d.Series(b)
	for len(restA) > 0 && len(restB) > 0 {
		idA, _ := restA.Next()
		idB, _ := restB.Next()
		if idA != idB {
			labelA, labelB := d.Label(idA), d.Label(idB)
			return cmp.Or(strings.Compare(labelA.Name, labelB.Name), strings.Compare(labelA.Value, labelB.Value))
		}
	}
	return len(restA) - len(restB)
}

// Traits is TraitsOf for one of its series.
func (d *Dictionary) Traits(ref Ref) Traits {
	name, isCopy := "", false
	for rest := d.Series(ref); len(rest) > 0; {
		id, _ := rest.Next()
		switch d.names[d.pairs[id].name] {
		case model.MetricNameLabel:
			name = d.Label(id).Value
		case replica.Label:
			isCopy = !replica.NamesDraft(d.Label(id).Value)
		}
	}
	return newTraits(name, isCopy)
}

// PairOf finds a label.
func (d *Dictionary) PairOf(l labels.Label) (PairID, bool) {
	d.index.mu.Lock()
	defer d.index.mu.Unlock()
	id, found := d.index.find(l)
	return id, found && int(id) < len(d.pairs)
}

// PairsNamed returns the pairs of a label name. The caller must not change them.
func (d *Dictionary) PairsNamed(name string) []PairID {
	d.index.mu.Lock()
	defer d.index.mu.Unlock()
	id, found := d.index.nameIDs[name]
	if !found {
		return nil
	}
	known, _ := slices.BinarySearch(d.index.pairsOf[id], PairID(len(d.pairs)))
	return d.index.pairsOf[id][:known]
}

// Uses returns at least how many series have any of some pairs.
func (d *Dictionary) Uses(ids ...PairID) (count int) {
	d.index.mu.Lock()
	defer d.index.mu.Unlock()
	for _, id := range ids {
		count += int(d.index.chains[id].count)
	}
	return count
}

// Having yields the series that have a pair, falling.
func (d *Dictionary) Having(id PairID) iter.Seq[Ref] {
	return func(yield func(Ref) bool) {
		d.index.mu.Lock()
		newest, ref := d.index.newest, d.index.chains[id].last
		d.index.mu.Unlock()
		for int(ref) >= d.Len() || yield(ref) {
			rest := newest.Series(ref)
			other, back := rest.Next()
			for other != id {
				other, back = rest.Next()
			}
			if back == 0 {
				return
			}
			ref -= back
		}
	}
}

// Traits is what headers and limits need to know of a series.
type Traits struct {
	Metric pane.Metric
	// isCopy is set for a series of an HA replica, and isBeat for the beats that the owner adds for those.
	IsCopy, IsBeat bool
}

// TraitsOf is Dictionary.Traits for a series that no dictionary has.
func TraitsOf(series labels.Labels) Traits {
	return newTraits(series.Get(model.MetricNameLabel), replica.IsCopy(series))
}

func newTraits(metric string, isCopy bool) Traits {
	return Traits{Metric: pane.MetricOf(metric), IsCopy: isCopy, IsBeat: metric == replica.BeatName}
}
