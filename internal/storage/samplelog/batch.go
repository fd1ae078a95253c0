package samplelog

import (
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/segment"
)

const (
	batchVersion = 1
	// A part of a series ends at partSamples, or once it has partBytes.
	partSamples = 4800
	partBytes   = 256 << 10
	// partExpansion is the most by which a part grows when it is decoded.
	partExpansion = 48
	// A batch with more than fewSources is compared with all of a log's series, and not with a selection.
	fewSources = 256
)

var errMalformedBatch = fmt.Errorf("%w: the batch is malformed, or of another release", ErrInvalid)

// Batch gathers what one call of an import sends to a log. docs/formats/import-batch.md has its format.
// The zero value is empty.
type Batch struct {
	descriptions []description
	parts        []batchPart
	bytes        int
}

// batchPart is some consecutive samples of a series, encoded.
type batchPart struct {
	labels       labels.Labels
	times, cells []byte
}

// Describe adds metadata of a metric family. Of several, the last counts as the latest.
func (b *Batch) Describe(family string, m metadata.Metadata) {
	d := description{family, m}
	b.descriptions = append(b.descriptions, d)
	b.bytes += d.bytes()
}

// Add takes the first samples of a series, at least one, and returns how many. Series may come in any order,
// but the samples of each must rise.
func (b *Batch) Add(one series.Series) (taken int) {
	part := batchPart{labels: one.Labels}
	var previous segment.Cell
	step := int64(0)
	for taken < min(len(one.Samples), partSamples) && len(part.cells) < partBytes {
		sample := one.Samples[taken]
		c := segment.Cell{Time: sample.T, Float: sample.F}
		if sample.H != nil {
			c = segment.Cell{Time: sample.T, Histogram: segment.AppendHistogram(nil, sample.H)}
		}
		part.times = binary.AppendVarint(part.times, c.Time-previous.Time-step)
		part.cells = segment.AppendCell(part.cells, c, previous.Float, 0)
		step = c.Time - previous.Time
		previous = c
		taken++
	}
	b.parts = append(b.parts, part)
	b.bytes += 128 + int(one.Labels.ByteSize()) + len(part.times) + len(part.cells)
	return taken
}

// Bytes returns about what the batch takes, in memory or encoded.
func (b *Batch) Bytes() int { return b.bytes }

// Encode returns the argument of ImportBatch.
func (b *Batch) Encode() []byte {
	slices.SortStableFunc(b.parts, func(x, y batchPart) int { return labels.Compare(x.labels, y.labels) })
	out := varint.AppendCount(make([]byte, 0, b.bytes), batchVersion)
	out = varint.AppendList(out, b.descriptions, appendDescription)
	for _, part := range b.parts {
		out = varint.AppendCount(out, part.labels.Len())
		part.labels.Range(func(l labels.Label) { out = varint.AppendBytes(varint.AppendBytes(out, l.Name), l.Value) })
		out = varint.AppendBytes(out, part.times)
		out = varint.AppendBytes(out, part.cells)
	}
	return out
}

// ImportBatch is Import for an encoded Batch. It also adds the batch's metadata, of the families that have none.
func (l *Log) ImportBatch(ctx context.Context, encoded []byte) (ImportResult, error) {
	r := &varint.Reader{Rest: encoded}
	if r.Uint() != batchVersion {
		return ImportResult{}, errMalformedBatch
	}
	described, err := l.readUnknownFamilies(ctx, r)
	if err != nil {
		return ImportResult{}, err
	}
	only, err := l.sourcesOfParts(r.Rest)
	if err != nil {
		return ImportResult{}, err
	}
	result, err := l.Import(ctx, decodeParts(r.Rest, memory.HoldOf(ctx)), only...)
	if err == nil && len(described) > 0 {
		_, err = l.Write(ctx, Write{Writer: importer, Series: described})
	}
	return result, err
}

