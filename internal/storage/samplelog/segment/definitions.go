package segment

import (
	"bytes"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// MaxLabelBytes bounds the labels of a series. Receivers have lower limits of their own.
const MaxLabelBytes = 1 << 20

// Definitions is the labels of some series, with a number for each label that was spelled out before. Written out in full, series that
// share a long label would take many times the memory that they do in a dictionary.
type Definitions struct {
	Count   int
	Encoded []byte
}

// DefinitionWriter makes definitions. Its zero value is ready.
type DefinitionWriter struct {
	Definitions
	// spelled counts the labels that have been spelled out. long has the numbers of all long ones, from 1, and short those of the latest others.
	spelled     int
	long, short map[labels.Label]int
}

// A short label takes many times its size in a map. So after maxShortLabels they are forgotten, and spelled out again.
const shortLabelBytes, maxShortLabels = 128, 1 << 16

// Add defines the next series.
func (w *DefinitionWriter) Add(series labels.Labels) {
	w.Count++
	w.Encoded = varint.AppendCount(w.Encoded, series.Len())
	series.Range(w.addLabel)
}

func (w *DefinitionWriter) addLabel(l labels.Label) {
	numbers := &w.short
	if len(l.Name)+len(l.Value) > shortLabelBytes {
		numbers = &w.long
	}
	number := (*numbers)[l]
	w.Encoded = varint.AppendCount(w.Encoded, number)
	if number != 0 {
		return
	}
	if *numbers == nil {
		*numbers = map[labels.Label]int{}
	}
	if len(w.short) == maxShortLabels {
		clear(w.short)
	}
	w.spelled++
	// Without the copies, a key would keep all of its series' labels alive.
	(*numbers)[labels.Label{Name: strings.Clone(l.Name), Value: strings.Clone(l.Value)}] = w.spelled
	w.Encoded = varint.AppendBytes(w.Encoded, l.Name)
	w.Encoded = varint.AppendBytes(w.Encoded, l.Value)
}

// Each calls use with the labels of each series, in a slice that it reuses. It reports whether all are well formed.
func (d Definitions) Each(use func([]labels.Label)) bool {
	r := &varint.Reader{Rest: d.Encoded}
	var distinct, series []labels.Label
	for len(r.Rest) > 0 {
		series = series[:0]
		for range r.Count() {
			number := r.UpTo(len(distinct))
			if number == 0 {
				distinct = append(distinct, labels.Label{Name: varint.ReadString(r), Value: varint.ReadString(r)})
				number = len(distinct)
			}
			l := distinct[number-1]
			if r.Bad || len(l.Name)+len(l.Value) > MaxLabelBytes || len(series) > 0 && l.Name <= series[len(series)-1].Name {
				return false
			}
			series = append(series, l)
		}
		use(series)
	}
	return r.Done()
}

// AppendDefinitions encodes them for a record or a roll-up.
func AppendDefinitions(out []byte, d Definitions) []byte { return varint.AppendBytes(out, d.Encoded) }

// ReadDefinitions reads what AppendDefinitions has written.
func ReadDefinitions(r *varint.Reader) Definitions {
	d := Definitions{Encoded: bytes.Clone(r.Bytes())}
	wellFormed := d.Each(func([]labels.Label) { d.Count++ })
	if !wellFormed {
		r.Fail()
	}
	return d
}
