package samplelog

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// This file has the fields that records and roll-ups share. docs/formats/sample-log.md describes them.

var errMalformed = errors.New("malformed")

func appendCount(out []byte, n int) []byte { return binary.AppendUvarint(out, uint64(n)) }

func appendBytes[T ~string | ~[]byte](out []byte, b T) []byte {
	return append(appendCount(out, len(b)), b...)
}

func readString(r *varint.Reader) string { return string(r.Bytes()) }

func appendList[T any](out []byte, items []T, appendItem func([]byte, T) []byte) []byte {
	out = appendCount(out, len(items))
	for _, item := range items {
		out = appendItem(out, item)
	}
	return out
}

// readList returns nil for an empty list. It allocates for a long one only as its items prove to be there.
func readList[T any](r *varint.Reader, readItem func(*varint.Reader) T) []T {
	n := r.Count()
	if n == 0 {
		return nil
	}
	items := make([]T, 0, min(n, 1024))
	for len(items) < n && !r.Bad {
		items = append(items, readItem(r))
	}
	return items
}

func appendWriter(out []byte, w header.Writer) []byte {
	out = appendBytes(out, w.ID)
	out = appendBytes(out, w.Address)
	return appendBytes(out, w.Region)
}

func readWriter(r *varint.Reader) header.Writer {
	return header.Writer{ID: readString(r), Address: readString(r), Region: readString(r)}
}

func appendRecordID(out []byte, id objectlog.RecordID) []byte {
	out = binary.AppendUvarint(out, id.Seq)
	out = binary.AppendUvarint(out, id.Nonce)
	out = binary.AppendVarint(out, id.Time)
	return binary.AppendUvarint(out, id.Digest)
}

func readRecordID(r *varint.Reader) objectlog.RecordID {
	return objectlog.RecordID{Seq: r.Uint(), Nonce: r.Uint(), Time: r.Int(), Digest: r.Uint()}
}

func appendSpans(out []byte, spans pane.Spans) []byte {
	return appendList(out, spans, func(out []byte, span pane.Span) []byte {
		out = binary.AppendVarint(out, span.From)
		return binary.AppendVarint(out, span.To-span.From)
	})
}

func readSpans(r *varint.Reader) pane.Spans {
	return readList(r, func(r *varint.Reader) pane.Span {
		from := r.Int()
		return pane.Span{From: from, To: from + r.Int()}
	})
}

// metricsCoder codes sets of metrics. One that equals the set before it takes a byte, and shares its memory.
type metricsCoder struct {
	last pane.Metrics
}

func (c *metricsCoder) append(out []byte, metrics pane.Metrics) []byte {
	if slices.Equal(metrics, c.last) {
		return append(out, 0)
	}
	c.last = metrics
	return appendList(append(out, 1), metrics, func(out []byte, m pane.Metric) []byte {
		return binary.AppendUvarint(out, uint64(m))
	})
}

func (c *metricsCoder) read(r *varint.Reader) pane.Metrics {
	if r.UpTo(1) == 1 {
		c.last = readList(r, func(r *varint.Reader) pane.Metric { return pane.Metric(r.Uint()) })
	}
	return c.last
}

func (c *metricsCoder) appendChanges(out []byte, changes pane.Changes) []byte {
	return appendList(out, changes, func(out []byte, change pane.Change) []byte {
		return c.append(appendSpans(out, change.Spans), change.Metrics)
	})
}

func (c *metricsCoder) readChanges(r *varint.Reader) pane.Changes {
	return readList(r, func(r *varint.Reader) pane.Change {
		return pane.Change{Spans: readSpans(r), Metrics: c.read(r)}
	})
}
