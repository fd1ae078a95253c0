package replica

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// Each time of a series with drafts is decided alone, from the stored samples of that very time:
//
//  1. Each rule offers its highest draft that has the time, unless that withdraws it. Senders offer their sample.
//  2. A value goes before a staleness marker, so a rule that gives a series up does not end it for its successor.
//  3. Then a sender goes before a rule, and a rule with a lower id before another.

// drafts are those of one series, by the id of their rule, and then from the highest down.
type drafts []draft

type draft struct {
	storage.Series
	rule   string
	number int
}

func (d *drafts) add(stored storage.Series) {
	rule, number := DraftOf(stored.Labels())
	one := draft{stored, rule, number}
	at, _ := slices.BinarySearchFunc(*d, one, func(a, b draft) int {
		return cmp.Or(strings.Compare(a.rule, b.rule), cmp.Compare(b.number, a.number))
	})
	*d = slices.Insert(*d, at, one)
}

// bytes returns the size of the samples that the drafts keep in memory.
func (d drafts) bytes() (sum int) {
	for _, one := range d {
		sum += heldBytes(one.Series)
	}
	return sum
}

// split parts the drafts that take back samples without Label from those of rules.
func (d drafts) split() (undrafted, ofRules drafts) {
	at := slices.IndexFunc(d, func(one draft) bool { return one.rule != Undrafted })
	if at < 0 {
		return d, nil
	}
	return d[:at], d[at:]
}

// merge returns what a series shows in a span, given what senders wrote of it.
func (d drafts) merge(sent chunkenc.Iterator, span pane.Span) chunkenc.Iterator {
	undrafted, ofRules := d.split()
	it := &draftsIterator{rest: span, layers: make([]layer, 0, len(d)+1)}
	it.Reset(nil, nil)
	for _, one := range undrafted {
		it.layers = append(it.layers, layer{Iterator: one.Iterator(nil), rule: Undrafted, isDraft: true})
	}
	it.layers = append(it.layers, layer{Iterator: sent, rule: Undrafted})
	for _, one := range ofRules {
		it.layers = append(it.layers, layer{Iterator: one.Iterator(nil), rule: one.rule, isDraft: true})
	}
	for i := range it.layers {
		it.layers[i].kind = it.layers[i].Next()
	}
	return it
}

// withDrafts is Iterator for a series that has drafts.
func (m *merged) withDrafts() chunkenc.Iterator {
	if len(m.copies) == 0 {
		return m.drafts.merge(iteratorOf(m.plain), m.read.Span)
	}
	// A replica's sample was never a rule's, so samples are taken back before the copies are merged in.
	undrafted, ofRules := m.drafts.split()
	senders := *m
	if m.plain != nil {
		senders.plain = &storage.SeriesEntry{Lset: m.labels, SampleIteratorFn: func(chunkenc.Iterator) chunkenc.Iterator {
			return undrafted.merge(m.plain.Iterator(nil), m.read.Span)
		}}
	}
	return ofRules.merge(senders.ofSenders(nil), m.read.Span)
}

func iteratorOf(s storage.Series) chunkenc.Iterator {
	if s == nil {
		return chunkenc.NewNopIterator()
	}
	return s.Iterator(nil)
}

// layer is one of the stored series that a draftsIterator merges.
type layer struct {
	chunkenc.Iterator
	// kind is the type of the sample that it is at, which is its first that has not been merged.
	kind    chunkenc.ValueType
	rule    string
	isDraft bool
}

// draftsIterator decodes one time after another, so it takes no memory that grows with the span.
type draftsIterator struct {
	// Iterator is over shown.
	series.Iterator
	shown [1]series.Sample
	// rest is the times that have not been merged.
	rest pane.Span
	// layers are in order of precedence.
	layers []layer
}

func (it *draftsIterator) Next() chunkenc.ValueType {
	for {
		t, found, err := it.nextTime()
		if !found || err != nil {
			it.Reset(nil, err)
			return it.Iterator.Next()
		}
		it.shown[0], found = it.take(t)
		if found {
			it.Reset(it.shown[:], nil)
			return it.Iterator.Next()
		}
	}
}

func (it *draftsIterator) Seek(t millis) chunkenc.ValueType {
	kind := it.Iterator.Seek(t)
	if kind != chunkenc.ValNone {
		return kind
	}
	it.rest.From = max(it.rest.From, t)
	return it.Next()
}

// nextTime returns the first of the remaining times that any layer has.
func (it *draftsIterator) nextTime() (t int64, found bool, _ error) {
	t = math.MaxInt64
	for i := range it.layers {
		l := &it.layers[i]
		if l.kind != chunkenc.ValNone && l.AtT() < it.rest.From {
			l.kind = l.Seek(it.rest.From)
		}
		if l.kind != chunkenc.ValNone {
			t, found = min(t, l.AtT()), true
		} else if l.Err() != nil {
			return 0, false, l.Err()
		}
	}
	return t, found && t <= it.rest.To, nil
}

// take moves all layers past a time, and returns the sample that is shown there, if any is.
func (it *draftsIterator) take(t int64) (shown series.Sample, found bool) {
	var highest *layer
	for i := range it.layers {
		l := &it.layers[i]
		if l.kind == chunkenc.ValNone || l.AtT() != t {
			continue
		}
		if highest == nil || highest.rule != l.rule {
			highest = l
			offer := sampleAt(l.Iterator, l.kind)
			withdraws := l.isDraft && IsWithdrawn(offer)
			if !withdraws && (!found || shown.Stale()) {
				shown, found = offer, true
			}
		}
		l.kind = l.Next()
	}
	return shown, found
}

// Unmerge returns the stored parts of a series that a View has shown for a matcher on ShownLabel: what senders
// wrote of it, and its drafts if it has any.
func Unmerge(shown storage.Series) (sent storage.Series, stored []storage.Series) {
	r, isRenamed := shown.(*renamed)
	if !isRenamed || len(r.drafts) == 0 {
		return shown, nil
	}
	for _, one := range r.drafts {
		stored = append(stored, one.Series)
	}
	return &renamed{labels: r.labels, parts: r.parts}, stored
}
