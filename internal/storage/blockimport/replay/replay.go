// Package replay turns the write-ahead logs of a stopped TSDB into blocks. It only reads those logs.
//
// The TSDB's own replay writes to its folder, holds the whole head in memory, and stops at damage without an error.
// This one holds a table of the series. It deals their samples into scratch files, and makes a block of each file.
package replay

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"path/filepath"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/prometheus/prometheus/tsdb/record"
	"github.com/prometheus/prometheus/tsdb/tombstones"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/guard"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
	"github.com/pellucid-freight/terrace/internal/storage/headlog"
)

// Head says where the samples are that a TSDB has not put in blocks.
type Head struct {
	// Dir has the logs: wal, and wbl for samples that came out of order.
	Dir string
	// InOrder and Late are the segments of each to read, oldest first.
	InOrder, Late []string
	// Start is the time before which the in-order log's samples no longer count.
	Start int64
	// Judged says that the server logged only samples that it kept, and deleted none. Then all that the logs have counts.
	// Otherwise the in-order log also has samples that were refused for their order.
	Judged bool
	// Unfinished is the writes that the server would have finished at its next start.
	Unfinished []series.Series
}

// Result is what a replay found.
type Result struct {
	// Blocks are in folders of the scratch folder that have their ids as names.
	Blocks []blocks.Meta
	// Damaged names the segments that have lost records. The blocks have all their whole ones.
	Damaged []string
	// Unnamed counts samples of series that the logs do not name. The server would drop those too.
	Unnamed int64
}

// ToBlocks writes a head's samples as blocks in the folder scratch.
func (h Head) ToBlocks(ctx context.Context, scratch string) (Result, error) {
	spill, err := newSpill(scratch, h.InOrder, h.Late)
	if err != nil {
		return Result{}, err
	}
	defer spill.close()
	r := newReplayer(h, spill)
	err = r.readLog(ctx, h.InOrder, r.addInOrder)
	if err != nil {
		return Result{}, err
	}
	err = r.readLog(ctx, h.Late, r.addLate)
	if err != nil {
		return Result{}, err
	}
	for _, one := range h.Unfinished {
		s := r.seriesOf(one.Labels)
		for _, sample := range one.Samples {
			spill.add(s, sample)
		}
	}
	r.result.Blocks, err = spill.toBlocks(ctx)
	return r.result, err
}

// headSeries is a series that the logs name, by one reference or by several.
type headSeries struct {
	// id is its index in the spill's table.
	id     int
	labels labels.Labels
	// newest is the time of its last sample in order.
	newest  int64
	deleted tombstones.Intervals
}

func (s *headSeries) isDeleted(t int64) bool {
	return tombstones.Interval{Mint: t, Maxt: t}.IsSubrange(s.deleted)
}

// allTime is the tombstone with which the TSDB ends a series that it has moved to blocks.
var allTime = tombstones.Interval{Mint: math.MinInt64, Maxt: math.MaxInt64}

type replayer struct {
	head    Head
	spill   *spill
	decoder record.Decoder
	byRef   map[chunks.HeadSeriesRef]*headSeries
	byHash  map[uint64][]*headSeries
	floats  []record.RefSample
	result  Result
}

func newReplayer(head Head, spill *spill) *replayer {
	return &replayer{
		head:    head,
		spill:   spill,
		decoder: record.NewDecoder(nil, slog.New(slog.DiscardHandler)),
		byRef:   map[chunks.HeadSeriesRef]*headSeries{},
		byHash:  map[uint64][]*headSeries{},
	}
}

// adder takes a sample of one of the two logs.
type adder func(chunks.HeadSeriesRef, series.Sample)

func (r *replayer) readLog(ctx context.Context, segments []string, add adder) error {
	for i, segment := range segments {
		flaw, err := r.readSegment(ctx, segment, add)
		if err != nil {
			return fmt.Errorf("reading %s: %w", segment, err)
		}
		// A crash cuts short only the segment that is being written, and never one of a checkpoint.
		wasOpen := i == len(segments)-1 && filepath.Dir(filepath.Dir(segment)) == r.head.Dir
		if flaw == headlog.Damaged || flaw == headlog.Unfinished && !wasOpen {
			r.result.Damaged = append(r.result.Damaged, segment)
		}
	}
	return nil
}

