package summary

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/schema"

	"github.com/pellucid-freight/terrace/internal/plan"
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

func validKey(key []byte) bool {
	r := reader{b: key}
	var last []byte
	for len(r.b) > 0 {
		name, _ := r.bytes(), r.bytes()
		if string(name) <= string(last) {
			return false
		}
		last = name
	}
	return !r.bad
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
	if !g.whole && (slices.Contains(g.Labels, name) == g.Without || (g.Without || g.nameless) && schema.IsMetadataLabel(name)) {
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

// keyList is keys end to end, each followed by a zero. No name is empty, so data alone tells two lists apart.
type keyList struct {
	data string
	ends []uint32
}

func newKeyList(keys []GroupKey) keyList {
	size := len(keys)
	for _, key := range keys {
		size += len(key)
	}
	var data strings.Builder
	data.Grow(size)
	ends := make([]uint32, len(keys))
	for i, key := range keys {
		data.WriteString(string(key))
		data.WriteByte(0)
		ends[i] = uint32(data.Len())
	}
	return keyList{data.String(), ends}
}

func (l keyList) at(i int) GroupKey {
	var start uint32
	if i > 0 {
		start = l.ends[i-1]
	}
	return GroupKey(l.data[start : l.ends[i]-1])
}
