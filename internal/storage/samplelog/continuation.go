package samplelog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/segment"
)

// Continuation is new samples of series that the owner knows. It names each by its reference, and codes its values
// against its newest sample. It states that sample's time, and a series has one value at a time, so the two sides cannot
// differ unnoticed. docs/formats/continuations.md has the format.
type Continuation struct {
	_      struct{} `cbor:",toarray"`
	Source plan.Source
	// Edition names the dictionary that the references are of.
	Edition uint64
	// Series and Samples count those in Runs.
	Series, Samples uint32
	Runs            []byte
}

// Outcome is what a Sender learns of one source from a write.
type Outcome struct {
	_       struct{} `cbor:",toarray"`
	Source  plan.Source
	Edition uint64
	// Stale says that the source's Continuation does not follow what the owner has. None of the write's samples of that
	// source were judged, and all must be sent again with their labels.
	Stale bool
	// Refusals index the series of the Continuation.
	Refusals []series.Refusal
}

var errStale = errors.New("the continuation does not follow the source's samples")

// bytes is about what judging it takes. A byte of a histogram can be a bucket, which is decoded and then copied.
func (c *Continuation) bytes() int64 {
	return 96*int64(c.Series) + 32*int64(c.Samples) + 16*max(int64(len(c.Runs))-maxFloatCellBytes*int64(c.Samples), 0) + 3*int64(len(c.Runs))
}

const maxFloatCellBytes = 9

// baseOf returns what the value after a sample is coded against.
func baseOf(s series.Sample) float64 {
	if s.H != nil || math.IsNaN(s.F) {
		return 0
	}
	return s.F
}

// runWriter makes the runs of a Continuation. The series of a run have consecutive references, and the same times.
type runWriter struct {
	Continuation
	// next is the reference after the last, and count is where the last run has its number of series.
	next  segment.Ref
	count int
	// base and last are the time of the last series' earlier sample, and its new samples.
	base int64
	last []series.Sample
}

func sameTimes(a, b []series.Sample) bool {
	return slices.EqualFunc(a, b, func(a, b series.Sample) bool { return a.T == b.T })
}

// add takes samples that rise from after the time of base.
func (w *runWriter) add(ref segment.Ref, base int64, previous float64, samples []series.Sample) {
	alike := base == w.base && sameTimes(samples, w.last)
	if !alike || ref != w.next || w.Runs[w.count] == math.MaxUint8 {
		w.Runs = binary.AppendVarint(w.Runs, int64(ref)-int64(w.next))
		w.count = len(w.Runs)
		w.Runs = append(w.Runs, 0)
		if alike {
			w.Runs = append(w.Runs, 0)
		} else {
			w.addTimes(base, samples)
		}
	}
	w.Runs[w.count]++
	w.next = ref + 1
	w.Series++
	w.Samples += uint32(len(samples))
	for _, s := range samples {
		w.Runs = segment.AppendCell(w.Runs, cellOf(s), previous, 0)
		previous = baseOf(s)
	}
}

func (w *runWriter) addTimes(base int64, samples []series.Sample) {
	w.Runs = varint.AppendCount(w.Runs, len(samples))
	w.Runs = binary.AppendVarint(w.Runs, base-w.base)
	w.base, w.last = base, samples
	for _, s := range samples {
		w.Runs = binary.AppendUvarint(w.Runs, uint64(s.T-base))
		base = s.T
	}
}

func cellOf(s series.Sample) segment.Cell {
	if s.H == nil {
		return segment.Cell{Time: s.T, Float: s.F}
	}
	return segment.Cell{Time: s.T, Histogram: segment.AppendHistogram(make([]byte, 0, 128), s.H)}
}

// runReader reads the runs of a Continuation, series by series.
type runReader struct {
	varint.Reader
	// ref is that of the present series, and left counts those after it in its run.
	ref   int64
	left  int
	base  int64
	times []int64
}

// next moves to a series, whose samples must then be read.
func (r *runReader) next() {
	r.ref++
	if r.left > 0 {
		r.left--
		return
	}
	r.ref += r.Int()
	r.left = int(r.Byte()) - 1
	count := r.Count()
	if count > 0 {
		r.base += r.Int()
		r.times = r.times[:0]
	}
	for t := r.base; count > 0; count-- {
		later := t + int64(r.Uint())
		if later <= t {
			r.Fail()
			return
		}
		t = later
		r.times = append(r.times, t)
	}
	if r.left < 0 || len(r.times) == 0 {
		r.Fail()
	}
}

func (r *runReader) readSamples(into []series.Sample, previous float64) {
	for i, t := range r.times {
		c := segment.ReadValue(&r.Reader, r.Byte(), previous)
		c.Time = t
		sample, err := c.Sample()
		if err != nil {
			r.Fail()
		}
		into[i] = sample
		previous = baseOf(sample)
	}
}

var errBadContinuation = fmt.Errorf("%w: a continuation is %w", ErrInvalid, segment.ErrMalformed)

// decideContinued judges the series of a continuation, or fails with errStale.
func (t *transaction) decideContinued(c *Continuation) error {
	a := t.appender
	applied := t.view.source.part(a.period)
	if c.Edition != a.edition || applied == nil {
		return errStale
	}
	t.continued = slices.Grow(t.continued, int(c.Samples))[:c.Samples]
	t.kept = slices.Grow(t.kept, int(c.Series))
	room := t.continued
	r := runReader{Reader: varint.Reader{Rest: c.Runs}, ref: -1}
	var builder labels.ScratchBuilder
	for index := range int(c.Series) {
		r.next()
		if r.Bad || r.ref < 0 || r.ref >= int64(applied.dictionary.Len()) || len(r.times) > len(room) {
			return errBadContinuation
		}
		at := a.byRef[r.ref]
		known := &a.series[at]
		if known.isBeat {
			return errBadContinuation
		}
		if known.latest != r.base || math.IsNaN(known.base) {
			return errStale
		}
		samples := room[:len(r.times):len(r.times)]
		room = room[len(samples):]
		r.readSamples(samples, known.base)
		// Its samples are later than any in a block. So only a limit, or a replica's beat, can need its labels.
		var name labels.Labels
		if !known.active || known.isCopy || known.isDraft() {
			name = applied.dictionary.Labels(segment.Ref(r.ref), &builder)
		}
		err := t.decideSamples(index, at, known, name, samples)
		if err != nil {
			return err
		}
	}
	if !r.Done() || r.left > 0 {
		return errBadContinuation
	}
	for i := range t.kept {
		t.kept[i].index = -1
	}
	t.continuedRefusals, t.refusals = t.refusals, nil
	return nil
}
