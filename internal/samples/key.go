package samples

import (
	"encoding/binary"

	"github.com/prometheus/prometheus/model/labels"
)

// A series' key is its metric name, then the name and value of each other label, each after its length.
// Everything is sorted by key, so a metric's series are neighbours and the store needs no index in memory.

func appendString(dst []byte, s string) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(s))), s...)
}

func appendKey(dst []byte, series labels.Labels) []byte {
	dst = appendString(dst, series.Get(labels.MetricName))
	series.Range(func(l labels.Label) {
		if l.Name != labels.MetricName {
			dst = appendString(appendString(dst, l.Name), l.Value)
		}
	})
	return dst
}

func labelsOf(key []byte, b *labels.ScratchBuilder) labels.Labels {
	text, d := string(key), decoder{b: key}
	next := func() string {
		n := len(d.bytes(d.count(len(d.b))))
		end := len(key) - len(d.b)
		return text[end-n : end]
	}
	b.Reset()
	if name := next(); name != "" {
		b.Add(labels.MetricName, name)
	}
	for len(d.b) > 0 {
		b.Add(next(), next())
	}
	b.Sort()
	return b.Labels()
}