// readUnknownFamilies reads a batch's descriptions, and returns as series without samples those whose family has none.
func (l *Log) readUnknownFamilies(ctx context.Context, r *varint.Reader) (described []series.Series, _ error) {
	known := l.current().families
	for range r.Count() {
		d := readDescription(r)
		if d.family == "" || len(d.family) > segment.MaxLabelBytes {
			return nil, errMalformedBatch
		}
		if len(known.byName.get(d.family).variants) > 0 {
			continue
		}
		err := memory.HoldOf(ctx).Add(2 * int64(d.bytes()))
		if err != nil {
			return nil, err
		}
		described = append(described, series.Series{Labels: labels.FromStrings(model.MetricNameLabel, d.family), Metadata: d.Metadata})
	}
	if r.Bad {
		return nil, errMalformedBatch
	}
	return described, nil
}

// sourcesOfParts returns nil if there are more than fewSources.
func (l *Log) sourcesOfParts(data []byte) ([]plan.Source, error) {
	sources := map[plan.Source]bool{}
	for part, err := range readParts(data) {
		if err != nil || len(sources) > fewSources {
			return nil, err
		}
		sources[l.sourceLabels.Of(part.labels)] = true
	}
	return slices.Collect(maps.Keys(sources)), nil
}

// readParts yields parts whose labels are valid.
func readParts(data []byte) iter.Seq2[batchPart, error] {
	return func(yield func(batchPart, error) bool) {
		r := &varint.Reader{Rest: data}
		var builder labels.ScratchBuilder
		for len(r.Rest) > 0 {
			before := len(r.Rest)
			builder.Reset()
			for count := r.Count(); count > 0 && !r.Bad; count-- {
				builder.Add(varint.ReadString(r), varint.ReadString(r))
				if before-len(r.Rest) > 2*segment.MaxLabelBytes {
					r.Fail()
				}
			}
			part := batchPart{times: r.Bytes(), cells: r.Bytes()}
			if !r.Bad {
				part.labels = builder.Labels()
			}
			if checkLabels(part.labels) != nil {
				yield(batchPart{}, errMalformedBatch)
				return
			}
			if !yield(part, nil) {
				return
			}
		}
	}
}

// decodeParts yields a series for each part. It reuses the slice of samples.
func decodeParts(data []byte, hold *memory.Hold) iter.Seq2[series.Series, error] {
	return func(yield func(series.Series, error) bool) {
		d := partDecoder{charged: memory.Charge{Hold: hold}}
		defer d.charged.Release()
		for part, err := range readParts(data) {
			if err == nil {
				err = d.decode(part)
			}
			if !yield(series.Series{Labels: part.labels, Samples: d.samples}, err) || err != nil {
				return
			}
		}
	}
}

type partDecoder struct {
	charged memory.Charge
	times   []int64
	cells   []segment.Cell
	samples []series.Sample
}

func (d *partDecoder) decode(part batchPart) error {
	d.times, d.samples = d.times[:0], d.samples[:0]
	err := d.charged.Cover(partExpansion * int64(len(part.times)+len(part.cells)))
	if err != nil {
		return err
	}
	times := varint.Reader{Rest: part.times}
	for time, step := int64(0), int64(0); len(times.Rest) > 0; {
		step += times.Int()
		time += step
		d.times = append(d.times, time)
	}
	d.cells, err = segment.DecodeCells(d.cells[:0], part.cells, d.times, allTime.From, allTime.To)
	if err != nil || times.Bad || len(d.cells) != len(d.times) {
		return errMalformedBatch
	}
	for i, c := range d.cells {
		sample, err := c.Sample()
		if err == nil && sample.H != nil {
			sample.H, err = segment.NormalHistogram(sample.H)
		}
		if err != nil || i > 0 && c.Time <= d.cells[i-1].Time {
			return errMalformedBatch
		}
		d.samples = append(d.samples, sample)
	}
	return nil
}
