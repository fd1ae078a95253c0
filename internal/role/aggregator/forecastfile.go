package aggregator

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

// sectionLength is the stretch of time that is read from a forecast's file at once, in milliseconds.
const sectionLength = int64(10 * time.Minute / time.Millisecond)

// forecastFile has the results of one evaluation. It has no name, so it ends with the process. It does not change once it is in use.
type forecastFile struct {
	file durable.File
	// edition is that of the samples that were evaluated.
	edition samples.Edition
	// ahead is how far into the future that went.
	ahead time.Duration
	// places has the index, in each section's results, of every summary that was evaluated without an error.
	places   map[pane.Key]int
	grids    []pane.Grid
	sections []section
}

// section is where a file has the panes of one stretch of time.
type section struct {
	span                  pane.Span
	offset, size, decoded int64
	checksum              uint32
}

// writeForecast writes some panes from their start on, for as long as they fit in room.
func writeForecast(dir durable.Dir, p *plan.Plan, made forecastPanes, room int64) (_ *forecastFile, err error) {
	results, span := made.results, made.span
	f := &forecastFile{edition: made.edition, ahead: made.ahead, places: map[pane.Key]int{}}
	var kept []pull.Result
	for i, want := range made.wants {
		if results[i].Err == nil {
			f.places[want.Key] = len(kept)
			kept, f.grids = append(kept, results[i]), append(f.grids, p.Summary(want.Key).Grid)
		}
	}
	name := fmt.Sprintf("forecast-%016x", rand.Uint64())
	f.file, err = dir.Create(name)
	if err != nil {
		return nil, err
	}
	err = dir.Remove(name)
	for from, fits := span.From, true; err == nil && fits && from <= span.To; from += sectionLength {
		fits, err = f.appendSection(kept, pane.Span{From: from, To: min(from+sectionLength-1, span.To)}, room)
	}
	if err != nil {
		f.close()
		return nil, err
	}
	return f, nil
}

func (f *forecastFile) appendSection(results []pull.Result, span pane.Span, room int64) (fits bool, _ error) {
	added := section{span: span, offset: f.size()}
	sliced := make(pull.ResultList, len(results))
	for i, result := range results {
		sliced[i] = result.Slice(f.grids[i].Snap(span))
		added.decoded += sliced[i].Bytes()
	}
	data, err := sliced.MarshalBinary()
	if err != nil || added.offset+int64(len(data)) > room {
		return false, err
	}
	added.size, added.checksum = int64(len(data)), durable.Checksum(data)
	f.sections = append(f.sections, added)
	_, err = f.file.WriteAt(data, added.offset)
	return true, err
}

// size is 0 for a nil file.
func (f *forecastFile) size() int64 {
	if f == nil || len(f.sections) == 0 {
		return 0
	}
	last := f.sections[len(f.sections)-1]
	return last.offset + last.size
}

// until returns the last time that the file covers, or 0 if it covers none.
func (f *forecastFile) until() int64 {
	if len(f.sections) == 0 {
		return 0
	}
	return f.sections[len(f.sections)-1].span.To
}

// close frees the disk of a file that may be nil. A read that is under way then fails.
func (f *forecastFile) close() {
	if f == nil {
		return
	}
	if closer, ok := f.file.(io.Closer); ok {
		_ = closer.Close() // Nothing in it is needed any more.
	}
}

// forecastReader decodes each section of a file once, and charges a hold for it.
type forecastReader struct {
	*forecastFile
	hold *memory.Hold
	// decoded has nil for a section that could not be read.
	decoded map[int]pull.ResultList
}

func (f *forecastFile) reader(hold *memory.Hold) forecastReader {
	return forecastReader{f, hold, map[int]pull.ResultList{}}
}

// read returns the panes of a want, if the file has them all and is not damaged there. A nil file has none.
func (r forecastReader) read(want pull.Want) (result pull.Result, found bool) {
	if r.forecastFile == nil {
		return result, false
	}
	place, known := r.places[want.Key]
	if !known || want.Coarse {
		return result, false
	}
	lacking := pane.Spans{want.Span}
	for n, sec := range r.sections {
		span := r.grids[place].Snap(sec.span).Intersect(want.Span)
		if span.Empty() {
			continue
		}
		results := r.section(n)
		if results == nil {
			return pull.Result{}, false
		}
		part := results[place].Slice(span)
		for i, b := range part.Blocks {
			part.Blocks[i] = b.Detached() // A cache must not keep the whole section.
		}
		result.Append(part)
		lacking = lacking.Subtract(pane.Spans{span})
	}
	return result, len(lacking) == 0
}

func (r forecastReader) section(n int) pull.ResultList {
	results, tried := r.decoded[n]
	if tried {
		return results
	}
	r.decoded[n] = nil
	sec := r.sections[n]
	if r.hold.Add(sec.size+sec.decoded) != nil {
		return nil
	}
	data := make([]byte, sec.size)
	_, err := r.file.ReadAt(data, sec.offset)
	hasFailed := func(result pull.Result) bool { return result.Err != nil }
	if err != nil || durable.Checksum(data) != sec.checksum || results.UnmarshalBinary(data) != nil || slices.ContainsFunc(results, hasFailed) {
		return nil
	}
	r.decoded[n] = results
	return results
}
