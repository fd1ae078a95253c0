package samplelog

import (
	"bytes"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// definitions is the labels of some series, with a number for each label that was spelled out before. Written out in full, series that
// share a long label would take many times the memory that they do in a dictionary.
type definitions struct {
	count   int
	encoded []byte
}

// definitionWriter makes definitions. Its zero value is ready.
type definitionWriter struct {
	definitions
	// spelled counts the labels that have been spelled out. long has the numbers of all long ones, from 1, and short those of the latest others.
	spelled     int
	long, short map[labels.Label]int
}

// A short label takes many times its size in a map. So after maxShortLabels they are forgotten, and spelled out again.
const shortLabelBytes, maxShortLabels = 128, 1 << 16

func (w *definitionWriter) add(series labels.Labels) {
	w.count++
	w.encoded = appendCount(w.encoded, series.Len())
	series.Range(w.addLabel)
}

func (w *definitionWriter) addLabel(l labels.Label) {
	numbers := &w.short
	if len(l.Name)+len(l.Value) > shortLabelBytes {
		numbers = &w.long
	}
	number := (*numbers)[l]
	w.encoded = appendCount(w.encoded, number)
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
	w.encoded = appendBytes(w.encoded, l.Name)
	w.encoded = appendBytes(w.encoded, l.Value)
}

// each calls use with the labels of each series, in a slice that it reuses. It reports whether all are well formed.
func (d definitions) each(use func([]labels.Label)) bool {
	r := &varint.Reader{Rest: d.encoded}
	var distinct, series []labels.Label
	for len(r.Rest) > 0 {
		series = series[:0]
		for range r.Count() {
			number := r.UpTo(len(distinct))
			if number == 0 {
				distinct = append(distinct, labels.Label{Name: readString(r), Value: readString(r)})
				number = len(distinct)
			}
			l := distinct[number-1]
			if r.Bad || len(l.Name)+len(l.Value) > maxLabelBytes || len(series) > 0 && l.Name <= series[len(series)-1].Name {
				return false
			}
			series = append(series, l)
		}
		use(series)
	}
	return r.Done()
}

func appendDefinitions(out []byte, d definitions) []byte { return appendBytes(out, d.encoded) }

func readDefinitions(r *varint.Reader) definitions {
	d := definitions{encoded: bytes.Clone(r.Bytes())}
	wellFormed := d.each(func([]labels.Label) { d.count++ })
	if !wellFormed {
		r.Fail()
	}
	return d
}
