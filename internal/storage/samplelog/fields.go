package samplelog

import (
	"encoding/binary"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// This file has the fields that records and roll-ups share. docs/formats/sample-log.md describes them.

func appendWriter(out []byte, w header.Writer) []byte {
	out = varint.AppendBytes(out, w.ID)
	out = varint.AppendBytes(out, w.Address)
	return varint.AppendBytes(out, w.Region)
}

func readWriter(r *varint.Reader) header.Writer {
	return header.Writer{ID: varint.ReadString(r), Address: varint.ReadString(r), Region: varint.ReadString(r)}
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
	return varint.AppendList(out, spans, func(out []byte, span pane.Span) []byte {
		out = binary.AppendVarint(out, span.From)
		return binary.AppendVarint(out, span.To-span.From)
	})
}

func readSpans(r *varint.Reader) pane.Spans {
	return varint.ReadList(r, func(r *varint.Reader) pane.Span {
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
	return varint.AppendList(append(out, 1), metrics, func(out []byte, m pane.Metric) []byte {
		return binary.AppendUvarint(out, uint64(m))
	})
}

func (c *metricsCoder) read(r *varint.Reader) pane.Metrics {
	if r.UpTo(1) == 1 {
		c.last = varint.ReadList(r, func(r *varint.Reader) pane.Metric { return pane.Metric(r.Uint()) })
	}
	return c.last
}

func (c *metricsCoder) appendChanges(out []byte, changes pane.Changes) []byte {
	return varint.AppendList(out, changes, func(out []byte, change pane.Change) []byte {
		return c.append(appendSpans(out, change.Spans), change.Metrics)
	})
}

func (c *metricsCoder) readChanges(r *varint.Reader) pane.Changes {
	return varint.ReadList(r, func(r *varint.Reader) pane.Change {
		return pane.Change{Spans: readSpans(r), Metrics: c.read(r)}
	})
}