func (r *replayer) readSegment(ctx context.Context, segment string, add adder) (headlog.Flaw, error) {
	undecodable := false
	apply := func(rec []byte) error {
		err := guard.Run(func() error { return r.apply(rec, add) })
		undecodable = undecodable || err != nil
		return errors.Join(ctx.Err(), r.spill.err)
	}
	torn := map[headlog.Key]bool{}
	flaw, err := headlog.Read(segment, func(rec []byte, _ bool) error {
		_, isTorn := headlog.MendHistograms(rec, nil)
		if !isTorn {
			return apply(rec)
		}
		headlog.MendHistograms(rec, func(key headlog.Key) { torn[key] = true })
		return nil
	})
	recovered := true
	if err == nil && len(torn) > 0 {
		recovered, err = headlog.FindHistograms(filepath.Join(r.head.Dir, "wal"), torn, func(rec []byte) error {
			_, isTorn := headlog.MendHistograms(rec, nil)
			if isTorn {
				undecodable = true
				return nil
			}
			return apply(rec)
		})
	}
	if undecodable || !recovered {
		flaw = headlog.Damaged
	}
	return flaw, err
}

// apply passes over exemplars, metadata, and the records that only help the TSDB to start.
func (r *replayer) apply(rec []byte, add adder) error {
	switch r.decoder.Type(rec) {
	case record.Series:
		return r.nameSeries(rec)
	case record.Samples, record.SamplesV2:
		var err error
		r.floats, err = r.decoder.Samples(rec, r.floats[:0])
		for _, s := range r.floats {
			add(s.Ref, series.Sample{T: s.T, F: s.V})
		}
		return err
	case record.HistogramSamples, record.CustomBucketsHistogramSamples, record.HistogramSamplesV2:
		histograms, err := r.decoder.HistogramSamples(rec, nil)
		for _, s := range histograms {
			add(s.Ref, series.Sample{T: s.T, H: s.H.ToFloat(nil)})
		}
		return err
	case record.FloatHistogramSamples, record.CustomBucketsFloatHistogramSamples, record.FloatHistogramSamplesV2:
		histograms, err := r.decoder.FloatHistogramSamples(rec, nil)
		for _, s := range histograms {
			add(s.Ref, series.Sample{T: s.T, H: s.FH})
		}
		return err
	case record.Tombstones:
		stones, err := r.decoder.Tombstones(rec, nil)
		for _, stone := range stones {
			r.delete(stone)
		}
		return err
	default:
		return nil
	}
}

func (r *replayer) nameSeries(rec []byte) error {
	// The TSDB's decoder allocates for as many labels as a record says, whether or not they are there.
	in := varint.Reader{Rest: rec[1:]}
	for len(in.Rest) > 0 {
		in.Take(8)
		for range 2 * in.Count() {
			in.Bytes()
		}
	}
	if in.Bad {
		return errors.New("a record of series is malformed")
	}
	named, err := r.decoder.Series(rec, nil)
	for _, one := range named {
		r.byRef[one.Ref] = r.seriesOf(one.Labels)
	}
	return err
}

// seriesOf finds or adds a series. One that was ended is not found again.
func (r *replayer) seriesOf(name labels.Labels) *headSeries {
	hash := name.Hash()
	for _, s := range r.byHash[hash] {
		if labels.Equal(s.labels, name) && !allTime.IsSubrange(s.deleted) {
			return s
		}
	}
	s := r.spill.newSeries(name)
	r.byHash[hash] = append(r.byHash[hash], s)
	return s
}

func (r *replayer) delete(stone tombstones.Stone) {
	s := r.byRef[chunks.HeadSeriesRef(stone.Ref)]
	if s == nil || r.head.Judged {
		return
	}
	for _, interval := range stone.Intervals {
		s.deleted = s.deleted.Add(interval)
	}
}

func (r *replayer) addInOrder(ref chunks.HeadSeriesRef, sample series.Sample) {
	s := r.byRef[ref]
	switch {
	case s != nil && r.head.Judged:
		r.spill.add(s, sample)
	case sample.T < r.head.Start:
	case s == nil:
		r.result.Unnamed++
	case sample.T > s.newest:
		s.newest = sample.T
		r.spill.add(s, sample)
	}
}

func (r *replayer) addLate(ref chunks.HeadSeriesRef, sample series.Sample) {
	s := r.byRef[ref]
	if s == nil {
		r.result.Unnamed++
		return
	}
	r.spill.add(s, sample)
}
