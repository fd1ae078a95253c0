package samplelog

import (
	"math"

	"github.com/klauspost/compress/s2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// definition is one series of a dictionary, with what a header needs to know of it.
type definition struct {
	labels labels.Labels
	metric pane.Metric
	// isCopy is set for a series of an HA replica, and isBeat for the beats that the owner adds for those.
	isCopy, isBeat bool
}

func define(series labels.Labels) definition {
	return definition{labels: series, metric: metricOf(series)}
}

func metricOf(series labels.Labels) pane.Metric {
	return pane.MetricOf(series.Get(model.MetricNameLabel))
}

// definitionBytes is about what some definitions take, with their place in an index.
func definitionBytes(definitions []definition) (bytes int64) {
	for _, d := range definitions {
		bytes += 112 + int64(d.labels.ByteSize())
	}
	return bytes
}

// addition is what a record or a roll-up adds to the tail of one source.
type addition struct {
	period uint32
	// known is how many series the dictionary had before, and defined are those that follow them.
	known   int
	defined []definition
	// segment is nil only if the object that held it is lost.
	segment *segment
}

// appendDefinitions encodes all of an addition but its segment.
func appendDefinitions(out []byte, a addition) []byte {
	out = appendCount(out, int(a.period))
	out = appendCount(out, a.known)
	if len(a.defined) == 0 {
		return appendCount(out, 0)
	}
	plain := appendList(nil, a.defined, func(out []byte, d definition) []byte {
		out = appendCount(out, d.labels.Len())
		d.labels.Range(func(l labels.Label) {
			out = appendBytes(out, l.Name)
			out = appendBytes(out, l.Value)
		})
		return out
	})
	return appendBytes(out, s2.EncodeSnappy(nil, plain))
}

// snappyRatio bounds how far Snappy can compress: three bytes stand for 64 at most.
const snappyRatio = 22

func readDefinitions(r *varint.Reader) addition {
	a := addition{period: uint32(r.UpTo(math.MaxInt32)), known: r.UpTo(math.MaxInt32)}
	packed := r.Bytes()
	if len(packed) == 0 {
		return a
	}
	size, err := s2.DecodedLen(packed)
	if err != nil || size > snappyRatio*len(packed) {
		r.Fail()
		return a
	}
	plain, err := s2.Decode(nil, packed)
	if err != nil {
		r.Fail()
		return a
	}
	// The builder copies what it keeps, so one string can back every name and value.
	text := string(plain)
	inner := &varint.Reader{Rest: plain}
	next := func() string {
		length := len(inner.Take(inner.UpTo(maxLabelBytes)))
		end := len(text) - len(inner.Rest)
		return text[end-length : end]
	}
	var builder labels.ScratchBuilder
	a.defined = readList(inner, func(r *varint.Reader) definition {
		builder.Reset()
		for range r.UpTo(min(maxLabelBytes, len(r.Rest))) {
			name := next()
			builder.Add(name, next())
		}
		return define(builder.Labels())
	})
	if !inner.Done() {
		r.Fail()
	}
	return a
}
