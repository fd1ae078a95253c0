package samples

import (
	"math"

	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

const conflictCause = "a different value is already stored at this timestamp; check for two senders of one series"

// Check returns the samples that conflict with a held value at the same time. An identical sample is
// no conflict. It reads the disk only for a series that is sent out of order.
func (s *Store) Check(batch []series.Series) ([]series.Refusal, error) {
	suspects := s.tails.notNewer(batch)
	if len(suspects) == 0 {
		return nil, s.Err()
	}
	snapshot, err := s.snapshot(allTime)
	if err != nil {
		return nil, err
	}
	defer release(snapshot.segments)
	var refusals []series.Refusal
	var key []byte
	var held Run
	for _, i := range suspects {
		sent := batch[i].Samples
		key = KeyOf(key, batch[i].Labels)
		err := snapshot.lookup(key, pane.Span{From: sent[0].T, To: sent[len(sent)-1].T}, func(all *Series) error {
			if err := all.Read(&held, nil); err != nil {
				return err
			}
			if times := conflicts(&held, sent); len(times) > 0 {
				refusals = append(refusals, series.Refusal{Series: i, Times: times, Cause: conflictCause})
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return refusals, nil
}

// Overtaken returns a span that holds each of a batch's samples since a time that is older than a held one of its series.
// Like Check, it reads the disk only for a series that may be out of order.
func (s *Store) Overtaken(batch []series.Series, since int64) (pane.Span, error) {
	overtaken := pane.Span{From: math.MaxInt64, To: math.MinInt64}
	suspects := s.tails.notNewer(batch)
	if len(suspects) == 0 {
		return overtaken, s.Err()
	}
	snapshot, err := s.snapshot(allTime)
	if err != nil {
		return overtaken, err
	}
	defer release(snapshot.segments)
	var key []byte
	var held Run
	for _, i := range suspects {
		sent := batch[i].Samples
		first, _ := series.Find(sent, since)
		if first == len(sent) {
			continue
		}
		key = KeyOf(key, batch[i].Labels)
		err := snapshot.lookup(key, pane.Span{From: sent[first].T + 1, To: series.EndOfTime}, func(series *Series) error {
			err := series.Read(&held, nil)
			if newest := held.Span().To; newest > sent[first].T {
				overtaken = hull(overtaken, pane.Span{From: sent[first].T, To: min(newest, sent[len(sent)-1].T)})
			}
			return err
		})
		if err != nil {
			return overtaken, err
		}
	}
	return overtaken, nil
}

func conflicts(held *Run, sent []series.Sample) (times []int64) {
	it := iterator{run: held}
	for _, sample := range sent {
		if it.Seek(sample.T) != chunkenc.ValNone && it.at.T == sample.T && !sameValue(it.at, sample) {
			times = append(times, sample.T)
		}
	}
	return times
}

// sameValue allows for what a raw store does to a sample that is refilled from it: it gives a staleness
// marker the type of its series, and a histogram the empty buckets of its neighbours and a hint of its own.
func sameValue(a, b series.Sample) bool {
	switch {
	case IsStale(a) || IsStale(b):
		return IsStale(a) && IsStale(b)
	case a.H != nil && b.H != nil:
		return a.H.Copy().Compact(0).Equals(b.H.Copy().Compact(0))
	default:
		return a.H == nil && b.H == nil && math.Float64bits(a.F) == math.Float64bits(b.F)
	}
}
