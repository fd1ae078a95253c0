package disk

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
)

// A writer remembers series until they take walSeriesBytes, or a part in walSeriesShare of the memory ceiling.
// Each takes numberBytes besides its labels.
const walSeriesBytes, walSeriesShare, numberBytes = 4 << 20, 256, 48

// walSeries numbers the series of floats that one file of the write-ahead log has spelled out, so that its later records need only their values.
type walSeries struct {
	labels []labels.Labels
	// Only a writer has the rest. Of two series with one hash, the second is spelled out each time.
	byHash map[uint64]uint32
	room   int64
}

func isNumbered(s series.Series) bool {
	return len(s.Samples) > 0 && !slices.ContainsFunc(s.Samples, func(s series.Sample) bool { return s.H != nil })
}

// encode sets the samples of a record, which must be the next in the file.
func (w *walSeries) encode(record *walRecord, all []series.Series) {
	var spelled []series.Series
	record.Values = make([]byte, 0, 12*min(len(all), len(w.labels)))
	var next int
	var last int64
	for i := range all {
		s := &all[i]
		number, known := w.find(s.Labels, next)
		if !known || !isNumbered(*s) {
			spelled = append(spelled, series.Series{Labels: s.Labels, Samples: s.Samples})
			continue
		}
		values := binary.AppendVarint(record.Values, int64(number-next))
		values = binary.AppendUvarint(values, uint64(len(s.Samples)))
		for _, sample := range s.Samples {
			values = binary.AppendVarint(values, sample.T-last)
			values = binary.LittleEndian.AppendUint64(values, math.Float64bits(sample.F))
			last = sample.T
		}
		record.Values, next = values, number+1
	}
	record.Series = remotewrite.Encode(spelled)
	for _, s := range spelled {
		if isNumbered(s) && w.room > 0 {
			w.remember(s.Labels)
		}
	}
}

func (w *walSeries) find(ls labels.Labels, guess int) (number int, known bool) {
	if guess < len(w.labels) && labels.Equal(w.labels[guess], ls) {
		return guess, true
	}
	found, known := w.byHash[ls.Hash()]
	return int(found), known && labels.Equal(w.labels[found], ls)
}

func (w *walSeries) remember(ls labels.Labels) {
	if w.byHash == nil {
		w.byHash = map[uint64]uint32{}
	}
	w.byHash[ls.Hash()] = uint32(len(w.labels))
	w.labels = append(w.labels, ls)
	w.room -= numberBytes + int64(ls.ByteSize())
}

// decode returns the samples of the file's next record. After an error, no later one can be read.
func (w *walSeries) decode(record walRecord) ([]series.Series, error) {
	spelled, err := remotewrite.Decode(record.Series)
	if err != nil {
		return nil, err
	}
	var all []series.Series
	var next, last int64
	for r := (varint.Reader{Rest: record.Values}); len(r.Rest) > 0; next++ {
		next += r.Int()
		var samples []series.Sample
		for left := r.Count(); left > 0 && !r.Bad; left-- {
			last += r.Int()
			samples = append(samples, series.Sample{T: last, F: r.Float()})
		}
		if r.Bad || next < 0 || next >= int64(len(w.labels)) {
			return nil, ErrDamaged
		}
		all = append(all, series.Series{Labels: w.labels[next], Samples: samples})
	}
	for _, s := range spelled {
		if isNumbered(s) {
			w.labels = append(w.labels, s.Labels)
		}
	}
	return append(all, spelled...), nil
}
