package summary

import (
	"cmp"
	"encoding/binary"
	"sync"
	"unique"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// GroupKey is the labels of a group, or of a series for the kinds that keep series:
// each name and value in turn, sorted by name, behind its length.
type GroupKey string

// Labels decodes k.
func (k GroupKey) Labels(scratch *labels.ScratchBuilder) labels.Labels {
	scratch.Reset()
	k.each(scratch.Add)
	return scratch.Labels()
}

func (k GroupKey) each(f func(name, value string)) {
	for at := 0; at < len(k); {
		n, name := uvarintAt(k, at)
		m, value := uvarintAt(k, name+int(n))
		at = value + int(m)
		f(string(k[name:name+int(n)]), string(k[value:at]))
	}
}

// compare orders keys as labels.Compare orders their labels.
func (k GroupKey) compare(other GroupKey) int {
	for len(k) > 0 && len(other) > 0 {
		n, a := uvarintAt(k, 0)
		m, b := uvarintAt(other, 0)
		if c := cmp.Compare(k[a:a+int(n)], other[b:b+int(m)]); c != 0 {
			return c
		}
		k, other = k[a+int(n):], other[b+int(m):]
	}
	return cmp.Compare(len(k), len(other))
}

func validKey(key []byte) bool {
	r := varint.Reader{Rest: key}
	var last []byte
	for len(r.Rest) > 0 {
		name, _ := r.Bytes(), r.Bytes()
		if string(name) <= string(last) {
			return false
		}
		last = name
	}
	return !r.Bad
}

// Regroup appends to buf the key of the group that k falls in.
func (k GroupKey) Regroup(buf []byte, by plan.Grouping) []byte {
	g := grouper{Grouping: by}
	k.each(func(name, value string) { buf = g.appendLabel(buf, name, value) })
	return buf
}

// grouper turns labels into keys as an aggregation's by or without clause does.
type grouper struct {
	plan.Grouping
	// whole keeps every label.
	whole bool
	// nameless drops the metric's name first, as increase does.
	nameless bool
}

func newGrouper(by plan.Grouping) *grouper { return &grouper{Grouping: by} }

func (g *grouper) appendLabel(key []byte, name, value string) []byte {
	if !g.whole && (!g.Keeps(name) || g.nameless && plan.NamesMetric(name)) {
		return key
	}
	key = append(binary.AppendUvarint(key, uint64(len(name))), name...)
	return append(binary.AppendUvarint(key, uint64(len(value))), value...)
}

func (g *grouper) appendKey(key []byte, series labels.Labels) []byte {
	series.Range(func(l labels.Label) {
		if l.Value != "" {
			key = g.appendLabel(key, l.Name, l.Value)
		}
	})
	return key
}

// KeepsSeries reports whether the keys of a kind are whole series, which a read does not regroup.
func KeepsSeries(kind plan.Kind) bool { return kind == plan.Series || ranked(kind) }

// keyList is a list of keys in one interned string, so that all blocks with the same keys share it.
// The string has the keys end to end, and then the end of each as four bytes. The zero value is empty.
type keyList struct {
	handle unique.Handle[string]
	n      int
}

// keyListBuilder makes a keyList.
type keyListBuilder struct{ data, ends []byte }

var keyListBuilders = sync.Pool{New: func() any { return new(keyListBuilder) }}

func newKeyListBuilder() *keyListBuilder {
	b, _ := keyListBuilders.Get().(*keyListBuilder)
	b.data, b.ends = b.data[:0], b.ends[:0]
	return b
}

// endKey ends the key that was appended to data.
func (b *keyListBuilder) endKey() {
	b.ends = binary.LittleEndian.AppendUint32(b.ends, uint32(len(b.data)))
}

func (b *keyListBuilder) len() int { return len(b.ends) / 4 }

// finish uses up b.
func (b *keyListBuilder) finish() keyList {
	defer keyListBuilders.Put(b)
	if len(b.ends) == 0 {
		return keyList{}
	}
	b.data = append(b.data, b.ends...)
	return keyList{unique.Make(string(b.data)), b.len()}
}

func newKeyList(keys []GroupKey) keyList {
	b := newKeyListBuilder()
	for _, key := range keys {
		b.data = append(b.data, key...)
		b.endKey()
	}
	return b.finish()
}

func (l keyList) text() string {
	if l.n == 0 {
		return ""
	}
	return l.handle.Value()
}

func (l keyList) bytes() int { return len(l.text()) }

func (l keyList) at(i int) GroupKey {
	data := l.handle.Value()
	end := func(i int) uint32 { return binary.LittleEndian.Uint32([]byte(data[len(data)-4*(l.n-i):][:4])) }
	if i == 0 {
		return GroupKey(data[:end(0)])
	}
	return GroupKey(data[end(i-1):end(i)])
}
