package samples

import (
	"bufio"
	"context"
	"errors"
	"slices"

	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// Thin deletes all but some metrics from the partitions that end before a time. The names are sorted.
// It also keeps what replicas are merged by.
// Files are deleted by the next Sync. Writes wait for one partition at most.
func (s *Store) Thin(before int64, metrics []string) error {
	for {
		if done, err := s.thinNext(before, metrics); done || err != nil {
			return err
		}
	}
}

// thinNext thins the oldest partition that may have other metrics.
func (s *Store) thinNext(before int64, metrics []string) (done bool, err error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	if err := s.usable(); err != nil {
		return false, err
	}
	i := slices.IndexFunc(s.segments, func(s *segment) bool { return s.only == nil || !slices.Equal(s.only, metrics) })
	if i < 0 || partitionSpan(s.segments[i].partition()).To >= before {
		return true, nil
	}
	partition := s.segments[i].partition()
	inputs := s.segmentsOf(partition)
	keep := func(key Key) bool {
		_, found := slices.BinarySearch(metrics, string(key.Name()))
		return found || key.hasReplica() && slices.Contains(replica.ElectionMetrics(), string(key.Name()))
	}
	var kept, dropped bool
	view := Snapshot{span: partitionSpan(partition), segments: inputs, head: newHead()}
	err = view.Scan(context.Background(), "", view.span, func(series *Series) error {
		kept, dropped = kept || keep(series.key), dropped || !keep(series.key)
		if kept && dropped {
			return errMixed
		}
		return nil
	})
	var outputs []*segment
	switch {
	case errors.Is(err, errMixed):
		w, err := s.createSegment(bufio.NewWriterSize(nil, writeBuffer))
		if err != nil {
			return false, err
		}
		thinned, err := rewrite(context.Background(), w, partition, inputs, newHead(), keep)
		if err != nil {
			return false, err
		}
		outputs = []*segment{thinned}
	case err != nil:
		return false, err
	case kept:
		outputs = inputs
	}
	for _, segment := range outputs {
		segment.only = append([]string{}, metrics...)
	}
	if dropped || !kept {
		at := slices.Index(s.segments, inputs[0])
		s.mu.Lock()
		s.segments = slices.Concat(s.segments[:at], outputs, s.segments[at+len(inputs):])
		s.mu.Unlock()
		discard(inputs)
	}
	return false, nil
}

var errMixed = errors.New("the partition has series to keep and series to delete")

// Fitting returns the time from which the whole partitions before another take no more than so many bytes, or 0 if all do.
func (s *Store) Fitting(before, bytes int64) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, segment := range slices.Backward(s.segments) {
		if end := partitionSpan(segment.partition()).To; end < before {
			bytes -= segment.size()
			if bytes < 0 {
				return end + 1
			}
		}
	}
	return 0
}
